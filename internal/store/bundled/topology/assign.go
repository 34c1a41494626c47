package topology

import (
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// maxGroupLoad is the multiple of the mean up to which a process gets copies for the sake of its read group.
const maxGroupLoad = 1.25

// ShardSizes has the bytes of shards, by their start keys.
type ShardSizes map[string]float64

func isNeverLost(string) bool { return false }

// AcceptsCopies reports whether the sender of report, which may be nil, is staying and has disk space.
func AcceptsCopies(report *clusterpb.Report) bool {
	return report != nil && !report.IsStopping && !report.IsDiskFull
}

// AssignMembers gives each placement ReplicaCount members that are spread over the zones, and none of which is being
// removed or lost, as far as available processes exist. It spreads the new copies over as many processes as it can,
// by sizes or, if that is nil, by their number.
func AssignMembers(topology *clusterpb.Topology, isAvailable, isLost func(name string) bool, sizes ShardSizes) {
	mustLeave := func(name string) bool { return isLost(name) || FindProcess(topology, name).IsRemoving }
	replicaCount := int(topology.ReplicaCount)
	for _, b := range newBalancers(topology, isAvailable, sizes) {
		for _, placement := range b.placements {
			for len(placement.Members) > replicaCount {
				b.removeMember(placement, b.rankMembers(placement, mustLeave)[0])
			}
			for _, name := range slices.Clone(placement.Members) {
				if mustLeave(name) {
					b.moveMember(placement, name)
				}
			}
			// The first member stays: it leads a partition, and initializes partition 0.
			for _, name := range slices.Backward(slices.Clone(placement.Members)) {
				if b.isCrowded(placement, name) {
					b.moveMember(placement, name)
				}
			}
			for len(placement.Members) < replicaCount {
				target := b.selectTarget(placement, "")
				if target == "" {
					break
				}
				b.addMember(placement, len(placement.Members), target)
			}
		}
	}
}

// ReplaceMember replaces the member with name in those of placements for which an available process exists.
func ReplaceMember(
	topology *clusterpb.Topology, name string, placements []*clusterpb.Placement,
	isAvailable func(name string) bool, sizes ShardSizes,
) {
	for _, b := range newBalancers(topology, isAvailable, sizes) {
		for _, placement := range b.placements {
			if slices.Contains(placements, placement) {
				b.moveMember(placement, name)
			}
		}
	}
}

// rebalanceCounts evens out the number of shards, and of partitions, per process.
func rebalanceCounts(topology *clusterpb.Topology, isAvailable func(string) bool) {
	newShardBalancer(topology, isAvailable, nil).rebalance(0, len(topology.Shards)*MaxProcesses)
	// Moving the commit log would gain little, and could change its leader.
	newPartitionBalancer(topology, isAvailable).rebalance(1, len(topology.Partitions)*MaxProcesses)
}

// balancer chooses the members of the placements of one kind.
type balancer struct {
	spreadRules
	topology   *clusterpb.Topology
	placements []*clusterpb.Placement
	// weights has the placements that count as more than 1.
	weights map[*clusterpb.Placement]float64
	// targets are the processes that can take copies.
	targets []string
	// loads is the weight per process, and addedLoads the part of it that this balancer has assigned.
	loads, addedLoads map[string]float64
	// meanLoad leaves out the empty processes.
	meanLoad    float64
	isAvailable func(name string) bool
	// spreadsRebuilds prefers a short rebuild to an even load, which the planner restores afterwards.
	spreadsRebuilds bool
	// logTargets can take only partition 0, and are preferred for it.
	logTargets []string
}

func newBalancers(topology *clusterpb.Topology, isAvailable func(string) bool, sizes ShardSizes) []*balancer {
	return []*balancer{newPartitionBalancer(topology, isAvailable), newShardBalancer(topology, isAvailable, sizes)}
}

func newPartitionBalancer(topology *clusterpb.Topology, isAvailable func(string) bool) *balancer {
	return newBalancer(topology, GetPartitionPlacements(topology), isAvailable, nil)
}

func newShardBalancer(topology *clusterpb.Topology, isAvailable func(string) bool, sizes ShardSizes) *balancer {
	weights := make(map[*clusterpb.Placement]float64)
	for _, shard := range topology.Shards {
		weights[shard.Placement] = sizes[string(shard.Extent.Start)]
	}
	b := newBalancer(topology, GetShardPlacements(topology), isAvailable, weights)
	b.spreadsRebuilds = !topology.IsManual
	return b
}

func newBalancer(
	topology *clusterpb.Topology, placements []*clusterpb.Placement, isAvailable func(string) bool,
	weights map[*clusterpb.Placement]float64,
) *balancer {
	b := &balancer{
		spreadRules: newSpreadRules(topology), topology: topology, placements: placements, weights: weights,
		isAvailable: isAvailable, loads: make(map[string]float64), addedLoads: make(map[string]float64),
	}
	for _, process := range topology.Processes {
		switch {
		case process.IsRemoving || !isAvailable(process.Name):
		case process.IsLogOnly:
			b.logTargets = append(b.logTargets, process.Name)
		default:
			b.targets = append(b.targets, process.Name)
		}
	}
	totalLoad := 0.0
	for _, placement := range placements {
		totalLoad += b.getWeight(placement) * float64(topology.ReplicaCount)
		for _, name := range placement.Members {
			b.loads[name] += b.getWeight(placement)
		}
	}
	loaded := slices.DeleteFunc(slices.Clone(b.targets), func(name string) bool { return b.loads[name] == 0 })
	b.meanLoad = totalLoad / float64(max(len(loaded), 1))
	return b
}

func (b *balancer) getWeight(placement *clusterpb.Placement) float64 {
	return max(b.weights[placement], 1)
}

// isCrowded reports whether the zone of the member with name has too many members. A dedicated log moves only to
// another of its processes.
func (b *balancer) isCrowded(placement *clusterpb.Placement, name string) bool {
	return b.countInZone(placement, "", name) > b.maxPerZone && (!FindProcess(b.topology, name).IsLogOnly ||
		slices.ContainsFunc(b.logTargets, func(target string) bool { return b.canJoin(placement, name, target) }))
}

// selectLogTarget returns the element of logTargets that should join placement instead of replaced, or "". A dedicated
// log that has too few zones may stay so, but does not lose another.
func (b *balancer) selectLogTarget(placement *clusterpb.Placement, replaced string) (selected string) {
	if placement != b.topology.Partitions[0].Placement {
		return ""
	}
	maxCount := b.maxPerZone - 1
	if FindProcess(b.topology, replaced).GetIsLogOnly() {
		maxCount = max(maxCount, b.countInZone(placement, replaced, replaced))
	}
	for _, name := range b.logTargets {
		if count := b.countInZone(placement, replaced, name); !IsMember(placement, name) && count <= maxCount {
			selected, maxCount = name, count-1
		}
	}
	return selected
}

// selectTarget returns the best process to join placement instead of replaced, which may be "", or else "".
func (b *balancer) selectTarget(placement *clusterpb.Placement, replaced string) string {
	if name := b.selectLogTarget(placement, replaced); name != "" {
		return name
	}
	isOverloaded := func(name string) bool { return b.loads[name]+b.getWeight(placement) > maxGroupLoad*b.meanLoad }
	isRebuild := b.spreadsRebuilds && replaced != "" && !b.isAvailable(replaced)
	return b.findTarget(placement, replaced, func(first, second string) int {
		byGroup := compareBools(b.sharesGroup(placement, replaced, first), b.sharesGroup(placement, replaced, second))
		byLoad := cmp.Compare(b.loads[first], b.loads[second])
		if !isRebuild || (isOverloaded(first) && isOverloaded(second)) {
			return cmp.Or(byLoad, byGroup)
		}
		return cmp.Or(compareBools(isOverloaded(first), isOverloaded(second)), byGroup,
			cmp.Compare(b.addedLoads[first], b.addedLoads[second]), byLoad)
	})
}

// findTarget returns the first, by compare, of the targets that may join placement instead of replaced, or "".
func (b *balancer) findTarget(placement *clusterpb.Placement, replaced string, compare func(a, b string) int) string {
	selected := ""
	for _, name := range b.targets {
		if b.canJoin(placement, replaced, name) && (selected == "" || compare(name, selected) < 0) {
			selected = name
		}
	}
	return selected
}

// rankMembers returns the members in the order in which they should leave: those that must, those that are no
// target, those in the zone with the most members, those outside a dedicated log, the most loaded, and the last.
func (b *balancer) rankMembers(placement *clusterpb.Placement, mustLeave func(string) bool) []string {
	isTarget := func(name string) bool {
		return slices.Contains(b.targets, name) || slices.Contains(b.logTargets, name)
	}
	members := slices.Clone(placement.Members)
	slices.Reverse(members)
	slices.SortStableFunc(members, func(first, second string) int {
		return cmp.Or(
			compareBools(mustLeave(second), mustLeave(first)),
			compareBools(isTarget(first), isTarget(second)),
			b.countInZone(placement, "", second)-b.countInZone(placement, "", first),
			compareBools(slices.Contains(b.logTargets, first), slices.Contains(b.logTargets, second)),
			cmp.Compare(b.loads[second], b.loads[first]),
		)
	})
	return members
}

func (b *balancer) addMember(placement *clusterpb.Placement, index int, name string) {
	addMember(placement, index, name)
	b.loads[name] += b.getWeight(placement)
	b.addedLoads[name] += b.getWeight(placement)
}

func (b *balancer) removeMember(placement *clusterpb.Placement, name string) (index int) {
	b.loads[name] -= b.getWeight(placement)
	return removeMember(placement, name)
}

// moveMember replaces the member with name if there is a target.
func (b *balancer) moveMember(placement *clusterpb.Placement, name string) {
	if target := b.selectTarget(placement, name); target != "" {
		b.addMember(placement, b.removeMember(placement, name), target)
	}
}

// rebalance moves up to maxMoveCount copies of the placements from firstIndex, until no move evens out the counts.
// It first tries the moves that keep the read groups complete.
func (b *balancer) rebalance(firstIndex, maxMoveCount int) {
	for _, keepsGroups := range []bool{true, false} {
		for hasMoved := true; hasMoved; {
			hasMoved = false
			for _, placement := range b.placements[firstIndex:] {
				if maxMoveCount > 0 && b.evenOut(placement, keepsGroups) {
					hasMoved = true
					maxMoveCount--
				}
			}
		}
	}
}

// evenOut moves one member of placement to a process with at least two copies fewer, and reports whether it could.
func (b *balancer) evenOut(placement *clusterpb.Placement, keepsGroups bool) bool {
	for _, source := range b.rankMembers(placement, isNeverLost) {
		isAvoided := func(name string) bool { return keepsGroups && b.sharesGroup(placement, source, name) }
		target := b.findTarget(placement, source, func(first, second string) int {
			return cmp.Or(compareBools(isAvoided(first), isAvoided(second)),
				cmp.Compare(b.loads[first], b.loads[second]))
		})
		if target != "" && !isAvoided(target) && b.loads[source] > b.loads[target]+1 {
			b.addMember(placement, b.removeMember(placement, source), target)
			return true
		}
	}
	return false
}

func addMember(placement *clusterpb.Placement, index int, name string) {
	placement.Members = slices.Insert(placement.Members, index, name)
	placement.Leaving = slices.DeleteFunc(placement.Leaving, func(leaving string) bool { return leaving == name })
}

func removeMember(placement *clusterpb.Placement, name string) (index int) {
	index = slices.Index(placement.Members, name)
	placement.Members = slices.Delete(placement.Members, index, index+1)
	placement.Leaving = append(placement.Leaving, name)
	return index
}
