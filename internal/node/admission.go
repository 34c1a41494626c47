package node

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// requestBytes is what a request is charged in addition to its size.
	requestBytes = 4 << 10
	// An adaptive window is between minWindowBytes and maxWindowBytes.
	minWindowBytes = 16 * requestBytes
	maxWindowBytes = 64 << 20
	// Requests above lane.MaxSmallBytes share a fixed window of their own. They are slow by themselves,
	// so their latency says nothing about congestion.
	largeWindowBytes = 16 << 20

	// A queue that has lasted for minOverloadDuration is an overload if it has more than minOverloadCount waiters
	// and more than are admitted in maxQueueDelay. The newest are then admitted first, so that latency is
	// normal as soon as the overload ends.
	minOverloadDuration = 2 * time.Second
	minOverloadCount    = 64
	maxQueueDelay       = 250 * time.Millisecond
	// In an overload, a waiter above maxWaiterAge only waits for its refusal. The backlog keeps the cluster
	// saturated after an overload until its last waiter is admitted or that old.
	maxWaiterAge = 1500 * time.Millisecond
	// maxWaiterCount limits the queue of a window. Further requests only wait for their refusal.
	maxWaiterCount = 1 << 16
)

// admissionController limits the bytes of the reads and commits that a node has in flight. Only the
// request that begins a transaction waits for the window, so overload is refused before it has cost
// any work. An answer within the target latency widens the window, and a slower one narrows it,
// whichever resource on its path is scarce. See journal/congestion.md.
type admissionController struct {
	// timeout is the wait that precedes every refusal.
	timeout time.Duration

	mutex sync.Mutex
	// bulk is for requests above lane.MaxUnpacedBytes, which a store may delay while smaller ones pass.
	small, bulk, large window
}

type window struct {
	limitBytes, usedBytes int
	// latency is nil if the limit is fixed.
	latency *latencyTracker
	// waiters has *admissionWaiter values, and has not been empty since backlogStart. It has admitted
	// admittedCount of them since then.
	waiters       list.List
	backlogStart  time.Time
	admittedCount int
}

type admissionWaiter struct {
	chargedBytes int
	arrival      time.Time
	// isAdmitted is set before admitted is closed.
	isAdmitted bool
	admitted   chan struct{}
}

// ticket is the charge of one request in flight.
type ticket struct {
	window       *window
	chargedBytes int
	// usedBytes is the use of the window when the request was sent at start.
	usedBytes int
	start     time.Time
	// waitTime is the time that the request waited for admission.
	waitTime time.Duration
}

func newAdmissionController(timeout time.Duration, getConsumedCount func() uint64) *admissionController {
	return &admissionController{
		small:   window{limitBytes: maxWindowBytes, latency: &latencyTracker{getConsumedCount: getConsumedCount}},
		bulk:    window{limitBytes: maxWindowBytes, latency: &latencyTracker{getConsumedCount: getConsumedCount}},
		large:   window{limitBytes: largeWindowBytes},
		timeout: cmp.Or(timeout, txn.RefusalDelay),
	}
}

type continuationKey struct{}

// MarkContinuation returns a context whose requests are admitted like those with a read version,
// because their transaction has already begun.
func MarkContinuation(ctx context.Context) context.Context {
	return context.WithValue(ctx, continuationKey{}, true)
}

// admit returns a ticket, which must be released, or txn.ErrOverloaded. size is that of the request.
func (c *admissionController) admit(ctx context.Context, size int, isContinuation bool) (ticket, error) {
	t := ticket{window: &c.small, chargedBytes: requestBytes + size, start: time.Now()}
	if size > lane.MaxSmallBytes {
		t.window = &c.large
	} else if size > lane.MaxUnpacedBytes {
		t.window = &c.bulk
	}
	w := t.window
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w.usedBytes < w.limitBytes ||
		w.latency != nil && w.usedBytes < maxWindowBytes && (isContinuation || ctx.Value(continuationKey{}) != nil) {
		w.usedBytes += t.chargedBytes
	} else {
		arrival := t.start
		if err := c.waitForWindow(ctx, t); err != nil {
			admissionRefusals.Inc()
			return ticket{}, err
		}
		t.start = time.Now()
		t.waitTime = t.start.Sub(arrival)
	}
	t.usedBytes = w.usedBytes
	return t, nil
}

