package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/timing"
)

// With one of three voters gone, a second one that restarts cannot recover: the missing one may be
// the only other holder of an entry. So the leader demotes a voter that is gone. Every later
// quorum then has both survivors, and either recovers from the other.
//
// The loss of either survivor then stops the group, so demotion is a last resort. The leader may be the
// faulty machine, so its own view does not suffice, and a short absence is no reason.
//
// Raft uses a membership from when its entry is applied, so the previous voters can still commit the
// entries that directly follow it, and elect a leader. A change of the voters therefore lists them in
// Membership.PreviousVoters, and recovery covers them too. A second entry clears that list. Once it is
// committed, a quorum of the new voters has every earlier entry. See journal/demotion.md.

// plannedStopDemotionTicks replaces Config.DemotionDelay while a planned stop needs the demotion. It
// exceeds the restart of a process.
const plannedStopDemotionTicks = 300

// demotion is the part of a replica that takes the vote from lost members.
type demotion struct {
	demotionTicks   int64
	isStopRequested func(name string) bool
}

func newDemotion(config *Config) demotion {
	state := demotion{demotionTicks: math.MaxInt64, isStopRequested: func(string) bool { return false }}
	if config.DemotionDelay > 0 {
		state.demotionTicks = max(int64(config.DemotionDelay/timing.TickInterval), plannedStopDemotionTicks)
	}
	if config.IsStopRequested != nil {
		state.isStopRequested = config.IsStopRequested
	}
	return state
}

// advanceVoters proposes the next automatic membership change, if this replica leads and one is due.
func (r *replica) advanceVoters() {
	if r.checkMembershipEntry() != nil {
		return
	}
	current := r.getMembership()
	if len(current.PreviousVoters) > 0 {
		r.proposeMembership(raftpb.ConfChangeUpdateNode, r.id, current.CloneVT())
		return
	}
	for _, member := range current.Members {
		switch {
		case member.IsDemoted && r.canPromote(member):
			r.logger.Info("promoting a replica that responds again", "member", member.Name)
			r.proposeMembership(raftpb.ConfChangeAddNode, member.Id, setDemoted(current, member.Id, false))
			return
		case !member.IsLearner && r.canDemote(member):
			r.logger.Warn("demoting a replica that the other voters have lost", "member", member.Name)
			r.proposeMembership(raftpb.ConfChangeAddLearnerNode, member.Id, setDemoted(current, member.Id, true))
			return
		}
	}
}

// setDemoted returns a copy of membership in which the member with id has lost or regained its vote.
func setDemoted(membership *logpb.Membership, id uint64, isDemoted bool) *logpb.Membership {
	next := membership.CloneVT()
	member := findMemberByID(next, id)
	member.IsLearner, member.IsDemoted = isDemoted, isDemoted
	return next
}

// canDemote requires that a quorum of the remaining voters has lost member, and an odd number of voters,
// so that an entry needs as many copies as before.
func (r *replica) canDemote(member *logpb.Member) bool {
	if member.Id == r.id {
		return false
	}
	membership, minTicks := r.getMembership(), r.demotionTicks
	lostTicks := r.getLostTicks(findMemberByID(membership, r.id), member)
	if lostTicks >= plannedStopDemotionTicks && r.isDemotionNeededForStop(member) {
		minTicks = min(minTicks, plannedStopDemotionTicks)
	}
	return lostTicks >= minTicks && len(getVoters(membership))%2 == 1 &&
		hasQuorum(setDemoted(membership, member.Id, true), func(voter *logpb.Member) bool {
			return r.isAcknowledging(voter) && r.getLostTicks(voter, member) >= minTicks
		})
}

// isDemotionNeededForStop reports whether a voter that waits to stop could not recover without lost.
func (r *replica) isDemotionNeededForStop(lost *logpb.Member) bool {
	isStopping := func(voter *logpb.Member) bool {
		return voter != lost && r.isReachable(voter) && r.isStopRequested(voter.Name)
	}
	return countVoters(r.getMembership(), isStopping) > 0 &&
		hasQuorum(r.getMembership(), func(voter *logpb.Member) bool {
			return voter == lost || isStopping(voter) || !r.isReachable(voter)
		})
}

// getLostTicks returns for how long at least one direction between two members has been silent.
func (r *replica) getLostTicks(first, second *logpb.Member) int64 {
	return max(r.getSilentTicks(first, second), r.getSilentTicks(second, first))
}

// getSilentTicks returns for how long receiver has had no message from sender, or zero if that is unknown.
func (r *replica) getSilentTicks(receiver, sender *logpb.Member) int64 {
	if receiver.Address == r.address {
		return r.now - r.peers[sender.Address].messageTick
	}
	if r.isReachable(receiver) {
		for _, silence := range r.peers[receiver.Address].silences {
			if silence.MemberId == sender.Id {
				return silence.Ticks
			}
		}
	}
	return 0
}

// listSilences returns the value of Message.Silences.
func (r *replica) listSilences() (silences []*logpb.Silence) {
	for _, member := range r.getMembership().Members {
		if known := r.peers[member.Address]; known != nil && member.Address != r.address {
			silences = append(silences, &logpb.Silence{MemberId: member.Id, Ticks: r.now - known.messageTick})
		}
	}
	return silences
}

// canPromote does not wait until member has caught up. The quorum keeps its size, and as a voter the
// member can finish its copy and elect a leader if this one fails meanwhile.
func (r *replica) canPromote(member *logpb.Member) bool {
	progressTick := r.peers[member.Address].progressTick
	// Its report from before its return would cause another demotion.
	isReportCurrent := r.getLostTicks(findMemberByID(r.getMembership(), r.id), member) < peerTimeoutTicks
	return progressTick > r.leaderTick && r.now-progressTick < heartbeatTicks && isReportCurrent &&
		hasQuorum(r.getMembership(), r.isAcknowledging)
}

// isAcknowledging reports whether member can be expected to acknowledge the next entry.
func (r *replica) isAcknowledging(member *logpb.Member) bool {
	return r.isActive(member) && r.getHealth(member)&healthStopping == 0 && r.hasResponded(member, transferTimeoutTicks)
}

// getCoveredMemberships returns the sets of voters that may hold a promise of this replica.
func (s *recovery) getCoveredMemberships() []*logpb.Membership {
	if previous := s.memberships[0].PreviousVoters; len(previous) > 0 {
		return append(slices.Clip(s.memberships), &logpb.Membership{Members: previous})
	}
	return s.memberships
}
