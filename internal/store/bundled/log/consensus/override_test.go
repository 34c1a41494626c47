package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
)

// forceRecovery does what Log.ForceRecovery does on each of nodes. The group must commit for good once the first
// call has returned.
func (s *simulator) forceRecovery(nodes ...*simulatedNode) {
	calls := make([]override, len(nodes))
	for deadline, doneCount := s.now+15*time.Second, 0; doneCount < len(nodes); s.runFor(timing.PollInterval) {
		if s.now > deadline {
			s.failf("timeout: %d of %d forced recoveries have ended", doneCount, len(nodes))
		}
		doneCount = 0
		for index, node := range nodes {
			if calls[index].step(node.replica) == nil {
				doneCount++
			}
			s.processOutput(node)
		}
		if doneCount > 0 {
			s.runFor(2 * time.Second)
			s.commitEntry()
		}
	}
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
		s.forceRecovery(running...)
		s.healAndVerify()
	}
}

// A voter is lost at each step of the demotion or the promotion of another, and any of the others restart.
func TestForcedRecoveryDuringChangeOfVoters(t *testing.T) {
	pendingCount := 0
	for seed := range uint64(256) {
		voterCount, isPromotion := 3+2*int(seed%2), seed%4 >= 2
		s, leader, followers := startDemotingGroup(seed, voterCount, "")
		s.hasPairCommit = seed%8 >= 4
		returning := followers[0]
		s.isolateNode(returning)
		reconnect := func() {
			for _, node := range s.nodes {
				s.releaseLinks(returning, node)
				s.releaseLinks(node, returning)
			}
		}
		if isPromotion {
			s.awaitVoterCount(voterCount - 1)
			reconnect()
		}
		s.requireProgress("change of the voters", func() bool { return hasPendingMembership(leader) })
		s.runFor(s.drawDuration(6 * time.Millisecond))
		others := append(slices.Clone(followers[1:]), leader)
		s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		for _, lost := range others[voterCount/2:] {
			s.stopNode(lost, true)
		}
		running := append(others[:voterCount/2], returning)
		if slices.ContainsFunc(running, hasPendingMembership) {
			pendingCount++
		}
		for _, node := range running {
			if s.random.IntN(3) == 0 {
				s.stopNode(node, true)
				s.startNode(node)
			}
		}
		reconnect()
		s.runFor(s.drawDuration(2 * time.Second))
		require.NoError(t, catchViolation(func() {
			s.forceRecovery(running...)
			s.healAndVerify()
		}), "seed %d", seed)
	}
	require.Greater(t, pendingCount, 64)
}

func TestForcedRecoveryDoesNotSucceedWithoutQuorum(t *testing.T) {
	s, leader, followers := startDemotingGroup(1, 3, "")
	s.stopNode(followers[0], true)
	s.stopNode(followers[1], true)
	require.ErrorContains(t, catchViolation(func() { s.forceRecovery(leader) }), "0 of 1 forced recoveries")
	require.True(t, leader.getStatus().LacksQuorum)
}
