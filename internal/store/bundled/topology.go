package bundled

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// Limits of a topology.
const (
	MaxProcesses = 256
	MaxShards    = 1024
)

// findProcess returns nil if topology, which may be nil, has no process with name.
func findProcess(topology *clusterpb.Topology, name string) *clusterpb.Process {
	for _, process := range topology.GetProcesses() {
		if process.Name == name {
			return process
		}
	}
	return nil
}

func getAddresses(topology *clusterpb.Topology, names []string) []string {
	addresses := make([]string, len(names))
	for index, name := range names {
		addresses[index] = findProcess(topology, name).Address
	}
	return addresses
}

func getQuorum(topology *clusterpb.Topology) int { return int(topology.ReplicaCount)/2 + 1 }

// getHolders returns the members of placement, followed by those that are leaving it.
func getHolders(placement *clusterpb.Placement) []string {
	return slices.Concat(placement.Members, placement.Leaving)
}

func isMember(placement *clusterpb.Placement, name string) bool {
	return slices.Contains(placement.Members, name)
}

func isHolder(placement *clusterpb.Placement, name string) bool {
	return isMember(placement, name) || slices.Contains(placement.Leaving, name)
}

func getPartitionPlacements(topology *clusterpb.Topology) (placements []*clusterpb.Placement) {
	for _, partition := range topology.Partitions {
		placements = append(placements, partition.GetPlacement())
	}
	return placements
}

func getShardPlacements(topology *clusterpb.Topology) (placements []*clusterpb.Placement) {
	for _, shard := range topology.Shards {
		placements = append(placements, shard.GetPlacement())
	}
	return placements
}

func getPlacements(topology *clusterpb.Topology) []*clusterpb.Placement {
	return append(getPartitionPlacements(topology), getShardPlacements(topology)...)
}

// validateTopology checks what the rest of the package assumes.
func validateTopology(topology *clusterpb.Topology) error {
	if topology.GetClusterId() == "" || len(topology.Partitions) == 0 || len(topology.Partitions) > store.MaxPartitions || len(topology.Shards) == 0 {
		return txn.ErrMalformed.Withf("topology has cluster ID %q, %d partitions and %d shards",
			topology.GetClusterId(), len(topology.GetPartitions()), len(topology.GetShards()))
	}
	for _, placement := range getPlacements(topology) {
		isUnknown := func(name string) bool { return findProcess(topology, name) == nil }
		if len(placement.GetMembers()) == 0 || slices.ContainsFunc(getHolders(placement), isUnknown) {
			return txn.ErrMalformed.Withf("topology has a placement on unknown processes: %v", placement)
		}
	}
	previous := &clusterpb.Extent{}
	for index, shard := range topology.Shards {
		extent, isLast := shard.Extent, index == len(topology.Shards)-1
		if extent == nil || !bytes.Equal(extent.Start, previous.End) || extent.SlotStart != previous.SlotEnd || extent.SlotEnd < extent.SlotStart ||
			isLast != (len(extent.End) == 0) || (isLast && extent.SlotEnd != slotCount) || (!isLast && bytes.Compare(extent.Start, extent.End) >= 0) {
			return txn.ErrMalformed.Withf("shard %d of the topology does not continue the previous one", index)
		}
		previous = extent
	}
	return nil
}
