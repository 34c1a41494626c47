package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
)

// startDemotingGroup is startGroup at a cluster version with demotion, and with the shortest delay.
func startDemotingGroup(seed uint64, voterCount int, bug plantedBug) (*simulator, *simulatedNode, []*simulatedNode) {
	s, leader, followers := startGroup(seed, voterCount, bug)
	s.demotionTicks = plannedStopDemotionTicks
	return s, leader, followers
}

func (s *simulator) awaitVoterCount(expected int) {
	s.requireProgress("change of the voters", func() bool {
		leader := s.findLeader()
		return leader != nil && len(getVoters(leader.getMembership())) == expected &&
			leader.checkMembershipChange() == nil
	})
}

// rollBackNode restarts node with the first length bytes of its disk.
func (s *simulator) rollBackNode(node *simulatedNode, length int) {
	s.stopNode(node, true)
	s.damageDisk(node, length)
	s.startNode(node)
}

func (s *simulator) dropLinks(from *simulatedNode, others ...*simulatedNode) {
	for _, to := range others {
		s.links[from.number][to.number] = simulatedLink{isDropping: true}
	}
}

func hasPendingMembership(node *simulatedNode) bool {
	return len(node.log.getMembershipsFrom(node.commit)) > 1
}

func TestSurvivorsRestartWhileVotersAreGone(t *testing.T) {
	for seed := range uint64(20) {
		voterCount := 3 + 2*int(seed%2)
		s, _, _ := startDemotingGroup(seed, voterCount, "")
		s.hasPairCommit = seed%4 >= 2
		length := len(s.nodes[voterCount-1].disk)
		for _, lost := range s.nodes[:voterCount/2] {
			s.stopNode(lost, true)
		}
		s.awaitVoterCount(voterCount - 1)
		for _, survivor := range s.nodes[voterCount/2:] {
			s.commitEntry()
			s.rollBackNode(survivor, min(len(survivor.disk), s.random.IntN(2)*length))
			require.True(t, s.runUntil(time.Second, func() bool { return s.areReady(survivor) }), "seed %d", seed)
		}
		s.runFor(10 * time.Second)
		require.Len(t, getVoters(s.findLeader().getMembership()), voterCount-1, "the quorum must keep its size")
		s.healAndVerify()
		s.awaitVoterCount(voterCount)
	}
}

func TestSurvivorsRecoverFromPowerLossWithoutDemotedVoter(t *testing.T) {
	s, leader, followers := startDemotingGroup(1, 3, "")
	s.stopNode(followers[0], true)
	s.awaitVoterCount(2)
	s.runFor(10 * time.Millisecond)
	s.stopNode(leader, true)
	s.stopNode(followers[1], true)
	s.startNode(leader)
	s.startNode(followers[1])
	s.commitEntry()
}

func TestChangeOfLeaderDoesNotDelayDemotion(t *testing.T) {
	s, leader, followers := startDemotingGroup(1, 3, "")
	s.stopNode(followers[0], true)
	s.runFor(plannedStopDemotionTicks * timing.TickInterval * 2 / 3)
	require.NoError(t, leader.transferLeadership(""))
	s.processOutput(leader)
	s.runFor(plannedStopDemotionTicks * timing.TickInterval / 2)
	require.Same(t, followers[1], s.findLeader())
	require.True(t, s.hasDemoted)
}

// The leader commits with the promoted voter alone, and then forgets both that and the promotion. Only
// an entry that the other survivor has not applied shows that the promoted voter must be asked.
func TestRollbackJustAfterPromotion(t *testing.T) {
	runScenario := func(seed uint64, bug plantedBug, hasPairCommit bool) error {
		return catchViolation(func() {
			s, leader, followers := startDemotingGroup(seed, 3, bug)
			s.hasPairCommit = hasPairCommit
			promoted, survivor := followers[0], followers[1]
			s.isolateNode(promoted)
			s.awaitVoterCount(2)
			s.runFor(100 * time.Millisecond)
			length := len(leader.disk)
			s.releaseLinks(leader, promoted)
			s.releaseLinks(promoted, leader)
			s.requireProgress("promotion", func() bool {
				// Otherwise the announcement of the leader's sync can arrive together with the entry.
				leader.stalledUntil = s.now + 20*time.Millisecond
				return hasPendingMembership(survivor)
			})
			s.dropLinks(leader, survivor)
			s.awaitVoterCount(3)
			s.commitEntry()
			s.isolateNode(promoted)
			require.True(t, hasPendingMembership(survivor))
			s.releaseLinks(leader, survivor)
			s.rollBackNode(leader, length)
			s.runFor(5 * time.Second)
			if bug == "" {
				require.ErrorContains(t, leader.checkReady(), `awaits "`+promoted.name)
			}
			s.healAndVerify()
		})
	}
	for _, hasPairCommit := range []bool{false, true} {
		for seed := range uint64(8) {
			require.NoError(t, runScenario(seed, "", hasPairCommit), "seed %d", seed)
			require.ErrorContains(t, runScenario(seed, bugPendingVotersIgnored, hasPairCommit), "was committed")
		}
	}
}

