package barrier

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

// newRelayView returns the view of a host's relay. The first of names leads.
func newRelayView(names ...string) *membership.View {
	return &membership.View{
		Local: &clusterpb.Report{}, Leaders: []membership.Leader{{Name: names[0]}},
		Topology: &clusterpb.Topology{
			ReplicaCount: uint32(len(names)),
			Partitions:   []*clusterpb.Partition{{Placement: &clusterpb.Placement{Members: names}}},
		},
	}
}

// countLeaderRounds returns how many of roundCount fresh rounds of a busy relay ask the leader. The followers alone take
// followerDuration, or never answer if that is zero, and a majority with the leader takes leaderDuration.
func (s *replicaSelector) countLeaderRounds(roundCount int, followerDuration, leaderDuration time.Duration) (count int) {
	view := newRelayView("a", "b", "c")
	for range roundCount {
		selected, duration := s.selectReplicas(view, true, true), cmp.Or(followerDuration, time.Hour)
		switch {
		case !selected.omitsLeader:
			count++
			s.observeRound(min(duration, leaderDuration))
			if followerDuration != 0 {
				s.observeFollowers(duration, max(duration-leaderDuration, 0), true)
			}
		case duration > selected.timeout:
			s.observeFollowerFailure()
			s.observeRound(selected.timeout + leaderDuration)
		default:
			s.observeRound(duration)
			s.observeFollowers(duration, 0, false)
		}
	}
	return count
}

func TestBusyRelayAsksLeaderOnlyWhileThatSavesTime(t *testing.T) {
	const roundCount, fast, slow = 10 * leaderSampleCount, 4 * time.Millisecond, 50 * time.Millisecond
	var selector replicaSelector
	view := newRelayView("a", "b", "c")
	require.Len(t, selector.selectReplicas(view, false, true).names, 3, "before any follower has confirmed a round")
	require.Equal(t, 11, selector.countLeaderRounds(roundCount, fast, 2*fast))
	require.Len(t, selector.selectReplicas(view, true, false).names, 3, "a relay that is not busy")
	require.Equal(t, []string{"b", "c"}, selector.selectReplicas(view, false, false).names)
	for _, followerDuration := range []time.Duration{slow, 0} {
		require.GreaterOrEqual(t, selector.countLeaderRounds(roundCount, followerDuration, 2*fast), roundCount-5)
		require.Len(t, selector.selectReplicas(view, false, true).names, 3)
		selector.countLeaderRounds(roundCount, fast, 2*fast)
		require.Equal(t, 10, selector.countLeaderRounds(roundCount, fast, 2*fast))
	}
	// In an overload all replicas are slow, and a round is not repeated.
	selector.countLeaderRounds(roundCount, slow, slow)
	require.Equal(t, 10, selector.countLeaderRounds(roundCount, slow, slow))
	require.Greater(t, selector.selectReplicas(view, true, true).timeout, slow)
}

func TestFiveReplicasRelyOnTheLeader(t *testing.T) {
	var selector replicaSelector
	names := []string{"a", "b", "c", "d", "e"}
	require.Equal(t, selection{mode: consensus.ReadConfirmedByLeader, names: names, timeout: probeTimeout},
		selector.selectReplicas(newRelayView(names...), true, true))
	require.Equal(t, selection{mode: consensus.ReadUnconfirmed, names: names[:1], timeout: probeTimeout},
		selector.selectReplicas(newRelayView(names...), false, true))
}
