//go:build unix

package test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/harness"
)

// TestQuorumOutageCountsNoFallbackLookup pauses both followers for longer than the fallback timer. The relay of the
// leader keeps its link to the sequencer, so only its unanswered heartbeats show a node the cause of the delay.
func TestQuorumOutageCountsNoFallbackLookup(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	stop := startWorkload(t, cluster.Clients, 1)
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	leader := getStatus(t, cluster).storeLeader
	signalFollowers := func(signal syscall.Signal) {
		for _, store := range cluster.Stores {
			if store != leader {
				require.NoError(t, harness.SendSignal(store, signal))
			}
		}
	}
	signalFollowers(syscall.SIGSTOP)
	time.Sleep(1700 * time.Millisecond)
	signalFollowers(syscall.SIGCONT)
	stop()
	for _, node := range cluster.Nodes {
		require.Zero(t, getCounter(t, node, "seqkv_fallback_lookups_total"), node.Name)
	}
	checkHistory(t, cluster, withFaults)
}
