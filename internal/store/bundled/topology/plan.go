package topology

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

const defaultReplicaCount = 3

// PlanCluster returns the first topology. Partition 0 is on the first processes.
func PlanCluster(
	clusterID string,
	processes []*clusterpb.Process,
	request *clusterpb.InitRequest,
) (*clusterpb.Topology, error) {
	topology := &clusterpb.Topology{
		ClusterId: clusterID, Version: 1,
		Shards: []*clusterpb.Shard{{Extent: &clusterpb.Extent{SlotEnd: slotCount}, Placement: &clusterpb.Placement{}}},
	}
	change := &clusterpb.ChangeRequest{
		SplitKeys:    request.SplitKeys,
		ReplicaCount: cmp.Or(request.ReplicaCount, defaultReplicaCount),
	}
	logOnlyCount, reservedCount := 0, 0
	if request.HasDedicatedLog {
		logOnlyCount, reservedCount = min(int(change.ReplicaCount), len(processes)), 1
	}
	for _, process := range processes[:logOnlyCount] {
		process.IsLogOnly = true
	}
	change.PartitionCount = cmp.Or(
		request.PartitionCount,
		uint32(
			min(reservedCount+getDefaultPartitionCount(len(processes)-logOnlyCount, change.ReplicaCount), store.MaxPartitions),
		),
	)
	if err := applyLayout(topology, processes, change); err != nil {
		return nil, err
	}
	topology.Partitions[0].IsCreated = true
	partitions, general := GetPartitionPlacements(topology), topology.Processes[logOnlyCount:]
	spreadPlacements(partitions[:reservedCount], topology.Processes[:logOnlyCount], topology.ReplicaCount)
	spreadPlacements(partitions[reservedCount:], general, topology.ReplicaCount)
	spreadPlacements(GetShardPlacements(topology), general, topology.ReplicaCount)
	for index, shard := range topology.Shards {
		shardCount := uint64(len(topology.Shards))
		shard.Extent.SlotStart, shard.Extent.SlotEnd = uint64(
			index,
		)*slotCount/shardCount, uint64(
			index+1,
		)*slotCount/shardCount
	}
	return topology, nil
}

// getDefaultPartitionCount returns one while every process has every entry anyway. Beyond that,
// each process leads a partition, which saves a network hop and a copy of each entry.
func getDefaultPartitionCount(processCount int, replicaCount uint32) int {
	if processCount <= int(replicaCount) {
		return 1
	}
	return processCount
}

// spreadPlacements fills each placement with consecutive processes, starting at even intervals.
func spreadPlacements(placements []*clusterpb.Placement, processes []*clusterpb.Process, replicaCount uint32) {
	for index, placement := range placements {
		first := max(index*len(processes)/len(placements), index)
		for offset := range int(replicaCount) {
			placement.Members = append(placement.Members, processes[(first+offset)%len(processes)].Name)
		}
	}
}

// PlanChange modifies topology as request asks. added are the processes at request.AddAddresses.
// IsLive reports whether a process can take new copies.
func PlanChange(
	topology *clusterpb.Topology,
	added []*clusterpb.Process,
	request *clusterpb.ChangeRequest,
	isLive func(name string) bool,
) error {
	if len(added) == 1 && len(request.RemoveNames) == 1 {
		// A replacement takes over the role.
		added[0].IsLogOnly = FindProcess(topology, request.RemoveNames[0]).GetIsLogOnly()
	}
	if err := applyLayout(topology, added, request); err != nil {
		return err
	}
	isAvailable := func(name string) bool {
		return isLive(name) ||
			slices.ContainsFunc(added, func(process *clusterpb.Process) bool { return process.Name == name })
	}
	AssignMembers(topology, isAvailable, func(string) bool { return false })
	if request.Rebalance {
		newBalancer(topology, GetShardPlacements(topology), isAvailable).rebalance(0)
		// Moving the commit log would gain little, and could change its leader.
		newBalancer(topology, GetPartitionPlacements(topology), isAvailable).rebalance(1)
	}
	for _, placement := range GetPlacements(topology) {
		if len(placement.Members) < int(topology.ReplicaCount) {
			return txn.ErrInvalidArgument.Withf("too few reachable store processes for %d replicas", topology.ReplicaCount)
		}
	}
	return nil
}

