package topology_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

func (m *model) applyChange(added []*clusterpb.Process, request *clusterpb.ChangeRequest) {
	require.NoError(m.t, topology.PlanChange(m.layout, added, request, topologytest.IsAlwaysLive))
	topology.MarkBalancing(m.layout, added, request)
}

func (m *model) isBalancing() bool {
	return slices.ContainsFunc(m.layout.Processes, (*clusterpb.Process).GetIsBalancing)
}

// runUntilBalanced returns the least bytes of a process, as a part of the mean.
func (m *model) runUntilBalanced(runRound func()) (leastShare float64) {
	require.True(m.t, m.isBalancing())
	firstRound := m.round
	for m.isBalancing() {
		require.Less(m.t, m.round-firstRound, 3000)
		runRound()
	}
	var sizes []float64
	var total float64
	for _, process := range m.layout.Processes {
		var size float64
		for _, extent := range m.copies[process.Name] {
			size += m.getBytes(extent)
		}
		sizes, total = append(sizes, size), total+size
	}
	leastShare = slices.Min(sizes) * float64(len(sizes)) / max(total, 1)
	m.t.Logf("balanced in %d rounds, least share %.2f", m.round-firstRound, leastShare)
	return leastShare
}

func TestBalancingEndsOnceAddedProcessesHaveTheirShare(t *testing.T) {
	t.Parallel()
	for _, counts := range [][2]int{{3, 1}, {6, 6}} {
		for _, hotShare := range []float64{-1, 0, 0.3} {
			m := newModel(t, counts[0], 0)
			m.loadSequentially(8e9, 4, 100)
			runRound := func() { m.runTrades(1, hotShare) }
			if hotShare < 0 {
				runRound = func() { m.runRound() }
			}
			m.runTrades(20, 0)
			m.applyChange(topologytest.NewProcesses(counts[0], counts[1]), &clusterpb.ChangeRequest{})
			require.Greater(t, m.runUntilBalanced(runRound), 0.7, "%d stores, hot share %v", counts, hotShare)
		}
	}
}

func TestBalancingFollowsTheSwitchToAutomaticPlacement(t *testing.T) {
	t.Parallel()
	m := newModel(t, 3, 0)
	m.loadSequentially(8e9, 4, 100)
	m.applyChange(topologytest.NewProcesses(3, 3), &clusterpb.ChangeRequest{IsManual: new(true)})
	require.False(t, m.isBalancing())
	m.applyChange(nil, &clusterpb.ChangeRequest{IsManual: new(false)})
	require.Greater(t, m.runUntilBalanced(func() { m.runRound() }), 0.7)
}

func TestBalancingOfEmptyClusterAwaitsOnlyTheAddedProcess(t *testing.T) {
	t.Parallel()
	m := newModel(t, 4, 0)
	added := topologytest.NewProcesses(4, 2)
	m.applyChange(added, &clusterpb.ChangeRequest{})
	m.lost[added[0].Name] = true
	for range 100 {
		m.runRound()
	}
	require.Contains(t, topology.ComputeBalancing(&clusterpb.Description{Topology: m.layout}).Pending[0], "is unreachable")
	m.applyChange(nil, &clusterpb.ChangeRequest{RemoveNames: []string{added[0].Name}})
	for range 5 {
		m.runRound()
	}
	require.False(t, m.isBalancing())
}
