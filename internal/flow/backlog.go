package flow

import (
	"container/list"
	"math"
	"time"
)

// maxOverloadWait is the wait after which a request is not admitted in an overload. The backlog keeps the cluster
// saturated for that long after the overload has ended.
const maxOverloadWait = 100 * time.Millisecond

const (
	// A surge begins when arrivals exceed surgeFactor times the recent and the usual rate of admissions, and ends
	// below surgeEndFactor times those. An excess of minSurgeCount is no longer random.
	surgeFactor    = 1.5
	surgeEndFactor = 1.2
	minSurgeCount  = 32
	// The excess must also be above the admissions of burstSpan. After a wait for the CPU, a node receives the requests
	// of that time at once.
	burstSpan = 3 * Interval
	// A recent rate is a mean over recentSpan, and a usual rate over usualSpan.
	recentSpan = 4 * Interval
	usualSpan  = 100 * recentSpan
)

// waiter is a request that waits for a window.
type waiter struct {
	chargedBytes int
	arrival      time.Duration
	// element is nil once the waiter has left the backlog.
	element *list.Element
	// sentBytes is the use of the window when it admitted the request, and zero after a refusal.
	sentBytes int
	done      chan struct{}
}

// backlog is the state machine that orders the waiters of a window. They are admitted in arrival order, which waits
// out a stall or a loss of capacity with the fewest refusals. The newest go first, so that those admitted are fast,
// in a surge of arrivals and from the first refusal until the backlog is empty.
type backlog struct {
	// waiters is in arrival order. Each one is a blocked call, and stays for at most the timeout.
	waiters      list.List
	isOverloaded bool
	isSurging    bool
	// excessCount is the cumulative sum of the arrivals above the rate of a surge.
	excessCount float64
	// The counts are of the requests that begin a transaction, since lastUpdate. The rates are per second.
	arrivalCount, admissionCount      int
	admissionRate, usualAdmissionRate float64
	firstArrival, lastUpdate          time.Duration
}

// observeArrival records a request that begins a transaction. isAdmitted says that it does not wait.
func (b *backlog) observeArrival(now time.Duration, isAdmitted bool) {
	if b.firstArrival == 0 {
		b.firstArrival, b.lastUpdate = now, now
	}
	b.updateRates(now)
	if b.arrivalCount++; isAdmitted {
		b.admissionCount++
	}
}

func (b *backlog) updateRates(now time.Duration) {
	elapsed := now - b.lastUpdate
	if elapsed < Interval {
		return
	}
	update := func(rate *float64, count int, span time.Duration) {
		*rate -= (float64(count)/elapsed.Seconds() - *rate) * math.Expm1(-float64(elapsed)/float64(span))
	}
	update(&b.admissionRate, b.admissionCount, recentSpan)
	if b.waiters.Len() == 0 {
		// A new node has no longer history, and the time before it had callers is no part of it.
		update(&b.usualAdmissionRate, b.admissionCount, min(usualSpan, now-b.firstArrival))
	} else {
		update(&b.usualAdmissionRate, b.admissionCount, usualSpan)
	}
	rate := max(b.admissionRate, b.usualAdmissionRate)
	factor, surgeCount := surgeFactor, minSurgeCount+rate*burstSpan.Seconds()
	if b.isSurging {
		factor = surgeEndFactor
	}
	// A node that lacks CPU sees its arrivals in bursts, and the excess spans the time between them.
	excessCount := b.excessCount + float64(b.arrivalCount) - factor*rate*elapsed.Seconds()
	b.excessCount = min(max(excessCount, 0), minSurgeCount+rate*(3*recentSpan).Seconds())
	b.isSurging = b.excessCount > surgeCount || (b.isSurging && b.excessCount > 0)
	b.arrivalCount, b.admissionCount, b.lastUpdate = 0, 0, now
}

func (b *backlog) add(added *waiter) { added.element = b.waiters.PushBack(added) }

func (b *backlog) remove(removed *waiter) *waiter {
	b.waiters.Remove(removed.element)
	removed.element, b.isOverloaded = nil, b.isOverloaded && b.waiters.Len() > 0
	return removed
}

// takeAdmitted returns the next waiter that w has capacity for, after charging it, or nil.
func (b *backlog) takeAdmitted(now time.Duration, w *window) *waiter {
	if b.waiters.Len() == 0 || !w.hasCapacity() {
		return nil
	}
	b.updateRates(now)
	next := b.waiters.Front().Value.(*waiter)
	if b.isOverloaded || b.isSurging {
		next = b.waiters.Back().Value.(*waiter)
	}
	if b.isOverloaded && now-next.arrival > maxOverloadWait {
		return nil
	}
	b.admissionCount++
	next.sentBytes = w.addCharge(next.chargedBytes)
	return b.remove(next)
}

// takeRefused returns the next waiter that has waited for timeout, or nil.
func (b *backlog) takeRefused(now, timeout time.Duration) *waiter {
	oldest := b.waiters.Front()
	if oldest == nil || now-oldest.Value.(*waiter).arrival < timeout {
		return nil
	}
	b.isOverloaded = true
	return b.remove(oldest.Value.(*waiter))
}
