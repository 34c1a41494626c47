// Package reservation orders the retries of transactions that conflict, oldest first. It does no I/O
// and reads no clock.
//
// A loser gets a reservation for the keys of its lost attempt. Its verdict is withheld while an older
// active reservation writes a key that it reads, so the retries of one key run one after another. A reservation is
// active from that verdict until the retry is decided or a timeout passes. If the retry loses as well,
// the reservation keeps its age and becomes exclusive: while it is active, a younger entry that would
// commit a write to a key that it reads is deferred. Such an entry gets no outcome, and its node is
// told to resend it.
//
// The Table changes no outcome, and nothing in it is needed for safety. See journal/fair-retries.md.
package reservation

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// MaxDelay limits the time for which a reservation is active, and the time after its first deferral
	// in which an entry can be deferred again.
	MaxDelay = 250 * time.Millisecond
	// maxWait limits the time for which a conflict verdict is withheld, and maxExclusiveAge the age at
	// which losses make a reservation exclusive. Longer times mean that a key has more demand than turns.
	// Its retries then race, which commits more of them, because a race waits for no verdict.
	maxWait         = 100 * time.Millisecond
	maxExclusiveAge = 2 * maxWait
	// minTimeout is the shortest time for which a reservation is active.
	minTimeout = 10 * time.Millisecond
	// maxAge is the time after which a transaction that still loses counts as a new one. On a key with
	// more demand than commits, the oldest callers would otherwise be those about to stop retrying.
	maxAge = time.Second
	// largeReadCount is the number of reads from which the first reservation is already exclusive.
	largeReadCount = 64

	// Beyond maxCount or maxBytes a loser gets its verdict at once and no entry is deferred.
	maxCount = 4096
	maxBytes = 8 << 20
	// maxActiveCount and maxExclusiveCount bound the comparisons per loser and per winner.
	maxActiveCount    = 256
	maxExclusiveCount = 64
)

// NoDeadline is the deadline of a Table that waits for nothing.
const NoDeadline = time.Duration(math.MaxInt64)

type state uint8

const (
	// stateWaiting withholds a verdict.
	stateWaiting state = iota
	stateActive
	// stateInactive only keeps the age for a retry that may still arrive.
	stateInactive
	stateEnded
)

// Reservation is the state of one transaction across its attempts.
type Reservation struct {
	footprint
	// order is lower for an older reservation.
	order      uint64
	createTime time.Duration
	state      state
	deadline   time.Duration
	// blocker is the active reservation for which a waiting one was last found to wait.
	blocker *Reservation
	verdict store.Verdict
	// releaseTime and releaseVersion describe the batch with which the verdict was published.
	releaseTime    time.Duration
	releaseVersion uint64
	// attemptDuration is the time that the last retry took from releaseTime to its decision.
	attemptDuration time.Duration
	signatures      signatures
	lossCount       int
	// isDeferred says that verdict is a request to resend, first issued at deferTime.
	isDeferred bool
	deferTime  time.Duration
}

// Table has the reservations of one sequencer. For each batch the caller calls Find for each entry
// that it executes, then one of AddLoss, Defer and End, and at last FinishBatch. The zero Table is
// empty. It is not safe for concurrent use.
type Table struct {
	// all is in order of age, and active and exclusive in order of activation.
	all, active, exclusive []*Reservation
	exclusiveReads         readCounter
	activeByWrite          reservationIndex
	bySignature            reservationIndex
	size                   int
	lastOrder              uint64
	deadline               time.Duration
	attemptDurations       durationEstimator
	// released has verdicts for the current batch.
	released []store.Verdict
	// Counts accumulates until the caller resets it.
	Counts Counts
}

// Counts counts the events of a Table.
type Counts struct {
	// Withheld counts conflict verdicts that missed their own batch, and Deferred entries without a decision.
	Withheld, Deferred int
	// Used and Expired count active reservations whose retry did and did not arrive in time.
	Used, Expired int
}

// Find returns the reservation that attempt continues, or nil.
func (t *Table) Find(attempt *Attempt, now time.Duration) *Reservation {
	if len(t.all) == 0 {
		return nil
	}
	for _, r := range t.bySignature[getIDSignature(attempt.Transaction.ID)] {
		if r.isDeferred && r.verdict.Record.ID() == attempt.Transaction.ID {
			if r.state == stateWaiting && r.verdict.Origin != attempt.Origin {
				// Another node has sent the ID, and the first one still needs a verdict.
				t.released = append(t.released, r.verdict)
			}
			return r
		}
	}
	var found *Reservation
	for _, signature := range attempt.getSignatures() {
		for _, r := range t.bySignature[signature] {
			// A retry reads after its verdict has arrived.
			isRetry := !r.isDeferred && r.state != stateWaiting && attempt.Transaction.ReadVersion >= r.releaseVersion
			if isRetry && (found == nil || r.state < found.state || r.state == found.state && r.order < found.order) {
				found = r
			}
		}
	}
	if found != nil {
		found.attemptDuration = now - found.releaseTime
		t.attemptDurations.observe(min(found.attemptDuration, MaxDelay))
		if found.state == stateActive {
			t.Counts.Used++
		}
	}
	return found
}

