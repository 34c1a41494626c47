package topology

import (
	"bytes"
	"cmp"
	"slices"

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
		ClusterId: clusterID, Version: 1, IsManual: request.IsManual,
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
	change.PartitionCount = cmp.Or(request.PartitionCount, 1)
	if err := applyLayout(topology, processes, change); err != nil {
		return nil, err
	}
	topology.Partitions[0].IsCreated, topology.HasDefaultPartitionCount = true, request.PartitionCount == 0
	AssignReadGroups(topology)
	partitions := GetPartitionPlacements(topology)
	general := newSpreadRules(topology).interleaveGroups(topology.Processes[logOnlyCount:])
	spreadPlacements(partitions[:reservedCount], topology.Processes[:logOnlyCount], topology.ReplicaCount)
	// Partitions that open later take the first processes too, so an operator knows which machines need more CPU.
	queueProcessCount := min(len(partitions[reservedCount:])*int(topology.ReplicaCount), len(general))
	spreadPlacements(partitions[reservedCount:], general[:queueProcessCount], topology.ReplicaCount)
	spreadPlacements(GetShardPlacements(topology), general, topology.ReplicaCount)
	if hasZones(topology) {
		isAvailable := func(string) bool { return true }
		AssignMembers(topology, isAvailable, isNeverLost, nil)
		rebalanceCounts(topology, isAvailable)
		for _, placement := range GetPlacements(topology) {
			placement.Leaving = nil
		}
	}
	shardCount := uint64(len(topology.Shards))
	for index, shard := range topology.Shards {
		shard.Extent.SlotStart = uint64(index) * slotCount / shardCount
		shard.Extent.SlotEnd = uint64(index+1) * slotCount / shardCount
	}
	return topology, nil
}

// getShardProcesses returns the elements of processes that may get copies of shards.
func getShardProcesses(processes []*clusterpb.Process) []*clusterpb.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(process *clusterpb.Process) bool {
		return process.IsRemoving || process.IsLogOnly
	})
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
// isLive reports whether a process can take new copies.
func PlanChange(
	topology *clusterpb.Topology,
	added []*clusterpb.Process,
	request *clusterpb.ChangeRequest,
	isLive func(name string) bool,
) error {
	if request.ReplicaCount == 1 && topology.ReplicaCount > 1 {
		return txn.ErrInvalidArgument.Withf("replica count is 1, expected 3 or 5; only 'seqkv init' accepts 1")
	}
	if len(added) == 1 && len(request.RemoveNames) == 1 {
		// A replacement takes over the role.
		added[0].IsLogOnly = FindProcess(topology, request.RemoveNames[0]).GetIsLogOnly()
	}
	earlierPartitions := GetPartitionPlacements(topology)
	if err := applyLayout(topology, added, request); err != nil {
		return err
	}
	isAvailable := func(name string) bool {
		return isLive(name) ||
			slices.ContainsFunc(added, func(process *clusterpb.Process) bool { return process.Name == name })
	}
	if request.IsManual != nil {
		topology.IsManual = *request.IsManual
	}
	if request.HasDefaultPartitionCount || request.PartitionCount != 0 {
		topology.HasDefaultPartitionCount = request.PartitionCount == 0
	}
	if hasStoredGroups(topology) || hasZones(topology) {
		AssignReadGroups(topology)
	}
	AssignMembers(topology, isAvailable, isNeverLost, nil)
	if request.Rebalance {
		rebalanceCounts(topology, isAvailable)
	}
	for _, placement := range GetPlacements(topology) {
		// A partition that replaced a lost one may lack several members, which it gets from successive changes.
		mayLackMembers := request.ReplicaCount == 0 && slices.Contains(earlierPartitions, placement)
		if len(placement.Members) < int(topology.ReplicaCount) && !mayLackMembers {
			return txn.ErrInvalidArgument.Withf("too few reachable store processes with disk space for %d replicas",
				topology.ReplicaCount)
		}
	}
	return nil
}

