package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTermShowsWhetherForcedRecoveryCanLoseEntries(t *testing.T) {
	for _, disk := range []string{"intact", "empty", "damaged"} {
		s, lost, running := startGroup(1, 3, "")
		s.commitEntry()
		s.runFor(time.Second)
		earlierTerm := lost.term
		s.stopNode(lost, true)
		s.stopNode(running[0], true)
		if disk == "empty" {
			s.damageDisk(running[0], 0)
		}
		s.startNode(running[0])
		running[0].isIncomplete = running[0].isIncomplete || disk == "damaged"
		s.runFor(2 * time.Second)
		s.forceRecovery(running...)
		require.True(t, IsForcedBetween(earlierTerm, s.findLeader().term), disk)
		require.Equal(t, disk != "intact", IsLossyBetween(earlierTerm, s.findLeader().term), disk)
	}
}

// The recovery is forced on one replica, and the copy is its own log or that of its peer.
func TestForcedRecoveryFromCopyUsesDecisionOfLastRequest(t *testing.T) {
	for copyIndex := range 2 {
		for _, isCurrent := range []bool{false, true} {
			s, lost, running := startGroup(1, 3, "")
			s.commitEntry()
			s.runFor(time.Second)
			earlierTerm := lost.term
			s.stopNode(lost, true)
			for _, node := range running {
				s.stopNode(node, true)
				s.startNode(node)
			}
			running[copyIndex].isIncomplete, running[copyIndex].isCopy = true, true
			// This decision is left from an expired request.
			running[1].areCopiesCurrent = new(!isCurrent)
			s.runFor(2 * time.Second)
			require.ErrorContains(t, new(override).step(running[0].replica), "--copied-directories")
			s.runFor(2 * time.Second)
			require.False(t, IsForcedBetween(earlierTerm, max(running[0].term, running[1].term)))

			running[0].areCopiesCurrent = &isCurrent
			s.forceRecovery(running[0])
			require.Equal(t, !isCurrent, IsLossyBetween(earlierTerm, s.findLeader().term))
		}
	}
}

func TestOnlyLossyRecoveryWaitsForUpgradeOfPeer(t *testing.T) {
	for _, emptyDisk := range []string{"none", "upgraded", "outdated"} {
		s, lost, running := startGroup(1, 3, "")
		nodes := map[string]*simulatedNode{"upgraded": running[0], "outdated": running[1]}
		s.commitEntry()
		s.runFor(time.Second)
		earlierTerm := lost.term
		s.stopNode(lost, true)
		nodes["outdated"].isEarlierRelease = true
		restartNodes := func(emptyNode *simulatedNode) {
			for _, node := range running {
				s.stopNode(node, true)
				if node == emptyNode {
					s.damageDisk(node, 0)
				}
				s.startNode(node)
			}
			s.runFor(2 * time.Second)
		}
		restartNodes(nodes[emptyDisk])
		if emptyDisk != "none" {
			var err error
			for range 20 {
				err = new(override).step(nodes["upgraded"].replica)
				s.runFor(250 * time.Millisecond)
				require.Nil(t, s.findLeader(), emptyDisk)
			}
			require.ErrorContains(t, err, "runs an earlier release", emptyDisk)
			nodes["outdated"].isEarlierRelease = false
			restartNodes(nil)
		}
		s.forceRecovery(running...)
		require.Equal(t, emptyDisk != "none", IsLossyBetween(earlierTerm, s.findLeader().term), emptyDisk)
	}
}

func TestPartlyCopiedLogCountsTowardEmptyQuorum(t *testing.T) {
	s, _, followers := startGroup(1, 3, "")
	s.commitEntry()
	s.runFor(time.Second)
	s.stopNode(followers[0], false)
	s.stopNode(followers[1], false)
	s.damageDisk(followers[1], 0)
	s.startNode(followers[0])
	followers[0].isIncomplete, followers[0].hasLoss = true, true
	s.startNode(followers[1])
	s.runFor(5 * time.Second)
	for _, node := range followers {
		require.ErrorContains(t, node.checkReady(), "incomplete logs")
	}
}

func TestRecoveringReplicaCommitsOnlyPrefixOfCommittedTerm(t *testing.T) {
	s, leader, followers := startGroup(1, 3, "")
	s.commitEntry()
	s.runFor(time.Second)
	survivor := followers[0]
	for _, node := range []*simulatedNode{leader, followers[1], survivor} {
		s.stopNode(node, true)
	}
	s.startNode(survivor)
	last := survivor.log.getLastPosition()
	require.Less(t, survivor.commit, last.index)
	survivor.observeCommitted(position{term: last.term + 1, index: last.index + 1})
	require.Less(t, survivor.commit, last.index, "a later leader may have replaced the entry")
	survivor.observeCommitted(position{term: last.term, index: last.index + 1})
	require.Equal(t, last.index, survivor.commit)
}
