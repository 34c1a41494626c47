package partition

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// maxMarks limits the marks that are kept while storage makes nothing durable.
const maxMarks = 4096

// truncationPoint is the state of a replica at an index where its log can be truncated.
type truncationPoint struct {
	logIndex, logBytes uint64
	snapshot           *clusterpb.Snapshot
}

// newTruncationPoint requires r.mutex.
func (r *Replica) newTruncationPoint(logIndex uint64) truncationPoint {
	return truncationPoint{logIndex: logIndex, logBytes: r.logBytes, snapshot: &clusterpb.Snapshot{
		EntryCount: r.entries.end, Time: r.time, State: r.state.CloneVT(), Topology: r.topology,
		RecordTerm: r.verifiedTerm.Load(),
	}}
}

// measureUntil returns the size of the log between c and a later position.
func (c *truncationPoint) measureUntil(logIndex, logBytes uint64) logSize {
	return logSize{byteCount: logBytes - c.logBytes, recordCount: logIndex - c.logIndex}
}

// isCoveredBy reports whether the batches through state include every batch, and have consumed
// every entry, that precedes c in the log of partition.
func (c *truncationPoint) isCoveredBy(state *pb.State, partition uint32) bool {
	return state != nil && c.snapshot.State.Sequence <= state.Sequence &&
		c.snapshot.EntryCount <= store.GetCursor(state, partition)
}

// truncate discards what no copy needs and hold does not keep. While the log exceeds limit it also
// discards what only a minority of copies needs. All copies are durable through allDurable, and a majority through
// majorityDurable; either may be nil. It returns the size of what a later majorityDurable would let it discard.
func (r *Replica) truncate(
	allDurable, majorityDurable *pb.State, limit logSize, hold feedHold,
) (required logSize, err error) {
	r.mutex.Lock()
	for index, point := range r.truncationPoints[min(1, len(r.truncationPoints)):] {
		if !point.isCoveredBy(majorityDurable, r.partition) {
			last := r.truncationPoints[len(r.truncationPoints)-1]
			required = r.truncationPoints[index].measureUntil(last.logIndex, last.logBytes)
			break
		}
	}
	count := 0
	for ; count+1 < len(r.truncationPoints); count++ {
		next := &r.truncationPoints[count+1]
		size := r.truncationPoints[count].measureUntil(r.lastApplied, r.logBytes)
		if !next.isCoveredBy(majorityDurable, r.partition) ||
			(!size.exceeds(limit) && !next.isCoveredBy(allDurable, r.partition)) ||
			hold.keeps(size, next, r.partition) {
			break
		}
	}
	if count == 0 {
		r.mutex.Unlock()
		return required, nil
	}
	r.truncationPoints = slices.Delete(r.truncationPoints, 0, count)
	first := r.truncationPoints[0]
	r.entries.truncate(first.logIndex)
	r.batches.truncate(first.logIndex)
	r.mutex.Unlock()
	return required, r.Log.Compact(first.logIndex, codec.Encode(first.snapshot))
}

// mark is a sample of the commit log, which translates a sequence into queue cursors.
type mark struct {
	time  time.Time
	state *pb.State
}

// findMark returns the index of the last mark at or below sequence and before maxTime, or -1.
func findMark(marks []mark, sequence uint64, maxTime time.Time) int {
	count := 0
	for count < len(marks) && marks[count].state.Sequence <= sequence && marks[count].time.Before(maxTime) {
		count++
	}
	return count - 1
}

// RunTruncation truncates the local logs until ctx ends.
func (s *Set) RunTruncation(ctx context.Context, feeds *FeedRetention) {
	var marks []mark
	feeds.loadMarker(s.config.Directory)
	for wakeup.SleepUntilTick(ctx, timing.MaintenanceInterval) {
		view, state := s.config.Cluster.GetView(), s.config.Cluster.GetState()
		if view.Topology == nil || state == nil {
			continue
		}
		if len(marks) > 0 && !marks[0].state.Recovery.EqualVT(state.Recovery) {
			// The marks of a discarded history have other cursors for the same sequences.
			marks = nil
		}
		if len(marks) == maxMarks {
			// Dropping every other mark costs only precision.
			for index := range maxMarks / 2 {
				marks[index] = marks[2*index]
			}
			marks = marks[:maxMarks/2]
		}
		if len(marks) == 0 || marks[len(marks)-1].state.Sequence != state.Sequence {
			marks = append(marks, mark{time: time.Now(), state: state})
		}
		replicas := s.GetReplicas()
		// A process without a log has nothing to truncate, and need not examine every shard of a large cluster.
		all, majority := state.Sequence, state.Sequence
		if len(replicas) > 0 || !view.Topology.UsesDigests {
			all, majority = topology.ComputeDurableSequences(view.Topology, view.LastReports)
		}
		maxTime := time.Now().Add(-s.config.MinLogAge)
		var allDurable, majorityDurable *pb.State
		if index := findMark(marks, majority, maxTime); index >= 0 {
			majorityDurable = marks[index].state
		}
		limit := s.getRetentionLimit(replicas)
		hold, holdIndex := feeds.updateHold(view, state, marks, limit, len(replicas))
		if index := findMark(marks, all, maxTime); index >= 0 {
			allDurable, marks = marks[index].state, marks[min(index, holdIndex):]
		}
		feedReleased := hold.released
		if feeds.Duration == 0 {
			feedReleased = state
		}
		var totalRequired logSize
		for _, local := range replicas {
			local.updateReleasedCount(allDurable, feedReleased)
			required, err := local.truncate(allDurable, majorityDurable, limit.divide(len(replicas)), hold)
			totalRequired = totalRequired.add(required)
			if err != nil {
				slog.Warn("cannot truncate log", "partition", local.partition, "error", err)
			}
		}
		feeds.saveMarker(s.config.Directory)
		s.updatePressure(totalRequired, limit)
	}
}
