//go:build unix

package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
	"github.com/seqkv/seqkv/test/workload"
)

// startRelay starts a relay for cluster, and does not wait until it is ready.
func startRelay(t *testing.T, cluster *harness.Cluster) *devcluster.Process {
	relays, err := devcluster.NewRelays(devcluster.Options{Binary: getBinary(t), Directory: cluster.GetDirectory()},
		cluster.StoreAddresses, 1, 1)
	require.NoError(t, err)
	t.Cleanup(relays.Close)
	require.NoError(t, relays.Processes[0].Start())
	return relays.Processes[0]
}

// restartWithRelay restarts node with --relay address, and keeps it from the lease.
func restartWithRelay(t *testing.T, node *devcluster.Process, address string) {
	node.Command = append(node.Command, "--relay", address, "--priority", "0")
	require.NoError(t, node.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
}

func waitForRelayUse(t *testing.T, node *devcluster.Process, usesRelay bool) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if actual := getMetric(t, node, "seqkv_node_uses_relay") == 1; actual != usesRelay {
			return fmt.Errorf("%s uses its relay: %t, expected %t", node.Name, actual, usesRelay)
		}
		return nil
	}))
}

// requirePushedVerdicts waits for a series of commits that node makes through its relay, and without a lookup.
func requirePushedVerdicts(t *testing.T, node *devcluster.Process, client *workload.Client) {
	t.Helper()
	countEvents := func() float64 {
		return getMetric(t, node, "seqkv_lookup_verdicts_total") + getMetric(t, node, "seqkv_store_reconnects_total")
	}
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		previousCount := countEvents()
		waitForRelayUse(t, node, true)
		for range 10 {
			commit(t, client, newPut("pushed", "1"))
		}
		if count := countEvents() - previousCount; count > 0 {
			return fmt.Errorf("%s had %v lookups and reconnections", node.Name, count)
		}
		return nil
	}))
}

func TestNodesOutliveTheirRelayAndReturn(t *testing.T) {
	t.Parallel()
	options := harness.Options{Options: devcluster.Options{NodeCount: 4}}
	runOnPlacements(t, options, func(t *testing.T, cluster *harness.Cluster) {
		relay, node := startRelay(t, cluster), cluster.Nodes[0]
		restartWithRelay(t, node, relay.Address)
		restartWithRelay(t, cluster.Nodes[1], "embedded")
		requireRelayedCommits := func() {
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			for index, node := range cluster.Nodes[:2] {
				requirePushedVerdicts(t, node, cluster.Clients[index])
			}
		}
		requireRelayedCommits()
		stop := startCustomWorkload(t, cluster.Clients, workload.Options{Seed: 1, HasLongSnapshots: true})
		cutLinks := func(store *devcluster.Process) (heal func() error) {
			remove := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
				return link.From == relay.Name && (store == nil || link.To == store.Name)
			}})
			return func() error { remove(); return nil }
		}
		for _, inject := range []func() (heal func() error){
			func() func() error { relay.Kill(); return relay.Start },
			func() func() error { require.NoError(t, relay.Stop()); return relay.Start },
			func() func() error {
				require.NoError(t, relay.Signal(syscall.SIGSTOP))
				return func() error { return relay.Signal(syscall.SIGCONT) }
			},
			func() func() error { return cutLinks(nil) },
		} {
			heal := inject()
			waitForRelayUse(t, node, false)
			require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
			require.NoError(t, heal())
			waitForRelayUse(t, node, true)
		}
		// Only the relay knows that its entries cannot reach the leader.
		heal := cutLinks(getStatus(t, cluster).storeLeader)
		require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
		require.NoError(t, heal())
		status := getStatus(t, cluster)
		killAll(slices.Compact([]*devcluster.Process{status.sequencer, status.storeLeader}))
		waitForEpochAfter(t, cluster, status.epoch)
		stop()
		requireRelayedCommits()
		checkHistory(t, cluster, withFaults)
	})
}

func TestStatusAndTopCountNodesBehindRelaysOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{NodeCount: 2}})
	restartWithRelay(t, cluster.Nodes[0], startRelay(t, cluster).Address)
	client := cluster.Clients[0]
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		waitForRelayUse(t, cluster.Nodes[0], true)
		commit(t, client, newPut("relayed/1", "1"))
		status, err := client.DB.GetStatus(ctx)
		if err != nil || len(status.NodeVersions) != 1 || int(status.NodeVersions[0].NodeCount) != len(cluster.Clients) {
			return fmt.Errorf("status is %v with error %w, expected %d nodes", status, err, len(cluster.Clients))
		}
		top, err := client.DB.GetTop(ctx, seqkv.TopRequest{Prefix: []byte("relayed/")})
		if err != nil || len(top.Keys) != 1 {
			return fmt.Errorf("top is %v with error %w, expected one key", top, err)
		}
		return nil
	}))
}

func TestNodeIgnoresRelayOfAnotherCluster(t *testing.T) {
	t.Parallel()
	options := harness.Options{Options: devcluster.Options{NodeCount: 1}}
	cluster, other := startCluster(t, options), startCluster(t, options)
	relay := startRelay(t, other)
	require.NoError(t, relay.WaitUntilReady(newTimeoutContext(t, harness.RecoveryTimeout)))
	// A single address would otherwise leave the choice of the cluster to the first process that answers.
	db, err := seqkv.Open(t.Context(), seqkv.Config{StoreAddresses: cluster.StoreAddresses[:1], RelayAddress: relay.Address})
	require.NoError(t, err)
	defer db.Close()
	commit(t, workload.NewClient("misconfigured", db, cluster.Recorder), newPut("key", "1"))
	checkHistory(t, cluster, withFaults)
	checkHistory(t, other, withFaults)
}

func TestRelayIsIdleOnPostgres(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{
		Options: devcluster.Options{NodeCount: 1, PostgresURL: pgtest.StartCluster(t).GetURL()},
	})
	relay := startRelay(t, cluster)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		if _, err := relay.Fetch(ctx, "/readyz"); err == nil || !strings.Contains(err.Error(), "PostgreSQL") {
			return fmt.Errorf("/readyz has the error %w, expected one that names PostgreSQL", err)
		}
		return nil
	}))
	restartWithRelay(t, cluster.Nodes[0], relay.Address)
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	waitForRelayUse(t, cluster.Nodes[0], false)
}

func TestFaultsWithEmbeddedRelays(t *testing.T) {
	t.Parallel()
	options := shardedOptions
	options.NodeFlags = []string{"--relay", "embedded"}
	cluster, catalog := newBundledLayout(options, harness.ShardingFaults...)(t)
	for _, node := range cluster.Nodes {
		waitForRelayUse(t, node, true)
	}
	runFaults(t, cluster, 1, func(injector *harness.Injector) (err error) {
		for round := 0; round < shortRoundCount && err == nil; round++ {
			err = injector.RunRound(t.Context(), injector.PickFaults(catalog)...)
		}
		return err
	})
}
