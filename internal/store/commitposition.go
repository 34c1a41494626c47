package store

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// MaxRelayTags limits pb.Batch.RelayTags and the tags of one report. The sequencer releases the verdicts of further relays.
const MaxRelayTags = 1024

// CommitPosition identifies a batch, whether or not it commits. One sequencer writes each epoch of a history, and never
// gives two batches one sequence.
type CommitPosition struct {
	// History is the pb.Recovery.BaseVersion of the last forced recovery, or zero.
	History, Epoch, Sequence uint64
}

// NewCommitPosition returns the position of batch in the history of state.
func NewCommitPosition(state *pb.State, batch *pb.Batch) CommitPosition {
	return CommitPosition{History: state.GetRecovery().GetBaseVersion(), Epoch: batch.Epoch, Sequence: batch.Sequence}
}

// HasSameEpoch reports whether one sequencer has written p and other.
func (p CommitPosition) HasSameEpoch(other CommitPosition) bool {
	return p.History == other.History && p.Epoch == other.Epoch
}

// Includes reports whether the commit of p proves that of other. A later epoch proves nothing, because it may have
// fenced other.
func (p CommitPosition) Includes(other CommitPosition) bool {
	return p.HasSameEpoch(other) && p.Sequence >= other.Sequence
}

// AppendTo appends the fields of p as varints.
func (p CommitPosition) AppendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, p.History), p.Epoch), p.Sequence)
}

// ReadCommitPosition is the inverse of CommitPosition.AppendTo.
func ReadCommitPosition(reader *txn.Reader) CommitPosition {
	return CommitPosition{History: reader.ReadUvarint(), Epoch: reader.ReadUvarint(), Sequence: reader.ReadUvarint()}
}

// GetRelayTag returns the element of pb.Batch.RelayTags for the ID of a relay, or for an origin that it has assigned. A
// collision only causes a needless report.
func GetRelayTag(origin uint64) uint32 { return uint32(origin >> 32) }

// AddRelayTag adds tag to the sorted set tags, unless that has MaxRelayTags.
func AddRelayTag(tags []uint32, tag uint32) []uint32 {
	if index, isPresent := slices.BinarySearch(tags, tag); !isPresent && len(tags) < MaxRelayTags {
		return slices.Insert(tags, index, tag)
	}
	return tags
}

// CommitReport says that a replica of the commit log has applied a batch, which has therefore passed the fence.
type CommitReport struct {
	Position CommitPosition
	// RelayTags is the sorted union of pb.Batch.RelayTags since the previous report.
	RelayTags []uint32
	// IsLeader says that the replica leads, and so learns of a commit after its followers.
	IsLeader bool
}

// CommitReporter is a Backend whose replicas can learn of a commit before the sequencer does.
type CommitReporter interface {
	// ReportCommits calls emit after batches with relay tags, until ctx ends. It has one caller at a time.
	ReportCommits(ctx context.Context, emit func(CommitReport))
}
