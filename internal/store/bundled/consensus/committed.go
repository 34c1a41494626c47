package consensus

import "go.etcd.io/raft/v3"

// ObserveCommitted reports that some replica has applied the entry with index and term. A replica that
// cannot learn this from a leader then applies its log through that entry, if it has it. The term proves
// that the log is right up to there, whatever has happened to the disk.
func (l *Log) ObserveCommitted(index, term uint64) {
	l.update(func(r *replica) { r.observeCommitted(position{term: term, index: index}) })
}

func (r *replica) observeCommitted(entry position) {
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
