package partition

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// newLeaderlessEnqueuer returns an enqueuer whose records stay outstanding until the test ends them.
func newLeaderlessEnqueuer(t *testing.T) *Enqueuer {
	e := NewEnqueuer(&wire.Endpoint{}, func() *membership.View { return &membership.View{} }, &Set{}, 64<<20)
	e.proposer.getReplica = func(uint32) *Replica { return nil }
	t.Cleanup(func() {
		e.Close()
		time.Sleep(time.Second)
	})
	return e
}

func newSizedEntry(valueBytes int) txn.Entry {
	put := txn.Mutation{Kind: txn.MutationPut, Key: []byte("key"), Value: []byte(strings.Repeat("v", valueBytes))}
	return txn.EncodeEntry(&txn.Transaction{ID: txn.NewID(1e15), Mutations: []txn.Mutation{put}}, 1)
}

// commitOldestRecord completes the first outstanding record after the time that a link of 20 MB/s needs for it.
func commitOldestRecord(e *Enqueuer) {
	e.proposer.mutex.Lock()
	oldest := e.proposer.outstanding[0]
	e.proposer.mutex.Unlock()
	time.Sleep(time.Duration(len(oldest.data)) * time.Second / 20e6)
	e.proposer.complete(oldest, 0, nil, nil)
}

func TestSmallEntryPassesFloodOfBulkEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bulkCount = 200
		e, start := newLeaderlessEnqueuer(t), time.Now()
		var committedCount int
		for range bulkCount {
			e.Enqueue(newSizedEntry(lane.MaxSmallBytes-100), func(err error) {
				require.NoError(t, err)
				committedCount++
			})
		}
		var smallLatency time.Duration
		e.Enqueue(newSizedEntry(100), func(error) { smallLatency = time.Since(start) })
		for committedCount < bulkCount {
			commitOldestRecord(e)
		}
		require.Positive(t, smallLatency)
		require.Less(t, smallLatency, 10*time.Millisecond)
		require.Positive(t, e.endpoint.LaneActivity.GetQueueDelay())
	})
}

func TestBulkWindowHoldsTheToleratedDelayOfAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, start := newLeaderlessEnqueuer(t), time.Now()
		// repeatEntry enqueues an entry again whenever it has committed.
		var repeatEntry func(valueBytes int, observeLatency func(time.Duration))
		repeatEntry = func(valueBytes int, observeLatency func(time.Duration)) {
			sent := time.Now()
			e.Enqueue(newSizedEntry(valueBytes), func(err error) {
				if err == nil {
					observeLatency(time.Since(sent))
					repeatEntry(valueBytes, observeLatency)
				}
			})
		}
		for range 100 {
			repeatEntry(lane.MaxSmallBytes-100, func(time.Duration) {})
		}
		var longest time.Duration
		repeatEntry(100, func(latency time.Duration) { longest = max(longest, latency) })
		for time.Since(start) < 5*time.Second {
			commitOldestRecord(e)
		}
		require.Less(t, longest, 2*toleratedLogDelay)
	})
}

func TestWaitingBulkEntriesAreRefusedAfterTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bulkCount = 20
		e := newLeaderlessEnqueuer(t)
		var refusalCount, resultCount atomic.Int32
		for range bulkCount {
			e.Enqueue(newSizedEntry(lane.MaxSmallBytes-100), func(err error) {
				resultCount.Add(1)
				if txn.ErrOverloaded.Is(err) {
					refusalCount.Add(1)
				}
			})
		}
		waitingCount := len(e.bulk.waiting)
		require.Positive(t, waitingCount)
		e.Tick(time.Now().Add(maxBulkWait / 2))
		require.Zero(t, resultCount.Load())
		e.Tick(time.Now().Add(2 * maxBulkWait))
		require.EqualValues(t, waitingCount, refusalCount.Load())

		// An entry in a block may have been appended, so it is never refused.
		e.Close()
		synctest.Wait()
		require.EqualValues(t, bulkCount, resultCount.Load())
		require.EqualValues(t, waitingCount, refusalCount.Load())
	})
}

func TestBulkEntriesKeepTheirShareOfASlowLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newLeaderlessEnqueuer(t)
		for range 200 {
			e.Enqueue(newSizedEntry(2000), func(error) {})
			e.Enqueue(newSizedEntry(5000), func(error) {})
		}
		require.Empty(t, e.bulk.waiting)
	})
}
