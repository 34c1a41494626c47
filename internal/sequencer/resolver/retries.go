package resolver

import (
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxReplayedSkips is the number of skipped entries that a standby remembers. It must cover those that a long
// reservation defers, and others that are skipped meanwhile.
const maxReplayedSkips = 2 * reservation.MaxLongDeferrals

// maxDeferredIDs limits Resolver.deferredIDs and firstEnqueueTimes, in which an entry that is never resent would stay.
const maxDeferredIDs = 8192

// replayedSkip is an entry that another sequencer skipped, possibly to defer it.
type replayedSkip struct {
	id     txn.ID
	origin uint64
	time   time.Duration
}

// findReservation sets r.attempt and r.reservation for it.
func (r *Resolver) findReservation(it *item) {
	r.attempt, it.attempt.IsNew = &it.attempt, it.isNew
	r.reservation = r.reservations.Find(r.attempt, r.now)
}

// deferAttempt reports whether r.attempt, which would commit, is deferred.
func (r *Resolver) deferAttempt() bool {
	return r.reservations.Defer(r.reservation, r.attempt, r.now)
}

// rememberDeferral spares the resend of id an outcome lookup, for which its whole batch would wait.
func (r *Resolver) rememberDeferral(id txn.ID) {
	if len(r.deferredIDs) == maxDeferredIDs {
		clear(r.deferredIDs)
	}
	r.deferredIDs[id] = struct{}{}
}

// updateReservation records r.outcome, the outcome of r.attempt. It reports whether verdict is withheld.
func (r *Resolver) updateReservation(verdict store.Verdict) bool {
	if r.hasLostToWrite() {
		r.attempt.ReadVersionAge = r.window.getVersionAge(r.attempt.Transaction.ReadVersion, r.now)
		return r.delayExcessConflict(verdict) || r.reservations.AddLoss(r.reservation, r.attempt, verdict, r.now)
	}
	r.reservations.End(r.reservation)
	return false
}

// GetRetryDeadline returns the monotonic time at which a batch is due, even an empty one, to publish
// a withheld verdict.
func (r *Resolver) GetRetryDeadline() time.Duration {
	if len(r.unreadable.resendRequests) > 0 {
		return r.now
	}
	return min(r.reservations.GetDeadline(), r.backgroundReads.getDeadline(), r.share.getDeadline())
}

// TakeWithheldVerdicts ends all reservations, probes, background reads and waits of scripts. No batch may be unacknowledged.
func (r *Resolver) TakeWithheldVerdicts() []store.Verdict {
	verdicts := append(r.reservations.TakeWithheld(), r.unreadable.releaseAll()...)
	for _, read := range r.backgroundReads.all {
		verdicts = read.appendResendRequest(verdicts)
	}
	for len(r.share.waiting) > 0 {
		verdicts = r.share.releaseFirst(verdicts)
	}
	return verdicts
}

func (r *Resolver) rememberSkip(it *item, now time.Duration) {
	r.rememberFirstEnqueue(it)
	if len(r.replayedSkips) == maxReplayedSkips {
		r.replayedSkips = r.replayedSkips[1:]
	}
	r.replayedSkips = append(r.replayedSkips, replayedSkip{id: it.transaction.ID, origin: it.entry.Origin(), time: now})
}

// TakeResendRequests returns a request to resend each entry that the previous holder may have
// deferred without telling its node. A node ignores one for an entry that it does not wait for.
func (r *Resolver) TakeResendRequests() (verdicts []store.Verdict) {
	for _, skip := range r.replayedSkips {
		// MaxDelay covers the commit of the batch that would have carried the request.
		if r.now-skip.time <= txn.MaxQueueWait+reservation.MaxDelay {
			verdicts = append(verdicts, store.Verdict{Origin: skip.origin, Record: txn.NewDeferredRecord(skip.id)})
		}
	}
	r.replayedSkips = nil
	return verdicts
}