// waitForWindow releases c.mutex while it waits.
func (c *admissionController) waitForWindow(ctx context.Context, t ticket) error {
	w := t.window
	waiter := &admissionWaiter{chargedBytes: t.chargedBytes, arrival: t.start, admitted: make(chan struct{})}
	if w.waiters.Len() == 0 {
		w.backlogStart, w.admittedCount = t.start, 0
	}
	var element *list.Element
	if w.waiters.Len() < maxWaiterCount {
		element = w.waiters.PushBack(waiter)
	}
	timer := time.NewTimer(c.timeout)
	c.mutex.Unlock()
	select {
	case <-waiter.admitted:
	case <-timer.C:
	case <-ctx.Done():
	}
	timer.Stop()
	c.mutex.Lock()
	if waiter.isAdmitted {
		return nil
	}
	if element != nil {
		w.waiters.Remove(element)
	}
	if ctx.Err() != nil {
		return txn.ErrOverloaded.Withf("%w while waiting for admission; the request was not enqueued", ctx.Err())
	}
	return txn.ErrOverloaded
}

// release ends the request of t, which tells nothing about congestion.
func (c *admissionController) release(t ticket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t.window.removeCharge(t.chargedBytes)
}

// releaseAnswered ends the request of t, which was answered after latency.
func (c *admissionController) releaseAnswered(t ticket, observed stage, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w := t.window; w.latency != nil {
		now := t.start.Add(latency)
		if latency > minTargetLatency {
			// The first slow answer may be seconds away, and an unused limit would admit a backlog until then.
			w.limitBytes = min(w.limitBytes, max(2*w.usedBytes, 2*t.usedBytes, minWindowBytes))
		}
		switch {
		case w.latency.observe(observed, latency, now):
			w.narrow(t)
		case !w.latency.isAnyStageSlow(now):
			// Weighting by latency makes the growth per second independent of how fast answers come. Fast
			// reads would otherwise admit a whole backlog before the first slow commit is seen.
			weight := min(1, float64(latency)/float64(minTargetLatency))
			w.limitBytes = min(w.limitBytes+int(weight*float64(t.chargedBytes)/2), maxWindowBytes)
		}
	}
	t.window.removeCharge(t.chargedBytes)
}

// releaseFailed ends the request of t, which failed with err. A refusal or a timeout narrows the window.
func (c *admissionController) releaseFailed(t ticket, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.window.latency != nil && (errors.Is(err, txn.ErrOverloaded) || time.Since(t.start) > maxCommitTimeout) {
		t.window.narrow(t)
	}
	t.window.removeCharge(t.chargedBytes)
}

// narrow starts from the use of w, which may be far below its limit.
func (w *window) narrow(t ticket) {
	w.limitBytes = max(min(w.limitBytes, max(w.usedBytes, t.usedBytes))-t.chargedBytes/2, minWindowBytes)
}

func (w *window) removeCharge(chargedBytes int) {
	for w.usedBytes -= chargedBytes; w.usedBytes < w.limitBytes && w.waiters.Len() > 0; {
		next := w.waiters.Front()
		if now := time.Now(); w.isOverloaded(now) {
			if now.Sub(next.Value.(*admissionWaiter).arrival) > maxWaiterAge {
				w.waiters.Remove(next)
				continue
			}
			next = w.waiters.Back()
		}
		waiter := w.waiters.Remove(next).(*admissionWaiter)
		w.admittedCount++
		w.usedBytes += waiter.chargedBytes
		waiter.isAdmitted = true
		close(waiter.admitted)
	}
}

func (w *window) isOverloaded(now time.Time) bool {
	age := now.Sub(w.backlogStart)
	return age > minOverloadDuration && w.waiters.Len() > max(minOverloadCount, w.admittedCount/int(age/maxQueueDelay))
}

// limitContext makes the wait of t count toward the timeout of its call. Most requests do not wait
// and need no timer.
func (t ticket) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if t.waitTime == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, client.CallTimeout-t.waitTime)
}
