package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
)

func TestPreferredVoterSucceedsTheLeaderIfItCan(t *testing.T) {
	for seed := range uint64(24) {
		s, leader, followers := startGroup(seed, 3, "")
		preferred, other := followers[seed%2], followers[1-seed%2]
		preferred.preferredName, other.preferredName = preferred.name, preferred.name
		s.proposeEntry(leader)
		s.runFor(100 * time.Millisecond)
		expected, limit := preferred, (leaderTimeoutTicks+2*staggerTicks)*timing.TickInterval
		if seed%3 == 0 {
			expected = other
			s.holdLinks(leader, preferred)
			s.proposeEntry(leader)
			s.runFor(2 * time.Millisecond)
		}
		if seed%4 < 2 {
			s.isolateNode(leader)
		} else {
			s.stopNode(leader, false)
		}
		start := s.now
		s.requireProgress("election", func() bool { return preferred.isLeader() || other.isLeader() })
		require.True(t, expected.isLeader(), "seed %d", seed)
		require.Less(t, s.now-start, limit, "seed %d", seed)
		s.healAndVerify()
	}
}
