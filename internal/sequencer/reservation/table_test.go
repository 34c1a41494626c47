package reservation

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// newAttempt returns an attempt that reads and rewrites keys.
func newAttempt(origin uint64, keys ...string) *Attempt {
	attempt := &Attempt{Origin: origin, Transaction: &txn.Transaction{ID: txn.NewID(1e15)}}
	for _, key := range keys {
		attempt.Transaction.ReadKeys = append(attempt.Transaction.ReadKeys, []byte(key))
		attempt.Transaction.Mutations = append(attempt.Transaction.Mutations, txn.Mutation{Key: []byte(key)})
		attempt.ReadHashes = append(attempt.ReadHashes, maphash.String(rangeSeed, key))
	}
	attempt.MutationHashes = attempt.ReadHashes
	attempt.ComputeSignatures()
	return attempt
}

func addLoss(table *Table, attempt *Attempt, now time.Duration) bool {
	record := txn.AppendRecord(nil, attempt.Transaction.ID, txn.Hash{}, txn.StatusConflict, 0, 0, nil)
	return table.AddLoss(table.Find(attempt, now), attempt, store.Verdict{Origin: attempt.Origin, Record: record}, now)
}

// finishBatch returns the origins of the released verdicts.
func finishBatch(table *Table, now time.Duration) (origins []uint64) {
	for _, verdict := range table.FinishBatch(nil, 0, now) {
		origins = append(origins, verdict.Origin)
	}
	return origins
}

func TestOnlyWritesToReadKeysMakeLosersWait(t *testing.T) {
	var table Table
	for origin, key := range []string{"a", "b", "a"} {
		attempt := newAttempt(uint64(origin), key, "settings")
		attempt.MutationHashes, attempt.Transaction.Mutations = attempt.ReadHashes[:1],
			attempt.Transaction.Mutations[:1]
		addLoss(&table, attempt, 0)
	}
	require.Equal(t, []uint64{0, 1}, finishBatch(&table, 0))
	require.Equal(t, minTimeout, table.GetDeadline())
	table.End(table.Find(newAttempt(0, "a", "settings"), 0))
	require.Equal(t, []uint64{2}, finishBatch(&table, 0))
	require.Equal(t, NoDeadline, table.GetDeadline())
}

func TestRetryIsRecognized(t *testing.T) {
	for name, test := range map[string]struct {
		attempt  *Attempt
		expected bool
	}{
		"other dependent reads":          {newAttempt(1, "a", "x"), true},
		"other order, from another node": {newAttempt(2, "d", "c", "b", "a"), true},
		"overlap from the same node":     {newAttempt(1, "b", "c", "d"), false},
		"first read from another node":   {newAttempt(2, "a"), false},
	} {
		var table Table
		addLoss(&table, newAttempt(1, "a", "b", "c", "d"), 0)
		finishBatch(&table, 0)
		require.Equal(t, test.expected, table.Find(test.attempt, 0) != nil, name)
	}
}

func TestRetryWithKeysAndRangesIsRecognizedByEitherFirstRead(t *testing.T) {
	newScan := func(start, key string) *Attempt {
		attempt := newAttempt(1, key)
		attempt.Transaction.ReadRanges = []txn.Range{{Start: []byte(start), End: []byte(start + "0")}}
		attempt.ComputeSignatures()
		return attempt
	}
	for name, test := range map[string]struct {
		attempt  *Attempt
		expected bool
	}{
		"the key depends on the range": {newScan("a/", "y"), true},
		"the range depends on the key": {newScan("b/", "x"), true},
		"another transaction":          {newScan("b/", "y"), false},
	} {
		var table Table
		addLoss(&table, newScan("a/", "x"), 0)
		finishBatch(&table, 0)
		require.Equal(t, test.expected, table.Find(test.attempt, 0) != nil, name)
	}
}

func TestExclusiveReservationCoversRanges(t *testing.T) {
	var table Table
	for range 2 {
		attempt := newAttempt(1)
		for _, bounds := range []string{"df", "bc", "eh", "fg", "x"} {
			keyRange := txn.Range{Start: []byte(bounds[:1]), End: []byte(bounds[1:])}
			attempt.Transaction.ReadRanges = append(attempt.Transaction.ReadRanges, keyRange)
		}
		attempt.ComputeSignatures()
		addLoss(&table, attempt, 0)
		finishBatch(&table, 0)
	}
	var deferred string
	for key := 'a'; key <= 'z'; key++ {
		if table.Defer(nil, newAttempt(2, string(key)), 0) {
			deferred += string(key)
		}
	}
	require.Equal(t, "bdefgxyz", deferred)
}

