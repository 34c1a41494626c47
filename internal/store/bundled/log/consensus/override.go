package consensus

import (
	"context"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// ForceRecovery ends the wait for Status.Awaited: the replica, and each recovering peer that
// answers, recovers from the quorum that is running. Acknowledged entries are lost if their disks
// are stale and only awaited members have them. It changes nothing on a replica that has recovered,
// unless a quorum needs the vote of a demoted member. It returns nil once the group commits.
func (l *Log) ForceRecovery(ctx context.Context) error {
	return l.retryUntilDone(ctx, new(override).step)
}

// RecoverIfLeaderless makes a replica that has recovered and knows no leader recover again, as after a restart.
func (l *Log) RecoverIfLeaderless() {
	l.update(func(r *replica) {
		if r.recovery == nil && r.leaderID == raft.None {
			r.startRecovery()
		}
	})
}

// override is one call of Log.ForceRecovery.
//
// The end of recovery proves nothing: the next leader may commit a pending membership in which the
// running members are no quorum. A read index does, because it needs a commit in the leader's term,
// and then a quorum of the resulting voters.
type override struct{ isReading, isConfirmed atomic.Bool }

// step returns txn.ErrUnavailable while the call has to be repeated.
func (o *override) step(r *replica) error {
	if o.isConfirmed.Load() {
		return nil
	}
	if r.needsForcedPromotion() && findFirstVoter(r.getMembership(), r.isReachable).GetId() == r.id {
		r.startRecovery()
	}
	switch {
	case r.recovery != nil && r.recovery.local == nil:
		return txn.ErrInvalidArgument.Withf("cannot force recovery: %v", r.describeRecovery())
	case r.recovery != nil && r.recovery.isLossRefused:
		return ErrLossRefused
	case r.recovery != nil:
		r.recovery.forceTick, r.recovery.overrideTick = r.now+requestTicks, r.now+requestTicks
		if r.needsCopyDecision() {
			return txn.ErrUnavailable.Withf("the result depends on a data directory that is a copy; " +
				"repeat the command with all running replicas in --stores, or add --copied-directories")
		}
		return r.describeRecovery()
	case !o.isReading.Swap(true):
		r.requestRead(reader{done: func(_ uint64, err error) {
			o.isConfirmed.Store(err == nil)
			o.isReading.Store(err == nil)
		}})
	}
	return txn.ErrUnavailable.Withf("replica %q has no leader with a quorum in term %d; "+
		"a majority of the replicas must be running, and recovery must be forced on each", r.name, r.term)
}

// restoreVotes returns a copy of membership in which the demoted members are voters.
func restoreVotes(membership *logpb.Membership) *logpb.Membership {
	restored := membership.CloneVT()
	for _, member := range restored.Members {
		member.IsLearner, member.IsDemoted = member.IsLearner && !member.IsDemoted, false
	}
	return restored
}

func findFirstVoter(membership *logpb.Membership, isMatch func(*logpb.Member) bool) *logpb.Member {
	return findMember(membership, func(member *logpb.Member) bool { return !member.IsLearner && isMatch(member) })
}

// needsForcedPromotion reports whether this replica has recovered, and the reachable members are a quorum only
// with the demoted ones.
func (r *replica) needsForcedPromotion() bool {
	membership := r.getMembership()
	return r.recovery == nil && !hasQuorum(membership, r.isReachable) &&
		hasQuorum(restoreVotes(membership), r.isReachable)
}

// forcePromotion ends a forced recovery in which the answering voters are no quorum of the committed
// membership, so that no leader could promote a demoted member or commit its pending promotion. The first of
// them commits its log and the promotion alone, in a term that the fence has put above those of the silent voters.
func (r *replica) forcePromotion() {
	state, committed := r.recovery, r.recovery.memberships[0]
	// The log is now as up to date as that of the peer that reported this membership.
	r.commit = max(r.commit, min(committed.Index, r.log.getLastIndex()))
	latest := r.log.getMembership(r.log.getLastIndex())
	demoted := findMember(latest, func(member *logpb.Member) bool {
		return findMemberByID(committed, member.Id).GetIsDemoted() && state.hasAnswered(member)
	})
	if hasQuorum(committed, state.hasAnswered) || demoted == nil ||
		findFirstVoter(committed, state.hasAnswered).GetId() != state.local.Id {
		return
	}
	r.logger.Warn("forced recovery: promoting a demoted replica", "member", demoted.Name)
	next := setDemoted(latest, demoted.Id, false)
	next.PreviousVoters = nil
	data, _ := proto.Marshal(newMembershipChange(raftpb.ConfChangeAddNode, demoted.Id, next))
	r.commit = r.log.getLastIndex() + 1
	r.appendEntries([]*raftpb.Entry{newRaftEntry(r.commit, r.term, true, data)})
}
