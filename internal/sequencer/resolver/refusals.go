package resolver

import (
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// hasLostToWrite reports whether r.outcome is a conflict with a write, which is the only kind that has a version.
func (r *Resolver) hasLostToWrite() bool {
	return r.outcome.Status == txn.StatusConflict && r.outcome.Conflict.Version != 0
}

// canRefuse reports whether the node of it accepts a refusal instead of an outcome.
func (r *Resolver) canRefuse(it *item) bool {
	return r.clusterVersion >= wire.ClusterVersion6 && !it.entry.NeedsOutcome()
}

// refuseAttempt reports whether it, whose result is r.outcome, gets no outcome because the queue of a key that it reads
// is full. It then appends the verdict to b. Only a loser is refused, so no other copy of the entry can commit.
func (r *Resolver) refuseAttempt(b *Batch, it *item) bool {
	if !r.hasLostToWrite() || !r.canRefuse(it) {
		return false
	}
	refusal, isRefused := r.reservations.FindRefusal(r.reservation, r.attempt, r.now)
	if isRefused {
		r.reservations.End(r.reservation)
		r.reservations.Counts.Refused++
		record := txn.NewRefusedRecord(it.transaction.ID, it.entry.Hash(), refusal)
		b.Verdicts = append(b.Verdicts, store.Verdict{Origin: it.entry.Origin(), Record: record})
	}
	return isRefused
}

// delayExcessConflict is refuseAttempt for an entry that cannot be refused, whose verdict is a conflict with a write. It
// reports whether verdict is withheld.
func (r *Resolver) delayExcessConflict(it *item, verdict store.Verdict) bool {
	if r.canRefuse(it) {
		return false
	}
	_, isExcess := r.reservations.FindRefusal(r.reservation, r.attempt, r.now)
	if !isExcess || !r.reservations.DelayVerdict(verdict, r.now) {
		return false
	}
	r.reservations.End(r.reservation)
	return true
}
