package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

// policyCluster runs the leaderPolicy of three processes for one partition, whose first member is "a".
type policyCluster struct {
	partition uint32
	// obstacles has the reasons of the blocked moves.
	obstacles []string
	now       time.Time
	leader    string
	reports   map[string]*clusterpb.Report
	policies  map[string]*leaderPolicy
}

const fastDelay, slowDelay = time.Millisecond, 50 * time.Millisecond

var policyMembers = []string{"a", "b", "c"}

func newPolicyCluster(partition uint32) *policyCluster {
	c := &policyCluster{
		partition: partition, now: time.Now(), leader: "a",
		reports: map[string]*clusterpb.Report{}, policies: map[string]*leaderPolicy{},
	}
	for _, name := range policyMembers {
		c.policies[name] = newLeaderPolicy(partition, c.now)
		c.setDelay(name, fastDelay)
	}
	return c
}

func (c *policyCluster) setDelay(name string, delay time.Duration) {
	c.reports[name] = &clusterpb.Report{
		Name: name, Readiness: clusterpb.Readiness_READINESS_READY, Delay: delay.Microseconds(),
	}
}

// runFor calls beforeTick, which may be nil, before each tick, and returns the number of transfers.
func (c *policyCluster) runFor(duration time.Duration, beforeTick func()) (transferCount int) {
	group := &clusterpb.Partition{Placement: &clusterpb.Placement{Members: policyMembers}}
	layout := &clusterpb.Topology{Partitions: []*clusterpb.Partition{group, group}}
	for end := c.now.Add(duration); c.now.Before(end); c.now = c.now.Add(membership.TickInterval) {
		if beforeTick != nil {
			beforeTick()
		}
		leader := c.leader
		for name, policy := range c.policies {
			view := &membership.View{
				Topology: layout, Local: c.reports[name], Reports: c.reports,
				Leaders: slices.Repeat([]membership.Leader{{Name: leader, IsLocal: leader == name}}, 2),
			}
			if decision := policy.selectSuccessor(view, true, c.now); decision.Successor != "" {
				c.leader = decision.Successor
				transferCount++
			} else if decision.Reason != "" {
				c.obstacles = append(c.obstacles, decision.Reason)
			}
		}
	}
	return transferCount
}

func TestLeadershipLeavesSlowProcessAndReturnsAfterItsFault(t *testing.T) {
	c := newPolicyCluster(1)
	c.setDelay("a", slowDelay)
	c.setDelay("b", 2*fastDelay)
	require.Equal(t, 1, c.runFor(time.Minute, nil))
	require.Equal(t, "c", c.leader)
	c.setDelay("a", fastDelay)
	require.Equal(t, 1, c.runFor(time.Minute, nil))
	require.Equal(t, "a", c.leader)
}

func TestLeadershipStaysWithoutClearlyFasterMember(t *testing.T) {
	c := newPolicyCluster(1)
	c.setDelay("a", slowDelay)
	c.setDelay("b", 30*time.Millisecond)
	c.setDelay("c", 0)
	require.Zero(t, c.runFor(time.Minute, nil))
}

func TestLeadershipStaysIfOnlySomeRoundTripsOfAMemberAreFaster(t *testing.T) {
	c := newPolicyCluster(0)
	c.setDelay("a", slowDelay)
	c.reports["b"].MedianDelay, c.reports["c"].MedianDelay = slowDelay.Microseconds(), slowDelay.Microseconds()
	require.Zero(t, c.runFor(time.Minute, nil))
}

func TestPenaltyMovesNoLeadership(t *testing.T) {
	c := newPolicyCluster(0)
	c.reports["a"].Penalty = health.MaxPenalty
	require.Zero(t, c.runFor(time.Minute, nil))
}

// Neither elections nor earlier moves may delay the move after a fault.
func TestLeadershipLeavesEachSlowProcessInTurn(t *testing.T) {
	c := newPolicyCluster(0)
	for round := range 20 {
		if round%4 == 0 {
			c.leader = policyMembers[round%len(policyMembers)]
		}
		slow := c.leader
		c.setDelay(slow, slowDelay)
		require.Equal(t, 1, c.runFor(5*time.Second, nil), "round %d", round)
		c.setDelay(slow, fastDelay)
	}
}

func TestMovesEndIfEveryLeaderBecomesSlow(t *testing.T) {
	for partition := range uint32(2) {
		c := newPolicyCluster(partition)
		previous := c.leader
		transferCount := c.runFor(10*time.Minute, func() {
			for _, name := range policyMembers {
				c.setDelay(name, fastDelay)
			}
			c.setDelay(previous, slowDelay)
			previous = c.leader
		})
		require.LessOrEqual(t, transferCount, len(policyMembers))
		require.Len(t, c.obstacles, 1)
		require.Contains(t, c.obstacles[0], "a move would not help")

		c.setDelay(c.leader, fastDelay)
		c.runFor(time.Minute, nil)
		c.setDelay(c.leader, slowDelay)
		require.Equal(t, 1, c.runFor(5*time.Second, nil), "a fault after the end of the load")
	}
}

