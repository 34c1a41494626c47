package topology

import "github.com/seqkv/seqkv/internal/store/bundled/clusterpb"

// ListOmittedProcesses returns the names of the processes that a rebalance of topology would give more copies if all
// were available. After a rebalance, those are the ones that it had to omit.
func ListOmittedProcesses(topology *clusterpb.Topology) (names []string) {
	balanced := topology.CloneVT()
	rebalanceCounts(balanced, func(string) bool { return true })
	for _, process := range topology.Processes {
		hasMoreCopies := func(getPlacements func(*clusterpb.Topology) []*clusterpb.Placement) bool {
			return countMemberships(getPlacements(balanced), process.Name) > countMemberships(getPlacements(topology), process.Name)
		}
		if hasMoreCopies(GetShardPlacements) || hasMoreCopies(GetPartitionPlacements) {
			names = append(names, process.Name)
		}
	}
	return names
}

func countMemberships(placements []*clusterpb.Placement, name string) (count int) {
	for _, placement := range placements {
		if IsMember(placement, name) {
			count++
		}
	}
	return count
}
