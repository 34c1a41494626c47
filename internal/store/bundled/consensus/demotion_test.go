package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDemotingGroup is startGroup at a cluster version with demotion.
func startDemotingGroup(seed uint64, voterCount int, bug plantedBug) (*simulator, *simulatedNode, []*simulatedNode) {
	s, leader, followers := startGroup(seed, voterCount, bug)
	s.demotionTicks = defaultDemotionTicks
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
	s.runFor(defaultDemotionTicks * tickInterval * 2 / 3)
	require.NoError(t, leader.transferLeadership(""))
	s.processOutput(leader)
	s.runFor(defaultDemotionTicks * tickInterval / 2)
	require.Same(t, followers[1], s.findLeader())
	require.True(t, s.hasDemoted)
}

func TestNoDemotionBelowClusterVersion4(t *testing.T) {
	s, _, followers := startGroup(1, 3, "")
	s.stopNode(followers[0], true)
	s.runFor(10 * time.Second)
	require.False(t, s.hasDemoted)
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
			s.requireProgress("promotion", func() bool { return hasPendingMembership(survivor) })
			s.dropLinks(leader, survivor)
			s.awaitVoterCount(3)
			s.commitEntry()
			s.isolateNode(promoted)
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
		// With a pair commit, the survivor of some seeds has applied the promotion, which hides the planted bug.
		var violations error
		for seed := range uint64(8) {
			require.NoError(t, runScenario(seed, "", hasPairCommit), "seed %d", seed)
			violations = errors.Join(violations, runScenario(seed, bugPendingVotersIgnored, hasPairCommit))
		}
		require.ErrorContains(t, violations, "was committed")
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
			s.dropLinks(demoted, leader)
			s.requireProgress("demotion", func() bool { return hasPendingMembership(leader) })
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

// A voter is lost while another is demoted. The running members are a quorum only with that one.
func TestForcedRecoveryPromotesDemotedMember(t *testing.T) {
	for seed := range uint64(40) {
		voterCount := 3 + 2*int(seed%2)
		s, leader, followers := startDemotingGroup(seed, voterCount, "")
		s.stopNode(followers[0], true)
		s.awaitVoterCount(voterCount - 1)
		s.commitEntry()
		running := slices.Clone(followers[:voterCount/2+1])
		s.stopNode(leader, true)
		for _, node := range followers {
			if seed%4 >= 2 || !slices.Contains(running, node) {
				s.stopNode(node, true)
			}
		}
		for _, node := range running {
			if node.replica == nil {
				s.startNode(node)
			}
		}
		s.runFor(2 * time.Second)
		require.Nil(t, s.findLeader())
		// Each call of Log.ForceRecovery returns after its first success.
		for pending := slices.Clone(running); len(pending) > 0; s.runFor(adminPollInterval) {
			require.Less(t, s.now, time.Minute, "seed %d", seed)
			pending = slices.DeleteFunc(pending, func(node *simulatedNode) bool {
				defer s.processOutput(node)
				return node.stepForceRecovery() == nil
			})
		}
		s.commitEntry()
		s.healAndVerify()
	}
}
