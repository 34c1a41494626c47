package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// A follower normally learns that an entry is committed one round trip after it has synced it. If the
// follower and the leader are a quorum, as they are among three voters, the leader instead announces
// its own sync. An entry of the leader's term that both have synced is committed by Raft's rule,
// whether or not the follower's acknowledgement ever arrives. See journal/commit-path.md.
//
// A follower's commit index can then be ahead of the leader's. readvote.go has the rules by which a read covers it.

// pairCommit is the part of a replica that commits by the syncs of the leader and one follower.
type pairCommit struct {
	isPairCommitEnabled bool
	// leaderSynced is the last position that a leader has announced, which may be this replica.
	// acknowledged is the last index that this replica has acknowledged, with the leader's term.
	leaderSynced, acknowledged position
	// promisedIndex is the highest index that this process has acknowledged in any term, and recoveredIndex the highest
	// that an earlier one can have acknowledged.
	promisedIndex, recoveredIndex uint64

	// announcements are those of this replica as the leader of leaderSynced.term, also to former members.
	announcements []announcement
	// laggingIDs are the followers that lacked, at the last tick, what was committed at the tick before. tickCommit is the
	// commit index at the last tick.
	laggingIDs []uint64
	tickCommit uint64
}

// announcement is the last index that a leader has announced to one follower.
type announcement struct {
	id, index uint64
	name      string
}

func (r *replica) getAnnouncements() []announcement {
	if r.leaderSynced.term != r.term {
		return nil
	}
	return r.announcements
}

// findLaggingFollowers runs on each tick of a leader. A read waits for a follower that gets announcements, or else for
// the commit of what was announced. So a slow follower gets none.
func (r *replica) findLaggingFollowers() {
	r.laggingIDs = r.laggingIDs[:0]
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.Match < r.tickCommit {
			r.laggingIDs = append(r.laggingIDs, id)
		}
	})
	r.tickCommit = r.commit
}

// isPairedWith reports whether this replica and the member with id are a quorum of the voters in force.
func (r *replica) isPairedWith(id uint64) bool {
	return hasQuorum(r.getMembership(), func(member *logpb.Member) bool { return member.Id == r.id || member.Id == id })
}

// observeAcknowledgement is called with each Raft message that this replica sends. It acknowledges
// entries, to the leader or as the leader to itself, only after their sync.
func (r *replica) observeAcknowledgement(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() || message.GetTerm() != r.term {
		return
	}
	synced := position{term: r.term, index: message.GetIndex()}
	if message.GetTo() != r.id {
		r.acknowledged, r.promisedIndex = synced, max(r.promisedIndex, synced.index)
		return
	}
	if !r.isPairCommitEnabled || !r.isLeader() || synced.index <= r.commit || !r.log.hasEntry(synced) {
		return
	}
	r.announcements, r.leaderSynced = r.getAnnouncements(), synced
	for _, member := range r.getMembership().Members {
		if member.Id != r.id && r.isPairedWith(member.Id) && !slices.Contains(r.laggingIDs, member.Id) &&
			r.getHealth(member)&(healthRecovering|healthCatchingUp) == 0 {
			r.announceSync(member, synced.index)
		}
	}
}

func (r *replica) announceSync(member *logpb.Member, index uint64) {
	r.announcements = slices.DeleteFunc(r.announcements, func(earlier announcement) bool {
		if earlier.id == member.Id {
			index = max(index, earlier.index)
		}
		return earlier.id == member.Id || earlier.index <= r.commit
	})
	r.announcements = append(r.announcements, announcement{id: member.Id, index: index, name: member.Name})
	r.send(member.Address, &logpb.Message{Kind: logpb.Kind_KIND_SYNCED, To: member.Id, Term: r.term, Index: index})
}

// isLeaderProcessCurrent reports whether no probe has followed the leader's last vote request or heartbeat of
// this term. Those share the control link. A leader that probes may have lost what it announced, and
// entries and announcements of its earlier process can still arrive on the bulk link.
func (r *replica) isLeaderProcessCurrent() bool {
	leader := r.peers[r.addresses[r.leaderID]]
	return leader != nil && leader.claimedTerm == r.term
}

// isCommitAnnounced reports whether the follower with id can derive commit without another message.
func (r *replica) isCommitAnnounced(id, commit uint64) bool {
	return r.isPairedWith(id) && slices.ContainsFunc(r.getAnnouncements(), func(announced announcement) bool {
		return announced.id == id && announced.index >= commit
	})
}

// advancePairCommit commits what this follower and the leader of its term have both synced.
func (r *replica) advancePairCommit() {
	index := min(r.leaderSynced.index, r.acknowledged.index)
	if index <= r.commit || r.leaderSynced.term != r.term || r.acknowledged.term != r.term ||
		r.isLeader() || !r.isLeaderProcessCurrent() || r.log.getTerm(index) != r.term {
		return
	}
	notice := &logpb.Message{
		RaftType: int32(raftpb.MsgApp), From: r.leaderID, To: r.id, Term: r.term,
		Index: index, LogTerm: r.term, Commit: index, IsCommitOnly: true,
	}
	_ = r.raft.Step(decodeRaftMessage(notice))
	r.processReady(notice)
}
