// Package resend sends records to the log in order. When one fails or the target changes, it sends all outstanding
// records again, in order, so a record may be committed more than once.
package resend

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

var errTimeout = txn.ErrUnavailable.Withf("no store quorum committed the record within %s", timing.RequestTimeout)

// DoneFunc takes the result of a record.
type DoneFunc = func(*pb.State, error)

// Route is the way of a Queue's records. Its methods must not block.
type Route[Record any, Target comparable] interface {
	SelectTarget() Target
	IsReachable(target Target) bool
	// Send either returns an error, or has done called later by another goroutine. After an error with the code
	// txn.CodeUnavailable, on either path, the record is sent again. sendCount is the number of earlier calls for record.
	Send(target Target, record Record, sendCount int, done DoneFunc) error
	// Flush follows the calls of Send. Unlike them it runs without the lock of the Queue.
	Flush(target Target)
}

type item[Record any] struct {
	record    Record
	deadline  time.Time
	done      DoneFunc
	sendCount int
}

// Queue is safe for concurrent use once Route is set. Its user limits the number of records.
type Queue[Record any, Target comparable] struct {
	Route Route[Record, Target]

	resendCount atomic.Uint64

	mutex       sync.Mutex
	outstanding []*item[Record]
	// The first sentCount outstanding records were sent to target in this generation.
	sentCount    int
	target       Target
	generation   uint64
	isBackingOff bool
	// closeErr is nil until Close.
	closeErr error
}

func isRetryable(err error) bool { return err != nil && txn.AsError(err).Code == txn.CodeUnavailable }

// Submit sends record, and calls done once with its result. deadline applies only in Tick.
func (q *Queue[Record, Target]) Submit(record Record, deadline time.Time, done DoneFunc) {
	q.mutex.Lock()
	if q.closeErr != nil {
		go done(nil, q.closeErr)
	} else {
		q.outstanding = append(q.outstanding, &item[Record]{record: record, deadline: deadline, done: done})
	}
	q.mutex.Unlock()
	q.Dispatch()
}

// Dispatch sends the records that the current target has not been sent.
func (q *Queue[Record, Target]) Dispatch() {
	q.mutex.Lock()
	target := q.Route.SelectTarget()
	if target != q.target {
		q.target, q.sentCount, q.isBackingOff = target, 0, false
		q.generation++
	}
	for ; !q.isBackingOff && q.sentCount < len(q.outstanding); q.sentCount++ {
		next, generation := q.outstanding[q.sentCount], q.generation
		done := func(state *pb.State, err error) { q.completeItem(next, generation, state, err) }
		if !q.Route.IsReachable(target) {
			q.backOff()
			break
		}
		if next.sendCount > 0 {
			q.resendCount.Add(1)
		}
		err := q.Route.Send(target, next.record, next.sendCount, done)
		if next.sendCount++; isRetryable(err) {
			q.backOff()
			break
		} else if err != nil {
			go done(nil, err)
		}
	}
	q.mutex.Unlock()
	q.Route.Flush(target)
}

// backOff starts a new generation after a delay. It requires q.mutex.
func (q *Queue[Record, Target]) backOff() {
	q.generation++
	q.sentCount, q.isBackingOff = 0, true
	time.AfterFunc(timing.MinRetryDelay, func() {
		q.mutex.Lock()
		q.isBackingOff = false
		q.mutex.Unlock()
		q.Dispatch()
	})
}

func (q *Queue[Record, Target]) completeItem(sent *item[Record], generation uint64, state *pb.State, err error) {
	q.mutex.Lock()
	index := slices.Index(q.outstanding, sent)
	// A gap is definite only if no earlier record can have been lost.
	mustRetry := isRetryable(err) || (errors.Is(err, txn.ErrBatchGap) && (index > 0 || generation != q.generation))
	if index < 0 || mustRetry {
		if index >= 0 && generation == q.generation {
			q.backOff()
		}
		q.mutex.Unlock()
		return
	}
	q.removeItem(index)
	if err != nil && sent.sendCount > 1 && txn.AsError(err).Code == txn.CodeResourceExhausted {
		// A refusal promises that nothing was appended, which another attempt may have done.
		err = txn.ErrUnavailable.Withf("retry was refused: %v", err)
	}
	q.mutex.Unlock()
	sent.done(state, err)
}

// removeItem requires q.mutex.
func (q *Queue[Record, Target]) removeItem(index int) {
	q.outstanding = slices.Delete(q.outstanding, index, index+1)
	if index < q.sentCount {
		q.sentCount--
	}
}

// GetResendCount returns the number of calls of Send for records that had been sent before.
func (q *Queue[Record, Target]) GetResendCount() uint64 { return q.resendCount.Load() }

// GetOldest returns the first outstanding record, if there is one.
func (q *Queue[Record, Target]) GetOldest() (record Record, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.outstanding) == 0 {
		return record, false
	}
	return q.outstanding[0].record, true
}

// Tick follows a change of the target and fails the records that have timed out.
func (q *Queue[Record, Target]) Tick(now time.Time) {
	q.Dispatch()
	q.expireItems(now)
}

// expireItems fails the records whose deadline has passed, including those that their callbacks add.
func (q *Queue[Record, Target]) expireItems(now time.Time) {
	for {
		q.mutex.Lock()
		err := q.closeErr
		if len(q.outstanding) == 0 || (err == nil && now.Before(q.outstanding[0].deadline)) {
			q.mutex.Unlock()
			return
		}
		oldest := q.outstanding[0]
		q.removeItem(0)
		q.mutex.Unlock()
		if err == nil {
			err = errTimeout
		}
		oldest.done(nil, err)
	}
}

// Close fails all current and future records with err. A record that was sent may still be committed.
func (q *Queue[Record, Target]) Close(err error) {
	q.mutex.Lock()
	q.closeErr = err
	q.mutex.Unlock()
	q.expireItems(time.Time{})
}
