//go:build unix

package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
)

// The reports of the stores and the relay's barriers pass in each case.
func TestNodeLeavesRelayWhoseCommitsDoNotAdvance(t *testing.T) {
	t.Parallel()
	const maxPassingBytes, keyCount = 4 << 10, 500
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{NodeCount: 1}})
	relay, node := startRelay(t, cluster), cluster.Nodes[0]
	restartWithRelay(t, node, relay.Address)
	for _, fault := range []struct {
		expectedReason string
		isHeld         func(proxy.Link) bool
	}{
		{"do not reach the leader", func(link proxy.Link) bool { return link.FrameBytes > maxPassingBytes }},
		{"gets no verdicts", func(link proxy.Link) bool { return link.Service == store.VerdictService }},
	} {
		waitForRelayUse(t, node, true)
		heal := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
			return link.From == relay.Name && fault.isHeld(link)
		}})
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			transaction := &history.Transaction{}
			for range keyCount {
				transaction.Mutations = append(transaction.Mutations, newPut(rand.Text(), "1").Mutations...)
			}
			require.Equal(t, history.Committed, commit(t, cluster.Clients[0], transaction).Status)
			if _, err := relay.Fetch(ctx, "/readyz"); err == nil || !strings.Contains(err.Error(), fault.expectedReason) {
				return fmt.Errorf("/readyz has the error %w, expected one with %q", err, fault.expectedReason)
			}
			return nil
		}))
		waitForRelayUse(t, node, false)
		heal()
	}
	requirePushedVerdicts(t, node, cluster.Clients[0])
	checkHistory(t, cluster, withFaults)
}

func TestNodeLeavesStoreThatGetsNoVerdicts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{NodeCount: 1, NodeFlags: []string{"--priority", "0"}}})
	// The node prefers one of them.
	for _, faulty := range cluster.Stores {
		heal := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
			return link.To == faulty.Name && link.FrameType == store.TypeAnnounce && link.Service == store.Service
		}})
		require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
			previousCount := getMetric(t, cluster.Nodes[0], "seqkv_lookup_verdicts_total")
			for range 10 {
				commit(t, cluster.Clients[0], newPut("key", "1"))
			}
			if count := getMetric(t, cluster.Nodes[0], "seqkv_lookup_verdicts_total") - previousCount; count > 0 {
				return fmt.Errorf("the node has looked %v outcomes up while %s gets no verdicts", count, faulty.Name)
			}
			return nil
		}))
		heal()
	}
	checkHistory(t, cluster, withFaults)
}
