package store

import (
	"time"

	"github.com/seqkv/seqkv/internal/pb"
)

// NewRestartBatch returns the empty restore with which a history continues after commits may have been lost. It moves
// the version above every lost one, and makes every unknown ID of the time before it expired. lastVersion and lastTime
// are the highest that are known of the lost history.
func NewRestartBatch(state *pb.State, lastVersion uint64, lastTime, now int64) *pb.Batch {
	// IDs have millisecond resolution, and one of the millisecond of lastTime must be expired.
	restoreTime := time.UnixMicro(max(lastTime, now)).Truncate(time.Millisecond).Add(time.Millisecond).UnixMicro()
	batch := &pb.Batch{
		Epoch: state.Epoch, Sequence: state.Sequence + 1, FirstVersion: state.Version + 1,
		LastVersion: ChooseBaseVersion(lastVersion, lastTime, now), Time: restoreTime, Horizon: state.Horizon,
		MaxIdTime: restoreTime, Restore: &pb.Dump{RestoreTime: restoreTime, Last: true},
	}
	// No monotonic clock has measured the time since the last batch.
	if state.CommitClock != nil {
		SetExpiryClockLag(batch, restoreTime-state.CommitClock.Time)
	}
	return batch
}

// IsDiscarded reports whether the batch with sequence that ended at version belongs to a history that recovery, which
// may be nil, or an earlier one has discarded. The new history uses their sequences again, but not their versions.
func IsDiscarded(recovery *pb.Recovery, sequence, version uint64) bool {
	if sequence > recovery.GetSequence() {
		return version < recovery.GetBaseVersion()
	}
	return recovery != nil && (version > recovery.Version || IsDiscarded(recovery.Previous, sequence, version))
}

// IsDiscardedEpoch reports whether recovery, which may be nil, or an earlier one has continued a log that lacked the
// batch of epoch that ended at version. A deposed leader's log can have other batches with the same sequence and version.
func IsDiscardedEpoch(recovery *pb.Recovery, epoch, version uint64) bool {
	return recovery != nil && version < recovery.BaseVersion &&
		((recovery.LogEpoch != 0 && epoch > recovery.LogEpoch) || IsDiscardedEpoch(recovery.Previous, epoch, version))
}
