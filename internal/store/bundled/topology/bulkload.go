package topology

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// spreadCopiesPerProcess keeps the shards of a bulk load below the size at which a Planner splits them.
const spreadCopiesPerProcess = 15

// DecodeRange accepts nil.
func DecodeRange(keyRange *clusterpb.KeyRange) txn.Range {
	return txn.Range{Start: keyRange.GetStart(), End: keyRange.GetEnd()}
}

// DecodeRanges returns the union of encoded.
func DecodeRanges(encoded []*clusterpb.KeyRange) txn.RangeSet {
	ranges := make([]txn.Range, len(encoded))
	for index, keyRange := range encoded {
		ranges[index] = DecodeRange(keyRange)
	}
	return txn.NewRangeSet(ranges...)
}

// EncodeRanges is the inverse of DecodeRanges.
func EncodeRanges(ranges txn.RangeSet) (encoded []*clusterpb.KeyRange) {
	for _, keyRange := range ranges {
		encoded = append(encoded, &clusterpb.KeyRange{Start: keyRange.Start, End: keyRange.End})
	}
	return encoded
}

// GetRanges returns the keys of s.
func (s ExtentSet) GetRanges() txn.RangeSet {
	ranges := make([]txn.Range, len(s))
	for index, extent := range s {
		ranges[index] = GetRange(extent)
	}
	return txn.NewRangeSet(ranges...)
}

// PlanSpread divides the range of request, which has no rows, into shards of at least minShardBytes, and gives each
// available process about as many of them. It changes nothing if placement is manual, if every process has every
// shard, or if the range has been divided for the load with loadNumber already: each loader asks, and another set of
// available processes would give other bounds.
func PlanSpread(
	topology *clusterpb.Topology, loadNumber uint64, request *clusterpb.SpreadRequest, minShardBytes int64,
	isAvailable func(string) bool,
) error {
	keyRange := DecodeRange(request.Range)
	isInvalid := func(key []byte) bool { return len(key) == 0 || len(key) > txn.MaxKeyBytes || !keyRange.Contains(key) }
	if slices.ContainsFunc(request.SplitKeys, isInvalid) || !slices.IsSortedFunc(request.SplitKeys, bytes.Compare) {
		return txn.ErrInvalidArgument.Withf("split keys are not ascending keys within the range of the load")
	} else if topology.SpreadLoadNumber == loadNumber {
		return nil
	}
	AssignReadGroups(topology)
	processes := newSpreadRules(topology).interleaveGroups(slices.DeleteFunc(getShardProcesses(topology.Processes),
		func(process *clusterpb.Process) bool { return !isAvailable(process.Name) }))
	replicaCount := int(topology.ReplicaCount)
	shardCount := min(len(processes)*spreadCopiesPerProcess/replicaCount, len(request.SplitKeys)+1,
		int(request.ByteCount/uint64(max(minShardBytes, 1))), maxAutomaticShards-len(topology.Shards))
	if topology.IsManual || len(processes) <= replicaCount || shardCount < 2 {
		return nil
	} else if shardCount > len(processes) {
		shardCount -= shardCount % len(processes)
	}
	var splitKeys [][]byte
	for index := 1; index < shardCount; index++ {
		splitKeys = append(splitKeys, request.SplitKeys[index*(len(request.SplitKeys)+1)/shardCount-1])
	}
	// Without the bounds, a move would also copy the rows beside the range.
	if !splitEvenly(topology, slices.Concat([][]byte{keyRange.Start}, splitKeys, [][]byte{keyRange.End})) {
		return nil
	}
	topology.SpreadLoadNumber = loadNumber
	// Earlier bounds cut the equal shares into unequal shards, so it is the shares that are placed.
	shares := make([]*clusterpb.Placement, shardCount)
	for index := range shares {
		shares[index] = &clusterpb.Placement{}
	}
	fillInTurn(topology, shares, processes)
	for _, shard := range topology.Shards {
		if ContainsRange(keyRange, GetRange(shard.Extent)) {
			share := shares[sort.Search(len(splitKeys), func(index int) bool { return bytes.Compare(splitKeys[index], shard.Extent.Start) > 0 })]
			shard.Placement = &clusterpb.Placement{
				Members: slices.Clone(share.Members),
				Leaving: slices.DeleteFunc(slices.Clone(GetHolders(shard.Placement)), func(name string) bool { return IsMember(share, name) }),
			}
		}
	}
	AssignMembers(topology, isAvailable, isNeverLost, nil)
	return nil
}

