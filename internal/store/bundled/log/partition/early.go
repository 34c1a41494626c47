package partition

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
)

// The leader of partition 0 gives the sequencer entries as soon as it has appended them, so that
// their sync overlaps the resolution and the sync of their batch. The batch is a later record of
// the same log. It names the last record that was drained, and a leader without that record refuses
// it. So a batch commits only if its entries do. See journal/early-drain.md.

// getEarlyRecords returns the proposed records that directly follow the applied ones, all of one
// term. It requires r.mutex.
func (r *Replica) getEarlyRecords() []proposedRecord {
	if r.partition != 0 {
		return nil
	}
	for index := range r.proposed {
		if proposed := &r.proposed[index]; proposed.logIndex != r.lastApplied+1+uint64(index) ||
			proposed.term != r.proposed[0].term {
			return r.proposed[:index]
		}
	}
	return r.proposed
}

// canDefer reports whether the sequencer will drain expanded before it is durable, so that it can be sent and synced
// together with its batch. It requires r.mutex.
func (r *Replica) canDefer(expanded record) bool {
	return r.isDrainedEarly && !expanded.isLarge() && len(r.getEarlyRecords()) == len(r.proposed)
}

// publishEarlyEnd requires r.mutex.
func (r *Replica) publishEarlyEnd() {
	end := r.entries.end
	for _, proposed := range r.getEarlyRecords() {
		if proposed.data.getKind() == recordEntries {
			end += uint64(proposed.data.getCount())
		}
	}
	r.earlyEnd.Advance(end)
}

// readEarlyChunk returns nil unless the entry at position is proposed and not applied, in a log
// that also has previous, which may be nil.
func (r *Replica) readEarlyChunk(position uint64, previous *pb.Guard) *pb.Chunk {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records, start, end := r.getEarlyRecords(), r.entries.end, r.earlyEnd.GetValue()
	if len(records) == 0 || position < start || position >= end ||
		(previous != nil && previous.Term != records[0].term) {
		return nil
	}
	builder := r.newChunkBuilder(position, end)
	guard := &pb.Guard{Term: records[0].term}
	for _, proposed := range records {
		if data := proposed.data; data.getKind() == recordEntries && !builder.isFull() {
			if start+uint64(data.getCount()) > position {
				builder.addRecord(data, start, max(r.time, data.getTime()))
			}
			start, guard.Index = start+uint64(data.getCount()), proposed.logIndex
		}
	}
	builder.chunk.Guard = guard
	return builder.chunk
}

// EarlyDrain is the state of one drain that accepts entries before they are durable.
type EarlyDrain struct {
	// guard is the last one that the receiver has, or nil if that is known to be committed.
	guard *pb.Guard
}

// NewEarlyDrain continues a drain whose receiver has guard, which may be nil.
func NewEarlyDrain(guard *pb.Guard) *EarlyDrain { return &EarlyDrain{guard: guard} }

// AwaitChunk is replica.AwaitChunk for entries that are either durable or proposed.
func (d *EarlyDrain) AwaitChunk(ctx context.Context, local *Replica, position uint64) (*pb.Chunk, error) {
	err := local.earlyEnd.WaitFor(ctx, position+1, timing.CommitHeartbeatInterval)
	if err != nil && !waitlist.IsTimeout(err) {
		return nil, err
	}
	if guard := d.guard; guard != nil && local.applied.GetValue() >= guard.Index &&
		local.Log.HasEntry(guard.Index, guard.Term) {
		d.guard = nil
	}
	if chunk := local.readEarlyChunk(position, d.guard); chunk != nil {
		d.guard = chunk.Guard
		return chunk, nil
	}
	if local.earlyEnd.GetValue() <= position {
		return nil, nil
	}
	// If the guard is lost, the receiver keeps it, and its next batch is refused.
	return local.AwaitChunk(ctx, clusterpb.StreamRequest_KIND_SUMMARIES, position)
}
