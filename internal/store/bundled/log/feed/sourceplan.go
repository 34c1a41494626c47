package feed

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

const (
	// minExclusion is how long a store is not asked to forward after a failure. A timeout, which has delayed storage,
	// doubles that up to maxExclusion if the previous exclusion has ended within maxExclusion.
	minExclusion = 500 * time.Millisecond
	maxExclusion = 8 * time.Second
)

// sourcePlan divides the extents of a store among the sources of their changes.
type sourcePlan struct {
	fromLog topology.ExtentSet
	// fromPeers is in the order of each peer's first extent.
	fromPeers []peerSource
}

type peerSource struct {
	name, address string
	extents       topology.ExtentSet
}

func (p *sourcePlan) equals(other *sourcePlan) bool {
	areEqual := func(first, second topology.ExtentSet) bool {
		return slices.EqualFunc(first, second, (*clusterpb.Extent).EqualVT)
	}
	return areEqual(p.fromLog, other.fromLog) && slices.EqualFunc(p.fromPeers, other.fromPeers,
		func(first, second peerSource) bool {
			return first.address == second.address && areEqual(first.extents, second.extents)
		})
}

// planSources takes each shard in extents from its forwarder, unless that is this store, is unhealthy or satisfies
// isExcluded. A store takes the shards that it forwards from the log, so there are no chains.
func planSources(view *membership.View, extents topology.ExtentSet, isExcluded func(name string) bool) (plan sourcePlan) {
	shards := view.Topology.GetShards()
	for _, extent := range extents {
		first, _ := slices.BinarySearchFunc(shards, extent.Start, func(shard *clusterpb.Shard, start []byte) int {
			return compareEnd(len(shard.Extent.End) == 0 || bytes.Compare(start, shard.Extent.End) < 0)
		})
		parts := divideExtent(extent, shards[first:])
		if parts == nil {
			plan.fromLog = append(plan.fromLog, extent)
		}
		for offset, part := range parts {
			name := selectForwarder(view.Topology, shards[first+offset])
			report, peer := view.Reports[name], view.Peers[name]
			if peer == nil || report == nil || name == view.Local.GetName() || isLeaving(report) ||
				isDistant(report) || report.Lag == membership.LagReplaying || isExcluded(name) ||
				topology.FindExtent(report.Extents, part) == nil {
				plan.fromLog = append(plan.fromLog, part)
				continue
			}
			index := slices.IndexFunc(plan.fromPeers, func(source peerSource) bool { return source.name == name })
			if index < 0 {
				index, plan.fromPeers = len(plan.fromPeers), append(plan.fromPeers, peerSource{name: name, address: peer.Address})
			}
			plan.fromPeers[index].extents = append(plan.fromPeers[index].extents, part)
		}
	}
	if len(plan.fromPeers) == 0 {
		plan.fromLog = extents
	}
	return plan
}

// isDistant reports whether the sender of report, which may be nil, would delay a stream by rounds. A penalty alone is no
// reason to avoid it: one millisecond causes that, and a stream that moves takes its load along.
func isDistant(report *clusterpb.Report) bool {
	return membership.IsSlow(report) && membership.GetDelay(report) > forwardTimeout/4
}

// isLeaving reports whether the sender of report, which may be nil, is about to stop.
func isLeaving(report *clusterpb.Report) bool {
	return report.GetIsStopping() || report.GetIsStopRequested()
}

// divideExtent returns the part of extent in each of the leading shards, of which the first has its start. It returns nil
// unless extent lies within one shard or consists of whole ones.
func divideExtent(extent *clusterpb.Extent, shards []*clusterpb.Shard) (parts topology.ExtentSet) {
	if len(shards) == 0 {
		return nil
	}
	first := shards[0].Extent
	if topology.FindExtent(topology.ExtentSet{first}, extent) != nil {
		return topology.ExtentSet{extent}
	}
	if !bytes.Equal(first.Start, extent.Start) || first.SlotStart != extent.SlotStart {
		return nil
	}
	for _, shard := range shards {
		if !topology.ContainsRange(topology.GetRange(extent), topology.GetRange(shard.Extent)) {
			return nil
		}
		if parts = append(parts, shard.Extent); bytes.Equal(shard.Extent.End, extent.End) {
			if shard.Extent.SlotEnd == extent.SlotEnd {
				return parts
			}
			break
		}
	}
	return nil
}

// selectForwarder returns the member of shard that forwards its changes, or "". A holder of the commit log reads its
// own replica, and so has nothing to forward.
func selectForwarder(layout *clusterpb.Topology, shard *clusterpb.Shard) string {
	members := slices.DeleteFunc(slices.Clone(shard.Placement.GetMembers()), func(name string) bool {
		return topology.IsHolder(layout.Partitions[0].Placement, name)
	})
	if len(members) == 0 {
		return ""
	}
	return members[xxh3.Hash(shard.Extent.Start)%uint64(len(members))]
}

// exclusions has the stores whose forwarding has failed recently, by name.
type exclusions map[string]exclusion

type exclusion struct {
	start    time.Time
	duration time.Duration
}

func (e exclusions) addFailure(name string, isTimeout bool) {
	duration := minExclusion
	if last, isFound := e[name]; isFound && isTimeout && time.Since(last.start) < last.duration+maxExclusion {
		duration = min(2*last.duration, maxExclusion)
	}
	e[name] = exclusion{start: time.Now(), duration: duration}
}

func (e exclusions) isExcluded(name string) bool {
	last, isFound := e[name]
	return isFound && time.Since(last.start) < last.duration
}
