package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// MaxReadLag is the lag, beyond twice that of the best copy, at which reads avoid a copy.
const MaxReadLag = 75 * time.Millisecond

// routingTable is an immutable choice of copies for the reads of each shard.
type routingTable struct {
	*membership.View
	shards topology.ExtentSet
	// copies has, per shard, the live holders in the order in which reads try them. Nil is this process.
	copies [][]*membership.Peer
	// isBehind has the indexes of the shards whose copies all lag by more than a read waits.
	isBehind map[int]bool
	// isLocal reports that this process is the first choice for every shard.
	isLocal bool
	// isPaced is shard.IsPaced for this process.
	isPaced bool
	// isCoalescing reports that some shard is read from a peer whose requests share frames.
	isCoalescing bool
	// forwarders has an element for each peer of the view.
	forwarders map[*membership.Peer]*forwarder
}

// newRoutingTable takes the forwarders of the peers that remain from previous.
func newRoutingTable(view *membership.View, previous map[*membership.Peer]*forwarder) *routingTable {
	r := &routingTable{View: view, forwarders: make(map[*membership.Peer]*forwarder, len(view.Peers))}
	bestRoundTrip := timing.AttemptTimeout
	for _, p := range view.Peers {
		if roundTrip := p.GetRoundTrip(); roundTrip > 0 {
			bestRoundTrip = min(bestRoundTrip, roundTrip)
		}
	}
	for _, p := range view.Peers {
		r.forwarders[p] = previous[p]
		if previous[p] == nil {
			r.forwarders[p] = newForwarder(p)
		}
		r.forwarders[p].link.maxRoundTrip.Store(int64(bestRoundTrip + slowLinkMargin))
	}
	if view.Topology == nil {
		return r
	}
	r.isLocal, r.isPaced, r.isBehind = true, shard.IsPaced(view), map[int]bool{}
	missingCount := 0
	for index, assignment := range view.Topology.Shards {
		if r.getBestLag(assignment) > timing.AttemptTimeout.Microseconds() {
			r.isBehind[index] = true
		}
		copies := r.orderCopies(assignment)
		r.shards, r.copies = append(r.shards, assignment.Extent), append(r.copies, copies)
		r.isLocal = r.isLocal && len(copies) > 0 && copies[0] == nil
		r.isCoalescing = r.isCoalescing ||
			(len(copies) > 0 && copies[0] != nil && copies[0].GetCoalescingInterval() > 0)
		members := assignment.Placement.Members
		missingCount += len(members) - len(r.FindCopies(members, assignment.Extent))
	}
	missingCopies.Set(float64(missingCount))
	return r
}

// findCopy returns the index of the best copy of a shard outside the bit set triedCopies, or -1. It avoids suspects and slow
// links while it can.
func (r *routingTable) findCopy(shardIndex int, triedCopies uint64, now time.Time) int {
	selected := -1
	for index, target := range r.copies[shardIndex] {
		if triedCopies&(1<<index) != 0 {
			continue
		} else if target == nil || (!target.IsSuspect(now) && !r.forwarders[target].link.isSlow.Load()) {
			return index
		} else if selected < 0 {
			selected = index
		}
	}
	return selected
}

func (r *routingTable) getBestLag(assignment *clusterpb.Shard) int64 {
	bestLag := int64(membership.LagReplaying)
	for _, report := range r.FindCopies(topology.GetHolders(assignment.Placement), assignment.Extent) {
		bestLag = min(bestLag, report.Lag)
	}
	return bestLag
}

// orderCopies puts this process first and then the copy in its read group. Copies that are
// cold, behind or incomplete, or whose process is stopping, slow or has a slow disk, go last.
func (r *routingTable) orderCopies(assignment *clusterpb.Shard) []*membership.Peer {
	names := slices.DeleteFunc(
		topology.GetHolders(assignment.Placement),
		func(name string) bool { return !r.IsLive(name) },
	)
	bestLag := r.getBestLag(assignment)
	getRank := func(name string) int {
		switch report := r.Reports[name]; {
		case topology.FindExtent(report.Extents, assignment.Extent) == nil:
			return 6
		case (report.Lag-MaxReadLag.Microseconds())/2 > bestLag, report.HasSlowTables:
			return 5
		case membership.IsWarming(report) && name != r.Local.Name:
			return 4
		case membership.IsWarming(report):
			return 3
		case membership.IsSlow(report) && report.Lag > 0:
			return 2
		case name == r.Local.Name:
			return 0
		case report.IsStopping || membership.IsSlow(report):
			return 2
		default:
			return 1
		}
	}
	names = membership.RotateToReadGroup(r.View, names, func(name string) string { return name })
	slices.SortStableFunc(names, func(first, second string) int { return cmp.Compare(getRank(first), getRank(second)) })
	copies := make([]*membership.Peer, len(names))
	for index, name := range names {
		copies[index] = r.Peers[name]
	}
	return copies
}
