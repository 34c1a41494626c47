//go:build unix

package test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
)

// The store gets no entries to append, and its batches are small. Only its drain of partition 1 stalls.
func TestLeaseLeavesStoreThatReceivesNoLargeFrames(t *testing.T) {
	t.Parallel()
	const maxPassingBytes, keyCount = 4 << 10, 500
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 6, QueuePartitions: 2, HasDedicatedLog: true,
	}})
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	faulty := getStatus(t, cluster).sequencer
	heal := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		return link.To == faulty.Name && link.FrameBytes > maxPassingBytes
	}})
	transaction := &history.Transaction{}
	for range keyCount {
		transaction.Mutations = append(transaction.Mutations, newPut(rand.Text(), "1").Mutations...)
	}
	require.Equal(t, history.Committed, commit(t, cluster.Clients[3], transaction).Status)
	timeCommits(t, cluster, "the large commit")
	heal()
	checkHistory(t, cluster, withFaults)
}
