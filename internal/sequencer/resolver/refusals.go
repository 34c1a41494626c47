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

// refuseAttempt reports whether it, whose result is r.outcome, gets no outcome because the queue of a key that it reads
// is full. It then appends the verdict to b. Only a loser is refused, so no other copy of the entry can commit.
func (r *Resolver) refuseAttempt(b *Batch, it *item) bool {
	if !r.hasLostToWrite() || r.clusterVersion < wire.ClusterVersion6 {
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