func TestBlockedMoveIsReportedAndResumes(t *testing.T) {
	c := newPolicyCluster(0)
	c.setDelay("a", slowDelay)
	c.reports["b"].Readiness, c.reports["c"].IsStopRequested = clusterpb.Readiness_READINESS_UNREADY, true
	require.Zero(t, c.runFor(time.Minute, nil))
	require.Equal(t, []string{"the delay of a is 50ms, and that of b is 1ms, but that store is not ready"}, c.obstacles)
	c.setDelay("b", fastDelay)
	require.Equal(t, 1, c.runFor(membership.TickInterval, nil))
}

// setCPUShares sets both shares of each member.
func (c *policyCluster) setCPUShares(shares ...uint32) {
	for index, name := range policyMembers {
		c.reports[name].CpuShare, c.reports[name].SustainedCpuShare = shares[index], shares[index]
	}
}

func TestLeadershipFollowsCPUShare(t *testing.T) {
	for name, test := range map[string]struct {
		shares   []uint32
		expected string
	}{
		"throttled":         {[]uint32{30, 70, 100}, "c"},
		"all are throttled": {[]uint32{30, 35, 33}, "a"},
		"small difference":  {[]uint32{85, 100, 100}, "a"},
		"previous release":  {[]uint32{30, 0, 0}, "a"},
	} {
		c := newPolicyCluster(0)
		c.setCPUShares(test.shares...)
		c.runFor(3*time.Second, nil)
		require.Equal(t, test.expected, c.leader, name)
		require.Zero(t, c.runFor(time.Hour, nil), name)
	}
}

func TestStealTimeMovesTheLeadershipOnlyIfItDelaysTheLeader(t *testing.T) {
	for name, test := range map[string]struct {
		share       uint32
		medianDelay time.Duration
		expected    string
	}{
		"steal time and delay":        {45, slowDelay, "b"},
		"steal time alone":            {45, 2 * fastDelay, "a"},
		"overload with uneven shares": {61, slowDelay, "a"},
	} {
		c := newPolicyCluster(0)
		c.setCPUShares(100, 100, 100)
		c.reports["a"].SustainedCpuShare, c.reports["a"].MedianDelay = test.share, test.medianDelay.Microseconds()
		c.reports["b"].SustainedCpuShare, c.reports["c"].SustainedCpuShare = 88, 40
		c.runFor(3*time.Second, nil)
		require.Equal(t, test.expected, c.leader, name)
		require.Zero(t, c.runFor(time.Hour, nil), name)
	}
}

func TestLeadershipDoesNotAlternateBetweenThrottledAndDelayedProcesses(t *testing.T) {
	c := newPolicyCluster(0)
	c.setDelay("b", slowDelay)
	c.setDelay("c", slowDelay)
	c.setCPUShares(30, 100, 100)
	require.Zero(t, c.runFor(time.Minute, nil))
	c.leader = "b"
	require.Zero(t, c.runFor(time.Minute, nil))
}

// The best machine changes every 10 s, which without a backoff would cause 360 moves.
func TestMovesBecomeRareIfTheBestCPUShareKeepsMoving(t *testing.T) {
	c, transferCount := newPolicyCluster(0), 0
	for round := range 360 {
		c.setCPUShares(50, 50, 50)
		for _, report := range c.reports {
			report.MedianDelay = slowDelay.Microseconds()
		}
		best := c.reports[policyMembers[round%len(policyMembers)]]
		best.SustainedCpuShare, best.MedianDelay = 100, 0
		transferCount += c.runFor(10*time.Second, nil)
	}
	require.Positive(t, transferCount)
	require.LessOrEqual(t, transferCount, 30)

	c.setCPUShares(100, 100, 100)
	c.reports[c.leader].CpuShare = 30
	require.Equal(t, 1, c.runFor(3*time.Second, nil), "a throttled leader must not wait for the backoff")
}

func TestThrottledLeaderPrefersTheStoreOfTheStandby(t *testing.T) {
	for standbyShare, expected := range map[uint32]string{90: "c", 55: "b"} {
		c := newPolicyCluster(0)
		c.setDelay("c", 2*fastDelay)
		c.setCPUShares(30, 100, standbyShare)
		c.reports["a"].State = &pb.State{Standby: &pb.Slot{Candidate: &pb.Candidate{Name: "c"}}}
		require.Equal(t, 1, c.runFor(time.Minute, nil))
		require.Equal(t, expected, c.leader)
	}
}

func TestQueuesAtTheFollowersDoNotKeepAThrottledLeader(t *testing.T) {
	c := newPolicyCluster(0)
	c.setCPUShares(30, 100, 100)
	c.reports["b"].MedianDelay, c.reports["c"].MedianDelay = slowDelay.Microseconds(), slowDelay.Microseconds()
	require.Equal(t, 1, c.runFor(3*time.Second, nil))
	require.Zero(t, c.runFor(time.Minute, nil))
}