// applyLayout applies the parts of request that do not choose processes.
func applyLayout(topology *clusterpb.Topology, added []*clusterpb.Process, request *clusterpb.ChangeRequest) error {
	for _, process := range added {
		if existing := FindProcess(topology, process.Name); existing == nil {
			topology.Processes = append(topology.Processes, process.CloneVT())
		} else if existing.IsRemoving = false; existing.Address != process.Address {
			return txn.ErrInvalidArgument.Withf(
				"stores at %s and %s have the same name %q",
				existing.Address,
				process.Address,
				process.Name,
			)
		}
	}
	for _, name := range request.RemoveNames {
		process := FindProcess(topology, name)
		if process == nil {
			return txn.ErrInvalidArgument.Withf("the cluster has no store named %q", name)
		}
		process.IsRemoving = true
	}
	for _, key := range request.SplitKeys {
		if len(key) == 0 || len(key) > txn.MaxKeyBytes {
			return txn.ErrInvalidArgument.Withf("split key has %d bytes, expected 1 to %d", len(key), txn.MaxKeyBytes)
		}
		splitShard(topology, key)
	}
	topology.ReplicaCount = cmp.Or(request.ReplicaCount, topology.ReplicaCount)
	partitionCount := cmp.Or(int(request.PartitionCount), len(topology.Partitions))
	remainingCount := 0
	for _, process := range topology.Processes {
		if !process.IsRemoving && !process.IsLogOnly {
			remainingCount++
		}
	}
	switch {
	case !slices.Contains([]uint32{1, 3, 5}, topology.ReplicaCount):
		return txn.ErrInvalidArgument.Withf("replica count is %d, expected 3 or 5, or 1 for tests", topology.ReplicaCount)
	case remainingCount < int(topology.ReplicaCount) || len(topology.Processes) > MaxProcesses:
		return txn.ErrInvalidArgument.Withf(
			"the cluster would have %d store processes for its shards, expected %d (the replica count) to %d",
			remainingCount,
			topology.ReplicaCount,
			MaxProcesses,
		)
	case partitionCount < len(topology.Partitions) || partitionCount > store.MaxPartitions:
		return txn.ErrInvalidArgument.Withf(
			"queue partition count is %d, expected %d to %d",
			partitionCount,
			max(len(topology.Partitions), 1),
			store.MaxPartitions,
		)
	case len(topology.Shards) > MaxShards:
		return txn.ErrInvalidArgument.Withf("the cluster would have %d shards, limit is %d", len(topology.Shards), MaxShards)
	}
	for len(topology.Partitions) < partitionCount {
		topology.Partitions = append(topology.Partitions, &clusterpb.Partition{Placement: &clusterpb.Placement{}})
	}
	return nil
}

// splitShard makes key the start of a shard. Both halves keep the placement, so no data moves.
func splitShard(topology *clusterpb.Topology, key []byte) {
	index := slices.IndexFunc(
		topology.Shards,
		func(shard *clusterpb.Shard) bool { return GetRange(shard.Extent).Contains(key) },
	)
	left := topology.Shards[index]
	if bytes.Equal(left.Extent.Start, key) {
		return
	}
	right, middleSlot := left.CloneVT(), (left.Extent.SlotStart+left.Extent.SlotEnd)/2
	left.Extent.End, left.Extent.SlotEnd = key, middleSlot
	right.Extent.Start, right.Extent.SlotStart = key, middleSlot
	topology.Shards = slices.Insert(topology.Shards, index+1, right)
}

// AssignMembers gives each placement ReplicaCount members, none of which is being removed or lost,
// as far as available processes exist.
func AssignMembers(topology *clusterpb.Topology, isAvailable, isLost func(name string) bool) {
	mustLeave := func(name string) bool { return isLost(name) || FindProcess(topology, name).IsRemoving }
	for _, placements := range [][]*clusterpb.Placement{GetPartitionPlacements(topology), GetShardPlacements(topology)} {
		loads := newBalancer(topology, placements, isAvailable)
		for _, placement := range placements {
			for len(placement.Members) > int(topology.ReplicaCount) {
				loads.removeMember(placement, loads.selectMemberToRemove(placement, mustLeave))
			}
			for _, name := range slices.Clone(placement.Members) {
				if target := loads.selectTarget(placement); target != "" && mustLeave(name) {
					loads.replaceMember(placement, name, target)
				}
			}
			for len(placement.Members) < int(topology.ReplicaCount) && loads.selectTarget(placement) != "" {
				loads.addMember(placement, len(placement.Members), loads.selectTarget(placement))
			}
		}
	}
}

