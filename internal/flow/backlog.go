package flow

import (
	"container/list"
	"time"
)

// maxOverloadWait is the wait after which a request is not admitted in an overload. The backlog keeps the cluster
// saturated for that long after the overload has ended.
const maxOverloadWait = 500 * time.Millisecond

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

// backlog is the state machine that orders the waiters of a window. They are admitted in arrival order for as long
// as that refuses none, so a stall or a burst is waited out. From the first refusal until the backlog is empty, the
// newest go first, so that those admitted are fast.
type backlog struct {
	// waiters is in arrival order. Each one is a blocked call, and stays for at most the timeout.
	waiters      list.List
	isOverloaded bool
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
	next := b.waiters.Front().Value.(*waiter)
	if b.isOverloaded {
		if next = b.waiters.Back().Value.(*waiter); now-next.arrival > maxOverloadWait {
			return nil
		}
	}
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
