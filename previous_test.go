package seqkv_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/seqkvtest"
)

func openWatch(t *testing.T, db *seqkv.DB, request seqkv.WatchRequest) seqkv.Watcher {
	watcher, err := db.Watch(t.Context(), request)
	require.NoError(t, err)
	return watcher
}

// readChanges returns the next count changes of watcher.
func readChanges(t *testing.T, watcher seqkv.Watcher, count int) (changes []seqkv.Change) {
	for deadline := time.Now().Add(time.Minute); len(changes) < count; {
		event, err := watcher.Next(t.Context())
		require.NoError(t, err)
		require.True(t, time.Now().Before(deadline), "watch has %d of %d changes", len(changes), count)
		changes = append(changes, event.Changes...)
	}
	return changes
}

func TestChangesCarryPreviousValuesOnRequest(t *testing.T) {
	t.Parallel()
	runOnBothTransports(t, func(t *testing.T, db, other *seqkv.DB) {
		const auction = "seller=alice item=sword price=100"
		key := []byte("p/auction")
		created := putValue(t, db, "p/auction", auction).Version
		plain := openWatch(t, db, seqkv.WatchRequest{Prefix: []byte("p/")})
		watcher := openWatch(t, db, seqkv.WatchRequest{Prefix: []byte("p/"), PreviousValues: true})

		listed := commitChanges(t, other, func(tx *seqkv.Txn) { tx.Put(key, []byte(auction+"0"), seqkv.WithTTL(50*time.Millisecond)) })
		changes := readChanges(t, watcher, 2)
		require.Equal(t, &seqkv.PreviousValue{Exists: true, Value: []byte(auction), Version: created}, changes[0].Previous)
		require.Equal(t, seqkv.Change{Kind: seqkv.MutationDelete, Key: key, Previous: &seqkv.PreviousValue{
			Exists: true, Value: []byte(auction + "0"), Version: listed, ExpireTime: changes[0].ExpireTime,
		}}, changes[1], "an expiry")

		added := commitChanges(t, other, func(tx *seqkv.Txn) { tx.Add(key, 7) })
		_, err := other.RunScript(t.Context(), seqkv.Script{Source: `redis.call("SET", KEYS[1], "8")`, Keys: [][]byte{key}})
		require.NoError(t, err)
		commitChanges(t, other, func(tx *seqkv.Txn) { tx.DeleteRange([]byte("p/"), []byte("p0")); tx.Put(key, nil) })
		changes = readChanges(t, watcher, 4)
		require.Equal(t, &seqkv.PreviousValue{}, changes[0].Previous)
		require.Equal(t, &seqkv.PreviousValue{Exists: true, Value: []byte("7"), Version: added}, changes[1].Previous)
		require.Nil(t, changes[2].Previous, "a range delete")
		require.Equal(t, &seqkv.PreviousValue{}, changes[3].Previous)

		for _, change := range readChanges(t, plain, 6) {
			require.Nil(t, change.Previous)
		}
		earlier := openWatch(t, db, seqkv.WatchRequest{Prefix: key, HasAfterVersion: true, PreviousValues: true})
		require.Nil(t, readChanges(t, earlier, 1)[0].Previous, "a change from before the first request")
	})
}

// The values that one transaction deletes can be far larger than a batch. Those that fit are right.
func TestPreviousValuesOfABatchAreLimited(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 80, 256 << 10
	cluster := seqkvtest.StartCluster(t)
	getValue := func(key []byte) []byte { return bytes.Repeat(key, valueBytes/len(key)) }
	for index := range keyCount {
		key := fmt.Appendf(nil, "p/%02d", index)
		commitChanges(t, cluster.DB, func(tx *seqkv.Txn) { tx.Put(key, getValue(key)) })
	}
	watcher := openWatch(t, cluster.Dial(t), seqkv.WatchRequest{Prefix: []byte("p/"), PreviousValues: true})
	commitChanges(t, cluster.DB, func(tx *seqkv.Txn) {
		for index := range keyCount {
			tx.Delete(fmt.Appendf(nil, "p/%02d", index))
		}
	})
	knownCount := 0
	for _, change := range readChanges(t, watcher, keyCount) {
		if change.Previous != nil {
			require.True(t, bytes.Equal(getValue(change.Key), change.Previous.Value))
			knownCount++
		}
	}
	require.Equal(t, 16<<20/valueBytes-1, knownCount)
}

func TestEveryKeyOfAMassExpiryHasItsPreviousValue(t *testing.T) {
	t.Parallel()
	const commitCount, keysPerCommit = 10, 800
	db, value := seqkvtest.StartCluster(t).DB, strings.Repeat("v", 3000)
	expireTime := db.NewID().Time() + (4 * time.Second).Microseconds()
	watcher := openWatch(t, db, seqkv.WatchRequest{PreviousValues: true})
	for commit := range commitCount {
		commitChanges(t, db, func(tx *seqkv.Txn) {
			for index := range keysPerCommit {
				key := fmt.Sprint(commit, "/", index)
				tx.Put([]byte(key), []byte(key+value), seqkv.WithExpireTime(expireTime))
			}
		})
	}
	for _, change := range readChanges(t, watcher, 2*commitCount*keysPerCommit) {
		require.NotNil(t, change.Previous)
		require.Equal(t, change.Kind == seqkv.MutationDelete, string(change.Previous.Value) == string(change.Key)+value)
	}
}

func TestRangeBeyondTheLimitOfRecordingsIsRefused(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	var err error
	// A range counts twice its prefix, and the limit is 16 KiB.
	for index := 0; index < 9 && err == nil; index++ {
		var watcher seqkv.Watcher
		if watcher, err = db.Watch(t.Context(), seqkv.WatchRequest{Prefix: fmt.Appendf(nil, "%01000d", index), PreviousValues: true}); err == nil {
			watcher.Close()
		}
	}
	require.ErrorIs(t, err, seqkv.ErrInvalidArgument)
	require.ErrorContains(t, err, "9 ranges")
}

func TestRecordingOutlastsADeletedConsumerByTenMinutes(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), seqkvtest.StartCluster(t)
	require.NoError(t, cluster.DB.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "all", PreviousValues: true}))
	require.NoError(t, cluster.DB.DeleteConsumer(ctx, "all"))
	connection, err := standby.Connect(ctx, &wire.Endpoint{Name: "test"}, "", cluster.StoreAddresses)
	require.NoError(t, err)
	defer connection.Client.Close()
	state, err := connection.FetchState(ctx)
	require.NoError(t, err)
	require.Len(t, state.RecordedRanges, 1)
	remaining := time.Duration(state.RecordedRanges[0].ExpireTime-cluster.DB.NewID().Time()) * time.Microsecond
	require.InDelta(t, 15, remaining.Minutes(), 5.1)
}
