// Package budget bounds the memory that the clients of a listener hold. A full Budget first evicts what
// only waits for a client, and then refuses. See journal/api-budget.md.
package budget

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/txn"
)

// Priority is the number of sixteenths of a Budget up to which a request may fill it.
type Priority int64

// Priorities.
const (
	// PriorityWatch starts a watch, which has no end and therefore leaves the most to others.
	PriorityWatch Priority = 8
	// priorityLarge and priorityMedium cap the priority of a reservation by its size.
	priorityLarge  Priority = 10
	priorityMedium Priority = 11
	// PriorityFirstCall begins a transaction. Such calls wait for admission under overload.
	PriorityFirstCall Priority = 12
	// PriorityCall is any other call.
	PriorityCall Priority = 14
	// PriorityOutcome is an outcome query, which ends a transaction.
	PriorityOutcome Priority = 16
)

const (
	// UnauthenticatedBytes is the limit of a Budget for clients without an accepted token.
	UnauthenticatedBytes = 32 << 20
	// StallTimeout is the wait for a client after which any request can evict a reservation.
	StallTimeout = time.Second

	maxSmallBytes  = 64 << 10
	maxMediumBytes = 1 << 20
)

var evictionCount = metrics.NewCounter("seqkv_api_evictions_total",
	"Calls, watch buffers and connections that were dropped because they waited for a client while memory was full.")

// Budget is safe for concurrent use.
type Budget struct {
	limitBytes int64
	errFull    error

	mutex sync.Mutex
	// usedBytes changes only with mutex held.
	usedBytes atomic.Int64
	// waiters is the sentinel of a circular list of the reservations that wait for their client, the longest wait
	// first. It is intrusive, so that a call allocates no element. waitingBytes is their sum.
	waiters      Reservation
	waitingBytes int64
	startTime    time.Time
}

// New returns an empty Budget of limitBytes.
func New(limitBytes int64) *Budget {
	b := &Budget{limitBytes: limitBytes, startTime: time.Now(), errFull: txn.ErrOverloaded.Withf(
		"node has no space for this request in its limit of %d bytes of calls, replies and events", limitBytes)}
	b.waiters.previous, b.waiters.next = &b.waiters, &b.waiters
	return b
}

// GetUsedBytes returns the sum of all reservations.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

func (b *Budget) hasSpace(byteCount int64, priority Priority) bool {
	return b.usedBytes.Load()+byteCount <= b.limitBytes/16*int64(priority)
}

// CheckSpace returns txn.ErrOverloaded if b is fuller than priority allows, even after evictions.
func (b *Budget) CheckSpace(priority Priority) error {
	if b.hasSpace(0, priority) {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.makeSpace(0, priority, nil)
}

// makeSpace evicts reservations other than requester until byteCount fit. A request above priorityLarge need
// not wait for StallTimeout while a quarter of b waits for clients, so a burst of unread replies cannot refuse it.
func (b *Budget) makeSpace(byteCount int64, priority Priority, requester *Reservation) error {
	for next := b.waiters.next; !b.hasSpace(byteCount, priority); {
		if next == &b.waiters {
			return b.errFull
		}
		oldest := next
		if next = next.next; oldest == requester {
			continue
		}
		isStalled := time.Since(b.startTime)-oldest.waitStart >= StallTimeout
		if !isStalled && (priority <= priorityLarge || b.waitingBytes <= b.limitBytes/4) {
			return b.errFull
		}
		// The caller may hold a lock that abort needs.
		go oldest.abort()
		oldest.end()
		evictionCount.Inc()
	}
	return nil
}
