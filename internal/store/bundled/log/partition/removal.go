package partition

import (
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// A process with an old topology can still enqueue in a closed partition. The commit log orders the batch with that
// entry and the removal of the partition, and refuses whichever is second. So no committed batch refers to an entry
// that was deleted before storage had it. An entry that no batch takes has no effect, and its node sends it again.

// checkOpenSpans refuses a batch that consumes entries of a partition that layout has removed.
func checkOpenSpans(layout *clusterpb.Topology, batch *pb.Batch) error {
	for _, span := range batch.Spans {
		if group := topology.FindPartition(layout, span.Partition); topology.IsRemoved(group) &&
			span.Start+uint64(span.Count) > group.GetEndPosition() {
			return txn.ErrBatchGap.Withf("batch %d has entries of partition %d, which was removed at position %d",
				batch.Sequence, span.Partition, group.GetEndPosition())
		}
	}
	return nil
}

// endsAtCursors reports whether state has consumed exactly the entries with which layout removes its partitions.
func endsAtCursors(layout *clusterpb.Topology, state *pb.State) bool {
	for index, group := range layout.Partitions {
		if topology.IsRemoved(group) && group.GetEndPosition() != store.GetCursor(state, uint32(index)) {
			return false
		}
	}
	return true
}

// updateReleasedCount sets r.releasedCount. The entries of r are released if each of states, which may be nil, has
// consumed them all.
func (r *Replica) updateReleasedCount(states ...*pb.State) {
	r.mutex.Lock()
	count := new(r.entries.end)
	r.mutex.Unlock()
	for _, state := range states {
		if state == nil || store.GetCursor(state, r.partition) < *count {
			r.releasedCount.Store(nil)
			return
		}
	}
	r.releasedCount.Store(count)
}