func TestDeferralEndsAfterMaxDelay(t *testing.T) {
	var table Table
	// Two older reservations are exclusive one after the other, for longer than MaxDelay in all.
	const start = maxExclusiveAge / 2
	addLoss(&table, newAttempt(1, "a"), 0)
	addLoss(&table, newAttempt(2, "b"), 0)
	finishBatch(&table, 0)
	addLoss(&table, newAttempt(1, "a"), start)
	writer := newAttempt(3, "a", "b")
	for now := start; now <= start+MaxDelay; now += time.Millisecond {
		if now == maxExclusiveAge-time.Millisecond {
			addLoss(&table, newAttempt(2, "b"), now)
		}
		finishBatch(&table, now)
		require.Equal(t, now < start+MaxDelay, table.Defer(table.Find(writer, now), writer, now), "at %s", now)
	}
	require.True(t, table.Defer(nil, newAttempt(4, "b"), start+MaxDelay), "a new entry must still be deferred")
}

// An entry that stayed deferred would reach MaxDelay, and commit, during the next exclusive attempt.
func TestDeferralEndsWithTheExclusiveAttempt(t *testing.T) {
	var table Table
	for _, now := range []time.Duration{0, maxWait} {
		addLoss(&table, newAttempt(1, "a"), now)
		finishBatch(&table, now)
	}
	require.True(t, table.Defer(nil, newAttempt(2, "a"), maxWait))
	require.Empty(t, finishBatch(&table, maxWait))
	addLoss(&table, newAttempt(1, "a"), maxExclusiveAge)
	require.Equal(t, []uint64{1, 2}, finishBatch(&table, maxExclusiveAge))
}

// loseToWriters makes origin 1 lose on key "a" to one write per attempt. It returns the number of those
// writes and the time at which a write is deferred instead.
func loseToWriters(t *testing.T, table *Table, now time.Duration) (int, time.Duration) {
	t.Helper()
	for writeCount := 0; ; writeCount++ {
		require.Less(t, writeCount, 2*maxBypassCount)
		now += maxExclusiveAge
		addLoss(table, newAttempt(1, "a"), now)
		finishBatch(table, now)
		if table.Defer(nil, newAttempt(2, "a"), now) {
			return writeCount, now
		}
	}
}

func TestBypassesMakeAReservationExclusiveForOneAttempt(t *testing.T) {
	var table Table
	var writeCount int
	var now time.Duration
	for range 2 {
		writeCount, now = loseToWriters(t, &table, now)
		// The write after the first loss is no bypass.
		require.Equal(t, 1+maxBypassCount, writeCount)
	}
}

func TestRetryThatOutlastsMaxDelayBlocksNoLoser(t *testing.T) {
	var table Table
	addLoss(&table, newAttempt(1, "a"), 0)
	finishBatch(&table, 0)
	addLoss(&table, newAttempt(1, "a"), MaxDelay)
	addLoss(&table, newAttempt(2, "a"), MaxDelay)
	require.Equal(t, []uint64{1, 2}, finishBatch(&table, MaxDelay))
}

func TestRetriesRaceOnAKeyWithMoreDemandThanTurns(t *testing.T) {
	table := Table{attemptDurations: durationEstimator{mean: MaxDelay}}
	addLoss(&table, newAttempt(1, "a"), 0)
	addLoss(&table, newAttempt(2, "a"), 0)
	require.Equal(t, []uint64{1}, finishBatch(&table, 0))
	require.Empty(t, finishBatch(&table, maxWait-1))
	require.Equal(t, []uint64{2}, finishBatch(&table, maxWait))

	for _, now := range []time.Duration{maxExclusiveAge - 1, maxExclusiveAge} {
		addLoss(&table, newAttempt(1, "a"), now)
		finishBatch(&table, now)
		require.Equal(t, now < maxExclusiveAge, table.Defer(nil, newAttempt(3, "a"), now))
	}
}

func TestTableIsBoundedAndEmptiesItself(t *testing.T) {
	var table Table
	for index := range maxCount + 1 {
		require.Equal(t, index < maxCount, addLoss(&table, newAttempt(1, fmt.Sprint(index)), 0))
	}
	require.Len(t, finishBatch(&table, 0), maxCount)
	require.Equal(t, maxActiveCount, table.activeCount)
	finishBatch(&table, MaxDelay)
	finishBatch(&table, 2*MaxDelay)
	require.Zero(t, len(table.all)+table.activeCount+table.activeWrites.count+table.size)
	for _, index := range []*hashIndex{&table.activeSignatures, &table.inactiveSignatures, &table.activeWrites.byHash} {
		require.True(t, index.heads == hashIndex{}.heads, "an index still has nodes")
	}
}