// fillInTurn gives placements their members, so that consecutive ones are on different processes. The rows in use may be
// adjacent. processes is a result of interleaveGroups.
func fillInTurn(topology *clusterpb.Topology, placements []*clusterpb.Placement, processes []*clusterpb.Process) {
	rules, namesByGroup := newSpreadRules(topology), make(map[int][]string)
	for _, process := range processes {
		namesByGroup[rules.groups[process.Name]] = append(namesByGroup[rules.groups[process.Name]], process.Name)
	}
	minSize, maxSize := len(processes), 0
	for _, names := range namesByGroup {
		minSize, maxSize = min(minSize, len(names)), max(maxSize, len(names))
	}
	if len(namesByGroup) != int(topology.ReplicaCount) || minSize == maxSize ||
		float64(maxSize) > float64(minSize)*(1+tolerance/2) {
		for part := range slices.Chunk(placements, len(processes)) {
			spreadPlacements(part, processes, topology.ReplicaCount)
		}
		return
	}
	// With unequal read groups, the last processes and the first share one, and a Planner would move their copies.
	for _, group := range slices.Sorted(maps.Keys(namesByGroup)) {
		for index, placement := range placements {
			placement.Members = append(placement.Members, namesByGroup[group][index%len(namesByGroup[group])])
		}
	}
}

// splitEvenly splits the shards at keys, which ascend, and reports whether it added any. The parts of a shard get equal
// shares of its slots. Empty keys are ignored.
func splitEvenly(topology *clusterpb.Topology, keys [][]byte) bool {
	var shards []*clusterpb.Shard
	for _, shard := range topology.Shards {
		whole, parts := shard.Extent.CloneVT(), []*clusterpb.Shard{shard}
		for _, key := range keys {
			if last := parts[len(parts)-1]; bytes.Compare(key, last.Extent.Start) > 0 && GetRange(last.Extent).Contains(key) {
				next := last.CloneVT()
				last.Extent.End, next.Extent.Start, next.IsAutomatic = key, key, true
				parts = append(parts, next)
			}
		}
		getSlot := func(index int) uint64 {
			return whole.SlotStart + (whole.SlotEnd-whole.SlotStart)*uint64(index)/uint64(len(parts))
		}
		for index, part := range parts {
			part.Extent.SlotStart, part.Extent.SlotEnd = getSlot(index), getSlot(index+1)
		}
		shards = append(shards, parts...)
	}
	isSplit := len(shards) > len(topology.Shards)
	topology.Shards = shards
	return isSplit
}

// KeepStagedCopies restores in next the leaving copies of earlier that PlanProgress has removed, if they may have rows
// of load that their replacements lack. A copy reports that lack only once it has applied the activation.
func KeepStagedCopies(next, earlier *clusterpb.Topology, load *pb.BulkLoad, reports map[string]*clusterpb.Report) {
	isStaging := store.IsBulkLoadOpen(load) && max(load.Phase, load.RequestedPhase) >= pb.BulkLoad_PHASE_STAGING
	keepLeavingCopies(next, earlier, reports, load.GetActivationSequence(), func(keyRange txn.Range) bool {
		return isStaging && keyRange.Overlaps(store.GetBulkRange(load))
	})
}

// KeepFallbackCopies is KeepStagedCopies for the fallback of a standby, which a new copy does not get either.
func KeepFallbackCopies(next, earlier *clusterpb.Topology, replication *pb.Replication, reports map[string]*clusterpb.Report) {
	keepLeavingCopies(next, earlier, reports, replication.GetPromotion().GetReturnSequence(),
		func(txn.Range) bool { return replication.GetFallback() != nil })
}

// keepLeavingCopies restores the leaving copies of each shard that isHeld selects, or that has a member before minSequence.
func keepLeavingCopies(
	next, earlier *clusterpb.Topology, reports map[string]*clusterpb.Report, minSequence uint64, isHeld func(txn.Range) bool,
) {
	isBehind := func(name string) bool { return reports[name].GetAppliedSequence() < minSequence }
	for index, shard := range next.Shards {
		leaving := earlier.Shards[index].Placement.Leaving
		if len(leaving) > len(shard.Placement.Leaving) && (slices.ContainsFunc(shard.Placement.Members, isBehind) ||
			isHeld(GetRange(shard.Extent))) {
			shard.Placement.Leaving = slices.Clone(leaving)
			for position, process := range earlier.Processes {
				if slices.Contains(leaving, process.Name) && FindProcess(next, process.Name) == nil {
					next.Processes = slices.Insert(next.Processes, min(position, len(next.Processes)), process.CloneVT())
				}
			}
		}
	}
}
