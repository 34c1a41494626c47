package barrier

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// The leader learns of a commit after its followers, so its vote matters only while one of them is slow. It is also the
// busiest machine. So a router at the limit of maxProbeRate stops asking it while the followers answer in time. See
// journal/any-majority.md.

const (
	// minFollowerStreak is the number of consecutive rounds without the leader's vote after which it is omitted.
	minFollowerStreak = 32
	// Every leaderSampleCount-th round still asks it, which keeps its index of recent writes alive.
	leaderSampleCount = 64
	// A round without the leader is late after lateFactor times the usual duration, plus lateMargin.
	lateFactor = 2
	lateMargin = 2 * time.Millisecond
	// durationSampleCount is the number of rounds over which that duration is averaged.
	durationSampleCount = 16
)

// replicaSelector decides which replicas the first probe of a round asks. The zero value is ready to use.
type replicaSelector struct {
	followerStreak int
	duration       time.Duration
}

// selection is the first probe of one round.
type selection struct {
	mode  consensus.ReadMode
	names []string
	// timeout is zero unless names lacks the leader.
	timeout time.Duration
}

func listReplicas(view *membership.View) []string {
	if view.Topology == nil {
		return nil
	}
	return topology.GetHolders(view.Topology.Partitions[0].Placement)
}

// selectReplicas takes isBusy to say that the replicas have asked for a longer interval than minInterval.
func (s *replicaSelector) selectReplicas(view *membership.View, isFresh, isBusy bool) selection {
	leader := view.GetLeader(0)
	if leader.Name == "" {
		return selection{}
	}
	// Followers learn of commits early only if the leader and one of them are a quorum.
	hasPairs := store.HasMajorityReads && topology.GetQuorum(view.Topology) == 2
	selected := selection{mode: consensus.ReadConfirmedByLeader, names: listReplicas(view)}
	switch {
	case !isFresh && !hasPairs:
		return selection{mode: consensus.ReadUnconfirmed, names: []string{leader.Name}}
	case !isFresh:
		selected.mode = consensus.ReadUnconfirmed
	case hasPairs:
		selected.mode = consensus.ReadConfirmedByMajority
	}
	// A follower's process would otherwise send two messages where one can suffice.
	isOmitted := (isBusy || slices.Contains(selected.names, view.Local.Name)) &&
		s.followerStreak >= minFollowerStreak && s.followerStreak%leaderSampleCount != 0
	if !isFresh {
		// Either follower suffices.
		isOmitted = s.followerStreak > 0
	}
	if isOmitted && store.MayOmitLeader && !leader.IsLocal && len(selected.names) > 2 {
		selected.names = slices.DeleteFunc(selected.names, func(name string) bool { return name == leader.Name })
		selected.timeout = min(lateFactor*s.duration+lateMargin, probeTimeout)
	}
	return selected
}

// observeRound takes the result of a fresh round. isLate says that it has started a further probe.
func (s *replicaSelector) observeRound(isWithoutLeader, isLate bool, duration time.Duration) {
	if s.followerStreak++; !isWithoutLeader || isLate {
		s.followerStreak = 0
		return
	}
	s.duration += (duration - s.duration) / durationSampleCount
}