// balancer evens out the number of placements of one kind per process.
type balancer struct {
	placements []*clusterpb.Placement
	// targets are the processes that can take copies.
	targets []string
	counts  map[string]int
	// logTargets can take only logPlacement, and are preferred for it.
	logTargets   []string
	logPlacement *clusterpb.Placement
}

func newBalancer(
	topology *clusterpb.Topology,
	placements []*clusterpb.Placement,
	isAvailable func(string) bool,
) *balancer {
	b := &balancer{placements: placements, counts: make(map[string]int), logPlacement: topology.Partitions[0].Placement}
	for _, process := range topology.Processes {
		switch {
		case process.IsRemoving || !isAvailable(process.Name):
		case process.IsLogOnly:
			b.logTargets = append(b.logTargets, process.Name)
		default:
			b.targets = append(b.targets, process.Name)
		}
	}
	for _, placement := range placements {
		for _, name := range placement.Members {
			b.counts[name]++
		}
	}
	return b
}

// selectTarget returns the least loaded target that is not a member of placement, or "".
func (b *balancer) selectTarget(placement *clusterpb.Placement) (selected string) {
	for _, name := range b.logTargets {
		if placement == b.logPlacement && !IsMember(placement, name) {
			return name
		}
	}
	for _, name := range b.targets {
		if !IsMember(placement, name) && (selected == "" || b.counts[name] < b.counts[selected]) {
			selected = name
		}
	}
	return selected
}

// selectMemberToRemove prefers a member that must leave, then one that is no target, then the
// most loaded, then the last.
func (b *balancer) selectMemberToRemove(placement *clusterpb.Placement, mustLeave func(string) bool) string {
	getRank := func(name string) int {
		if mustLeave(name) {
			return 2 * MaxShards
		}
		if slices.Contains(b.logTargets, name) {
			return 0
		}
		if !slices.Contains(b.targets, name) {
			return MaxShards + 1
		}
		return b.counts[name]
	}
	members := slices.Clone(placement.Members)
	slices.Reverse(members)
	return slices.MaxFunc(members, func(first, second string) int { return getRank(first) - getRank(second) })
}

func (b *balancer) addMember(placement *clusterpb.Placement, index int, name string) {
	placement.Members = slices.Insert(placement.Members, index, name)
	placement.Leaving = slices.DeleteFunc(placement.Leaving, func(leaving string) bool { return leaving == name })
	b.counts[name]++
}

func (b *balancer) removeMember(placement *clusterpb.Placement, name string) (index int) {
	index = slices.Index(placement.Members, name)
	placement.Members, placement.Leaving = slices.Delete(
		placement.Members,
		index,
		index+1,
	), append(
		placement.Leaving,
		name,
	)
	b.counts[name]--
	return index
}

func (b *balancer) replaceMember(placement *clusterpb.Placement, name, target string) {
	b.addMember(placement, b.removeMember(placement, name), target)
}

// rebalance moves copies of the placements from firstIndex until no move evens out the counts.
func (b *balancer) rebalance(firstIndex int) {
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, placement := range b.placements[firstIndex:] {
			source, target := b.selectMemberToRemove(placement, func(string) bool { return false }), b.selectTarget(placement)
			if target != "" && b.counts[source] > b.counts[target]+1 {
				b.replaceMember(placement, source, target)
				hasMoved = true
			}
		}
	}
}

// PlanProgress modifies topology for what reports, which are of the live processes, show to be
// complete: new partitions, moves and removals.
func PlanProgress(topology *clusterpb.Topology, reports map[string]*clusterpb.Report) {
	for index, partition := range topology.Partitions {
		for _, name := range partition.Placement.Members {
			if report := reports[name]; report.GetTopologyVersion() == topology.Version &&
				FindReplicaReport(report, uint32(index)).GetIsSettled() {
				partition.IsCreated, partition.Placement.Leaving = true, nil
			}
		}
	}
	for _, shard := range topology.Shards {
		isIncomplete := func(name string) bool {
			return reports[name].GetTopologyVersion() != topology.Version ||
				FindExtent(reports[name].Extents, shard.Extent) == nil || reports[name].Loss != nil
		}
		if !slices.ContainsFunc(shard.Placement.Members, isIncomplete) {
			shard.Placement.Leaving = nil
		}
	}
	placements := GetPlacements(topology)
	topology.Processes = slices.DeleteFunc(topology.Processes, func(process *clusterpb.Process) bool {
		return process.IsRemoving &&
			!slices.ContainsFunc(
				placements,
				func(placement *clusterpb.Placement) bool { return IsHolder(placement, process.Name) },
			)
	})
}
