package resolver

import (
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// NeedsBulkStep reports whether requested, the load in a recent pb.State, waits for a batch with it as Batch.BulkLoad.
func (r *Resolver) NeedsBulkStep(requested *pb.BulkLoad) bool {
	return store.PlanBulkStep(r.bulkLoad, requested, 0, 0) != nil &&
		!slices.ContainsFunc(r.prepared, func(b *Batch) bool { return b.BulkLoad != nil })
}

// resolveBulkStep makes r.write the step of a bulk load if b asks for one, and reports whether it did.
func (r *Resolver) resolveBulkStep(b *Batch) bool {
	if b.BulkLoad == nil {
		return false
	}
	r.write.BulkLoad = store.PlanBulkStep(r.bulkLoad, b.BulkLoad, r.sequence, r.window.version+1)
	r.applyBulkStep(r.write)
	return r.write.BulkLoad != nil
}

// applyBulkStep takes the version of write, if that is a step. The window cannot describe the rows of an activation, so
// it restarts there: earlier read versions conflict, and the values and deadlines that were read before are read again.
func (r *Resolver) applyBulkStep(write *pb.Batch) {
	if write.BulkLoad == nil {
		return
	}
	r.bulkLoad = write.BulkLoad
	r.window.finishVersion(txn.ID{})
	if _, isActivation := store.GetActivatedRange(write); isActivation {
		r.window.floor = r.window.version
		r.deadlines.restart(r.deadlines.expiredThrough+1, write.Sequence)
	}
}

// refuseReservedWrite reports whether t writes into the range of a bulk load, and if so sets r.outcome.
func (r *Resolver) refuseReservedWrite(t *txn.Transaction) bool {
	if !store.IsBulkLoadOpen(r.bulkLoad) || r.bulkLoad.Phase == pb.BulkLoad_PHASE_UNSPECIFIED {
		return false
	}
	key := t.FindWriteIn(store.GetBulkRange(r.bulkLoad))
	if key == nil {
		return false
	}
	r.outcome.Status = txn.StatusConditionFailed
	r.outcome.Failures = append(r.outcome.Failures[:0], txn.Failure{Reason: txn.FailureRangeReserved, Key: key})
	return true
}
