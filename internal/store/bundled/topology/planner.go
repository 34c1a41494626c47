package topology

import (
	"bytes"
	"maps"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// A Planner splits, merges and moves shards so that all processes have about the same bytes, load and share of the
// outcomes. It works in rounds, which its caller times. See journal/automatic-placement.md.

// The dimensions of a weight.
const (
	dimensionBytes = iota
	dimensionLoad
	dimensionSlots
	dimensionCount
)

type weight [dimensionCount]float64

// shardsPerProcess gives the weight at which a shard is split, as a part of the mean process's. The shards of a lost
// process are rebuilt on one process each, and hot keys must be spread without moving the bytes around them.
var shardsPerProcess = weight{dimensionBytes: 12, dimensionLoad: 16, dimensionSlots: 4}

const (
	// bytesPerLoad is the bytes of a shard that are as significant as one key per second.
	bytesPerLoad = 16 << 10
	// BytesPerKey is the bytes of a value that count as one more key in the load.
	BytesPerKey = 256
	// shardLimitDivisor keeps the shards of a very large cluster within Planner.ShardLimit.
	shardLimitDivisor = 4
	// maxAutomaticShards leaves operatorShardCount shards to the operator.
	operatorShardCount = 32
	maxAutomaticShards = MaxShards - operatorShardCount
	// Neighbors are merged once their sum has been below 1/mergeDivisor of the split weight for mergeRounds.
	mergeDivisor = 3
	mergeRounds  = 60
	// appendRounds is the growth that counts as a part of a shard that is being appended to. Such a shard is then
	// moved before it has grown.
	appendRounds = 10
	// Shards would pass a limit one by one, each with a new topology. So all heavy ones are split together, once one
	// exceeds its limit by a factor that falls with the rounds since the last split.
	earlySplitFactor, earlySplitRounds = 4, 10
	lateSplitFactor, lateSplitRounds   = 1.25, 300
	// The first samples of a new load make every shard look appended to, and the processes take them at different
	// times. So nothing is split or moved for onsetRounds after the load, or that of the writes, has doubled.
	onsetRounds = 3
	// Load splits an old shard once it has been uneven for as long as a move of the shard takes, within these limits.
	minLoadSplitRounds, maxLoadSplitRounds = 10, 60
	// A shard with hotShardShare of the mean process's peak load waits only for minLoadSplitRounds. The peak loses
	// 1/maxLoadSplitRounds per round, so that the last readers of a job do not count as hot.
	hotShardShare = 0.5
	// maxPartitionMoves limits the copies of partitions that move at a time.
	maxPartitionMoves = 4
)

// Planner has what one round needs to know of the earlier ones. Its results depend only on its inputs.
type Planner struct {
	// ShardLimit is MaxShards, unless the owner lowers it.
	ShardLimit int

	minShardBytes float64
	round         int
	sizes         ShardSizes
	splitBytes    float64
	// arrivals has the rounds in which copies were moved within the last cooldownRounds.
	arrivals map[copyID]int
	// smallSince has, by start key, the round since which a shard could be merged into the previous one.
	smallSince map[string]int
	// unevenLoadRounds has processState.unevenLoadRounds of the last round.
	unevenLoadRounds map[string]int
	// outlierRounds has processState.outlierRounds of the last round.
	outlierRounds map[string][dimensionCount]int
	// lastLoad and lastWriteLoad are the totals of the last round, and peakLoad is the decaying maximum of the former.
	lastLoad, lastWriteLoad, peakLoad float64
	// onsetEndRound is the end of the onsetRounds after the last doubling of a total.
	onsetEndRound int
	// lastSplitRound is the last round with a split.
	lastSplitRound int
	// degradedRounds is the number of rounds for which some shard has lacked a copy.
	degradedRounds int
	// idleRounds is the number of rounds for which a process has been balancing without a split or a move.
	idleRounds int
}

type plannedSplit struct {
	shard *measuredShard
	key   []byte
}

// copyID is a shard, by its start key, on a process.
type copyID struct{ start, name string }

// NewPlanner returns a Planner that ignores differences that are small beside minShardBytes.
func NewPlanner(minShardBytes int64) *Planner {
	return &Planner{
		minShardBytes: float64(minShardBytes), splitBytes: float64(minShardBytes), arrivals: make(map[copyID]int),
		ShardLimit: MaxShards,
	}
}

// GetSizes returns the sizes of the last round.
func (p *Planner) GetSizes() ShardSizes { return p.sizes }

// GetUsageRequest returns the request for the measurements of the next round.
func (p *Planner) GetUsageRequest() *clusterpb.UsageRequest {
	// A shard also has outcomes.
	return &clusterpb.UsageRequest{SplitBytes: uint64(p.splitBytes / 2)}
}

// IsSharded reports whether topology has more processes for shards than copies of a shard.
func IsSharded(topology *clusterpb.Topology) bool {
	return len(getShardProcesses(topology.Processes)) > int(topology.ReplicaCount)
}

// PlanRound modifies topology. reports and usages are of the live processes. While a member is down or
// stopping, it changes nothing.
func (p *Planner) PlanRound(
	topology *clusterpb.Topology, reports map[string]*clusterpb.Report, usages map[string]*clusterpb.Usage,
) {
	p.round++
	maps.DeleteFunc(p.arrivals, func(_ copyID, round int) bool { return p.round-round > cooldownRounds })
	shards, isHealthy := measureShards(topology, reports, usages)
	p.sizes = make(ShardSizes)
	for _, shard := range shards {
		p.sizes[string(shard.Extent.Start)] = shard.weight[dimensionBytes]
	}
	if !isHealthy || topology.IsManual || !IsSharded(topology) {
		return
	}
	isAvailable := func(name string) bool { return usages[name] != nil && AcceptsCopies(reports[name]) }
	p.degradedRounds++
	if !slices.ContainsFunc(shards, func(shard *measuredShard) bool { return shard.isDegraded }) {
		p.degradedRounds = 0
		planPartitions(topology, isAvailable)
	}
	r := p.newRound(topology, shards, isAvailable)
	if r == nil {
		return
	}
	r.spreadRebuilds()
	if p.round < p.onsetEndRound && !r.isBalancing {
		return
	}
	splits := r.selectSplits()
	hasMoved := r.planMoves()
	r.finishBalancing(hasMoved || len(splits) > 0, reports, usages)
	if p.degradedRounds == 0 {
		r.planMerges(!hasMoved && len(splits) == 0)
	}
	for _, planned := range splits {
		upper := splitShard(topology, planned.key)
		upper.IsAutomatic = true
		if planned.shard.isAppending {
			r.cancelMoves(upper.Placement, planned.shard)
		}
	}
}

// planPartitions evens out the copies and the leaders of the partitions, while none is moving.
func planPartitions(topology *clusterpb.Topology, isAvailable func(string) bool) {
	for _, partition := range topology.Partitions {
		if !partition.IsCreated || len(partition.Placement.Leaving) > 0 ||
			slices.ContainsFunc(partition.Placement.Members, func(name string) bool { return !isAvailable(name) }) {
			return
		}
	}
	newPartitionBalancer(topology, isAvailable).rebalance(1, maxPartitionMoves)
	var open []*clusterpb.Placement
	for _, partition := range topology.Partitions {
		if !partition.IsClosed {
			open = append(open, partition.Placement)
		}
	}
	spreadLeaders(open)
}

// spreadLeaders evens out the number of partitions of which a process is the first member, and therefore the leader.
func spreadLeaders(placements []*clusterpb.Placement) {
	counts := make(map[string]int)
	for _, placement := range placements {
		counts[placement.Members[0]]++
	}
	for _, placement := range placements[1:] {
		for index, name := range placement.Members {
			if first := placement.Members[0]; counts[first] > counts[name]+1 {
				placement.Members[0], placement.Members[index] = name, first
				counts[first]--
				counts[name]++
			}
		}
	}
}

// selectSplits returns a key for each shard that is too heavy, and marks those shards. Bytes always count, because
// small shards are rebuilt sooner. Load and slots count only while they are uneven.
func (r *round) selectSplits() []plannedSplit {
	splits := r.findSplits(1)
	isUrgent := func(split plannedSplit) bool { return split.shard.isAppending }
	factor := 1.0
	switch age := r.round - r.lastSplitRound; {
	case r.lastSplitRound == 0 || r.isBalancing || slices.ContainsFunc(splits, isUrgent):
	case age < earlySplitRounds:
		factor = earlySplitFactor
	case age < lateSplitRounds:
		factor = lateSplitFactor
	}
	if len(splits) == 0 || len(r.findSplits(factor)) == 0 {
		return nil
	}
	r.lastSplitRound = r.round
	for _, split := range splits {
		split.shard.isBusy = true
		for _, name := range split.shard.Placement.Members {
			// The lower part is about to lose its load.
			if split.shard.isAppending {
				r.arrivals[copyID{string(split.shard.Extent.Start), name}] = r.round
			}
		}
	}
	return splits
}

// findSplits returns a key for each shard that exceeds factor times a limit.
func (r *round) findSplits(factor float64) (splits []plannedSplit) {
	for _, shard := range r.shards {
		isHeavy := func(dimension int) bool {
			return shard.weight[dimension] > factor*r.splitWeight[dimension] &&
				(dimension == dimensionBytes || r.isUneven[dimension])
		}
		var candidates [][]byte
		if isHeavy(dimensionBytes) {
			candidates = append(candidates, shard.sizeSplitKey)
		}
		if isHeavy(dimensionLoad) && (shard.isAppending || r.isBalancing || r.isLoadPersistent(shard)) {
			candidates = append(candidates, shard.loadSplitKey)
		}
		// Any key divides the outcomes, even one that leaves all rows on one side.
		if (isHeavy(dimensionSlots) && r.isInUse) || shard.outcomeBytes > factor*r.splitWeight[dimensionBytes]/2 {
			candidates = append(candidates, shard.loadSplitKey, txn.FindMiddleKey(shard.Extent.Start, shard.Extent.End))
		}
		index := slices.IndexFunc(candidates, func(key []byte) bool {
			return bytes.Compare(key, shard.Extent.Start) > 0 && GetRange(shard.Extent).Contains(key)
		})
		// A shard may grow faster than it is imported.
		canSplit := len(shard.incoming) == 0 || isHeavy(dimensionBytes)
		if index >= 0 && canSplit && len(r.shards)+len(splits) < r.ShardLimit-operatorShardCount {
			splits = append(splits, plannedSplit{shard, candidates[index]})
		}
	}
	return splits
}

// isLoadPersistent reports whether one process has long had a load that moving a part of shard could even out: a member
// above the mean, or any process below it. Rounds count per process, because noise always puts one of many outside.
func (r *round) isLoadPersistent(shard *measuredShard) bool {
	roundCount := r.underloadRounds
	for _, name := range shard.Placement.Members {
		roundCount = max(roundCount, r.byName[name].unevenLoadRounds)
	}
	return roundCount >= minLoadSplitRounds &&
		(shard.weight[dimensionLoad] > r.hotShardLoad || float64(roundCount) >= min(r.getMoveRounds(shard), maxLoadSplitRounds))
}

// planMerges merges the neighbors that have long been small and have the same members. With mayMove, it moves the
// smaller of other such neighbors to the members of the larger.
func (r *round) planMerges(mayMove bool) {
	smallSince, merged := make(map[string]int), make(map[*clusterpb.Shard]bool)
	for index := 1; index < len(r.shards); index++ {
		left, right, start := r.shards[index-1], r.shards[index], string(r.shards[index].Extent.Start)
		if !right.IsAutomatic || !r.isSmall(left, right) {
			continue
		}
		since, isKnown := r.smallSince[start]
		if !isKnown {
			since = r.round
		}
		smallSince[start] = since
		if r.round-since < mergeRounds || left.isBusy || right.isBusy {
			continue
		}
		isColocated := !slices.ContainsFunc(left.Placement.Members, func(name string) bool {
			return !IsMember(right.Placement, name)
		})
		if isColocated && len(left.Placement.Leaving)+len(right.Placement.Leaving) == 0 {
			left.Extent.End, left.Extent.SlotEnd, merged[right.Shard] = right.Extent.End, right.Extent.SlotEnd, true
		} else if !isColocated && mayMove {
			r.colocate(left, right)
		}
		// Neither joins its other neighbor meanwhile.
		left.isBusy, right.isBusy = true, true
	}
	r.smallSince = smallSince
	r.topology.Shards = slices.DeleteFunc(r.topology.Shards, func(shard *clusterpb.Shard) bool { return merged[shard] })
}

func (r *round) isSmall(left, right *measuredShard) bool {
	for dimension, limit := range r.splitWeight {
		if left.weight[dimension]+right.weight[dimension] > limit/mergeDivisor {
			return false
		}
	}
	return !left.isAppending && !right.isAppending
}
