package partition

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/resend"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// sentRecord stays outstanding until the test calls done.
type sentRecord struct {
	data record
	done resend.DoneFunc
}

// recordingRoute keeps the records that it is sent.
type recordingRoute struct {
	mutex sync.Mutex
	sent  []sentRecord
}

func (*recordingRoute) SelectTarget() membership.Leader    { return membership.Leader{} }
func (*recordingRoute) IsReachable(membership.Leader) bool { return true }
func (*recordingRoute) Flush(membership.Leader)            {}

func (r *recordingRoute) Send(_ membership.Leader, data record, _ int, done resend.DoneFunc) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sent = append(r.sent, sentRecord{data, done})
	return nil
}

// takeSentRecords returns the records that e, a result of newLeaderlessEnqueuer, has sent since the last call.
func takeSentRecords(e *Enqueuer) (sent []sentRecord) {
	route := e.queue.Route.(*recordingRoute)
	route.mutex.Lock()
	defer route.mutex.Unlock()
	sent, route.sent = route.sent, nil
	return sent
}

// newLeaderlessEnqueuer returns an enqueuer whose records stay outstanding until the test ends them.
func newLeaderlessEnqueuer(t *testing.T) *Enqueuer {
	e := NewEnqueuer(&wire.Endpoint{}, func() *membership.View { return &membership.View{} }, &Set{}, 64<<20)
	e.queue.Route = &recordingRoute{}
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

// sharedLog commits the records of several enqueuers in order, over one link of 20 MB/s before compression.
type sharedLog struct {
	enqueuers []*Enqueuer
	queue     []sentRecord
}

func newSharedLog(enqueuers ...*Enqueuer) *sharedLog { return &sharedLog{enqueuers: enqueuers} }

func (l *sharedLog) commitOldestRecord() {
	for _, e := range l.enqueuers {
		l.queue = append(l.queue, takeSentRecords(e)...)
	}
	oldest := l.queue[0]
	time.Sleep(time.Duration(oldest.data.getExpandedBytes()) * time.Second / 20e6)
	oldest.done(nil, nil)
	l.queue = l.queue[1:]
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
		for log := newSharedLog(e); committedCount < bulkCount; {
			log.commitOldestRecord()
		}
		require.Positive(t, smallLatency)
		require.Less(t, smallLatency, 10*time.Millisecond)
	})
}

// repeatEntry enqueues an entry again whenever it has committed.
func repeatEntry(e *Enqueuer, entry txn.Entry, observeLatency func(time.Duration)) {
	sent := time.Now()
	e.Enqueue(entry, func(err error) {
		if err == nil {
			observeLatency(time.Since(sent))
			repeatEntry(e, entry, observeLatency)
		}
	})
}

func TestBulkWindowHoldsTheToleratedDelayOfAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, start := newLeaderlessEnqueuer(t), time.Now()
		for range 100 {
			repeatEntry(e, newSizedEntry(lane.MaxSmallBytes-100), func(time.Duration) {})
		}
		var longest time.Duration
		repeatEntry(e, newSizedEntry(100), func(latency time.Duration) { longest = max(longest, latency) })
		for log := newSharedLog(e); time.Since(start) < 5*time.Second; {
			log.commitOldestRecord()
		}
		require.Less(t, longest, 2*timing.MinResponseTimeout)
	})
}

func TestBulkWindowsOfThreeStoresLimitTheDelayOfAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newSharedLog(newLeaderlessEnqueuer(t), newLeaderlessEnqueuer(t), newLeaderlessEnqueuer(t))
		var longest time.Duration
		for _, e := range log.enqueuers {
			for range 30 {
				repeatEntry(e, newSizedEntry(30_000), func(time.Duration) {})
			}
			for range 20 {
				repeatEntry(e, newSizedEntry(800), func(latency time.Duration) { longest = max(longest, latency) })
			}
		}
		commitFor := func(duration, syncDelay time.Duration) {
			for start := time.Now(); time.Since(start) < duration; time.Sleep(syncDelay) {
				log.commitOldestRecord()
			}
		}
		// A slow disk raises the idle delay, which must fall again.
		commitFor(2*time.Second, 10*time.Millisecond)
		commitFor(2*time.Second, 0)
		longest = 0
		commitFor(3*time.Second, 0)
		require.Less(t, longest, 5*timing.MinResponseTimeout/2)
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
		e.Tick(time.Now().Add(timing.AttemptTimeout / 2))
		require.Zero(t, resultCount.Load())
		e.Tick(time.Now().Add(2 * timing.AttemptTimeout))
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
			e.Enqueue(newSizedEntry(4000), func(error) {})
			e.Enqueue(newSizedEntry(5000), func(error) {})
		}
		require.Empty(t, e.bulk.waiting)
	})
}
