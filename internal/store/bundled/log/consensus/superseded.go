package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// The history that a lossy recovery has discarded can have a quorum of its own, if it had changed its members. With the
// term of that recovery, this quorum would elect a leader whose log replaces the recovered one. So the term never travels
// alone: once a log has an entry that follows the recovery, every message says so. A replica whose log ends earlier is
// then superseded. It stays in recovery until it has copied such a log, or an operator forces recovery on it.
//
// See journal/superseded-logs.md.

// supersededVoteFlag marks a stored vote whose other bits are replica.newestLogTerm. The field is free, because no
// replica uses the vote with which it starts.
const supersededVoteFlag = 1 << 63

// getNewestLogTerm returns logpb.Message.NewestLogTerm.
func (r *replica) getNewestLogTerm() uint64 {
	if term := max(r.newestLogTerm, r.log.getLastPosition().term); IsLossyBetween(0, term) {
		return term
	}
	return 0
}

// recordNewestLog reports whether message is the first evidence of a lossy recovery that this replica has missed.
func (r *replica) recordNewestLog(message *logpb.Message) (isMissed bool) {
	// Earlier releases send only the position of their own log.
	term := max(message.NewestLogTerm, message.LastTerm)
	if !IsLossyBetween(r.newestLogTerm, term) || message.GroupId == 0 || message.GroupId != r.getGroupID() {
		return false
	}
	r.newestLogTerm, isMissed = term, IsLossyBetween(r.term, term)
	if isMissed {
		r.raiseTerm(term)
		r.open.isDirty = r.open.isDirty || r.log.getLastIndex() > 0
	}
	return isMissed
}

// observeNewestLog must precede every use of the term of message.
func (r *replica) observeNewestLog(address string, message *logpb.Message) {
	if !r.recordNewestLog(message) {
		return
	}
	if r.recovery == nil {
		r.startRecovery()
	}
	r.recovery.contact, r.recovery.required = address, position{}
	r.startStage(stageDiscover, 0)
}

// lacksNewestLog reports whether this recovering replica is superseded, and no log that would replace its own has answered.
func (r *replica) lacksNewestLog() bool {
	_, best := r.findBestLog()
	return IsLossyBetween(max(best.term, r.log.getLastPosition().term), r.newestLogTerm)
}

// getStoredVote returns the vote for the disk, which keeps a replica superseded across restarts.
func (r *replica) getStoredVote() uint64 {
	if r.recovery != nil && IsLossyBetween(r.log.getLastPosition().term, r.newestLogTerm) {
		return supersededVoteFlag | r.newestLogTerm
	}
	return r.vote
}

// restoreVote is the inverse of getStoredVote.
func (r *replica) restoreVote() {
	if r.vote&supersededVoteFlag != 0 {
		r.newestLogTerm, r.vote = r.vote&^supersededVoteFlag, raft.None
	}
}