// CheckRemoval returns an error if the processes with names, which topology is removing, could not give away all
// their copies even once every process is reachable. reports has the last report of each, also of silent ones.
func CheckRemoval(topology *clusterpb.Topology, names []string, reports map[string]*clusterpb.Report) error {
	final := topology.CloneVT()
	AssignMembers(final, func(name string) bool { return !reports[name].GetIsDiskFull() }, isNeverLost, nil)
	for _, name := range names {
		isMember := func(placement *clusterpb.Placement) bool { return IsMember(placement, name) }
		isHolder := func(placement *clusterpb.Placement) bool { return IsHolder(placement, name) }
		switch {
		case slices.ContainsFunc(GetPlacements(final), isMember):
			return txn.ErrInvalidArgument.Withf(
				"every store that could take some copy of store %q has a full disk; free space or add a store", name)
		case final.ReplicaCount == 1 && slices.ContainsFunc(GetPartitionPlacements(final), isHolder):
			// A Raft group does not shrink to one voter.
			return txn.ErrInvalidArgument.Withf(
				"store %q has the only replica of a partition; first run 'seqkv cluster set-replicas 3'", name)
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
	for _, process := range added {
		for _, other := range topology.Processes {
			if other.Address == process.Address && other.Name != process.Name && !other.IsRemoving {
				return txn.ErrInvalidArgument.Withf(
					"store %q has the address of store %q; if that is lost, run 'seqkv cluster replace %s %s'",
					process.Name, other.Name, other.Name, process.Address)
			}
		}
	}
	for _, key := range request.SplitKeys {
		if len(key) == 0 || len(key) > txn.MaxKeyBytes {
			return txn.ErrInvalidArgument.Withf("split key has %d bytes, expected 1 to %d", len(key), txn.MaxKeyBytes)
		}
		splitShard(topology, key).IsAutomatic = false
	}
	if request.ReplicaCount != 0 && request.ReplicaCount != topology.ReplicaCount {
		clearReadGroups(topology)
	}
	topology.ReplicaCount = cmp.Or(request.ReplicaCount, topology.ReplicaCount)
	partitionCount := cmp.Or(int(request.PartitionCount), CountOpenPartitions(topology))
	remainingCount := len(getShardProcesses(topology.Processes))
	switch {
	case !slices.Contains([]uint32{1, 3, 5}, topology.ReplicaCount):
		return txn.ErrInvalidArgument.Withf("replica count is %d, expected 3 or 5, or 1 for tests",
			topology.ReplicaCount)
	case remainingCount < int(topology.ReplicaCount) || len(topology.Processes) > MaxProcesses:
		return txn.ErrInvalidArgument.Withf(
			"the cluster would have %d store processes for its shards, expected %d (the replica count) to %d",
			remainingCount,
			topology.ReplicaCount,
			MaxProcesses,
		)
	case partitionCount > getMaxPartitionCount(topology):
		return txn.ErrInvalidArgument.Withf("queue partition count is %d, expected 1 to %d", partitionCount,
			getMaxPartitionCount(topology))
	case len(topology.Shards) > MaxShards:
		return txn.ErrInvalidArgument.Withf("the cluster would have %d shards, limit is %d",
			len(topology.Shards), MaxShards)
	}
	setOpenPartitionCount(topology, partitionCount)
	return nil
}

// splitShard returns the shard that starts at key, which it creates if there is none. Both halves keep
// the placement, so no data moves.
func splitShard(topology *clusterpb.Topology, key []byte) *clusterpb.Shard {
	index := slices.IndexFunc(
		topology.Shards,
		func(shard *clusterpb.Shard) bool { return GetRange(shard.Extent).Contains(key) },
	)
	left := topology.Shards[index]
	if bytes.Equal(left.Extent.Start, key) {
		return left
	}
	right, middleSlot := left.CloneVT(), (left.Extent.SlotStart+left.Extent.SlotEnd)/2
	left.Extent.End, left.Extent.SlotEnd = key, middleSlot
	right.Extent.Start, right.Extent.SlotStart = key, middleSlot
	topology.Shards = slices.Insert(topology.Shards, index+1, right)
	return right
}

// PlanProgress modifies topology for what reports, which are of the live processes, show to be
// complete: new partitions, moves and removals. Former members of a shard stay until a member can be read
// at oldestVersion, which is that of the oldest snapshot that a transaction may use, and until the members are as
// durable without them. lastReports also has the processes that were live before.
func PlanProgress(
	topology *clusterpb.Topology, reports, lastReports map[string]*clusterpb.Report, oldestVersion uint64,
) {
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
			return reports[name].GetTopologyVersion() != topology.Version || !canReplaceLeavingCopies(shard, name, reports)
		}
		hasOldestSnapshot := func(name string) bool {
			return FindExtent(reports[name].Extents, shard.Extent).FromVersion <= oldestVersion
		}
		if members := shard.Placement.Members; len(shard.Placement.Leaving) > 0 &&
			!slices.ContainsFunc(members, isIncomplete) && slices.ContainsFunc(members, hasOldestSnapshot) &&
			computeAwaitedSequence(topology, shard, lastReports) == 0 {
			shard.Placement.Leaving = nil
		}
	}
	cancelBalancing(topology)
	placements := GetPlacements(topology)
	topology.Processes = slices.DeleteFunc(topology.Processes, func(process *clusterpb.Process) bool {
		return process.IsRemoving &&
			!slices.ContainsFunc(
				placements,
				func(placement *clusterpb.Placement) bool { return IsHolder(placement, process.Name) },
			)
	})
}
