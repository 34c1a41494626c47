package budget

import (
	"context"
	"time"
)

// Reservation is the bytes of a Budget that one call, watch or connection holds. It is safe for concurrent use.
// It ends with Release or an eviction, and then holds nothing and cannot grow.
type Reservation struct {
	budget *Budget

	// budget.mutex guards the remaining fields.
	byteCount int64
	hasEnded  bool
	// These are valid while next is not nil, which says that the reservation waits for its client.
	previous, next *Reservation
	waitStart      time.Duration
	abort          func()
}

// NewReservation returns an empty Reservation.
func (b *Budget) NewReservation() *Reservation { return &Reservation{budget: b} }

// Add reserves byteCount more bytes, or returns txn.ErrOverloaded. That error says "not enqueued", so it must
// not replace the outcome of a commit.
func (r *Reservation) Add(byteCount int64, priority Priority) error {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch total := r.byteCount + byteCount; {
	case r.hasEnded:
		return b.errFull
	case total > maxMediumBytes:
		priority = min(priority, priorityLarge)
	case total > maxSmallBytes:
		priority = min(priority, priorityMedium)
	}
	err := b.makeSpace(byteCount, priority, r)
	if err == nil {
		r.adjust(byteCount)
	}
	return err
}

// Force is Add for memory that cannot be refused. A negative byteCount returns memory.
func (r *Reservation) Force(byteCount int64) { r.replace(nil, byteCount) }

// replace releases source, which may be nil, and forces byteCount, so that no other call sees both or neither.
func (r *Reservation) replace(source *Reservation, byteCount int64) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if source != nil && source.budget == r.budget {
		source.end()
	}
	if r.hasEnded {
		return
	}
	if byteCount > 0 {
		_ = r.budget.makeSpace(byteCount, PriorityCall, r)
	}
	r.adjust(byteCount)
}

func (r *Reservation) adjust(byteCount int64) {
	r.byteCount += byteCount
	r.budget.usedBytes.Add(byteCount)
	if r.next != nil {
		r.budget.waitingBytes += byteCount
	}
}

// BeginWait makes r evictable until EndWait, and is called again when the client makes progress. An eviction
// calls abort on a new goroutine, which must free the memory at once. BeginWait returns false if r has ended.
func (r *Reservation) BeginWait(abort func()) bool { return r.wait(abort, true) }

func (r *Reservation) wait(abort func(), hasProgress bool) bool {
	b := r.budget
	now := time.Since(b.startTime)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.hasEnded || (r.next != nil && !hasProgress) {
		return !r.hasEnded
	}
	r.unlink()
	r.previous, r.next, r.waitStart, r.abort = b.waiters.previous, &b.waiters, now, abort
	r.previous.next, r.next.previous = r, r
	b.waitingBytes += r.byteCount
	return true
}

// EndWait returns false if r has ended.
func (r *Reservation) EndWait() bool {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.unlink()
	return !r.hasEnded
}

func (r *Reservation) unlink() {
	if r.next != nil {
		r.previous.next, r.next.previous = r.next, r.previous
		r.previous, r.next = nil, nil
		r.budget.waitingBytes -= r.byteCount
	}
}

// Release ends r. It may be called again.
func (r *Reservation) Release() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.end()
}

func (r *Reservation) end() {
	r.unlink()
	r.adjust(-r.byteCount)
	r.hasEnded = true
}

type reservationKey struct{}

// NewContext returns a context that makes a watch count its buffered events against reservation.
func NewContext(ctx context.Context, reservation *Reservation) context.Context {
	return context.WithValue(ctx, reservationKey{}, reservation)
}

// FromContext returns the argument of NewContext, or nil.
func FromContext(ctx context.Context) *Reservation {
	reservation, _ := ctx.Value(reservationKey{}).(*Reservation)
	return reservation
}
