//go:build unix

package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
)

// TestNodesLeaveFollowerThatCannotReceive makes the nodes use a follower for one kind of request,
// and then drops everything that is sent to it. What the follower sends still arrives.
func TestNodesLeaveFollowerThatCannotReceive(t *testing.T) {
	t.Parallel()
	for role, frameTypes := range map[string][]wire.Type{
		"drain-node":  {store.TypeDrain, store.TypeFollow},
		"lease-node":  {store.TypeUpdate},
		"commit-node": {store.TypeCommit},
		"home-node":   {store.TypeHeartbeat},
		"home":        {store.TypeHeartbeat},
	} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			options := harness.Options{}
			// Only a sequencer outside the stores drains, renews and commits through a connection.
			if strings.HasSuffix(role, nodeSequencerSuffix) {
				options = nodeSequencerOptions
			}
			cluster := startCluster(t, options)
			leader := getStatus(t, cluster).storeLeader
			follower := cluster.Stores[slices.IndexFunc(cluster.Stores, func(process *devcluster.Process) bool {
				return process != leader
			})]
			releaseOtherStores := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
				return link.Service == store.Service && link.To != follower.Name &&
					slices.Contains(frameTypes, link.FrameType)
			}})
			// Every connection is opened again, so any commit from here on has used the follower.
			killAll(cluster.Nodes)
			cluster.Network.Reset(func(link proxy.Link) bool { return link.Service == store.Service })
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			stop := startWorkload(t, cluster.Clients, 1)
			require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))

			heal := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
				return link.To == follower.Name && link.From != follower.Name
			}})
			releaseOtherStores()
			require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
			// A lease that is renewed through the follower has expired by now.
			time.Sleep(leaseDuration)
			require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
			heal()
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			stop()
			checkHistory(t, cluster, withFaults)
		})
	}
}
