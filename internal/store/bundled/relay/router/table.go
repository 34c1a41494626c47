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
	shards     topology.ExtentSet
	shardIndex topology.ShardIndex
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
	shards, missingCount := view.Topology.Shards, 0
	r.shards, r.copies = make(topology.ExtentSet, len(shards)), make([][]*membership.Peer, len(shards))
	for index, assignment := range shards {
		var buffer [8]holder
		holders, bestLag := r.appendHolders(buffer[:0], assignment)
		if bestLag > timing.AttemptTimeout.Microseconds() {
			r.isBehind[index] = true
		}
		missingCount += len(assignment.Placement.Members)
		for _, candidate := range holders {
			if candidate.hasCopy && topology.IsMember(assignment.Placement, candidate.name) {
				missingCount--
			}
		}
		copies := r.orderHolders(holders, bestLag)
		r.shards[index], r.copies[index] = assignment.Extent, copies
		r.isLocal = r.isLocal && len(copies) > 0 && copies[0] == nil
		r.isCoalescing = r.isCoalescing ||
			(len(copies) > 0 && copies[0] != nil && copies[0].GetCoalescingInterval() > 0)
	}
	r.shardIndex = topology.NewShardIndex(r.shards)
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

// holder is a live process to which a shard is assigned.
type holder struct {
	name    string
	report  *clusterpb.Report
	hasCopy bool
	// rank orders the holders of one shard.
	rank int
}

// appendHolders also returns the lowest lag of those that have a copy.
func (r *routingTable) appendHolders(holders []holder, assignment *clusterpb.Shard) (_ []holder, bestLag int64) {
	bestLag = membership.LagReplaying
	for _, names := range [][]string{assignment.Placement.Members, assignment.Placement.Leaving} {
		for _, name := range names {
			if report := r.Reports[name]; report != nil {
				hasCopy := topology.FindExtent(report.Extents, assignment.Extent) != nil
				if holders = append(holders, holder{name: name, report: report, hasCopy: hasCopy}); hasCopy {
					bestLag = min(bestLag, report.Lag)
				}
			}
		}
	}
	return holders, bestLag
}

// orderHolders puts this process first and then the copy in its read group. Copies that are
// cold, behind or incomplete, or whose process is stopping, slow or has a slow disk, go last.
func (r *routingTable) orderHolders(holders []holder, bestLag int64) []*membership.Peer {
	for index := range holders {
		holders[index].rank = r.rankHolder(holders[index], bestLag)
	}
	holders = membership.RotateToReadGroup(r.View, holders, func(candidate holder) string { return candidate.name })
	slices.SortStableFunc(holders, func(first, second holder) int { return cmp.Compare(first.rank, second.rank) })
	copies := make([]*membership.Peer, len(holders))
	for index, candidate := range holders {
		copies[index] = r.Peers[candidate.name]
	}
	return copies
}

func (r *routingTable) rankHolder(candidate holder, bestLag int64) int {
	switch report := candidate.report; {
	case !candidate.hasCopy:
		return 6
	case (report.Lag-MaxReadLag.Microseconds())/2 > bestLag, report.HasSlowTables:
		return 5
	case membership.IsWarming(report) && candidate.name != r.Local.Name:
		return 4
	case membership.IsWarming(report):
		return 3
	case membership.IsSlow(report) && report.Lag > 0:
		return 2
	case candidate.name == r.Local.Name:
		return 0
	case report.IsStopping || membership.IsSlow(report):
		return 2
	default:
		return 1
	}
}
