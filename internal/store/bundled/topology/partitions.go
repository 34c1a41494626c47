package topology

import (
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// A partition is open, closed or removed. A closed one gets no new entries, but keeps its replicas for the copies and
// change feeds that still need its log, and can be opened again. The index of a removed one is never used again, so a
// store that returns with an old disk cannot take its replica for one of a later group.

// minSparePartitions is the number of partitions that removals leave available for opening.
const minSparePartitions = 16

// IsRemoved accepts nil.
func IsRemoved(partition *clusterpb.Partition) bool {
	return partition != nil && partition.EndPosition != nil
}

// FindPartition returns nil if topology, which may be nil, has no partition with index.
func FindPartition(topology *clusterpb.Topology, index uint32) *clusterpb.Partition {
	if int(index) < len(topology.GetPartitions()) {
		return topology.Partitions[index]
	}
	return nil
}

// CountOpenPartitions returns the number of partitions that are neither closed nor removed.
func CountOpenPartitions(topology *clusterpb.Topology) int {
	return len(slices.DeleteFunc(slices.Clone(topology.Partitions), (*clusterpb.Partition).GetIsClosed))
}

func getMaxPartitionCount(topology *clusterpb.Topology) int {
	return store.MaxPartitions - len(topology.Partitions) + len(GetPartitionPlacements(topology))
}

// setOpenPartitionCount closes the last open partitions, or opens closed ones and then adds some without members.
// count is from 1 to getMaxPartitionCount.
func setOpenPartitionCount(topology *clusterpb.Topology, count int) {
	for _, partition := range topology.Partitions {
		if !IsRemoved(partition) {
			partition.IsClosed = count == 0
			count = max(count-1, 0)
		}
	}
	for range count {
		topology.Partitions = append(topology.Partitions, &clusterpb.Partition{Placement: &clusterpb.Placement{}})
	}
}

// RemoveReleasedPartitions removes the closed partitions whose entries, by the reports of all their members, state
// has consumed and nothing needs.
func RemoveReleasedPartitions(topology *clusterpb.Topology, reports map[string]*clusterpb.Report, state *pb.State) {
	for index, partition := range slices.Backward(topology.Partitions) {
		cursor := store.GetCursor(state, uint32(index))
		isNeeded := func(name string) bool {
			replica := FindReplicaReport(reports[name], uint32(index))
			return replica == nil || replica.ReleasedCount == nil || *replica.ReleasedCount != cursor
		}
		if partition.IsClosed && partition.IsCreated && !IsRemoved(partition) &&
			getMaxPartitionCount(topology) > minSparePartitions &&
			!slices.ContainsFunc(partition.Placement.Members, isNeeded) {
			partition.Placement, partition.EndPosition = &clusterpb.Placement{}, &cursor
		}
	}
}
