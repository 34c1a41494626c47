package reservation

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// A transaction that has lost minSlowLossCount retries of MaxDelay or more gets a long reservation: it is exclusive for
// one whole attempt, and older than every other one. It can defer an entry for seconds, so only one is active at a time,
// and a pause of its own duration follows it. See journal/bugs/slow-retries-starve.md.

const (
	// MaxLongDeferrals is the number of deferrals after which a long reservation overflows: the next write to its reads
	// commits and ends it.
	MaxLongDeferrals = 512
	// Each overflow, up to maxOverflowCount, quadruples the slow losses that its transaction needs for a long reservation.
	maxOverflowCount = 3
	// minSlowLossCount keeps a caller that stops after a few attempts from delaying anyone.
	minSlowLossCount = 3
	// minReadVersionAge tells a slow retry from a fast transaction that follows a pause of its caller.
	minReadVersionAge = 100 * time.Millisecond
	// maxSlowAttempt covers the life of a snapshot, and the transfer of the verdict before it.
	maxSlowAttempt = txn.SnapshotAge + MaxDelay
	// longOrder is the order of a long reservation.
	longOrder      = 0
	lateRetrySlots = 1 << 14
)

// slowRetry is the state of a transaction across its lost retries of MaxDelay or more.
type slowRetry struct {
	// order is lower for a transaction whose first such loss was earlier.
	order       uint64
	lossCount   int
	maxDuration time.Duration
	// overflowCount counts the long reservations of the transaction that could not defer a write.
	overflowCount int
}

// lateRetry recognizes a retry that arrives after its reservation has ended.
type lateRetry struct {
	signature uint64
	// The retry has read while the reservation existed. A transaction that reads later is another one.
	minReadVersion, maxReadVersion uint64
	releaseTime                    time.Duration
	slow                           slowRetry
}

// longReservation schedules the long reservations.
type longReservation struct {
	// owner is the active one, or nil. hasEnded says that it has ended in the current batch.
	owner                *Reservation
	hasEnded             bool
	startTime, nextStart time.Duration
	deferralCount        int
	// nextOrder is the lowest slowRetry.order that was refused. Until nextDeadline, no higher one is accepted.
	nextOrder    uint64
	nextDeadline time.Duration
}

// rememberLateRetry records r, which ends without a retry in the batch whose last version is version.
func (t *Table) rememberLateRetry(r *Reservation, version uint64, now time.Duration) {
	if r.isDeferred {
		return
	}
	if t.lateRetries == nil {
		t.lateRetries = new([lateRetrySlots]lateRetry)
	}
	for _, node := range r.signatureNodes[:r.signatureCount] {
		slot := &t.lateRetries[node.hash%lateRetrySlots]
		if slot.slow.lossCount <= r.slow.lossCount || now-slot.releaseTime > maxSlowAttempt {
			*slot = lateRetry{
				signature: node.hash, minReadVersion: r.releaseVersion, maxReadVersion: version,
				releaseTime: r.releaseTime, slow: r.slow,
			}
		}
	}
}

func (l *lateRetry) isContinuedBy(attempt *Attempt, signature uint64, now time.Duration) bool {
	readVersion := attempt.Transaction.ReadVersion
	return l.signature == signature && readVersion >= l.minReadVersion && readVersion <= l.maxReadVersion &&
		now-l.releaseTime <= maxSlowAttempt
}

func (t *Table) hasLateRetry(attempt *Attempt, now time.Duration) bool {
	return t.lateRetries != nil && slices.ContainsFunc(attempt.Signatures.getValues(), func(signature uint64) bool {
		return t.lateRetries[signature%lateRetrySlots].isContinuedBy(attempt, signature, now)
	})
}

// takeLateRetry removes and returns the record of which attempt is the retry.
func (t *Table) takeLateRetry(attempt *Attempt, now time.Duration) (late lateRetry, isFound bool) {
	if t.lateRetries == nil {
		return late, false
	}
	for _, signature := range attempt.Signatures.getValues() {
		if slot := &t.lateRetries[signature%lateRetrySlots]; slot.isContinuedBy(attempt, signature, now) {
			late, isFound, *slot = *slot, true, lateRetry{}
		}
	}
	return late, isFound
}

// countSlowLoss returns the state of the transaction after the loss of attempt, and the duration of attempt if it
// is a retry. r is the result of Find.
func (t *Table) countSlowLoss(r *Reservation, attempt *Attempt, now time.Duration) (slowRetry, time.Duration) {
	var slow slowRetry
	var duration time.Duration
	if r != nil && r.lossCount > 0 {
		slow, duration = r.slow, r.attemptDuration
	} else if late, isFound := t.takeLateRetry(attempt, now); isFound {
		slow, duration = late.slow, now-late.releaseTime
	}
	if duration >= MaxDelay && attempt.ReadVersionAge >= minReadVersionAge {
		if slow.lossCount == 0 {
			t.lastOrder++
			slow.order = t.lastOrder
		}
		slow.lossCount, slow.maxDuration = slow.lossCount+1, max(slow.maxDuration, duration)
	}
	return slow, duration
}

func (r *Reservation) needsLongReservation() bool {
	return r.slow.lossCount >= minSlowLossCount<<(2*r.slow.overflowCount) && !r.isDeferred
}

// startLongReservation reports whether the waiting r has become the long reservation.
func (t *Table) startLongReservation(r *Reservation, now time.Duration) bool {
	long, deadline := &t.long, now+min(r.slow.maxDuration*9/8+MaxDelay, maxSlowAttempt)
	if now < long.nextDeadline && r.slow.order > long.nextOrder {
		return false
	}
	if long.owner != nil || now < long.nextStart || !t.canActivate(r) || !t.canIndexReads(r) {
		long.nextOrder, long.nextDeadline = r.slow.order, deadline
		return false
	}
	*long = longReservation{owner: r, startTime: now}
	// If this attempt loses too, the transaction starts behind the other slow ones.
	r.order, r.slow.lossCount, r.hasIndexedReads, r.isExclusive = longOrder, 0, true, true
	t.activeReads.add(r)
	t.setActive(r, deadline)
	return true
}

// cancelLongReservation ends the long reservation with the current batch, in which a write to its reads commits.
// Its attempt will conflict, so the deferred entries have no reason to wait.
func (t *Table) cancelLongReservation(now time.Duration) {
	if r := t.long.owner; now < r.deadline {
		r.deadline, r.slow.overflowCount = now, min(r.slow.overflowCount+1, maxOverflowCount)
	}
}

// advanceLongReservation handles the end of the long reservation. It precedes the other timers of a batch, because
// reservations at any index can wait for it.
func (t *Table) advanceLongReservation(version uint64, now time.Duration) {
	long := &t.long
	if r := long.owner; r != nil && now >= r.deadline {
		t.advance(r, version, now)
	}
	if long.hasEnded {
		long.hasEnded, long.nextStart = false, now+min(now-long.startTime, maxSlowAttempt)
	}
}

// IsDeferralOverdue reports whether attempt, which would commit, has been deferred for txn.MaxQueueWait and still
// writes a key of the long reservation. The caller then aborts it, like any entry that has waited that long.
// r is the result of Find.
func (t *Table) IsDeferralOverdue(r *Reservation, attempt *Attempt, now time.Duration) bool {
	if t.long.owner == nil || r == nil || !r.isDeferred || now-r.deferTime < txn.MaxQueueWait {
		return false
	}
	s := search{order: r.order}
	return s.findOldestReader(&t.activeReads, attempt) == t.long.owner
}
