package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
)

func newSlot(priority uint32, latency time.Duration) *pb.Slot {
	candidate := &pb.Candidate{Name: "node", Priority: priority}
	return &pb.Slot{Candidate: candidate, Ready: true, Latency: latency.Microseconds()}
}

// phaseIgnorer is the Environment of a Machine that makes no request.
type phaseIgnorer struct{ Environment }

func (phaseIgnorer) ReportPhase(Phase, uint64, error) {}

func newMachineWithSlots(holder, standby *pb.Slot) *Machine {
	return &Machine{
		config: Config{Candidate: holder.Candidate, Handover: &health.Handover{}}, phase: PhaseHolding,
		environment: phaseIgnorer{},
		lease:       lease{state: &pb.State{Holder: holder, Standby: standby}},
	}
}

// isHandoffDueWithin advances the time of m until it would hand over.
func isHandoffDueWithin(m *Machine, duration time.Duration) bool {
	for end := m.now.Monotonic + duration; m.now.Monotonic < end; m.now.Monotonic += timing.CommitHeartbeatInterval {
		if m.handOffIfSlow(); m.isHandoffDue() || m.phase == PhaseFinishing {
			return true
		}
	}
	return false
}

func TestHandoffFollowsLatencyBeforePriority(t *testing.T) {
	const fast, slow = 3 * time.Millisecond, 50 * time.Millisecond
	newStoreSlot := func(placement pb.Candidate_Placement, delay time.Duration) *pb.Slot {
		slot := newSlot(1, delay)
		slot.Candidate.Placement = placement
		return slot
	}
	const leader, replica = pb.Candidate_PLACEMENT_LOG_LEADER, pb.Candidate_PLACEMENT_LOG_REPLICA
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
		"holder in the leader":      {newStoreSlot(leader, slow), newSlot(1, fast), false},
		"holder in a follower":      {newStoreSlot(replica, slow), newSlot(1, fast), true},
		"standby in the leader":     {newSlot(1, fast), newStoreSlot(leader, slow), true},
		"standby in a backoff":      {newSlot(1, 2*slow), newStoreSlot(leader, health.BackoffDelay), false},
	} {
		require.Equal(t, test.isDue,
			isHandoffDueWithin(newMachineWithSlots(test.holder, test.standby), time.Minute), name)
	}
	require.False(t, isHandoffDueWithin(newMachineWithSlots(newSlot(1, slow), newSlot(1, fast)), 2*time.Second))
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

func TestFormerLeaderDeposesNobodyByItsStaleView(t *testing.T) {
	holder := &pb.Candidate{Address: "holder", Placement: pb.Candidate_PLACEMENT_LOG_LEADER}
	m := newMachineWithSlots(&pb.Slot{Candidate: holder, Renewal: 7}, nil)
	m.observeLogLeader(&pb.View{LeaderAddresses: []string{"former leader"}})
	m.observeLogLeader(&pb.View{LeaderAddresses: []string{"holder"}})
	require.False(t, m.isHolderDeposed())
}
