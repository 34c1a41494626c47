package barrier

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// The leader learns of a commit after its followers, so its vote matters only while one of them is slow. It is also the
// busiest machine. So a router at the limit of maxProbeRate stops asking it while that gains little. See
// journal/any-majority.md.

const (
	// The leader is asked while the followers alone take more than a maxSlowdownDivisor-th, plus slowdownMargin, longer.
	maxSlowdownDivisor = 4
	slowdownMargin     = 500 * time.Microsecond
	// Every leaderSampleCount-th round asks it anyway, which also keeps its index of recent writes alive.
	leaderSampleCount = 32
	// A round is late after lateFactor times the usual duration, plus lateMargin without the leader, and otherwise
	// plus probeTimeout. A fixed timeout would double the probes of replicas that are overloaded.
	lateFactor = 2
	lateMargin = 2 * time.Millisecond
	// durationSampleCount is the number of rounds over which durations are averaged.
	durationSampleCount = 16
)

// replicaSelector decides which replicas the first probe of a round asks. The zero value is ready to use.
type replicaSelector struct {
	roundCount int
	// duration is the mean of all fresh rounds, and followerDuration the mean time until the followers alone have
	// confirmed one. That is zero until they have.
	duration, followerDuration time.Duration
	// slowdown is the mean time that the leader's vote has saved, in the rounds that asked for it.
	slowdown time.Duration
}

// selection is the first probe of one round.
type selection struct {
	mode        consensus.ReadMode
	names       []string
	omitsLeader bool
	link        membership.LinkKind
	// timeout is the wait after which the round makes further attempts.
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
	selected := selection{
		mode: consensus.ReadConfirmedByLeader, names: listReplicas(view),
		timeout: min(probeTimeout+lateFactor*s.duration, timing.ResponseTimeout),
	}
	// Followers learn of commits early only if the leader and one of them are a quorum.
	hasPairs := leader.Name != "" && topology.GetQuorum(view.Topology) == 2
	switch {
	case !isFresh && !hasPairs:
		selected.mode, selected.names = consensus.ReadUnconfirmed, []string{leader.Name}
	case !isFresh:
		selected.mode = consensus.ReadUnconfirmed
	case slices.ContainsFunc(selected.names, func(name string) bool { return name != leader.Name && view.Peers[name].IsSilent() }):
		// The other two may need the vote of that follower, and the probe would fail only at its timeout.
		return selected
	case hasPairs:
		selected.mode = consensus.ReadConfirmedByMajority
		s.roundCount++
	}
	// Either follower suffices for a known snapshot, and a follower's process needs only one other vote.
	savesWork := !isFresh || ((isBusy || slices.Contains(selected.names, view.Local.Name)) && s.roundCount%leaderSampleCount != 0)
	selected.omitsLeader = hasPairs && savesWork && !leader.IsLocal && len(selected.names) > 2 &&
		s.followerDuration != 0 && s.slowdown <= s.duration/maxSlowdownDivisor+slowdownMargin
	if selected.omitsLeader {
		selected.names = slices.DeleteFunc(selected.names, func(name string) bool { return name == leader.Name })
		if isFresh {
			selected.timeout = min(lateFactor*s.followerDuration+lateMargin, selected.timeout)
		}
	}
	return selected
}

func addSample(mean *time.Duration, sample time.Duration) {
	if *mean == 0 {
		*mean = sample
	}
	*mean += (sample - *mean) / durationSampleCount
}

// observeRound takes the duration of a fresh round.
func (s *replicaSelector) observeRound(duration time.Duration) {
	addSample(&s.duration, min(duration, timing.ResponseTimeout))
}

// observeFollowers takes the time after which the followers alone have confirmed a round. If it has asked the leader too,
// that has finished it savedDuration earlier.
func (s *replicaSelector) observeFollowers(duration, savedDuration time.Duration, hasAskedLeader bool) {
	addSample(&s.followerDuration, min(duration, timing.ResponseTimeout))
	if hasAskedLeader {
		s.slowdown += (min(savedDuration, timing.ResponseTimeout) - s.slowdown) / durationSampleCount
	} else {
		s.slowdown -= s.slowdown / durationSampleCount
	}
}

// observeFollowerFailure takes a round that the followers alone have not confirmed in time. Two in a row bring the
// leader back.
func (s *replicaSelector) observeFollowerFailure() {
	step := s.duration/maxSlowdownDivisor + slowdownMargin
	s.slowdown = min(s.slowdown+step*2/3, max(s.slowdown, 4*step))
}