// The voter that is being demoted still wins an election, and commits with the vote of a survivor that
// then forgets it. The other survivor knows only that the demotion is committed.
func TestRollbackJustAfterDemotion(t *testing.T) {
	runScenario := func(bug plantedBug, hasPairCommit bool) error {
		return catchViolation(func() {
			s, leader, followers := startDemotingGroup(1, 3, bug)
			s.hasPairCommit = hasPairCommit
			demoted, forgetful := followers[0], followers[1]
			length := len(forgetful.disk)
			s.dropLinks(demoted, leader, forgetful)
			s.requireProgress("demotion", func() bool { return hasPendingMembership(leader) })
			s.releaseLinks(demoted, forgetful)
			s.holdLinks(forgetful, leader)
			s.requireProgress("append", func() bool {
				return hasPendingMembership(demoted) && hasPendingMembership(forgetful)
			})
			s.dropLinks(leader, followers...)
			s.runFor(5 * time.Millisecond)
			s.releaseLinks(forgetful, leader)
			s.requireProgress("commit", func() bool { return !hasPendingMembership(leader) })
			s.dropLinks(forgetful, leader)
			leader.pausedUntil = s.now + 2*time.Second
			forgetful.forgetLeader(leader.address)
			forgetful.outbox, forgetful.campaignTick = nil, forgetful.now+100
			demoted.observeDisconnect(leader.address)
			s.processOutput(demoted)
			s.runFor(time.Second)
			s.isolateNode(demoted)
			s.releaseLinks(leader, forgetful)
			s.releaseLinks(forgetful, leader)
			s.rollBackNode(forgetful, length)
			s.runFor(5 * time.Second)
			s.healAndVerify()
		})
	}
	require.NoError(t, runScenario("", false))
	require.NoError(t, runScenario("", true))
	require.ErrorContains(t, runScenario(bugPreviousVotersIgnored, false), "was committed")
}

// defaultDemotionTicks is the default of --rebuild-delay.
const defaultDemotionTicks = int64(time.Minute / timing.TickInterval)

func (s *simulator) cutPair(first, second *simulatedNode) {
	s.dropLinks(first, second)
	s.dropLinks(second, first)
}

func TestLeaderLosesLinkAndDies(t *testing.T) {
	runScenario := func(bug plantedBug) error {
		return catchViolation(func() {
			s, leader, followers := startDemotingGroup(1, 3, bug)
			s.cutPair(leader, followers[0])
			s.stoppingName = leader.name
			s.runFor(10 * time.Second)
			s.commitEntry()
			s.stopNode(leader, true)
			s.commitEntry()
		})
	}
	require.NoError(t, runScenario(""))
	require.ErrorContains(t, runScenario(bugLeaderDemotesAlone), "timeout: commit")
}

func TestPauseMovesToAnotherVoter(t *testing.T) {
	s, _, followers := startDemotingGroup(1, 3, "")
	s.demotionTicks = defaultDemotionTicks
	followers[0].pausedUntil = s.now + 55*time.Second
	s.runFor(55*time.Second - 100*time.Millisecond)
	s.stopNode(followers[1], true)
	s.commitEntry()
	require.False(t, s.hasDemoted)
	s.runFor(59 * time.Second)
	require.False(t, s.hasDemoted)
	s.awaitVoterCount(2)
}

// A member that sends but does not receive answers no probe, so a restart would wait for it.
func TestMemberThatReceivesNothingIsDemoted(t *testing.T) {
	s, leader, followers := startDemotingGroup(1, 3, "")
	s.dropLinks(leader, followers[0])
	s.dropLinks(followers[1], followers[0])
	s.awaitVoterCount(2)
	s.rollBackNode(followers[1], 0)
	s.commitEntry()
}

func TestPlannedStopDemotesOnlyIfItNeedsTo(t *testing.T) {
	for _, test := range []struct{ voterCount, lostCount, expectedVoterCount int }{{3, 1, 2}, {5, 1, 5}, {5, 2, 4}} {
		s, _, followers := startDemotingGroup(1, test.voterCount, "")
		s.demotionTicks = defaultDemotionTicks
		for _, lost := range followers[:test.lostCount] {
			s.stopNode(lost, true)
		}
		s.stoppingName = followers[0].config.Name
		s.runFor(10 * time.Second)
		require.False(t, s.hasDemoted, "the request of the lost member is obsolete")
		stopping := followers[test.lostCount]
		s.stoppingName = stopping.name
		s.runFor(time.Second)
		require.Len(t, getVoters(s.findLeader().getMembership()), test.expectedVoterCount)
		s.rollBackNode(stopping, 0)
		s.requireProgress("recovery", func() bool { return s.areReady(stopping) })
	}
}
