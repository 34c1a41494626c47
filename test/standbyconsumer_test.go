//go:build unix

package test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/archive"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/workload"
)

func TestConsumerContinuesAcrossSwitches(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{StoreCount: 1, Replicas: 1, NodeCount: 1}
	p := startPair(t, options, options)
	p.startStandby()
	clients := append(p.addPairedClients(), workload.NewClient("dialed", p.dialPair(p.primary, p.standby), p.recording.Recorder))
	run, err := workload.StartConsumerRun(newTimeoutContext(t, time.Minute), clients, 5*time.Millisecond)
	require.NoError(t, err)
	for range 3 {
		require.NoError(t, harness.WaitForCommits(t.Context(), clients))
		p.waitUntilCaughtUp()
		p.switchRoles()
	}
	require.NoError(t, harness.WaitForCommits(t.Context(), clients))
	_, err = run.Finish(newTimeoutContext(t, harness.RecoveryTimeout))
	require.NoError(t, err)
}

// A consumer gets every change that a promotion has kept, stops, and can be created again at the start of the new history.
func TestConsumerStopsAtAPromotion(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{StoreCount: 1, Replicas: 1, NodeCount: 1}
	p := startPair(t, options, options)
	p.startStandby()
	ctx, db := newTimeoutContext(t, 2*time.Minute), p.dialPair(p.primary, p.standby)
	config := seqkv.ConsumerConfig{Name: "all", PreviousValues: true}
	p.waitUntilCaughtUp()
	require.NoError(t, db.CreateConsumer(ctx, config))
	requirePut(t, db, "key", "first")
	requirePut(t, db, "key", "second")
	p.waitUntilCaughtUp()
	connection := p.connect(p.standby)
	require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) error {
		state, err := connection.FetchState(ctx)
		if err == nil && len(state.RecordedRanges) == 0 {
			err = errors.New("the standby has no recorded range")
		}
		return err
	}))
	killStores(p.primary.Stores...)
	_, err := runStandbyCommand(ctx, p.standby, "promote", "--accept-lost-commits")
	require.NoError(t, err)
	requirePut(t, db, "key", "third")

	var previousValues []string
	collect := func(_ *seqkv.Txn, events []*seqkv.Event) error {
		for _, event := range events {
			previousValues = append(previousValues, string(event.Changes[0].Previous.Value))
		}
		return nil
	}
	require.ErrorIs(t, db.RunConsumer(ctx, seqkv.ConsumeRequest{Name: "all"}, collect), seqkv.ErrHistoryTruncated)
	require.Equal(t, []string{"", "first"}, previousValues)

	state, err := connection.FetchState(ctx)
	require.NoError(t, err)
	config.AfterVersion, config.HasAfterVersion = state.Replication.Promotion.BaseVersion, true
	require.NoError(t, db.DeleteConsumer(ctx, "all"))
	require.NoError(t, db.CreateConsumer(ctx, config))
	errCollected := errors.New("collected")
	require.ErrorIs(t, db.RunConsumer(ctx, seqkv.ConsumeRequest{Name: "all"}, func(tx *seqkv.Txn, events []*seqkv.Event) error {
		return errors.Join(collect(tx, events), errCollected)
	}), errCollected)
	require.Equal(t, []string{"", "first", "second"}, previousValues)
}

// The new primary has copied these rows, so its log never had their changes.
func TestWatchReadsTheArchiveOfTheFormerPrimary(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{StoreCount: 1, Replicas: 1, NodeCount: 1}
	p := startPair(t, options, options)
	ctx, directory := newTimeoutContext(t, 2*time.Minute), filepath.Join(p.primary.GetDirectory(), "archive")
	startArchiver(t, p.primary, directory, "24h")
	waitForArchivedVersion(t, p.primary, directory, 0)
	db := p.dialPair(p.primary, p.standby)
	requirePut(t, db, "key", "archived")
	p.startStandby()
	p.waitUntilCaughtUp()
	requirePut(t, db, "key", "replicated")
	waitForArchivedVersion(t, p.primary, directory, 2)
	successor := p.standby
	p.switchRoles()
	requirePut(t, db, "key", "switched")
	require.ErrorIs(t, findLogError(ctx, db, 0), seqkv.ErrHistoryTruncated)

	source, err := archive.Open(directory, archive.BucketOptions{})
	require.NoError(t, err)
	node, err := seqkv.Open(ctx, seqkv.Config{StoreAddresses: successor.StoreAddresses, ExcludeFromLease: true, Archive: source})
	require.NoError(t, err)
	defer node.Close()
	watcher, err := node.Watch(ctx, seqkv.WatchRequest{HasAfterVersion: true})
	require.NoError(t, err)
	var values []string
	for len(values) < 3 {
		event, err := watcher.Next(ctx)
		require.NoError(t, err)
		for _, change := range event.Changes {
			values = append(values, string(change.Value))
		}
	}
	require.Equal(t, []string{"archived", "replicated", "switched"}, values)
}
