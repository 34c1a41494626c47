//go:build unix

package test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/workload"
)

// dialPair returns a client of one node of each cluster. Each node has only its own cluster.
func (p *clusterPair) dialPair(first, second *harness.Cluster) *seqkv.DB {
	db, err := seqkv.Dial(p.t.Context(), first.Nodes[0].Address, second.Nodes[0].Address)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = db.Close() })
	return db
}

func TestStandbyIsFollowedByDialedClients(t *testing.T) {
	t.Parallel()
	withNode := devcluster.Options{StoreCount: 1, Replicas: 1, NodeCount: 1}
	p := startPair(t, withNode, withNode)
	p.startStandby()
	ctx := t.Context()
	p.recording.Clients = nil
	for index, db := range []*seqkv.DB{p.dialPair(p.primary, p.standby), p.dialPair(p.standby, p.primary)} {
		p.recording.Clients = append(p.recording.Clients, workload.NewClient(fmt.Sprint("dialed-", index), db, p.recording.Recorder))
	}
	clients := p.recording.Clients
	stop := startCustomWorkload(t, clients, workload.Options{Seed: 1})
	for range 3 {
		require.NoError(t, harness.WaitForCommits(ctx, clients))
		p.waitUntilCaughtUp()
		p.switchRoles()
	}
	require.NoError(t, harness.WaitForCommits(ctx, clients))
	stop()
	checkHistory(t, p.recording, withFaults)
}

// The feed of a deposed cluster stays open and empty.
func TestStandbyPromotionMovesDialedClientsAndEndsTheirWatches(t *testing.T) {
	t.Parallel()
	withNode := devcluster.Options{StoreCount: 1, Replicas: 1, NodeCount: 1}
	p := startPair(t, withNode, withNode)
	p.startStandby()
	ctx, db := t.Context(), p.dialPair(p.primary, p.standby)
	requirePut(t, db, "key", "before")
	p.waitUntilCaughtUp()
	watcher, err := db.Watch(ctx, seqkv.WatchRequest{})
	require.NoError(t, err)
	defer watcher.Close()
	killStores(p.primary.Stores...)
	_, err = runStandbyCommand(ctx, p.standby, "promote", "--accept-lost-commits")
	require.NoError(t, err)
	require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) error {
		_, err := commitPut(ctx, db, "key", "after")
		return err
	}))

	p.restartStores(p.primary.Stores...)
	p.waitForStatus(p.primary, func(status standby.Status) bool { return status.Role == "deposed" })
	watchContext, cancel := context.WithTimeout(ctx, harness.RecoveryTimeout)
	defer cancel()
	for err = nil; err == nil; {
		_, err = watcher.Next(watchContext)
	}
	require.ErrorIs(t, err, seqkv.ErrHistoryTruncated)
	item, err := readItem(ctx, p.dialPair(p.primary, p.standby), "key")
	require.NoError(t, err)
	require.Equal(t, "after", string(item.Value))
}

func TestStandbyLossLetsTheSwitchBeCanceled(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	ctx, db := t.Context(), p.addPairedClients()[0].DB
	p.waitUntilCaughtUp()
	killStores(p.standby.Stores...)
	before := requirePut(t, db, "key", "before")
	p.fencePrimary()
	for range 2 {
		_, err := runStandbyCommand(ctx, p.primary, "cancel-switch")
		require.NoError(t, err)
	}
	require.Equal(t, before.Version+1, requirePut(t, db, "key", "after").Version, "the history continues")
	item, err := readItem(ctx, db, "key")
	require.NoError(t, err)
	require.Equal(t, "after", string(item.Value))

	p.restartStores(p.standby.Stores...)
	p.requireEqualContent()
	p.switchRoles()
	_, err = runStandbyCommand(ctx, p.standby, "cancel-switch")
	require.ErrorContains(t, err, "expected a fenced primary")
	require.Equal(t, before.Version+2, requirePut(t, db, "key", "switched").Version)
}

// The standby answers the command, but does not get the last batch.
func TestStandbySwitchCancelsItself(t *testing.T) {
	t.Parallel()
	p := startPair(t, singleStore, singleStore)
	p.startStandby()
	ctx, db := t.Context(), p.addPairedClients()[0].DB
	requirePut(t, db, "key", "replicated")
	p.waitUntilCaughtUp()
	heal := p.cutLink()
	before := requirePut(t, db, "key", "before")
	for _, arguments := range [][]string{{"get", "key"}, {"scan", "key"}, {"export"}} {
		output, err := p.standby.RunCommand(ctx, append(arguments, "--accept-lag", "--stores", p.standby.StoreAddresses[0])...)
		require.NoError(t, err)
		require.Contains(t, string(output), "replicated")
	}

	p.fencePrimary()
	_, err := runStandbyCommand(ctx, p.standby, "switch")
	require.ErrorContains(t, err, "the switch was canceled")
	require.Equal(t, before.Version+1, requirePut(t, db, "key", "after").Version)
	heal()
	p.requireEqualContent()
}
