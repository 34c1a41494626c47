//go:build unix

package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
)

// The leader keeps its links to the other replicas and to the nodes. All nodes use the stores with shards.
func TestDedicatedLogReplacesLeaderThatReachesNoStorage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 6, QueuePartitions: 1, HasDedicatedLog: true, NodeCount: 1,
	}})
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	leader, storage := getStatus(t, cluster).storeLeader, cluster.Stores[3:]
	require.NotContains(t, storage, leader)
	heal := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		return slices.ContainsFunc(storage, func(store *devcluster.Process) bool {
			return (link.From == leader.Name && link.To == store.Name) || (link.From == store.Name && link.To == leader.Name)
		})
	}})
	timeCommits(t, cluster, "the cut")
	heal()
	checkHistory(t, cluster, withFaults)
}