// AddLoss records that attempt conflicted. r is the result of Find. If it returns true, t has copied
// verdict and returns it from FinishBatch, for this batch or a later one.
func (t *Table) AddLoss(r *Reservation, attempt *Attempt, verdict store.Verdict, now time.Duration) bool {
	if r != nil && now-r.createTime > maxAge {
		t.End(r)
		r = nil
	}
	r = t.withhold(r, attempt, verdict, attempt.getSignatures(), now)
	if r == nil {
		return false
	}
	r.lossCount++
	r.isDeferred = false
	return true
}

// Defer reports whether attempt, which would commit, must be resent instead. r is the result of Find.
// If it returns true, FinishBatch later returns the verdict that asks for that.
func (t *Table) Defer(r *Reservation, attempt *Attempt, now time.Duration) bool {
	wasDeferred := r != nil && r.isDeferred
	if wasDeferred && now-r.deferTime >= MaxDelay || !t.exclusiveReads.mayBeWrittenBy(attempt) {
		return false
	}
	index := slices.IndexFunc(t.exclusive, func(other *Reservation) bool {
		return (r == nil || other.order < r.order) && other.isWrittenBy(attempt)
	})
	if index < 0 {
		return false
	}
	blocker, id := t.exclusive[index], attempt.Transaction.ID
	verdict := store.Verdict{Origin: attempt.Origin, Record: txn.NewDeferredRecord(id)}
	r = t.withhold(r, attempt, verdict, signatures{getIDSignature(id)}, now)
	if r == nil {
		return false
	}
	if !wasDeferred {
		r.isDeferred, r.deferTime = true, now
	}
	r.blocker, r.deadline = blocker, r.deferTime+MaxDelay
	t.Counts.Deferred++
	return true
}

// withhold makes r, or a new reservation if r is nil, wait with verdict. At a limit it returns nil.
func (t *Table) withhold(
	r *Reservation, attempt *Attempt, verdict store.Verdict, signatures signatures, now time.Duration,
) *Reservation {
	if t.size >= maxBytes || r == nil && len(t.all) >= maxCount {
		t.End(r)
		return nil
	}
	if r == nil {
		t.lastOrder++
		r = &Reservation{order: t.lastOrder, createTime: now}
		t.all = append(t.all, r)
	}
	t.setState(r, stateWaiting, now+maxWait)
	t.setSignatures(r, signatures)
	t.size -= r.size
	r.copyFrom(attempt)
	t.size += r.size
	r.verdict, r.blocker = store.Verdict{Origin: verdict.Origin, Record: bytes.Clone(verdict.Record)}, nil
	return r
}

// End records that the transaction of r, which may be nil, needs no further attempt.
func (t *Table) End(r *Reservation) {
	if r == nil || r.state == stateEnded {
		return
	}
	t.setState(r, stateEnded, 0)
	t.setSignatures(r, signatures{})
	t.size -= r.size
	r.blocker = nil
}

func (t *Table) setState(r *Reservation, next state, deadline time.Duration) {
	if r.state == stateActive {
		t.active = removeReservation(t.active, r)
		for _, hash := range r.writeHashes {
			t.activeByWrite.remove(hash, r)
		}
		if slices.Contains(t.exclusive, r) {
			t.exclusive = removeReservation(t.exclusive, r)
			t.exclusiveReads.add(&r.footprint, -1)
		}
	}
	r.state, r.deadline = next, deadline
}

func (t *Table) setSignatures(r *Reservation, next signatures) {
	for index, signature := range next {
		previous := r.signatures[index]
		if signature == previous {
			continue
		}
		t.bySignature.remove(previous, r)
		if signature != 0 {
			t.bySignature.add(signature, r)
		}
	}
	r.signatures = next
}

// reservationIndex has the reservations of each hash, in order of insertion. The zero value is empty.
type reservationIndex map[uint64][]*Reservation

func (i *reservationIndex) add(hash uint64, r *Reservation) {
	if *i == nil {
		*i = reservationIndex{}
	}
	(*i)[hash] = append((*i)[hash], r)
}

func (i *reservationIndex) remove(hash uint64, r *Reservation) {
	if remaining := removeReservation((*i)[hash], r); len(remaining) > 0 {
		(*i)[hash] = remaining
	} else {
		delete(*i, hash)
	}
}

