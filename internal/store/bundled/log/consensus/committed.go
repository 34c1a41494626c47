package consensus

import "go.etcd.io/raft/v3"

// ObserveCommitted reports that some replica has applied the entry with index and term. A replica that
// cannot learn this from a leader then applies its log through that entry, if it has it. The term proves
// that the log is right up to there, whatever has happened to the disk. It returns the last local index that is
// thereby known to be committed, or zero.
func (l *Log) ObserveCommitted(index, term uint64) (committedIndex uint64) {
	l.update(func(r *replica) {
		entry := position{term: term, index: index}
		committedIndex = r.findCommittedPrefix(entry).index
		r.observeCommitted(entry)
	})
	return committedIndex
}

// findCommittedPrefix returns the last local entry that has the term of committed and is not after it, or the zero
// value. One leader has appended both, so it is committed too.
func (r *replica) findCommittedPrefix(committed position) position {
	index := min(committed.index, r.log.getLastIndex())
	for index > r.commit && r.log.getTerm(index) > committed.term {
		index--
	}
	if r.log.getTerm(index) != committed.term {
		return position{}
	}
	return position{term: committed.term, index: index}
}

func (r *replica) observeCommitted(entry position) {
	if r.recovery != nil {
		entry = r.findCommittedPrefix(entry)
	}
	if entry.index <= r.commit || entry.index > r.log.getLastIndex() || !r.log.hasEntry(entry) {
		return
	}
	switch {
	case r.recovery != nil && r.recovery.stage == stageDiscover:
		r.commit = entry.index
		// Earlier answers may precede the commit.
		r.startStage(stageDiscover, 0)
	case r.recovery == nil && r.leaderID == raft.None && r.now-r.leaderTick >= peerTimeoutTicks &&
		findMemberByID(r.log.getMembership(entry.index), r.id) != nil:
		// Raft takes a commit index only from a leader or at its start.
		r.commit = entry.index
		r.observeRole(raft.None, raft.StateFollower)
		r.startRaft(r.id)
	}
	r.advance()
}
