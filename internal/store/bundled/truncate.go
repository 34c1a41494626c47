package bundled

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	truncationInterval = 250 * time.Millisecond
	// maxMarks limits the marks that are kept while storage makes nothing durable.
	maxMarks = 4096
)

// checkpoint is the state of a replica at an index where its log can be truncated.
type checkpoint struct {
	logIndex, logBytes uint64
	snapshot           *clusterpb.Snapshot
}

// newCheckpoint requires r.mutex.
func (r *replica) newCheckpoint(logIndex uint64) checkpoint {
	return checkpoint{logIndex: logIndex, logBytes: r.logBytes, snapshot: &clusterpb.Snapshot{
		EntryCount: r.entries.end, Time: r.time, State: r.state.CloneVT(), Topology: r.topology,
	}}
}

// isCoveredBy reports whether the batches through state include every batch, and have consumed
// every entry, that precedes c in the log of partition.
func (c *checkpoint) isCoveredBy(state *pb.State, partition uint32) bool {
	return state != nil && c.snapshot.State.Sequence <= state.Sequence && c.snapshot.EntryCount <= store.GetCursor(state, partition)
}

// truncate discards what no copy needs. While the log exceeds maxBytes it also discards what only
// a minority of copies needs. All copies are durable through allDurable, and a majority through
// majorityDurable; either may be nil.
func (r *replica) truncate(allDurable, majorityDurable *pb.State, maxBytes uint64) error {
	r.mutex.Lock()
	count := 0
	for ; count+1 < len(r.checkpoints); count++ {
		next := &r.checkpoints[count+1]
		isOverLimit := r.logBytes-r.checkpoints[count].logBytes > maxBytes
		if !next.isCoveredBy(majorityDurable, r.partition) || (!isOverLimit && !next.isCoveredBy(allDurable, r.partition)) {
			break
		}
	}
	if count == 0 {
		r.mutex.Unlock()
		return nil
	}
	r.checkpoints = slices.Delete(r.checkpoints, 0, count)
	first := r.checkpoints[0]
	r.entries.truncate(first.logIndex)
	r.batches.truncate(first.logIndex)
	r.mutex.Unlock()
	return r.log.Compact(first.logIndex, encodeStored(first.snapshot))
}

// computeDurableSequences returns the last batch that every process with a shard has made durable,
// and the last that a majority of the copies of every shard has. reports may be old: a sequence
// that was durable stays so, unless the disk is lost.
func computeDurableSequences(topology *clusterpb.Topology, reports map[string]*clusterpb.Report) (all, majority uint64) {
	all, majority = math.MaxUint64, math.MaxUint64
	quorum := getQuorum(topology)
	for _, shard := range topology.Shards {
		var sequences []uint64
		for index, name := range getHolders(shard.Placement) {
			report := reports[name]
			all = min(all, report.GetDurableSequence())
			// A leaving copy can be deleted at any time after the members have theirs.
			isNeeded := index < len(shard.Placement.Members) || len(sequences) < quorum
			if isNeeded && findExtent(report.GetExtents(), shard.Extent) != nil {
				sequences = append(sequences, report.DurableSequence)
			}
		}
		if len(sequences) < quorum {
			majority = 0
			continue
		}
		slices.Sort(sequences)
		majority = min(majority, sequences[len(sequences)-quorum])
	}
	return min(all, majority), majority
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

// runTruncation truncates the local logs until the backend closes.
func (b *Backend) runTruncation() {
	var marks []mark
	for wakeup.Sleep(b.ctx, truncationInterval) {
		routing, state := b.routing.Load(), b.views.getState()
		if routing.topology == nil || state == nil {
			continue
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
		all, majority := computeDurableSequences(routing.topology, routing.lastReports)
		maxTime := time.Now().Add(-b.config.minLogAge)
		var allDurable, majorityDurable *pb.State
		if index := findMark(marks, majority, maxTime); index >= 0 {
			majorityDurable = marks[index].state
		}
		if index := findMark(marks, all, maxTime); index >= 0 {
			allDurable, marks = marks[index].state, marks[index:]
		}
		replicas := b.getReplicas()
		for _, local := range replicas {
			if err := local.truncate(allDurable, majorityDurable, uint64(b.config.LogRetentionBytes)/uint64(len(replicas))); err != nil {
				slog.Warn("cannot truncate log", "partition", local.partition, "error", err)
			}
		}
	}
}
