package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/timing"
)

// requireLeaderSurvives runs fault on groups of three and five voters that are streaming appends.
func requireLeaderSurvives(t *testing.T, fault func(s *simulator, leader *simulatedNode, followers []*simulatedNode)) {
	for seed := range uint64(20) {
		s, leader, followers := startGroup(seed, 3+2*int(seed%2), "")
		for range 300 {
			s.proposeEntry(leader)
			s.runFor(5 * time.Millisecond)
		}
		term := leader.term
		fault(s, leader, followers)
		s.runFor(time.Second)
		require.True(t, leader.isLeader(), "seed %d", seed)
		require.Equal(t, term, leader.term, "seed %d", seed)
		s.healAndVerify()
	}
}

func TestLeaderSurvivesShortSilence(t *testing.T) {
	requireLeaderSurvives(t, func(s *simulator, leader *simulatedNode, _ []*simulatedNode) {
		leader.pausedUntil = s.now + 350*time.Millisecond
	})
}

// The links between the followers return first, so their pre-votes would precede the heartbeats.
func TestLeaderSurvivesStallOfAllLinks(t *testing.T) {
	for name, test := range map[string]struct{ stallDuration, leaderDelay time.Duration }{
		"long stall":        {1500 * time.Millisecond, 100 * time.Millisecond},
		"late leader links": {1200 * time.Millisecond, 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			requireLeaderSurvives(t, func(s *simulator, leader *simulatedNode, followers []*simulatedNode) {
				for _, node := range s.nodes {
					s.isolateNode(node)
				}
				s.runFor(test.stallDuration)
				for _, follower := range followers {
					s.releaseLinks(follower, s.nodes...)
				}
				s.runFor(test.leaderDelay)
				s.releaseLinks(leader, s.nodes...)
			})
		})
	}
}

func TestSilentLeaderIsReplacedAfterLeaderTimeout(t *testing.T) {
	for seed := range uint64(20) {
		s, leader, followers := startGroup(seed, 3, "")
		s.isolateNode(leader)
		s.runFor((leaderTimeoutTicks + heartbeatTicks) * timing.TickInterval)
		require.True(t, followers[0].isLeader() || followers[1].isLeader(), "seed %d", seed)
		s.healAndVerify()
	}
}

func TestTimeoutsAllowForSlowDisks(t *testing.T) {
	const syncTime = 240 * time.Millisecond
	requireLeaderSurvives(t, func(s *simulator, leader *simulatedNode, _ []*simulatedNode) {
		s.runFor(100 * time.Millisecond)
		for _, node := range s.nodes {
			node.stalledUntil = s.now + syncTime
		}
		s.proposeEntry(leader)
		s.runFor(syncTime + 10*time.Millisecond)
		leader.pausedUntil = s.now + 700*time.Millisecond
	})
}

// A leader that leaves its group requests such a transfer until another member leads.
func TestKnownIssueLeavingLeaderChoosesSuccessorWithoutQuorum(t *testing.T) {
	s, leader, followers := startGroup(1, 4, "")
	s.cutPair(followers[0], followers[1])
	s.cutPair(followers[0], followers[2])
	s.runFor(2 * time.Second)
	require.Same(t, leader, s.findLeader())
	require.NoError(t, leader.transferLeadership(""))
	successorID := leader.raft.BasicStatus().LeadTransferee
	var symptom error
	if successorID == followers[0].id {
		symptom = errors.New("the successor reaches only the leader, so it ends the term and cannot win")
	}
	knownissue.ExpectFailure(t, "successor-without-quorum", symptom)
}