// BenchmarkLoss measures one loss and its retry in an overload, where the limit of active reservations is reached.
func BenchmarkLoss(b *testing.B) {
	attempts := make([]*Attempt, maxActiveCount)
	for index := range attempts {
		var keys []string
		for item := range 12 {
			keys = append(keys, fmt.Sprint(index, "/", item))
		}
		attempts[index] = newAttempt(uint64(index), keys...)
	}
	var table Table
	for index := 0; b.Loop(); index++ {
		attempt := attempts[index%len(attempts)]
		table.End(table.Find(attempt, 0))
		addLoss(&table, attempt, 0)
		if index%32 == 0 {
			table.FinishBatch(nil, 0, 0)
		}
	}
}

// newRandomAttempt draws read keys, read ranges and writes over a few keys.
func newRandomAttempt(random *rand.Rand) *Attempt {
	// Half of the keys differ only after their keyPrefix.
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%0*d", 2+number/30*16, number) }
	drawKey := func() []byte { return formatKey(random.IntN(60)) }
	attempt := &Attempt{Origin: random.Uint64N(4), Transaction: &txn.Transaction{ID: txn.NewID(1e15)}}
	t := attempt.Transaction
	for range random.IntN(3) {
		t.ReadKeys = append(t.ReadKeys, drawKey())
		attempt.ReadHashes = append(attempt.ReadHashes, maphash.Bytes(rangeSeed, t.ReadKeys[len(t.ReadKeys)-1]))
	}
	for range random.IntN(3) {
		start := random.IntN(60)
		keyRange := txn.Range{Start: formatKey(start), End: formatKey(start + random.IntN(6))}
		if start == 27 {
			keyRange.End = nil
		}
		t.ReadRanges = append(t.ReadRanges, keyRange)
	}
	for range random.IntN(3) {
		key := drawKey()
		t.Mutations = append(t.Mutations, txn.Mutation{Key: key})
		attempt.MutationHashes = append(attempt.MutationHashes, maphash.Bytes(rangeSeed, key))
	}
	attempt.ComputeSignatures()
	return attempt
}

func (f *footprint) hasRead(key []byte) bool {
	return slices.Contains(f.readHashes, maphash.Bytes(rangeSeed, key)) ||
		slices.ContainsFunc(f.readRanges, func(keyRange txn.Range) bool { return keyRange.Contains(key) })
}

// checkAgainstLinearSearch compares the blocker and the timer of each reservation with their definitions.
func checkAgainstLinearSearch(t *testing.T, table *Table, now time.Duration) {
	expectedDeadline := NoDeadline
	for index, r := range table.all {
		if r.state == stateEnded {
			continue
		}
		require.Less(t, now, r.deadline)
		isBlocker := func(other *Reservation) bool {
			return other.state == stateActive &&
				slices.ContainsFunc(other.writes, func(w write) bool { return r.hasRead(w.key) })
		}
		actual, _ := table.findBlocker(r)
		require.Equal(t, slices.ContainsFunc(table.all[:index], isBlocker), actual != nil)
		require.True(t, actual == nil || isBlocker(actual))
		if r.state == stateWaiting {
			require.Equal(t, stateActive, r.blocker.state)
			expectedDeadline = min(expectedDeadline, r.deadline, r.blocker.deadline)
		}
	}
	require.Equal(t, expectedDeadline, table.GetDeadline())
}

func TestIndexesEqualLinearSearches(t *testing.T) {
	var table Table
	var sent []*Attempt
	random, deferredCount := rand.New(rand.NewPCG(1, 1)), 0
	for now := time.Duration(0); now < 3*time.Second; now += time.Duration(random.IntN(8000)) * time.Microsecond {
		for range random.IntN(8) {
			attempt := newRandomAttempt(random)
			if len(sent) > 0 && random.IntN(3) > 0 {
				attempt = sent[len(sent)-1-random.IntN(min(len(sent), 30))]
			}
			sent = append(sent, attempt)
			if random.IntN(3) > 0 {
				addLoss(&table, attempt, now)
				continue
			}
			r := table.Find(attempt, now)
			oldestIndex := slices.IndexFunc(table.all, func(other *Reservation) bool {
				return other.hasIndexedReads && (r == nil || other.order < r.order) && slices.ContainsFunc(
					attempt.Transaction.Mutations, func(m txn.Mutation) bool { return other.hasRead(m.Key) })
			})
			expected := oldestIndex >= 0 && table.all[oldestIndex].isExclusive &&
				(r == nil || !r.isDeferred || now-r.deferTime < MaxDelay)
			require.Equal(t, expected, table.Defer(r, attempt, now))
			if expected {
				deferredCount++
			} else {
				table.End(r)
			}
		}
		finishBatch(&table, now)
		checkAgainstLinearSearch(t, &table, now)
	}
	require.Positive(t, deferredCount)
}
