package topology

import (
	"cmp"
	"math"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// Shares are multiples of the mean process's weight. Every move lowers the sum of their fourth powers, so with
// constant weights no sequence of moves can repeat. The thresholds keep noise from causing any.
const (
	// A move must relieve a process above 1+tolerance, or fill one below 1-tolerance.
	tolerance = 0.15
	// Shards are split, which costs little, before a move is needed.
	splitTolerance = 0.1
	// minDifference is by how much the source of a move must then still exceed what the target had.
	minDifference = 0.04
	// groupTolerance replaces tolerance for a move that leaves a read group without a copy.
	groupTolerance = 0.22
	// minGain is the least decrease of the sum, per share that moves.
	minGain = 0.2
	// Rows that are appended within growthRounds can even out a difference, by going to the emptier processes.
	growthRounds, maxPostponedDifference = 300, 1.5
	// Sizes lag the appends by up to unmeasuredRounds, until a checkpoint has them.
	unmeasuredRounds = 60
	// Sizes vary with compactions by about the bytes that are overwritten in garbageRounds.
	garbageRounds, maxGarbageShare = 90, 0.6
	// A shard is moved for a merge if it has at most 1/mergeMoveDivisor of the split size, or shards are scarce.
	mergeMoveDivisor = 16
	// cooldownRounds is the time for which a copy stays where it was moved.
	cooldownRounds = 30
	// minMeanShards gives the least mean bytes and load of a process, in smallest shards, to which shares refer.
	minMeanShards = 4
	// Above maxGrowthBytes per second, only the parts that a shard leaves behind are moved. The limit is lower for a
	// shard with most of the growth, whose move would not spread the load.
	maxGrowthBytes, maxSoleGrowthBytes = 64 << 20, 20 << 20
	// rebuildRounds is the time for which moves leave the copy rate to a rebuild.
	rebuildRounds = 300
	// maxIncomingShards limits the copies that wait for one process to import them.
	maxIncomingShards = 4
)

// minOutlierRounds is the time for which a process must be outside the tolerance before that moves an old shard. The
// sizes of two processes differ until both have made their checkpoints, which are 30 s apart. A load is an average of
// 8 rounds, so its noise lasts that long.
var minOutlierRounds = [dimensionCount]int{dimensionBytes: 40, dimensionLoad: 20}

// processState is a process that can take copies.
type processState struct {
	name   string
	share  weight
	shards []*measuredShard
	// outlierRounds is the number of rounds for which each share has been outside the tolerance.
	outlierRounds [dimensionCount]int
	// unevenLoadRounds is the number of rounds for which the load has been outside splitTolerance.
	unevenLoadRounds int
	// The remaining fields describe the moves in progress.
	incomingCount                int
	incomingBytes, outgoingBytes float64
}

// round is the state of one call of PlanRound.
type round struct {
	*Planner
	spreadRules
	topology  *clusterpb.Topology
	shards    []*measuredShard
	processes []*processState
	byName    map[string]*processState
	// splitWeight is the weight above which a shard is too heavy.
	splitWeight weight
	// isUneven has the dimensions in which a process is outside splitTolerance.
	isUneven [dimensionCount]bool
	// hotShardLoad is hotShardShare of the mean process's peak load.
	hotShardLoad float64
	// underloadRounds is the highest unevenLoadRounds of the processes below the mean load.
	underloadRounds int
	// isInUse reports that the cluster has more bytes or load than one smallest shard.
	isInUse bool
	// growthBytes is appended per second. growth is the part of the bytes that movable shards gain in growthRounds.
	growthBytes, growth float64
	// garbageShare is the difference between two shares of the bytes that overwritten rows can explain.
	garbageShare float64
	// followsSplitKeys reports a bulk load into at least one of the operator's shards per process. Its writers are
	// unevenly spread at any moment, and to move them would only make the result uneven.
	followsSplitKeys bool
	// isBalancing reports that an operator waits for some process to get its share.
	isBalancing bool
}

// newRound returns nil if too few processes are available, or if one that is not has copies.
func (p *Planner) newRound(
	topology *clusterpb.Topology, shards []*measuredShard, isAvailable func(string) bool,
) *round {
	r := &round{
		Planner: p, spreadRules: newSpreadRules(topology), topology: topology, shards: shards,
		byName:      make(map[string]*processState),
		isBalancing: slices.ContainsFunc(topology.Processes, (*clusterpb.Process).GetIsBalancing),
	}
	var total, mean weight
	var writeLoad float64
	for _, shard := range shards {
		writeLoad += shard.writeLoad
		total, r.growthBytes = total.add(shard.weight, 1), r.growthBytes+shard.growthBytes
	}
	for _, shard := range shards {
		if !r.growsTooFast(shard) {
			r.growth += shard.growthBytes * growthRounds / max(total[dimensionBytes], p.minShardBytes)
		}
	}
	p.recordLoad(total[dimensionLoad], writeLoad)
	for _, process := range getShardProcesses(topology.Processes) {
		// A process with a full disk takes no copies, but may give some away.
		if isAvailable(process.Name) || slices.ContainsFunc(shards, func(shard *measuredShard) bool {
			return IsMember(shard.Placement, process.Name)
		}) {
			state := &processState{name: process.Name}
			if !isAvailable(process.Name) {
				state.incomingCount = maxIncomingShards
			}
			r.processes, r.byName[process.Name] = append(r.processes, state), state
		}
	}
	manualCount := 0
	for _, shard := range shards {
		if !shard.IsAutomatic {
			manualCount++
		}
	}
	r.followsSplitKeys = manualCount >= len(r.processes) && r.growthBytes > total[dimensionLoad]*BytesPerKey/4
	groupSize := float64(len(r.processes)) / float64(topology.ReplicaCount)
	minWeight := weight{dimensionBytes: p.minShardBytes, dimensionLoad: p.minShardBytes / bytesPerLoad}
	for dimension, sum := range total {
		r.splitWeight[dimension] = max(sum/min(groupSize*shardsPerProcess[dimension], float64(p.ShardLimit/shardLimitDivisor)), minWeight[dimension])
		mean[dimension] = max(sum/groupSize, minMeanShards*minWeight[dimension])
		r.isInUse = r.isInUse || (dimension != dimensionSlots && sum > minWeight[dimension])
	}
	for _, shard := range shards {
		r.garbageShare += shard.overwrittenBytes * garbageRounds / groupSize / mean[dimensionBytes]
	}
	p.splitBytes, r.hotShardLoad = r.splitWeight[dimensionBytes], hotShardShare*p.peakLoad/groupSize
	if groupSize <= 1 || !r.addShares(mean) {
		return nil
	}
	r.countOutlierRounds()
	for dimension := range r.isUneven {
		getShare := func(a, b *processState) int { return cmp.Compare(a.share[dimension], b.share[dimension]) }
		highest, lowest := slices.MaxFunc(r.processes, getShare), slices.MinFunc(r.processes, getShare)
		high, low := highest.share[dimension], lowest.share[dimension]
		r.isUneven[dimension] = isDifferenceSignificant(high, low, splitTolerance)
	}
	return r
}

// recordLoad takes the totals of a round.
func (p *Planner) recordLoad(load, writeLoad float64) {
	minLoad := p.minShardBytes / bytesPerLoad
	if load > max(2*p.lastLoad, minLoad) || writeLoad > max(2*p.lastWriteLoad, minLoad) {
		p.onsetEndRound = p.round + onsetRounds
	}
	p.lastLoad, p.lastWriteLoad, p.peakLoad = load, writeLoad, max(load, p.peakLoad*(1-1.0/maxLoadSplitRounds))
}

func (r *round) countOutlierRounds() {
	previous, tolerances := r.outlierRounds, weight{tolerance, tolerance, tolerance}
	tolerances[dimensionBytes] = max(tolerance, min(r.garbageShare, maxGarbageShare)/2)
	r.outlierRounds = make(map[string][dimensionCount]int, len(r.processes))
	previousUneven := r.unevenLoadRounds
	r.unevenLoadRounds = make(map[string]int, len(r.processes))
	// The mean is below 1 in a cluster with few bytes or little load.
	var mean weight
	for _, process := range r.processes {
		mean = mean.add(process.share, 1/float64(len(r.processes)))
	}
	for _, process := range r.processes {
		for dimension, share := range process.share {
			if math.Abs(share-mean[dimension]) > tolerances[dimension] {
				process.outlierRounds[dimension] = previous[process.name][dimension] + 1
			}
		}
		if difference := process.share[dimensionLoad] - mean[dimensionLoad]; math.Abs(difference) > splitTolerance {
			process.unevenLoadRounds = previousUneven[process.name] + 1
			if difference < 0 {
				r.underloadRounds = max(r.underloadRounds, process.unevenLoadRounds)
			}
		}
		r.outlierRounds[process.name], r.unevenLoadRounds[process.name] = process.outlierRounds, process.unevenLoadRounds
	}
}

// addShares returns false if a shard is on a process that is being removed.
func (r *round) addShares(mean weight) bool {
	for _, shard := range r.shards {
		expected := shard.weight
		expected[dimensionBytes] += min(shard.growthBytes*appendRounds, r.splitBytes)
		for dimension := range expected {
			// No placement does more for a shard than a process of its own.
			shard.share[dimension] = min(expected[dimension]/mean[dimension], 1)
		}
		for _, name := range shard.Placement.Members {
			process := r.byName[name]
			if process == nil {
				return false
			}
			process.share, process.shards = process.share.add(shard.share, 1), append(process.shards, shard)
			if slices.Contains(shard.incoming, name) {
				process.incomingCount++
				process.incomingBytes += shard.weight[dimensionBytes]
			}
		}
		for _, name := range shard.Placement.Leaving {
			if process := r.byName[name]; process != nil && len(shard.incoming) > 0 {
				process.outgoingBytes += shard.weight[dimensionBytes]
			}
		}
	}
	return true
}

func (w weight) add(other weight, factor float64) weight {
	for dimension := range w {
		w[dimension] += other[dimension] * factor
	}
	return w
}

func (w weight) getCost() (cost float64) {
	for _, share := range w {
		cost += share * share * share * share
	}
	return cost
}

func (w weight) getMax() float64 { return slices.Max(w[:]) }

// isDifferenceSignificant reports whether one of two shares is outside limit, and the other is not close to it.
func isDifferenceSignificant(high, low, limit float64) bool {
	return (high > 1+limit || low < 1-limit) && high-low > limit
}

// planMoves reports whether it moved anything to even out the shares.
func (r *round) planMoves() (hasMoved bool) {
	// The members of one shard may move together, but not while an earlier move is in progress.
	movable := make(map[*measuredShard]bool)
	for _, shard := range r.shards {
		// A writer does not wait for a rebuild, during which it would fill its processes.
		isSettled := len(shard.Placement.Leaving) == 0 && (len(shard.incoming) == 0 || shard.isAppending)
		isPostponed := r.degradedRounds > 0 && r.degradedRounds < rebuildRounds && !shard.isAppending
		movable[shard] = !shard.isBusy && !r.growsTooFast(shard) && isSettled && !isPostponed
	}
	for isPassProductive := slices.Contains(r.isUneven[:], true); isPassProductive; {
		isPassProductive = false
		for _, source := range slices.SortedStableFunc(slices.Values(r.processes), func(a, b *processState) int {
			return cmp.Compare(b.share.getCost(), a.share.getCost())
		}) {
			if shard, target := r.selectMove(source, movable); shard != nil {
				r.moveCopy(shard, source, target)
				isPassProductive, hasMoved = true, true
			}
		}
	}
	if !hasMoved {
		r.restoreGroups(movable)
	}
	return hasMoved
}

// growsTooFast reports whether an import, which scans the shard in key order, might never reach its end.
func (r *round) growsTooFast(shard *measuredShard) bool {
	return shard.growthBytes > min(maxGrowthBytes, max(maxSoleGrowthBytes, r.growthBytes/2))
}

// getMoveRounds estimates the duration of a move of shard, at minShardBytes per round.
func (r *round) getMoveRounds(shard *measuredShard) float64 {
	return shard.weight[dimensionBytes] / r.minShardBytes
}

func (r *round) canSend(source *processState) bool { return source.outgoingBytes < 2*r.splitBytes }

func (r *round) canReceive(target *processState) bool {
	return target.incomingCount < maxIncomingShards && target.incomingBytes < r.splitBytes/2
}

func (r *round) hasArrivedRecently(shard *measuredShard, process *processState) bool {
	_, isRecent := r.arrivals[copyID{string(shard.Extent.Start), process.name}]
	return isRecent
}

// selectMove returns the move from source with the highest gain per byte, or nil. It prefers those that keep the
// read groups complete.
func (r *round) selectMove(source *processState, movable map[*measuredShard]bool) (*measuredShard, *processState) {
	var bestShard *measuredShard
	var bestTarget *processState
	bestScore, bestBreaksGroup := 0.0, true
	for _, shard := range source.shards {
		if !r.canSend(source) || !movable[shard] || r.hasArrivedRecently(shard, source) {
			continue
		}
		for _, target := range r.processes {
			gain := source.share.getCost() + target.share.getCost() -
				source.share.add(shard.share, -1).getCost() - target.share.add(shard.share, 1).getCost()
			if gain <= minGain*shard.share.getMax() || !r.canReceive(target) ||
				!r.canJoin(shard.Placement, source.name, target.name) {
				continue
			}
			breaksGroup := r.sharesGroup(shard.Placement, source.name, target.name) &&
				!r.sharesGroup(shard.Placement, source.name, source.name)
			score := gain / (shard.weight[dimensionBytes] + r.splitBytes)
			if cmp.Or(compareBools(breaksGroup, bestBreaksGroup), cmp.Compare(bestScore, score)) < 0 &&
				r.isNeeded(shard, source, target, breaksGroup) {
				bestShard, bestTarget, bestScore, bestBreaksGroup = shard, target, score, breaksGroup
			}
		}
	}
	return bestShard, bestTarget
}

// isNeeded reports whether a move reduces a significant difference.
func (r *round) isNeeded(shard *measuredShard, source, target *processState, breaksGroup bool) bool {
	isCheapTail := shard.isAppending && shard.weight[dimensionBytes] < max(r.splitBytes/4, r.minShardBytes)
	for dimension, share := range shard.share {
		high, low := source.share[dimension], target.share[dimension]
		outlierRounds := max(source.outlierRounds[dimension], target.outlierRounds[dimension])
		switch {
		case shard.isAppending && !isCheapTail && len(shard.sizeSplitKey) > 0:
			// It will soon be split.
		case share < minDifference/4 || high-share < low+minDifference:
		case !shard.isAppending && !r.isBalancing && outlierRounds < minOutlierRounds[dimension]:
		case r.followsSplitKeys && (dimension != dimensionBytes || high-low < r.growth*unmeasuredRounds/growthRounds):
		case dimension == dimensionBytes && (!isCheapTail || r.followsSplitKeys) &&
			high-low < min(r.growth, maxPostponedDifference):
		case dimension == dimensionBytes && high-low < min(r.garbageShare, maxGarbageShare):
		case dimension == dimensionLoad && r.getMoveRounds(shard) > float64(outlierRounds):
			// The load has not been uneven for as long as the move would take.
		case breaksGroup && high > 1+groupTolerance && !r.hasSpareCapacity(source, dimension):
			return true
		case !breaksGroup && isDifferenceSignificant(high, low, tolerance):
			return true
		}
	}
	return false
}

// hasSpareCapacity reports whether the read group of source can even out a dimension by itself.
func (r *round) hasSpareCapacity(source *processState, dimension int) bool {
	excess := 0.0
	for _, process := range r.processes {
		if r.groups[process.name] == r.groups[source.name] {
			excess += process.share[dimension] - (1 + tolerance)
		}
	}
	return excess < 0
}

// restoreGroups moves copies to the read groups that lack them, where that leaves the target within the tolerance.
func (r *round) restoreGroups(movable map[*measuredShard]bool) {
	for _, shard := range r.shards {
		for _, name := range slices.Clone(shard.Placement.Members) {
			source := r.byName[name]
			if !movable[shard] || !r.sharesGroup(shard.Placement, name, name) || !r.canSend(source) ||
				r.hasArrivedRecently(shard, source) {
				continue
			}
			var best *processState
			for _, target := range r.processes {
				if r.canReceive(target) && r.canJoin(shard.Placement, name, target.name) &&
					!r.sharesGroup(shard.Placement, name, target.name) &&
					target.share.add(shard.share, 1).getMax() < 1+tolerance &&
					(best == nil || target.share.getCost() < best.share.getCost()) {
					best = target
				}
			}
			if best != nil {
				r.moveCopy(shard, source, best)
			}
		}
	}
}

// colocate moves the smaller of two shards to the members of the other, if those are idle.
func (r *round) colocate(moved, fixed *measuredShard) {
	if moved.weight[dimensionBytes] > fixed.weight[dimensionBytes] {
		moved, fixed = fixed, moved
	}
	if moved.weight[dimensionBytes] > r.splitBytes/mergeMoveDivisor && len(r.shards) < r.ShardLimit/2 {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(moved.Placement.Members), func(name string) bool {
		return IsMember(fixed.Placement, name)
	})
	targets := slices.DeleteFunc(slices.Clone(fixed.Placement.Members), func(name string) bool {
		return IsMember(moved.Placement, name)
	})
	if len(moved.Placement.Leaving)+len(fixed.Placement.Leaving) > 0 || len(sources) != len(targets) ||
		slices.ContainsFunc(targets, func(name string) bool { return !r.canReceive(r.byName[name]) }) {
		return
	}
	for index, source := range sources {
		r.moveCopy(moved, r.byName[source], r.byName[targets[index]])
	}
}

func (r *round) moveCopy(shard *measuredShard, source, target *processState) {
	addMember(shard.Placement, removeMember(shard.Placement, source.name), target.name)
	source.share, target.share = source.share.add(shard.share, -1), target.share.add(shard.share, 1)
	source.shards = slices.DeleteFunc(source.shards, func(other *measuredShard) bool { return other == shard })
	source.outgoingBytes += shard.weight[dimensionBytes]
	target.incomingBytes += shard.weight[dimensionBytes]
	target.incomingCount++
	shard.isBusy, r.arrivals[copyID{string(shard.Extent.Start), target.name}] = true, r.round
}
