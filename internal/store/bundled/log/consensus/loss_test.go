package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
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

// The discarded history has replaced survivor by a spare node, at an index above every membership of the new history.
func TestDiscardedMembershipRemovesNoReplica(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		s := newSimulator(1, 4, "")
		s.bootstrapGroup(3)
		s.commitEntry()
		s.runFor(time.Second)
		returning, spare := s.findLeader(), s.nodes[3]
		survivor, peer := s.nodes[(returning.number+1)%3], s.nodes[(returning.number+2)%3]
		s.stopNode(survivor, false)
		survivingIndex := s.getCommittedIndex()
		for _, step := range []func() error{
			func() error { return returning.stepAddMember(spare.config.Name, spare.config.Address) },
			func() error { return returning.stepRemoveMember(survivor.config.Name) },
		} {
			s.requireProgress("change of members", func() bool {
				defer s.processOutput(returning)
				return step() == nil
			})
		}
		s.runFor(time.Second)
		for _, node := range []*simulatedNode{returning, spare, peer} {
			s.stopNode(node, false)
		}
		s.damageDisk(peer, 0)
		discardedHistory := slices.Clone(s.history)
		s.history = s.history[:survivingIndex+1]
		s.startNode(peer)
		s.startNode(survivor)
		s.runFor(time.Second)
		s.forceRecovery(peer, survivor)
		s.stopNode(peer, false)
		s.stopNode(survivor, false)
		if isEmptied {
			s.damageDisk(peer, 0)
		}

		// An emptied peer has only the discarded membership until survivor starts.
		currentHistory := s.history
		s.history = discardedHistory
		s.startNode(returning)
		s.history = currentHistory
		s.startNode(peer)
		s.runFor(time.Second)
		s.startNode(survivor)
		err := catchViolation(func() { s.runFor(5 * time.Second) })
		for _, node := range []*simulatedNode{survivor, peer} {
			require.NotEqual(t, RoleRemoved, node.getRole(), "the caller deletes the log of a removed replica")
			require.NotContains(t, fmt.Sprint(node.getStatus().Members), spare.config.Name)
		}
		require.ErrorContains(t, err, "empty the data directory")
		require.ErrorContains(t, err, "keep it unchanged while the cluster does not serve")
	}
}

func TestLogFromBeforeForcedRecoveryConfirmsSurvivingMembership(t *testing.T) {
	first, second := &logpb.Membership{Index: 1}, &logpb.Membership{Index: 5}
	lists := listSurvivingMemberships([]membershipSource{
		{2, []*logpb.Membership{second, {Index: 6}}},
		{2, []*logpb.Membership{{Index: 7}}},
		{forcedTermIncrement, []*logpb.Membership{first, second}},
	}, forcedTermIncrement)
	require.Equal(t, [][]*logpb.Membership{{first, second}, {second}}, lists)
}
