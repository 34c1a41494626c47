package waitlist

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

var (
	ErrTimeout = txn.ErrUnavailable.Withf("store process is behind or cut off from its peers")
	ErrClosed  = txn.ErrUnavailable.Withf("store process is closed")
)

type waiter struct {
	threshold uint64
	deadline  time.Time
	done      func(error)
}

// List is a growing counter with callbacks that wait for a value. A wait needs no timer: the
// owner calls Expire on each tick. The zero value is ready to use.
type List struct {
	value atomic.Uint64

	mutex    sync.Mutex
	waiters  []waiter
	isClosed bool
}

// GetValue returns the counter.
func (w *List) GetValue() uint64 { return w.value.Load() }

// NotifyAt calls done, possibly on the calling goroutine, once the counter has reached threshold,
// or with an error after timeout. done must not block.
func (w *List) NotifyAt(threshold uint64, timeout time.Duration, done func(error)) {
	w.mutex.Lock()
	var err error
	if w.GetValue() < threshold {
		if !w.isClosed {
			w.waiters = append(w.waiters, waiter{threshold: threshold, deadline: time.Now().Add(timeout), done: done})
			w.mutex.Unlock()
			return
		}
		err = ErrClosed
	}
	w.mutex.Unlock()
	done(err)
}

// WaitFor is the blocking form of NotifyAt.
func (w *List) WaitFor(ctx context.Context, threshold uint64, timeout time.Duration) error {
	if w.GetValue() >= threshold {
		return nil
	}
	result := make(chan error, 1)
	w.NotifyAt(threshold, timeout, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return txn.AsError(ctx.Err())
	}
}

// Advance sets the counter. One goroutine at a time may call it.
func (w *List) Advance(value uint64) {
	if w.value.Swap(value) != value {
		w.release(nil, func(candidate *waiter) bool { return candidate.threshold <= value })
	}
}

// Expire fails the waits whose deadline is before now.
func (w *List) Expire(now time.Time) {
	w.release(ErrTimeout, func(candidate *waiter) bool { return now.After(candidate.deadline) })
}

// Close fails all current and future waits.
func (w *List) Close() {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	w.release(ErrClosed, func(*waiter) bool { return true })
}

func (w *List) release(err error, isReleased func(*waiter) bool) {
	released := make([]func(error), 0, 16)
	w.mutex.Lock()
	remaining := w.waiters[:0]
	for index := range w.waiters {
		if candidate := &w.waiters[index]; isReleased(candidate) {
			released = append(released, candidate.done)
		} else {
			remaining = append(remaining, *candidate)
		}
	}
	clear(w.waiters[len(remaining):])
	w.waiters = remaining
	w.mutex.Unlock()
	for _, done := range released {
		done(err)
	}
}

// IsTimeout distinguishes ErrTimeout from other errors with the same reason.
func IsTimeout(err error) bool {
	classified, _ := errors.AsType[*txn.Error](err)
	return classified == ErrTimeout
}
