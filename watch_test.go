package seqkv_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
)

func startWatch(t *testing.T, db *seqkv.DB, request seqkv.WatchRequest) seqkv.Watcher {
	watcher, err := db.Watch(t.Context(), request)
	require.NoError(t, err)
	t.Cleanup(watcher.Close)
	return watcher
}

func receiveEvent(t *testing.T, watcher seqkv.Watcher) *seqkv.Event {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	event, err := watcher.Next(ctx)
	require.NoError(t, err)
	return event
}

func receiveTransaction(t *testing.T, watcher seqkv.Watcher) *seqkv.Event {
	for {
		if event := receiveEvent(t, watcher); len(event.Changes) > 0 {
			return event
		}
	}
}

func TestWatchDeliversTheChangesInItsRange(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		before := putValue(t, other, "mail/0", "old")
		watcher := startWatch(t, db, seqkv.WatchRequest{Prefix: []byte("mail/")})
		start := receiveEvent(t, watcher)
		require.Equal(t, before.Version, start.Version)
		require.Empty(t, start.Changes)

		putValue(t, other, "gold", "1")
		outcome, err := other.Commit(t.Context(), &seqkv.Transaction{ID: other.NewID(), Mutations: []seqkv.Mutation{
			{Kind: seqkv.MutationDeleteRange, Key: []byte("a"), End: []byte("mail/5")},
			{Kind: seqkv.MutationPut, Key: []byte("mail/1"), Value: []byte("hello")},
			{Kind: seqkv.MutationPut, Key: []byte("mail0"), Value: []byte("outside")},
			{Kind: seqkv.MutationAdd, Key: []byte("mail/count"), Delta: 7},
			{Kind: seqkv.MutationDelete, Key: []byte("mail/9")},
		}})
		require.NoError(t, err)
		expected := &seqkv.Event{
			Version: outcome.Version, ID: outcome.ID, CommitTime: outcome.CommitTime, Changes: []seqkv.Change{
				{Kind: seqkv.MutationDeleteRange, Key: []byte("mail/"), End: []byte("mail/5")},
				{Kind: seqkv.MutationPut, Key: []byte("mail/1"), Value: []byte("hello")},
				{Kind: seqkv.MutationPut, Key: []byte("mail/count"), Value: []byte("7")},
				{Kind: seqkv.MutationDelete, Key: []byte("mail/9")},
			},
		}
		require.Equal(t, expected, receiveTransaction(t, watcher))

		last := putValue(t, other, "gold", "2")
		for event := expected; event.Version < last.Version; {
			event = receiveEvent(t, watcher)
			require.Empty(t, event.Changes, "a quiet range has only progress marks")
		}

		replay := startWatch(t, db, seqkv.WatchRequest{Prefix: []byte("mail/"), HasAfterVersion: true})
		require.Equal(t, before.ID, receiveTransaction(t, replay).ID)
		require.Equal(t, expected, receiveTransaction(t, replay))
	})
}

func TestWatchRefusesInvalidRequests(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) {
		_, err := db.Watch(t.Context(), seqkv.WatchRequest{Prefix: []byte("a"), End: []byte("b")})
		require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
		_, err = db.Watch(t.Context(), seqkv.WatchRequest{AfterVersion: 1000, HasAfterVersion: true})
		require.ErrorIs(t, err, seqkv.ErrSnapshotUnknown)
	})
}

func TestWatchEndsWithItsContextOrItsDB(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		canceled, err := db.Watch(ctx, seqkv.WatchRequest{})
		require.NoError(t, err)
		open := startWatch(t, db, seqkv.WatchRequest{})
		receiveEvent(t, canceled)
		cancel()
		_, err = canceled.Next(t.Context())
		require.ErrorIs(t, err, seqkv.ErrCanceled)

		_, err = open.Next(ctx)
		require.ErrorIs(t, err, seqkv.ErrCanceled)
		outcome := putValue(t, other, "key", "value")
		require.Equal(t, outcome.ID, receiveTransaction(t, open).ID, "the context of Next does not end the watch")
		require.NoError(t, db.Close())
		_, err = open.Next(t.Context())
		require.Error(t, err)
	})
}

// The stalled watch falls behind by more than every window on its path, and then catches up from the log.
func TestStalledWatchDelaysNoOtherAndMissesNothing(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		const commitCount = 100
		stalled, active := startWatch(t, db, seqkv.WatchRequest{}), startWatch(t, db, seqkv.WatchRequest{})
		var expected []*seqkv.Event
		for index := range commitCount {
			value := bytes.Repeat([]byte{byte(index)}, seqkv.MaxValueBytes/2)
			outcome := putValue(t, other, fmt.Sprint("key/", index), string(value))
			expected = append(expected, receiveTransaction(t, active))
			require.Equal(t, outcome.ID, expected[index].ID)
		}
		for _, event := range expected {
			require.Equal(t, event, receiveTransaction(t, stalled))
		}
	})
}

func TestWatchRepeatsItsVersionOnAnIdleCluster(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, db, _ *seqkv.DB) {
		version := putValue(t, db, "key", "value").Version
		watcher := startWatch(t, db, seqkv.WatchRequest{})
		for range 2 {
			event := receiveEvent(t, watcher)
			require.Equal(t, version, event.Version)
			require.Empty(t, event.Changes)
		}
	})
}
