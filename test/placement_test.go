//go:build unix

package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
	"github.com/seqkv/seqkv/test/harness"
)

// automaticOptions make six stores in three zones split and move shards under the workload's few keys.
var automaticOptions = devcluster.Options{
	StoreCount: 6, ZoneCount: 3, QueuePartitions: 6,
	StoreFlags: []string{"--balance-interval", "100ms", "--min-shard-size", "64KiB"},
}

// waitForTopology returns the first topology for which check returns nil.
func waitForTopology(
	t *testing.T, cluster *harness.Cluster, check func(*clusterpb.Topology) error,
) *clusterpb.Topology {
	t.Helper()
	return waitForDescription(t, cluster, func(description *clusterpb.Description) error {
		return check(description.Topology)
	}).Topology
}

func waitForDescription(
	t *testing.T, cluster *harness.Cluster, check func(*clusterpb.Description) error,
) *clusterpb.Description {
	t.Helper()
	var addresses []string
	for _, store := range cluster.Stores {
		addresses = append(addresses, cluster.GetAdvertisedAddress(store))
	}
	var description clusterpb.Description
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		output, err := cluster.RunCommand(ctx, "cluster", "status", "--json", "--stores", strings.Join(addresses, ","))
		if err == nil {
			err = protojson.Unmarshal(output, &description)
		}
		if err != nil {
			return err
		}
		return check(&description)
	}))
	return &description
}

// TestAutomaticPlacement checks the history of splits, moves, the loss of each zone, and merges.
func TestAutomaticPlacement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: automaticOptions})
	for _, key := range topologytest.MergeSplitKeys {
		_, err := runClusterCommand(t.Context(), cluster, "split", key, "--no-wait")
		require.NoError(t, err)
	}
	stop := startWorkload(t, cluster.Clients, 1)
	split := waitForTopology(t, cluster, func(layout *clusterpb.Topology) error {
		for _, process := range layout.Processes {
			if !slices.ContainsFunc(topologytest.GetMergeableShards(layout), func(shard *clusterpb.Shard) bool {
				return slices.Contains(shard.Placement.Members, process.Name) && len(shard.Placement.Leaving) == 0
			}) {
				return fmt.Errorf("%s has none of the workload's shards", process.Name)
			}
		}
		return nil
	})
	for zone := range slices.Chunk(cluster.Stores, len(cluster.Stores)/automaticOptions.ZoneCount) {
		killAll(zone)
		timeCommits(t, cluster, "the loss of a zone")
		for _, store := range zone {
			// Beside this size all shards are small, whatever the workload has written.
			store.Command = append(store.Command, "--min-shard-size", "1GiB")
			require.NoError(t, store.Start())
		}
		for _, store := range cluster.Stores {
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				_, err := store.Fetch(ctx, "/readyz")
				return err
			}))
		}
	}
	waitForTopology(t, cluster, func(layout *clusterpb.Topology) error {
		return topologytest.CheckMerged(split, layout)
	})
	stop()
	checkHistory(t, cluster, withFaults)
}
