package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
)

// A store learns of the leader and of the lease from different reports, so the order of the replicas is arbitrary for a
// moment after each change of a role. And while the stores read from different replicas, their forwarded changes are late.
// See journal/stream-sources.md.

const (
	// moveDelay is how long one other replica must be better before storage leaves a source that works. It exceeds the
	// time for which a single lag of a replica counts.
	moveDelay = 4 * time.Second
	// leaderMoveDelay replaces moveDelay if the source is the leader or runs the sequencer.
	leaderMoveDelay = timing.StallTimeout
)

// sourceCost orders the replicas of the commit log as sources of storage. The lowest is the best.
type sourceCost int

const (
	costFollower sourceCost = iota
	// costStandby is for the store of the sequencer's standby, which decodes and replays every entry.
	costStandby
	// costStarved is added to either if the replica has had far less CPU time than another.
	costStarved
	// costLeader is for the leader and for the store of the sequencer. Every commit waits for those.
	costLeader  = costStandby + costStarved + 1
	costDistant = costLeader + 1
)

// getSourceCost returns the cost of replica in view and state. replicas are the ones to which it is compared.
func getSourceCost(view *membership.View, state *pb.State, replica *membership.Peer, replicas []*membership.Peer) sourceCost {
	getShares := func(peer *membership.Peer) health.CPUShares {
		return health.CPUShares{Sustained: view.Reports[peer.GetName()].GetSustainedCpuShare()}
	}
	cost := costFollower
	switch {
	case isDistant(view.Reports[replica.GetName()]):
		return costDistant
	case isLeaderOrHolder(view, state, replica):
		return costLeader
	case replica.Address == state.GetStandby().GetCandidate().GetAddress():
		cost = costStandby
	}
	if slices.ContainsFunc(replicas, func(other *membership.Peer) bool {
		return getShares(replica).IsDisadvantagedAgainst(getShares(other))
	}) {
		cost += costStarved
	}
	return cost
}

func isLeaderOrHolder(view *membership.View, state *pb.State, replica *membership.Peer) bool {
	return replica == view.GetLeader(0).Peer || replica.Address == state.GetHolder().GetCandidate().GetAddress()
}

// orderStorageSources returns replicas of the commit log by their sourceCost. With three replicas, one thus splits the
// batches for all stores. Stores start at different ones of those with the lowest cost.
func orderStorageSources(view *membership.View, state *pb.State, replicas []*membership.Peer) []*membership.Peer {
	getCost := func(replica *membership.Peer) sourceCost { return getSourceCost(view, state, replica, replicas) }
	ordered := slices.SortedFunc(slices.Values(replicas), func(first, second *membership.Peer) int {
		return cmp.Or(cmp.Compare(getCost(first), getCost(second)), cmp.Compare(first.Address, second.Address))
	})
	bestCount := min(len(ordered), 1)
	for bestCount < len(ordered) && getCost(ordered[bestCount]) == getCost(ordered[0]) {
		bestCount++
	}
	first := view.Rank % max(bestCount, 1)
	return slices.Concat(ordered[first:bestCount], ordered[:first], ordered[bestCount:])
}

// storageSource is the replica from which a store reads its batches. It outlives the store's streams, which each new
// sourcePlan closes. It is not safe for concurrent use.
type storageSource struct {
	// current is nil until a replica has been selected.
	current *membership.Peer
	// better is nil, or has been the best replica at each review since betterTime.
	better     *membership.Peer
	betterTime time.Time
}

// setCurrent records that storage reads from replica.
func (s *storageSource) setCurrent(replica *membership.Peer) {
	if replica == s.current {
		return
	}
	if s.current != nil {
		sourceChanges.Inc()
	}
	*s = storageSource{current: replica}
}

// orderSources is orderStorageSources, but starts with s.current until it is time to leave that. It may be absent from
// replicas, since no follower reports itself as current during an election.
func (s *storageSource) orderSources(view *membership.View, state *pb.State, replicas []*membership.Peer) []*membership.Peer {
	ordered := orderStorageSources(view, state, replicas)
	if s.current == nil || len(ordered) == 0 || s.shouldMove(view, state, ordered[0]) {
		return ordered
	}
	return slices.Insert(slices.DeleteFunc(ordered, func(p *membership.Peer) bool { return p == s.current }), 0, s.current)
}

// shouldMove reports whether storage should read from best instead of s.current.
func (s *storageSource) shouldMove(view *membership.View, state *pb.State, best *membership.Peer) bool {
	name, bestReport := s.current.GetName(), view.Reports[best.GetName()]
	switch {
	case !view.IsLive(name), isLeaving(view.Reports[name]), view.IsLagging(0, name) && !isLeaderOrHolder(view, state, best):
		return true
	case best == s.current, !membership.IsReady(bestReport) && !membership.IsWarming(bestReport):
		s.better = nil
		return false
	case best != s.better:
		s.better, s.betterTime = best, time.Now()
	}
	if isLeaderOrHolder(view, state, s.current) {
		return time.Since(s.betterTime) >= leaderMoveDelay
	}
	return time.Since(s.betterTime) >= moveDelay
}
