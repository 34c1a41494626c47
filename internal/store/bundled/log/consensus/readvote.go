package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// A fresh read must cover every entry that any replica knew to be committed when the read began. The reader asks the
// voters at once, and each answers from its own state with an index that it waits to commit. So no answer has anything
// uncommitted. SelectReadVote accepts a majority in two cases:
//
//   - It has no leader. Some member of it has acknowledged each committed entry, so the highest index must reach all
//     that they have acknowledged. A later membership was committed with a member of this majority too, which would have
//     it in its log, so all must end with the same committed membership.
//   - It has a leader, and no term above the leader's. No later leader had committed anything, because terms never
//     decrease, not even across a recovery. Only pair commit lets a follower know more than this leader, which therefore
//     covers its announcements. It may leave those to one follower for that follower to cover.
//
// See journal/any-majority.md.

// maxVoteApplyLag is the number of unapplied entries above which a follower votes without an index.
const maxVoteApplyLag = 1024

// ReadMode selects the index of a ReadVote.
type ReadMode int

const (
	// ReadConfirmedByLeader is for a fresh read that any majority with the leader can confirm. Only that has an index.
	ReadConfirmedByLeader ReadMode = iota
	// ReadConfirmedByMajority is for a fresh read that need not wait for the leader.
	ReadConfirmedByMajority
	// ReadUnconfirmed is for a read of a known snapshot. The index is the commit index.
	ReadUnconfirmed
)

// ReadVote is what one replica knows at one instant.
type ReadVote struct {
	Name     string
	Term     uint64
	IsLeader bool
	// Index is at or above the commit index. The vote counts only once Index is committed. A follower that confirms only
	// its term leaves this and all further fields zero.
	Index  uint64
	Voters []string

	// PairedName is "", or the only follower to which the leader has announced more than Index, namely PairedIndex.
	PairedName  string
	PairedIndex uint64

	// AcknowledgedIndex is the last entry that can have been committed with this follower. MembershipIndex identifies
	// Voters, and is zero while those are changing.
	AcknowledgedIndex, MembershipIndex uint64
}

// GetReadVote returns false if this replica may not vote.
func (l *Log) GetReadVote(mode ReadMode) (vote ReadVote, isValid bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		return ReadVote{}, false
	}
	return l.replica.getReadVote(mode)
}

func (r *replica) getReadVote(mode ReadMode) (vote ReadVote, isValid bool) {
	vote = ReadVote{Name: r.name, Term: r.term}
	switch role := r.getRole(); {
	case role == RoleLeader && r.hasCommittedInTerm():
		r.addLeaderVote(&vote, mode)
	case role == RoleFollower && mode != ReadConfirmedByLeader && r.knowsEarlyCommits():
		r.addFollowerVote(&vote, mode)
	default:
		// A recovering replica may have forgotten a higher term.
		return vote, role == RoleFollower || role == RoleCandidate
	}
	for _, member := range r.getMembership().Members {
		if !member.IsLearner {
			vote.Voters = append(vote.Voters, member.Name)
		}
	}
	return vote, true
}

func (r *replica) addLeaderVote(vote *ReadVote, mode ReadMode) {
	vote.IsLeader, vote.Index = true, r.commit
	if mode == ReadUnconfirmed {
		return
	}
	for _, announced := range r.getAnnouncements() {
		vote.Index = max(vote.Index, min(announced.index, vote.PairedIndex))
		if announced.index > vote.PairedIndex {
			vote.PairedName, vote.PairedIndex = announced.name, announced.index
		}
	}
	if mode == ReadConfirmedByLeader || vote.PairedIndex <= vote.Index {
		vote.Index, vote.PairedName, vote.PairedIndex = max(vote.Index, vote.PairedIndex), "", 0
	}
}

// knowsEarlyCommits reports whether this follower takes part in pair commit, and can answer without a long wait. Its
// commit index must have passed the log with which it recovered, because an earlier process may have committed that.
func (r *replica) knowsEarlyCommits() bool {
	return r.isPairCommitEnabled && r.leaderID != raft.None && r.isPairedWith(r.leaderID) && r.hasCommittedInTerm() &&
		r.commit >= min(r.recoveredIndex, r.log.getLastIndex()) && r.isCaughtUp && r.commit <= r.applied+maxVoteApplyLag
}

func (r *replica) addFollowerVote(vote *ReadVote, mode ReadMode) {
	vote.Index, vote.AcknowledgedIndex = r.commit, min(max(r.promisedIndex, r.recoveredIndex), r.log.getLastIndex())
	// While the announcements keep up with the commits, the next one is due about now.
	if mode == ReadConfirmedByMajority && r.leaderSynced.term == r.term && r.leaderSynced.index >= r.commit {
		vote.Index = max(vote.Index, vote.AcknowledgedIndex)
	}
	if membership := r.getMembership(); isSettledMembership(membership, r.log.getMembership(r.log.getLastIndex())) {
		vote.MembershipIndex = membership.Index
	}
}

func isSettledMembership(committed, last *logpb.Membership) bool {
	return committed == last && len(committed.PreviousVoters) == 0
}

// SelectReadVote returns the offset of a vote whose index is fresh, or -1 if votes prove that of none. Each was
// requested after the read began.
func SelectReadVote(votes []ReadVote) int {
	for offset := range votes {
		candidate := &votes[offset]
		isFresh := func(leader ReadVote) bool { return isConfirmedWithLeader(candidate, &leader, votes) }
		if slices.ContainsFunc(votes, isFresh) || isConfirmedByFollowers(candidate, votes) {
			return offset
		}
	}
	return -1
}

func isConfirmedWithLeader(candidate, leader *ReadVote, votes []ReadVote) bool {
	if !leader.IsLeader || candidate.Term != leader.Term || candidate.Index < leader.Index ||
		(!candidate.IsLeader && candidate.Index == 0) {
		return false
	}
	coversPair := candidate.Index >= leader.PairedIndex || slices.ContainsFunc(votes, func(paired ReadVote) bool {
		return paired.Name == leader.PairedName && paired.Term == leader.Term && paired.Index != 0 &&
			paired.Index <= candidate.Index
	})
	return coversPair && isMajority(leader.Voters, votes, func(vote ReadVote) bool { return vote.Term <= leader.Term })
}

func isConfirmedByFollowers(candidate *ReadVote, votes []ReadVote) bool {
	return candidate.MembershipIndex != 0 && isMajority(candidate.Voters, votes, func(vote ReadVote) bool {
		return vote.Term == candidate.Term && vote.MembershipIndex == candidate.MembershipIndex &&
			vote.AcknowledgedIndex <= candidate.Index
	})
}

func isMajority(voters []string, votes []ReadVote, isCounted func(ReadVote) bool) bool {
	count := 0
	for _, name := range voters {
		if slices.ContainsFunc(votes, func(vote ReadVote) bool { return vote.Name == name && isCounted(vote) }) {
			count++
		}
	}
	return 2*count > len(voters)
}
