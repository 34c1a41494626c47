package topology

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
	MaxShards    = 4096
)

// FindProcess returns nil if topology, which may be nil, has no process with name.
func FindProcess(topology *clusterpb.Topology, name string) *clusterpb.Process {
	for _, process := range topology.GetProcesses() {
		if process.Name == name {
			return process
		}
	}
	return nil
}

func GetAddresses(topology *clusterpb.Topology, names []string) []string {
	addresses := make([]string, len(names))
	for index, name := range names {
		addresses[index] = FindProcess(topology, name).Address
	}
	return addresses
}

func GetQuorum(topology *clusterpb.Topology) int { return int(topology.ReplicaCount)/2 + 1 }

// GetHolders returns the members of placement, followed by those that are leaving it.
func GetHolders(placement *clusterpb.Placement) []string {
	return slices.Concat(placement.Members, placement.Leaving)
}

func IsMember(placement *clusterpb.Placement, name string) bool {
	return slices.Contains(placement.Members, name)
}

func IsHolder(placement *clusterpb.Placement, name string) bool {
	return IsMember(placement, name) || slices.Contains(placement.Leaving, name)
}

// GetPartitionPlacements omits the partitions that were removed.
func GetPartitionPlacements(topology *clusterpb.Topology) (placements []*clusterpb.Placement) {
	for _, partition := range topology.Partitions {
		if !IsRemoved(partition) {
			placements = append(placements, partition.GetPlacement())
		}
	}
	return placements
}

func GetShardPlacements(topology *clusterpb.Topology) (placements []*clusterpb.Placement) {
	for _, shard := range topology.Shards {
		placements = append(placements, shard.GetPlacement())
	}
	return placements
}

func GetPlacements(topology *clusterpb.Topology) []*clusterpb.Placement {
	return append(GetPartitionPlacements(topology), GetShardPlacements(topology)...)
}

// Validate checks what the rest of the package assumes.
func Validate(topology *clusterpb.Topology) error {
	if topology.GetClusterId() == "" || len(topology.Partitions) == 0 ||
		len(topology.Partitions) > store.MaxPartitions ||
		len(topology.Shards) == 0 {
		return txn.ErrMalformed.Withf("topology has cluster ID %q, %d partitions and %d shards",
			topology.GetClusterId(), len(topology.GetPartitions()), len(topology.GetShards()))
	}
	if topology.Partitions[0].GetIsClosed() || slices.ContainsFunc(topology.Partitions, func(p *clusterpb.Partition) bool {
		return IsRemoved(p) && (!p.IsClosed || p.Placement == nil || len(GetHolders(p.Placement)) > 0)
	}) {
		return txn.ErrMalformed.Withf("topology closes partition 0, or has a removed partition that is still in use")
	}
	for _, placement := range GetPlacements(topology) {
		isUnknown := func(name string) bool { return FindProcess(topology, name) == nil }
		if len(placement.GetMembers()) == 0 || slices.ContainsFunc(GetHolders(placement), isUnknown) {
			return txn.ErrMalformed.Withf("topology has a placement on unknown processes: %v", placement)
		}
	}
	previous := &clusterpb.Extent{}
	for index, shard := range topology.Shards {
		extent, isLast := shard.Extent, index == len(topology.Shards)-1
		if extent == nil || !bytes.Equal(extent.Start, previous.End) || extent.SlotStart != previous.SlotEnd ||
			extent.SlotEnd < extent.SlotStart ||
			isLast != (len(extent.End) == 0) || (isLast && extent.SlotEnd != slotCount) ||
			(!isLast && bytes.Compare(extent.Start, extent.End) >= 0) {
			return txn.ErrMalformed.Withf("shard %d of the topology does not continue the previous one", index)
		}
		previous = extent
	}
	return nil
}
