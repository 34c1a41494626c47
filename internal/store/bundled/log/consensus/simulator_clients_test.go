package consensus

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"
)

// applyEntries is the state machine. It compares every state with the history.
func (s *simulator) applyEntries(node *simulatedNode) {
	if node.applied == node.commit {
		return
	}
	if snapshot := node.log.snapshot; node.applied < snapshot.Index {
		node.applied, node.checksum = snapshot.Index, binary.LittleEndian.Uint32(snapshot.Data)
		if node.checksum != s.history[snapshot.Index].checksum {
			s.failf("node %d restored a wrong state at index %d", node.number, snapshot.Index)
		}
	}
	for _, entry := range node.log.collectEntries(nil, node.applied+1, node.commit+1, 1<<30) {
		node.applied, node.checksum = entry.Index, crc32.Update(node.checksum, crc32.IEEETable,
			s.loadData(node, entry.Index, entry.Data))
		applied := historyEntry{term: entry.Term, checksum: node.checksum}
		if entry.Index == uint64(len(s.history)) {
			s.history = append(s.history, applied)
			if s.hasPairCommit && entry.Index == node.commit {
				s.collectVotes()
			}
		} else if s.history[entry.Index] != applied {
			s.failf("node %d applied %+v at index %d, but %+v was committed", node.number, applied, entry.Index,
				s.history[entry.Index])
		}
	}
	node.advance()
}

func (s *simulator) getCommittedIndex() uint64 { return uint64(len(s.history) - 1) }

// proposeEntry returns the zero position if the node refuses.
func (s *simulator) proposeEntry(node *simulatedNode) position {
	if !s.isRunning(node) {
		return position{}
	}
	s.proposalCount++
	proposed, _ := node.propose(fmt.Appendf(nil, "entry %d", s.proposalCount), false)
	s.processOutput(node)
	return proposed
}

func (s *simulator) isCommitted(proposed position) bool {
	return proposed.index != 0 && proposed.index <= s.getCommittedIndex() &&
		s.history[proposed.index].term == proposed.term
}

// startRead checks that the read index covers everything that was applied when the read began.
func (s *simulator) startRead(node *simulatedNode) {
	if s.hasPairCommit {
		s.collectVotes()
	}
	if !s.isRunning(node) || s.hasPairCommit {
		return
	}
	expected := s.getCommittedIndex()
	done := func(index uint64, err error) {
		if err == nil && index < expected {
			s.failf("node %d got read index %d, but index %d was applied before the read", node.number, index, expected)
		}
		if err == nil {
			s.readCount++
		}
	}
	if s.bug == bugUnconfirmedRead && node.isLeader() && node.hasCommittedInTerm() {
		done(node.commit, nil)
		return
	}
	node.requestRead(reader{done: done})
	s.processOutput(node)
}

// findLeader returns the running leader with the highest term, or nil.
func (s *simulator) findLeader() (leader *simulatedNode) {
	for _, node := range s.nodes {
		if s.isRunning(node) && node.isLeader() && (leader == nil || node.term > leader.term) {
			leader = node
		}
	}
	return leader
}

func (s *simulator) areReady(nodes ...*simulatedNode) bool {
	for _, node := range nodes {
		if node.replica == nil || node.raft == nil || node.leaderID == 0 || !node.isCaughtUp {
			return false
		}
	}
	return true
}

func (s *simulator) requireProgress(what string, isDone func() bool) {
	if s.runUntil(15*time.Second, isDone) {
		return
	}
	for _, node := range s.nodes {
		if node.replica != nil {
			what += fmt.Sprintf("\nnode %d: %v %+v", node.number, node.checkReady(), node.getStatus())
		}
	}
	s.failf("timeout: %s", what)
}

// bootstrapGroup creates a group of the first voterCount nodes.
func (s *simulator) bootstrapGroup(voterCount int) {
	for _, node := range s.nodes[:voterCount] {
		s.firstVoters = append(s.firstVoters, node.config.Name)
	}
	requester := s.nodes[s.random.IntN(voterCount)]
	requester.requestBootstrap(requester.seeds[:voterCount], make([]byte, 4))
	s.processOutput(requester)
	s.requireProgress("bootstrap", func() bool { return s.areReady(s.nodes[:voterCount]...) })
}

// commitEntry proposes on every leader each millisecond until one proposal is committed.
func (s *simulator) commitEntry() {
	var proposals []position
	nextTime, checkedIndex := s.now, s.getCommittedIndex()
	s.requireProgress("commit", func() bool {
		if s.now >= nextTime {
			nextTime = s.now + time.Millisecond
			for _, node := range s.nodes {
				if proposed := s.proposeEntry(node); proposed.index != 0 {
					proposals = append(proposals, proposed)
				}
			}
		}
		hasGrown := s.getCommittedIndex() > checkedIndex
		checkedIndex = s.getCommittedIndex()
		return hasGrown && slices.ContainsFunc(proposals, s.isCommitted)
	})
}

// healAndVerify ends all faults and checks that every member applies the history and a new entry.
func (s *simulator) healAndVerify() {
	for _, node := range s.nodes {
		s.releaseLinks(node, s.nodes...)
		node.stalledUntil = 0
		if node.replica == nil {
			s.startNode(node)
		}
	}
	s.commitEntry()
	expected := s.getCommittedIndex()
	s.requireProgress("catch-up", func() bool {
		leader := s.findLeader()
		if leader == nil {
			return false
		}
		for _, member := range leader.getMembership().Members {
			if node := s.nodes[member.Address[0]-'0']; !s.areReady(node) || node.applied < expected {
				return false
			}
		}
		return true
	})
}

// catchViolation returns the failed check, or the Raft library's failed assertion, of scenario.
func catchViolation(scenario func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation, string:
			err = fmt.Errorf("%s", cause)
		default:
			panic(cause)
		}
	}()
	scenario()
	return nil
}
