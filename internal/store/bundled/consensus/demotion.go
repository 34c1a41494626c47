package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/seqkv/seqkv/internal/store/bundled/consensus/logpb"
)

// With one of three voters gone, a second one that restarts cannot recover: the missing one may be
// the only other holder of an entry. So the leader demotes a voter that does not respond. Every later
// quorum then has both survivors, and either recovers from the other.
//
// Raft uses a membership from when its entry is applied, so the previous voters can still commit the
// entries that directly follow it, and elect a leader. A change of the voters therefore lists them in
// Membership.PreviousVoters, and recovery covers them too. A second entry clears that list. Once it is
// committed, a quorum of the new voters has every earlier entry. See journal/demotion.md.

// defaultDemotionTicks is the time without a response after which a voter is demoted. It exceeds the
// restart of a process.
const defaultDemotionTicks = 300

// demotion is the part of a replica that takes the vote from unresponsive members.
type demotion struct {
	// isDemotionEnabled says that every possible member understands Membership.PreviousVoters.
	isDemotionEnabled bool
	demotionTicks     int64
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
			r.logger.Warn("demoting a replica that does not respond", "member", member.Name)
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

// canDemote requires an odd number of voters, so that an entry needs as many copies as before.
func (r *replica) canDemote(member *logpb.Member) bool {
	if !r.isDemotionEnabled || member.Id == r.id {
		return false
	}
	// Silence counts from before this leader's election, which would otherwise start the wait again.
	known := r.peers[member.Address]
	isSilent := r.now-known.messageTick >= r.demotionTicks && r.now-r.leaderTick >= healthIntervalTicks
	if !isSilent && r.now-max(known.progressTick, r.leaderTick) < r.demotionTicks {
		return false
	}
	return len(getVoters(r.getMembership()))%2 == 1 &&
		hasQuorum(setDemoted(r.getMembership(), member.Id, true), r.isAcknowledging)
}

// canPromote does not wait until member has caught up. The quorum keeps its size, and as a voter the
// member can finish its copy and elect a leader if this one fails meanwhile.
func (r *replica) canPromote(member *logpb.Member) bool {
	progressTick := r.peers[member.Address].progressTick
	return progressTick > r.leaderTick && r.now-progressTick < heartbeatTicks &&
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

// restoreVotes returns a copy of membership in which the demoted members are voters.
func restoreVotes(membership *logpb.Membership) *logpb.Membership {
	restored := membership.CloneVT()
	for _, member := range restored.Members {
		member.IsLearner, member.IsDemoted = member.IsLearner && !member.IsDemoted, false
	}
	return restored
}

// needsForcedPromotion reports whether the reachable members are a quorum only with the demoted ones.
func (r *replica) needsForcedPromotion() bool {
	membership := r.getMembership()
	return !hasQuorum(membership, r.isReachable) && hasQuorum(restoreVotes(membership), r.isReachable)
}

// forcePromotion ends a forced recovery in which the answering voters are no quorum, so that no leader
// could promote a demoted member. The first of them commits the promotion alone, in a term that the
// fence has put above those of the silent voters.
func (r *replica) forcePromotion() {
	state, latest := r.recovery, r.log.getMembership(r.log.getLastIndex())
	first := findMember(latest, func(member *logpb.Member) bool {
		return !member.IsLearner && state.hasAnswered(member)
	})
	demoted := findMember(latest, func(member *logpb.Member) bool {
		return member.IsDemoted && state.hasAnswered(member)
	})
	if hasQuorum(latest, state.hasAnswered) || demoted == nil || first == nil || !state.isLocal(first) {
		return
	}
	r.logger.Warn("forced recovery: promoting a demoted replica", "member", demoted.Name)
	next := setDemoted(latest, demoted.Id, false)
	next.PreviousVoters = nil
	data, _ := proto.Marshal(newMembershipChange(raftpb.ConfChangeAddNode, demoted.Id, next))
	r.commit = r.log.getLastIndex() + 1
	r.appendEntries([]*raftpb.Entry{newRaftEntry(r.commit, r.term, true, data)})
}
