//go:build unix

package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

func TestClusterAddReturnsOnceTheStoreHasItsShare(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		NodeCount: 1, StoreFlags: []string{"--min-shard-size=64KiB", "--balance-interval=200ms"},
	}})
	for index := range 200 {
		value := make([]byte, 8<<10)
		_, _ = rand.Read(value)
		require.Equal(t, history.Committed, commit(t, cluster.Clients[0], newPut(fmt.Sprint("key/", index), string(value))).Status)
	}
	runClusterCommand := func(arguments ...string) []byte {
		output, err := cluster.RunCommand(newTimeoutContext(t, 4*harness.RecoveryTimeout),
			append([]string{"cluster", "--stores", cluster.GetAdvertisedAddress(cluster.Stores[0])}, arguments...)...)
		require.NoError(t, err)
		return output
	}

	require.Contains(t, string(runClusterCommand("add", startSpareStore(t, cluster))), "complete after")
	var description clusterpb.Description
	require.NoError(t, protojson.Unmarshal(runClusterCommand("status", "--json"), &description))
	copyCount := 0
	for _, report := range description.Reports {
		for _, shard := range description.Topology.Shards {
			if report.Name == cluster.Stores[3].Name && topology.FindExtent(report.Extents, shard.Extent) != nil {
				copyCount++
			}
		}
	}
	// An even share is three quarters of the shards.
	require.Greater(t, copyCount, len(description.Topology.Shards)/3)

	// Nothing is rebalanced while a store is down.
	address := startSpareStore(t, cluster)
	cluster.Stores[3].Kill()
	runClusterCommand("add", "--no-wait", address)
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if status := string(runClusterCommand("status")); !strings.Contains(status, `store "store-5": receiving its share`) {
			return fmt.Errorf("status has no pending work: %s", status)
		}
		return nil
	}))
}
