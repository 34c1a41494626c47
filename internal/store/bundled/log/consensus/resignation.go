package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// Heartbeats have their own link, so they can pass while entries do not. A transfer first sends the uncommitted
// entries, and so fails too. The other voters need none of those to elect a leader. See journal/bugs/stalled-leader.md.

// Timeouts, in ticks.
const (
	// replicationTimeoutTicks is the time after which a leader resigns if healthy followers acknowledge no entry.
	// It doubles with each resignation in the group, until there has been none for resignationMemoryTicks, so that a
	// network that is slow everywhere still commits.
	replicationTimeoutTicks = 150
	resignationMemoryTicks  = 3000
	// abstentionTicks is the time in which a leader that has resigned leaves the election to the others.
	abstentionTicks = 150
)

// resignation is the part of a replica that gives up a leadership that makes no progress.
type resignation struct {
	// replicatedIndex is the last index that a quorum has. stalledTicks is the ticks since it rose in which the
	// followers were healthy, less the others.
	replicatedIndex uint64
	stalledTicks    int64
	// resignationCount counts the recent resignations. The last was in countedTerm, at resignationTick.
	resignationCount int
	countedTerm      uint64
	resignationTick  int64
	// abstentionEndTick is the time before which this replica does not campaign.
	abstentionEndTick int64
}

// Resign ends the leadership of this replica without a transfer, if the other voters can elect a leader.
func (l *Log) Resign(reason string) error {
	return l.call(func(r *replica) error {
		defer r.advance()
		return r.resign(reason)
	})
}

func (r *replica) resign(reason string) error {
	if !r.isLeader() {
		return ErrNotLeader
	}
	if !r.canOthersElect() {
		return txn.ErrUnavailable.Withf("the other voters cannot elect a leader after term %d", r.term)
	}
	r.abstentionEndTick, r.resignedTerm = r.now+abstentionTicks, r.term
	r.stepDown(reason)
	return nil
}

func (r *replica) stepDown(reason string) {
	r.logger.Warn("stepping down: "+reason, "term", r.term)
	// The first check marks every follower inactive, so the second one fails.
	r.stepLocal(raftpb.MsgCheckQuorum, 0)
	r.stepLocal(raftpb.MsgCheckQuorum, 0)
	r.broadcast(&logpb.Message{Kind: logpb.Kind_KIND_RESIGN, Term: r.term})
}

// canOthersElect reports whether a healthy voter is in contact with a healthy quorum, both without this replica.
func (r *replica) canOthersElect() bool {
	isHealthy := func(member *logpb.Member) bool {
		return member.Id != r.id && r.isActive(member) && r.getHealth(member) == 0
	}
	return slices.ContainsFunc(getVoters(r.getMembership()), func(candidate *logpb.Member) bool {
		return isHealthy(candidate) && hasQuorum(r.getMembership(), func(voter *logpb.Member) bool {
			return isHealthy(voter) && (voter == candidate || r.getLostTicks(candidate, voter) < peerTimeoutTicks)
		})
	})
}

func (r *replica) countResignations() {
	if r.resignedTerm != r.countedTerm {
		r.countedTerm, r.resignationTick = r.resignedTerm, r.now
		r.resignationCount++
	} else if r.now-r.resignationTick >= resignationMemoryTicks {
		r.resignationCount = 0
	}
}

// getReplicatedIndex differs from the commit index while a new leader replicates the entries of earlier terms.
func (r *replica) getReplicatedIndex() uint64 {
	var indexes []uint64
	for _, voter := range getVoters(r.getMembership()) {
		indexes = append(indexes, r.getMatchIndex(voter.Id))
	}
	slices.Sort(indexes)
	return indexes[(len(indexes)-1)/2]
}

// resignIfStalled is called on each tick of a leader.
func (r *replica) resignIfStalled() {
	switch index := r.getReplicatedIndex(); {
	case index != r.replicatedIndex || r.commit == r.log.getLastIndex():
		r.replicatedIndex, r.stalledTicks = index, 0
	case hasQuorum(r.getMembership(), r.canSucceed):
		r.stalledTicks++
	default:
		// After a stall of the network, TCP's backoff can keep the bulk links silent for as long again.
		r.stalledTicks = max(r.stalledTicks-1, -quorumTimeoutTicks)
	}
	if r.stalledTicks >= (replicationTimeoutTicks+r.getVoteTicks())<<min(r.resignationCount, maxElectionDoublings) {
		// It is refused while the followers have lost each other.
		_ = r.resign("healthy followers acknowledge no entries")
	}
}
