package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

func newSlot(priority uint32, latency time.Duration) *pb.Slot {
	return &pb.Slot{Candidate: &pb.Candidate{Priority: priority}, Ready: true, Latency: latency.Microseconds()}
}

func newMachineWithSlots(holder, standby *pb.Slot) *Machine {
	return &Machine{
		config: Config{Candidate: holder.Candidate, Penalty: &Penalty{}}, phase: PhaseHolding,
		lease: lease{state: &pb.State{Holder: holder, Standby: standby, ClusterVersion: wire.ClusterVersion4}},
	}
}

// isHandoffDueWithin advances the time of m until it would hand over.
func isHandoffDueWithin(m *Machine, duration time.Duration) bool {
	for end := m.now.Monotonic + duration; m.now.Monotonic < end; m.now.Monotonic += probeInterval {
		if m.isHandoffDue() || m.isSlowHandoffDue() {
			return true
		}
	}
	return false
}

func TestHandoffFollowsLatencyBeforePriority(t *testing.T) {
	const fast, slow = 3 * time.Millisecond, 50 * time.Millisecond
	embedded := newSlot(1, slow)
	embedded.Candidate.Placement = pb.Candidate_PLACEMENT_LOG_LEADER
	for name, test := range map[string]struct {
		holder, standby *pb.Slot
		isDue           bool
	}{
		"slow preferred holder":     {newSlot(2, slow), newSlot(1, fast), true},
		"fast preferred standby":    {newSlot(1, fast), newSlot(2, 2*fast), true},
		"slow preferred standby":    {newSlot(1, fast), newSlot(2, slow), false},
		"both slow":                 {newSlot(1, slow+fast), newSlot(1, slow), false},
		"standby without a latency": {newSlot(1, slow), newSlot(1, 0), false},
		"no standby":                {newSlot(1, slow), nil, false},
		"holder in a store":         {embedded, newSlot(1, fast), false},
	} {
		require.Equal(t, test.isDue,
			isHandoffDueWithin(newMachineWithSlots(test.holder, test.standby), time.Minute), name)
	}
	require.False(t, isHandoffDueWithin(newMachineWithSlots(newSlot(1, slow), newSlot(1, fast)), slowHandoffDelay))
}

func TestPenaltyOfSlowHolderDoublesWithEachHandoff(t *testing.T) {
	m := newMachineWithSlots(newSlot(2, 50*time.Millisecond), newSlot(1, time.Millisecond))
	for _, expected := range []int{minPenaltyRenewals, 2 * minPenaltyRenewals} {
		require.True(t, isHandoffDueWithin(m, time.Minute))
		m.phase, m.renewalStart = PhaseStandby, m.now.Monotonic
		actual := 0
		for ; m.getReportedLatency() == maxLatencySample.Microseconds(); actual++ {
			m.observeRenewalLatency(0)
		}
		require.Equal(t, expected, actual)
	}
}

// The new leader's candidate can displace the standby before that has acted on the election.
func TestNewStandbySeesThatTheHolderWasDeposed(t *testing.T) {
	for leader, isDeposed := range map[string]bool{"other": true, "holder": false} {
		holder := &pb.Candidate{Address: "holder", Placement: pb.Candidate_PLACEMENT_LOG_LEADER}
		m := newMachineWithSlots(&pb.Slot{Candidate: holder, Renewal: 7}, nil)
		m.observeLogLeader(&pb.View{LeaderAddresses: []string{leader}})
		require.Equal(t, isDeposed, m.isHolderDeposed(), "leader %s", leader)
	}
}

func TestHolderIsDeposedWithTheLeadershipOfItsProcess(t *testing.T) {
	for name, test := range map[string]struct {
		leaders   []string
		isDeposed bool
	}{
		"replaced":            {[]string{"holder", "", "other"}, true},
		"elected again":       {[]string{"holder", "", "holder"}, false},
		"never the leader":    {[]string{"third", "other"}, false},
		"first view is stale": {[]string{"other", "holder"}, false},
	} {
		m := newMachineWithSlots(&pb.Slot{Candidate: &pb.Candidate{Address: "holder"}, Renewal: 7}, nil)
		for _, leader := range test.leaders {
			m.observeLogLeader(&pb.View{LeaderAddresses: []string{leader}})
		}
		require.Equal(t, test.isDeposed, m.isHolderDeposed(), name)
		m.state.Holder.Renewal++
		require.False(t, m.isHolderDeposed(), name)
	}
}
