package store

import (
	"bytes"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// A bulk load sends its rows straight to the copies of shards. Only its phases are in the log: an Update requests the
// next one, and the sequencer enters it with a step, which is a batch without entries that takes one version. A cluster
// has one load at a time. See docs/internals/bulk-loads.md.

// MaxFingerprintBytes limits BulkLoad.Fingerprint.
const MaxFingerprintBytes = 64

// GetBulkRange returns the keys of load.
func GetBulkRange(load *pb.BulkLoad) txn.Range {
	return txn.Range{Start: load.GetStart(), End: load.GetEnd()}
}

// IsBulkLoadOpen reports whether load, which may be nil, has been requested and has not ended.
func IsBulkLoadOpen(load *pb.BulkLoad) bool {
	return load != nil && load.Phase < pb.BulkLoad_PHASE_ACTIVE
}

// GetActivatedRange returns the range in which batch makes the rows of a load visible. They are not in Changes.Writes.
func GetActivatedRange(batch *pb.Batch) (keyRange txn.Range, isActivation bool) {
	return GetBulkRange(batch.BulkLoad), batch.BulkLoad.GetPhase() == pb.BulkLoad_PHASE_ACTIVE
}

// NewActivationError returns the error for a feed of the range that batch activates.
func NewActivationError(batch *pb.Batch) error {
	return txn.ErrHistoryTruncated.Withf("a bulk load added rows at version %d, and the log does not have them",
		batch.LastVersion)
}

// PlanBulkStep returns the Batch.BulkLoad that follows entered on the way to requested, for the batch with sequence and
// version. It returns nil if there is none. Either load may be nil, and requested may be outdated.
func PlanBulkStep(entered, requested *pb.BulkLoad, sequence, version uint64) *pb.BulkLoad {
	phase := entered.GetPhase()
	if requested.GetNumber() > entered.GetNumber() {
		phase = pb.BulkLoad_PHASE_UNSPECIFIED
	}
	if requested.GetNumber() < entered.GetNumber() || requested.GetRequestedPhase() <= phase ||
		phase >= pb.BulkLoad_PHASE_ACTIVE {
		return nil
	}
	step := requested.CloneVT()
	step.Phase, step.Version, step.ActivationSequence = step.RequestedPhase, version, entered.GetActivationSequence()
	if step.Phase == pb.BulkLoad_PHASE_ACTIVE {
		step.ActivationSequence = sequence
	}
	return step
}

// requestBulkPhase applies an update of KIND_BULK_LOAD. A load can be asked for the phase after the one that it has
// entered, and can be abandoned until its activation is requested. A repetition changes nothing.
func requestBulkPhase(state *pb.State, request *pb.BulkLoad) error {
	current, phase, keyRange := state.BulkLoad, request.GetRequestedPhase(), GetBulkRange(request)
	isCurrent := current != nil && request.GetNumber() == current.Number &&
		bytes.Equal(request.Fingerprint, current.Fingerprint)
	switch {
	case state.ClusterVersion < wire.ClusterVersion6:
		return txn.ErrIncompatible.Withf("a bulk load requires cluster version %d, but the cluster has version %d; "+
			"run 'seqkv upgrade finalize'", wire.ClusterVersion6, state.ClusterVersion)
	case phase < pb.BulkLoad_PHASE_RESERVED || phase > pb.BulkLoad_PHASE_ABANDONED || keyRange.Validate() != nil ||
		len(keyRange.End) == 0 || keyRange.IsEmpty() || len(request.Fingerprint) > MaxFingerprintBytes:
		return txn.ErrInvalidArgument.Withf("bulk load has phase %d, the range from %.64q to %.64q and a fingerprint "+
			"of %d bytes", phase, keyRange.Start, keyRange.End, len(request.GetFingerprint()))
	case state.Restoring:
		return txn.ErrFenced.Withf("the cluster is being restored")
	case isCurrent && phase == current.RequestedPhase:
	case isCurrent && current.RequestedPhase < pb.BulkLoad_PHASE_ACTIVE &&
		(phase == current.Phase+1 || phase == pb.BulkLoad_PHASE_ABANDONED):
		state.BulkLoad = current.CloneVT()
		state.BulkLoad.RequestedPhase = phase
	case phase == pb.BulkLoad_PHASE_RESERVED && request.Number == current.GetNumber()+1 && !IsBulkLoadOpen(current):
		state.BulkLoad = &pb.BulkLoad{
			Number: request.Number, Fingerprint: request.Fingerprint, Start: request.Start, End: request.End,
			RequestedPhase: phase, ActivationSequence: current.GetActivationSequence(),
		}
	default:
		return txn.ErrFenced.Withf("bulk load %d cannot enter %s, because load %d is to enter %s", request.Number, phase,
			current.GetNumber(), current.GetRequestedPhase())
	}
	return nil
}

// enterBulkPhase applies step, which is Batch.BulkLoad. A later phase may have been requested since it was planned.
func enterBulkPhase(state *pb.State, step *pb.BulkLoad) {
	entered := step.CloneVT()
	if state.BulkLoad.GetNumber() == step.Number {
		entered.RequestedPhase = max(entered.RequestedPhase, state.BulkLoad.RequestedPhase)
	}
	state.BulkLoad = entered
}
