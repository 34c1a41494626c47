package resolver

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxDeferredIDs limits Resolver.deferredIDs and firstEnqueueTimes, in which an entry that is never resent would stay.
const maxDeferredIDs = 8192

// relinkDelay is the time after a takeover in which a node may still look up its verdicts instead of receiving them.
const relinkDelay = 100 * time.Millisecond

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

// updateReservation records r.outcome, the outcome of it. It reports whether verdict is withheld.
func (r *Resolver) updateReservation(it *item, verdict store.Verdict) bool {
	if r.hasLostToWrite() {
		if it.enqueueTime <= r.takeoverTime+relinkDelay.Microseconds() {
			r.reservations.AddBacklogLoss(r.attempt, r.now)
		}
		r.attempt.ReadVersionAge = r.window.getVersionAge(r.attempt.Transaction.ReadVersion, r.now)
		return r.delayExcessConflict(it, verdict) || r.reservations.AddLoss(r.reservation, r.attempt, verdict, r.now)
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

// TakeWithheldVerdicts ends all reservations, probes, reads and waits of scripts. No batch may be unacknowledged.
func (r *Resolver) TakeWithheldVerdicts() []store.Verdict {
	verdicts := slices.Concat(r.reservations.TakeWithheld(), r.releaseDetachedReads(), r.unreadable.releaseAll())
	for _, read := range r.backgroundReads.all {
		verdicts = read.appendResendRequest(verdicts)
	}
	for len(r.share.waiting) > 0 {
		verdicts = r.share.releaseFirst(verdicts)
	}
	return verdicts
}
