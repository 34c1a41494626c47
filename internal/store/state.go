package store

import (
	"cmp"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// GetCursor returns the number of entries of partition that batches have consumed.
func GetCursor(state *pb.State, partition uint32) uint64 {
	if int(partition) < len(state.Cursors) {
		return state.Cursors[partition]
	}
	return 0
}

// ApplyBatch is the fence. If batch has the current epoch and continues the commit log, it advances
// state and returns true. It returns false and no error for a repetition of a batch that was
// applied in the current epoch. On error state is unchanged.
func ApplyBatch(state *pb.State, batch *pb.Batch) (bool, error) {
	if batch.Epoch != state.Epoch {
		return false, txn.ErrFenced.Withf("batch %d has epoch %d, current epoch is %d", batch.Sequence,
			batch.Epoch, state.Epoch)
	}
	// One sequencer writes each epoch and starts after the state that its acquisition returned,
	// so an earlier sequence number in this epoch can only be the same batch.
	if batch.Sequence <= state.Sequence {
		return false, nil
	}
	if err := checkContinuity(state, batch); err != nil {
		return false, err
	}
	if batch.Replicated != nil {
		applyReplicated(state, batch)
	}
	state.Sequence, state.Version = batch.Sequence, batch.LastVersion
	state.Horizon, state.MaxIdTime = max(state.Horizon, batch.Horizon), max(state.MaxIdTime, batch.MaxIdTime)
	state.ExpiredThrough = max(state.ExpiredThrough, batch.ExpiredThrough)
	state.MaxExpireTime = max(state.MaxExpireTime, batch.MaxExpireTime)
	for _, span := range batch.Spans {
		for len(state.Cursors) <= int(span.Partition) {
			state.Cursors = append(state.Cursors, 0)
		}
		state.Cursors[span.Partition] += uint64(span.Count)
		if span.Committed != nil {
			for len(state.CommittedRecords) <= int(span.Partition) {
				state.CommittedRecords = append(state.CommittedRecords, &pb.Guard{})
			}
			state.CommittedRecords[span.Partition] = span.Committed
		}
	}
	if batch.Restore != nil {
		state.RestoreTime, state.Restoring = batch.Restore.RestoreTime, !batch.Restore.Last
		for row := range ListRows(batch.Restore) {
			state.MaxExpireTime = max(state.MaxExpireTime, row.ExpireTime)
		}
	}
	if batch.BulkLoad != nil {
		enterBulkPhase(state, batch.BulkLoad)
	}
	state.CommitClock = nil
	if state.MaxExpireTime > state.ExpiredThrough {
		state.CommitClock = cmp.Or(batch.CommitClock.CloneVT(), &pb.CommitClock{})
		state.CommitClock.Time, state.CommitClock.Epoch = batch.Time, batch.Epoch
	}
	return true, nil
}

func checkContinuity(state *pb.State, batch *pb.Batch) error {
	if batch.Sequence != state.Sequence+1 || batch.FirstVersion != state.Version+1 ||
		batch.LastVersion < state.Version {
		return txn.ErrBatchGap.Withf("batch %d with versions %d to %d does not follow batch %d at version %d",
			batch.Sequence, batch.FirstVersion, batch.LastVersion, state.Sequence, state.Version)
	}
	if !isExpectedKind(state, batch) {
		return txn.ErrBatchGap.Withf("batch %d does not match restoring=%t and %s", batch.Sequence, state.Restoring,
			state.Replication.GetRole())
	}
	var seenPartitions uint64
	for _, span := range batch.Spans {
		if span.Partition >= MaxPartitions || seenPartitions&(1<<span.Partition) != 0 ||
			span.Start != GetCursor(state, span.Partition) {
			return txn.ErrBatchGap.Withf("batch %d starts partition %d at position %d, cursor is %d",
				batch.Sequence, span.Partition, span.Start, GetCursor(state, span.Partition))
		}
		seenPartitions |= 1 << span.Partition
	}
	return nil
}

// IsOccupiedBy reports whether slot, which may be nil, belongs to the node with origin.
func IsOccupiedBy(slot *pb.Slot, origin uint64) bool {
	return slot != nil && slot.GetCandidate().GetOrigin() == origin
}

// GetRank orders candidates for the lease: by priority, and then by placement. A nil candidate has rank 0.
func GetRank(candidate *pb.Candidate) uint64 {
	return uint64(candidate.GetPriority())<<8 | uint64(uint8(candidate.GetPlacement()))
}

// ApplyUpdate applies a conditional change to the lease record. It uses no clock: the lease only
// decides who tries, and ApplyBatch decides who succeeds. On error state is unchanged.
//
//   - CLAIM_STANDBY takes the standby slot if it is vacant or has a lower rank.
//   - ACQUIRE raises the epoch by one if it equals update.Epoch, and takes the holder slot.
//   - RENEW refreshes and VACATE empties the candidate's slot, if update.Renewal is zero or equals
//     its renewal. So a node that can send but not receive cannot keep a slot by retransmitting.
//   - FINALIZE raises the cluster version.
//   - BEGIN_RESTORE raises the epoch of a cluster that has no commits, and blocks ACQUIRE until
//     the last batch of the restore.
//   - ADVANCE_CLOCK makes the holder set the expiry clock to cluster time.
//   - ARCHIVE_PROGRESS records the archiver that is furthest ahead.
//   - BULK_LOAD makes the holder move a bulk load to its next phase.
//   - RECORD makes the holder record the previous values of a range.
//   - REPLICATION changes the role of the cluster in a pair. Only a primary has lease slots.
func ApplyUpdate(state *pb.State, update *pb.Update) error {
	origin := update.GetCandidate().GetOrigin()
	renewed := &pb.Slot{
		Candidate: update.Candidate, Renewal: state.UpdateCount + 1, Ready: update.Ready, Latency: update.Latency,
	}
	var occupied **pb.Slot
	if IsOccupiedBy(state.Holder, origin) {
		occupied = &state.Holder
	} else if IsOccupiedBy(state.Standby, origin) {
		occupied = &state.Standby
	}
	if !IsPrimary(state) && (update.Kind == pb.Update_KIND_CLAIM_STANDBY || update.Kind == pb.Update_KIND_ACQUIRE) {
		return txn.ErrFenced.Withf("%v", NewStandbyError(state))
	}
	switch update.Kind {
	case pb.Update_KIND_CLAIM_STANDBY:
		isPreferred := state.Standby == nil || GetRank(update.Candidate) > GetRank(state.Standby.Candidate)
		if occupied == &state.Holder || (occupied == nil && !isPreferred) {
			return txn.ErrFenced.Withf("standby slot is not available to node %q", update.GetCandidate().GetName())
		}
		state.Standby = renewed
	case pb.Update_KIND_ACQUIRE:
		if update.Epoch != state.Epoch || state.Restoring {
			return txn.ErrFenced.Withf("expected epoch %d, found epoch %d with restoring=%t", update.Epoch,
				state.Epoch, state.Restoring)
		}
		if occupied != nil {
			*occupied = nil
		}
		state.Epoch, state.Holder = state.Epoch+1, renewed
		confirmRecordings(state, state.UpdateCount)
	case pb.Update_KIND_RENEW, pb.Update_KIND_VACATE:
		if occupied == nil || (update.Renewal != 0 && update.Renewal != (*occupied).Renewal) {
			return txn.ErrFenced.Withf("node %q has no lease slot with renewal %d",
				update.GetCandidate().GetName(), update.Renewal)
		}
		*occupied = renewed
		if update.Kind == pb.Update_KIND_VACATE {
			*occupied = nil
		} else if occupied == &state.Holder {
			confirmRecordings(state, update.Renewal)
		}
	case pb.Update_KIND_RECORD:
		if err := applyRecording(state, update.RecordedRange); err != nil {
			return err
		}
	case pb.Update_KIND_FINALIZE:
		state.ClusterVersion = max(state.ClusterVersion, update.ClusterVersion)
	case pb.Update_KIND_BEGIN_RESTORE:
		if err := CheckNoPeer(state, "a restore"); err != nil {
			return err
		} else if state.Version != 0 || state.MaxIdTime != 0 {
			return txn.ErrFenced.Withf(
				"restore requires a new cluster, but this one has outcomes and is at version %d", state.Version)
		}
		state.Epoch, state.Holder, state.Restoring = state.Epoch+1, nil, true
	case pb.Update_KIND_ADVANCE_CLOCK:
		state.ClockAdvanceCount++
	case pb.Update_KIND_ARCHIVE_PROGRESS:
		if update.Archive.GetCoveredTime() > state.Archive.GetCoveredTime() {
			state.Archive = update.Archive.CloneVT()
		}
	case pb.Update_KIND_BULK_LOAD:
		if err := CheckNoPeer(state, "a bulk load"); err != nil {
			return err
		} else if err := requestBulkPhase(state, update.BulkLoad); err != nil {
			return err
		}
	case pb.Update_KIND_REPLICATION:
		if err := applyReplicationUpdate(state, update); err != nil {
			return err
		}
	default:
		return txn.ErrMalformed.Withf("update has unknown kind %d", update.Kind)
	}
	state.UpdateCount++
	return nil
}
