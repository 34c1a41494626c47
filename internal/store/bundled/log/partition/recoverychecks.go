package partition

import (
	"context"
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// computeMaxLoggedSequence returns ReplicaReport.MaxLoggedSequence. It counts each unapplied record through lastIndex
// as a batch.
func (r *Replica) computeMaxLoggedSequence(lastIndex uint64) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state.GetSequence() + lastIndex - min(r.lastApplied, lastIndex)
}

// checkBeforeFence refuses a forced recovery of the commit log that selectLastPosition is certain to refuse. The fence
// cannot be undone, and excludes the missing replicas, which may be the only remedy.
func (r *Replica) checkBeforeFence(ctx context.Context) error {
	if status := r.Log.GetStatus(); r.partition != 0 || (status.Role != consensus.RoleRecovering && !status.LacksQuorum) {
		return nil
	}
	// A store that runs has reported within timing.LinkTimeout.
	if !wakeup.Sleep(ctx, timing.LinkTimeout) {
		return txn.AsError(ctx.Err())
	}
	view := r.config.Cluster.GetView()
	if view.Topology == nil {
		return nil
	}
	var maxLogged uint64
	for _, name := range topology.GetHolders(view.Topology.Partitions[0].Placement) {
		replica := topology.FindReplicaReport(view.Reports[name], 0)
		if view.IsLive(name) && (replica == nil || replica.MaxLoggedSequence == nil) {
			return nil
		}
		maxLogged = max(maxLogged, replica.GetMaxLoggedSequence())
	}
	recovery := r.config.Cluster.GetState().GetRecovery()
	sequences := collectShardSequences(view, recovery)
	if len(sequences) == 0 || slices.Max(sequences) <= max(maxLogged, slices.Min(sequences)) {
		return nil
	}
	var ahead []string
	for name, report := range view.Reports {
		if sequence, _ := getStorageProgress(report, recovery); sequence > max(maxLogged, slices.Min(sequences)) {
			ahead = append(ahead, name)
		}
	}
	slices.Sort(ahead)
	return txn.ErrUnavailable.Withf("this store has not forced the recovery: stores %q have commits that the commit log "+
		"and some shards lack; start a missing store that has them. Otherwise stop these stores, which gives up those "+
		"commits, or restore a backup if their shards have no other copy", ahead)
}

// getStorageProgress returns the last batch and the copies of the storage in report, which may be nil. It returns
// neither if recovery has discarded that batch.
func getStorageProgress(report *clusterpb.Report, recovery *pb.Recovery) (uint64, topology.ExtentSet) {
	stored := report.GetStoredPosition()
	if stored == nil {
		return report.GetAppliedSequence(), report.GetExtents()
	} else if store.IsDiscarded(recovery, stored.Sequence, stored.Version) {
		return 0, nil
	}
	return stored.Sequence, stored.Extents
}

// collectShardSequences returns, for each shard with a running copy, the last batch that any such copy has.
func collectShardSequences(view *membership.View, recovery *pb.Recovery) (sequences []uint64) {
	for _, shard := range view.Topology.Shards {
		var copySequences []uint64
		for _, name := range topology.GetHolders(shard.Placement) {
			sequence, extents := getStorageProgress(view.Reports[name], recovery)
			if topology.FindExtent(extents, shard.Extent) != nil {
				copySequences = append(copySequences, sequence)
			}
		}
		if len(copySequences) > 0 {
			sequences = append(sequences, slices.Max(copySequences))
		}
	}
	return sequences
}

// excludeIncompleteBatches makes state end before the first batch that a shard has yet to apply and whose entries no
// running replica has. That shard could apply no commit of a new history. It returns an error, for the operator, while
// a replica may still get those entries.
func (r *Replica) excludeIncompleteBatches(state *pb.State, view *membership.View) error {
	// entryCounts has the partitions whose running replicas all end before the cursor.
	entryCounts := make(map[uint32]uint64)
	for partition := uint32(1); int(partition) < len(state.Cursors); partition++ {
		if count := findMaxEntryCount(view, partition); count < state.Cursors[partition] {
			entryCounts[partition] = count
		}
	}
	sequence := slices.Min(append(collectShardSequences(view, state.Recovery), state.Sequence))
	sequence = max(sequence, r.GetStart(clusterpb.StreamRequest_KIND_BATCHES))
	decidedSpans := make(map[uint32][]*pb.Span)
	for len(entryCounts) > 0 && sequence < state.Sequence {
		chunk, err := r.readChunk(&r.batches, sequence)
		if chunk == nil {
			return err
		}
		for _, encoded := range chunk.Entries {
			batch := &pb.Batch{}
			if err := batch.UnmarshalVTUnsafe(encoded); err != nil {
				return err
			}
			for _, span := range batch.Spans {
				spans := appendDecidedSpan(decidedSpans[span.Partition], span)
				decidedSpans[span.Partition] = spans
				if count, isShort := entryCounts[span.Partition]; !isShort || span.Start+uint64(span.Count) <= count {
					continue
				} else if !isAbandonedByAll(view, span.Partition) {
					return fmt.Errorf("batch %d needs entries of queue partition %d that no running store has; %s. "+
						"Otherwise force the recovery of that partition too, which discards the batch, or restore a backup",
						batch.Sequence, span.Partition, adviceAfterFence)
				} else if span.Committed != nil && !isObservedByAll(view, span) {
					r.decidedSpans.Store(&spans)
					return fmt.Errorf("the replicas of queue partition %d have not checked their logs for the entries of "+
						"batch %d; restart them if this persists", span.Partition, batch.Sequence)
				}
				// The discarded batches may have expired keys.
				state.Sequence, state.Version, state.ExpiredThrough = batch.Sequence-1, batch.FirstVersion-1, 0
				return nil
			}
		}
		sequence += uint64(len(chunk.Entries))
	}
	return nil
}

// appendDecidedSpan adds span to spans, which keeps only the last one of each term.
func appendDecidedSpan(spans []*pb.Span, span *pb.Span) []*pb.Span {
	if span.Committed == nil {
		return spans
	}
	if count := len(spans); count > 0 && spans[count-1].Committed.Term == span.Committed.Term {
		spans = spans[:count-1]
	}
	return append(spans, span)
}

// isObservedByAll reports whether each abandoned replica of the partition of span has applied the entries that span
// and its predecessors prove to be committed.
func isObservedByAll(view *membership.View, span *pb.Span) bool {
	for _, report := range view.Reports {
		replica := topology.FindReplicaReport(report, span.Partition)
		if replica.GetIsAbandoned() && !replica.ObservedRecord.EqualVT(span.Committed) {
			return false
		}
	}
	return true
}

// isAbandonedByAll reports whether a quorum of the replicas of partition runs, and none of them will get more entries.
func isAbandonedByAll(view *membership.View, partition uint32) bool {
	group, count := topology.FindPartition(view.Topology, partition), 0
	if group == nil {
		return false
	}
	for _, name := range topology.GetHolders(group.Placement) {
		if replica := topology.FindReplicaReport(view.Reports[name], partition); replica.GetIsAbandoned() {
			count++
		} else if view.IsLive(name) && consensus.Role(replica.GetRole()) != consensus.RoleUninitialized {
			return false
		}
	}
	return count >= topology.GetQuorum(view.Topology)
}

// findMaxEntryCount returns the highest number of entries that a running replica of partition has applied.
func findMaxEntryCount(view *membership.View, partition uint32) (count uint64) {
	for _, report := range view.Reports {
		count = max(count, topology.FindReplicaReport(report, partition).GetEntryCount())
	}
	return count
}
