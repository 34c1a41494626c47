package topology

import (
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// uninitializedRole is consensus.RoleUninitialized, whose package this one must not import.
const uninitializedRole = "uninitialized"

// PartitionReplacer replaces the queue partitions that can never take entries again. The zero value is ready to use.
type PartitionReplacer struct {
	// firstStates has, by partition, the first state seen with its current cursor. No later batch has its entries.
	firstStates [store.MaxPartitions]*pb.State
}

// ReplaceLostPartitions removes each partition that is abandoned and that storage no longer needs, or that lost a
// member before it was created. It adds one without members for each that was open.
func (r *PartitionReplacer) ReplaceLostPartitions(
	topology *clusterpb.Topology, reports map[string]*clusterpb.Report, state *pb.State, isLost func(name string) bool,
) {
	for index, partition := range topology.Partitions {
		if index == 0 || IsRemoved(partition) {
			continue
		}
		cursor, first := store.GetCursor(state, uint32(index)), r.firstStates[index]
		if first == nil || store.GetCursor(first, uint32(index)) != cursor || !first.Recovery.EqualVT(state.Recovery) {
			first, r.firstStates[index] = state, state
		}
		isAbandoned := slices.ContainsFunc(GetHolders(partition.Placement), func(name string) bool {
			return FindReplicaReport(reports[name], uint32(index)).GetIsAbandoned()
		})
		// A new group awaits all its members. A lost one is leaving only if enough stores for another group are running.
		// Members that have no log yet can form one under the same index.
		isStuck := !partition.IsCreated && slices.ContainsFunc(partition.Placement.Leaving, isLost) &&
			slices.ContainsFunc(partition.Placement.Members, func(name string) bool {
				replica := FindReplicaReport(reports[name], uint32(index))
				return replica != nil && replica.Role != uninitializedRole
			})
		if !isStuck && (!isAbandoned || !isStored(topology, reports, first.Sequence)) {
			continue
		}
		if !partition.IsClosed && len(topology.Partitions) < store.MaxPartitions {
			topology.Partitions = append(topology.Partitions, &clusterpb.Partition{Placement: &clusterpb.Placement{}})
		}
		partition.IsClosed, partition.Placement, partition.EndPosition = true, &clusterpb.Placement{}, &cursor
	}
}

// isStored reports whether each shard has the batch with sequence in a durable copy, and in a majority of them as far
// as the running copies have been able to apply it.
func isStored(topology *clusterpb.Topology, reports map[string]*clusterpb.Report, sequence uint64) bool {
	return !slices.ContainsFunc(topology.Shards, func(shard *clusterpb.Shard) bool {
		appliedCount, durableCount := 0, 0
		for _, name := range GetHolders(shard.Placement) {
			report := reports[name]
			if FindExtent(report.GetExtents(), shard.Extent) == nil || report.Loss != nil {
				continue
			}
			if report.AppliedSequence >= sequence {
				appliedCount++
			}
			if report.DurableSequence >= sequence {
				durableCount++
			}
		}
		return durableCount < max(min(appliedCount, GetQuorum(topology)), 1)
	})
}
