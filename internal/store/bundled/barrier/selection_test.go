package barrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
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

func TestBusyRelayOmitsLeaderWhileFollowersAnswerInTime(t *testing.T) {
	const duration = 4 * time.Millisecond
	var selector replicaSelector
	view, leaderCount := newRelayView("a", "b", "c"), 0
	for range 10 * leaderSampleCount {
		leaderCount += len(selector.selectReplicas(view, true, true).names) - 2
		selector.observeRound(true, false, duration)
	}
	require.Equal(t, minFollowerStreak+9, leaderCount)
	selector.observeRound(true, false, duration)
	selected := selector.selectReplicas(view, true, true)
	require.Equal(t, []string{"b", "c"}, selected.names)
	require.InDelta(t, lateFactor*duration+lateMargin, selected.timeout, float64(time.Microsecond))
	require.Len(t, selector.selectReplicas(view, true, false).names, 3, "a relay that is not busy")
	require.Equal(t, []string{"b", "c"}, selector.selectReplicas(view, false, false).names)

	selector.observeRound(true, true, duration)
	require.Len(t, selector.selectReplicas(view, true, true).names, 3)
	require.Len(t, selector.selectReplicas(view, false, true).names, 3)
}

func TestFiveReplicasRelyOnTheLeader(t *testing.T) {
	var selector replicaSelector
	names := []string{"a", "b", "c", "d", "e"}
	require.Equal(t, selection{mode: consensus.ReadConfirmedByLeader, names: names},
		selector.selectReplicas(newRelayView(names...), true, true))
	require.Equal(t, selection{mode: consensus.ReadUnconfirmed, names: names[:1]},
		selector.selectReplicas(newRelayView(names...), false, true))
}
