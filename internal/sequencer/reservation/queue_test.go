package reservation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

const testTurn = 10 * time.Millisecond

// addLosers adds count first attempts of newLoser, each from an origin of its own, and finishes the batch.
func addLosers(table *Table, count int, newLoser func(origin uint64) *Attempt) {
	for range count {
		addLoss(table, newLoser(1000+table.lastOrder), 0)
	}
	finishBatch(table, 0)
}

func addWriters(table *Table, count int, key string) {
	addLosers(table, count, func(origin uint64) *Attempt { return newAttempt(origin, key) })
}

func isRefused(table *Table, attempt *Attempt, now time.Duration) bool {
	_, isRefused := table.FindRefusal(table.Find(attempt, now), attempt, now)
	return isRefused
}

func TestFullQueueRefusesOnlyFirstAttemptsOnItsKey(t *testing.T) {
	table := Table{attemptDurations: durationEstimator{mean: testTurn}}
	addLoss(&table, newAttempt(1, "a"), 0)
	addWriters(&table, burstLength-1, "a")
	require.False(t, isRefused(&table, newAttempt(2, "a"), 0))
	addWriters(&table, 1, "a")

	refusal, _ := table.FindRefusal(nil, newAttempt(2, "b", "a"), 0)
	require.Equal(t, txn.Refusal{Key: []byte("a"), Duration: longLength * testTurn / 2}, refusal)
	require.False(t, isRefused(&table, newAttempt(2, "a"), refusal.Duration), "the key must open again")
	require.False(t, isRefused(&table, newAttempt(2, "b"), 0), "another key")
	reader := newAttempt(2, "a")
	reader.MutationHashes, reader.Transaction.Mutations = nil, nil
	require.False(t, isRefused(&table, reader, 0), "a reader has its own limit")
	require.False(t, isRefused(&table, newAttempt(1, "a"), testTurn), "a retry")

	for now := time.Duration(0); now < 2*burstDelay; now += maxWait {
		finishBatch(&table, now)
	}
	require.Zero(t, len(table.longQueues)+table.longWaiterCount+table.count)
}

func TestFullQueueOfARangeNamesItsStart(t *testing.T) {
	newScan := func(origin uint64) *Attempt {
		attempt := newAttempt(origin, fmt.Sprint("list/", origin))
		attempt.ReadHashes, attempt.Transaction.ReadKeys = nil, nil
		attempt.Transaction.ReadRanges = []txn.Range{txn.PrefixRange([]byte("list/"))}
		attempt.ComputeSignatures()
		return attempt
	}
	table := Table{attemptDurations: durationEstimator{mean: testTurn}}
	addLosers(&table, 1+burstLength, newScan)
	refusal, _ := table.FindRefusal(nil, newScan(1), 0)
	decoded, err := txn.NewRefusedRecord(txn.ID{}, txn.Hash{}, refusal).DecodeRefusal()
	require.NoError(t, err)
	require.ErrorContains(t, decoded.NewError(), `contention on the range from "list/"`)
}

func TestManyLongQueuesDoNotFillTheTable(t *testing.T) {
	table := Table{attemptDurations: durationEstimator{mean: testTurn}}
	for index := 0; ; index++ {
		require.Less(t, table.count, maxCount)
		key := fmt.Sprint(index)
		if addWriters(&table, burstLength/2, key); isRefused(&table, newAttempt(1, key), 0) {
			require.GreaterOrEqual(t, table.count, maxLongWaiters)
			return
		}
	}
}