func removeReservation(list []*Reservation, r *Reservation) []*Reservation {
	if index := slices.Index(list, r); index >= 0 {
		return slices.Delete(list, index, index+1)
	}
	return list
}

// FinishBatch appends the verdicts to publish once the batch whose last version is version is durable.
// A retry's read then sees every write that was decided before its reservation became active.
func (t *Table) FinishBatch(verdicts []store.Verdict, version uint64, now time.Duration) []store.Verdict {
	verdicts, t.released, t.deadline = append(verdicts, t.released...), nil, NoDeadline
	for _, r := range t.all {
		switch {
		case r.state == stateWaiting:
			if t.advanceWaiting(r, now) {
				r.releaseTime, r.releaseVersion, r.blocker = now, version, nil
				verdicts = append(verdicts, r.verdict)
			}
		case now < r.deadline:
		case r.state == stateActive:
			t.Counts.Expired++
			t.setState(r, stateInactive, now+MaxDelay)
		default:
			t.End(r)
		}
		if r.state == stateWaiting {
			t.deadline = min(t.deadline, r.deadline, r.blocker.deadline)
		}
	}
	t.all = slices.DeleteFunc(t.all, func(r *Reservation) bool { return r.state == stateEnded })
	return verdicts
}

// advanceWaiting reports whether r has stopped waiting. Every older reservation is up to date.
func (t *Table) advanceWaiting(r *Reservation, now time.Duration) bool {
	previous := r.blocker
	switch {
	case now >= r.deadline:
	case previous != nil && previous.state == stateActive:
		return false
	case r.isDeferred:
		// The resend probably conflicts now, and an active reservation for it would leave the keys idle.
	case previous != nil && previous.state == stateInactive && r.lossCount == 1:
		// The callers on these keys may not retry at all. Each would then add a timeout to the wait.
	default:
		r.blocker = t.findBlocker(r)
		if r.blocker != nil {
			if previous == nil {
				t.Counts.Withheld++
			}
			return false
		}
		if len(t.active) < maxActiveCount {
			t.activate(r, now)
			return true
		}
	}
	t.setState(r, stateInactive, now+2*MaxDelay)
	return true
}

// findBlocker returns an older active reservation that writes a key that r reads, or nil. A younger one
// does not block, so the oldest transaction never waits.
func (t *Table) findBlocker(r *Reservation) *Reservation {
	if len(r.readRanges) == 0 {
		for _, hash := range r.readHashes {
			for _, other := range slices.Backward(t.activeByWrite[hash]) {
				if other.order < r.order {
					return other
				}
			}
		}
		return nil
	}
	for _, other := range slices.Backward(t.active) {
		if other.order < r.order && r.readsWriteOf(&other.footprint) {
			return other
		}
	}
	return nil
}

func (t *Table) activate(r *Reservation, now time.Duration) {
	timeout := max(minTimeout, t.attemptDurations.getUpperBound())
	// A retry that is known to outlast the reservation would delay other entries for nothing.
	hasLostRepeatedly := r.lossCount > 1 && now-r.createTime < maxExclusiveAge
	isExclusive := (hasLostRepeatedly || r.readCount >= largeReadCount) && r.attemptDuration < MaxDelay &&
		len(t.exclusive) < maxExclusiveCount
	if isExclusive {
		timeout = 2 * max(timeout, r.attemptDuration)
		t.exclusive = append(t.exclusive, r)
		t.exclusiveReads.add(&r.footprint, 1)
	}
	t.setState(r, stateActive, now+min(timeout, MaxDelay))
	t.active = append(t.active, r)
	for _, hash := range r.writeHashes {
		t.activeByWrite.add(hash, r)
	}
}

// GetDeadline returns the time at which a batch is due, even an empty one, because a verdict may
// stop waiting.
func (t *Table) GetDeadline() time.Duration {
	if len(t.all) == 0 {
		return NoDeadline
	}
	return t.deadline
}

// TakeWithheld empties t and returns the verdicts that it withheld.
func (t *Table) TakeWithheld() (verdicts []store.Verdict) {
	for _, r := range t.all {
		if r.state == stateWaiting {
			verdicts = append(verdicts, r.verdict)
		}
	}
	*t = Table{}
	return verdicts
}

// durationEstimator tracks a mean and a mean deviation, as TCP does for its round trip.
type durationEstimator struct{ mean, deviation time.Duration }

func (e *durationEstimator) observe(sample time.Duration) {
	difference := sample - e.mean
	e.mean += difference / 16
	e.deviation += (difference.Abs() - e.deviation) / 16
}

func (e *durationEstimator) getUpperBound() time.Duration { return e.mean + 4*e.deviation }
