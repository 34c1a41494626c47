package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

// policyCluster runs the leaderPolicy of three processes for partition 1, whose first member is "a".
type policyCluster struct {
	now      time.Time
	leader   string
	reports  map[string]*clusterpb.Report
	policies map[string]*leaderPolicy
}

var policyMembers = []string{"a", "b", "c"}

func newPolicyCluster() *policyCluster {
	c := &policyCluster{
		now: time.Now(), leader: "a", reports: map[string]*clusterpb.Report{}, policies: map[string]*leaderPolicy{},
	}
	for _, name := range policyMembers {
		c.policies[name] = newLeaderPolicy(1, c.now)
		c.setLatency(name, time.Millisecond, 0)
	}
	return c
}

func (c *policyCluster) setLatency(name string, latency time.Duration, penalty uint32) {
	c.reports[name] = &clusterpb.Report{
		Name: name, Readiness: clusterpb.Readiness_READINESS_READY, Latency: latency.Microseconds(), Penalty: penalty,
	}
}

// runFor calls beforeTick, which may be nil, before each tick, and returns the number of transfers.
func (c *policyCluster) runFor(duration time.Duration, beforeTick func()) (transferCount int) {
	layout := &clusterpb.Topology{
		Partitions: []*clusterpb.Partition{{}, {Placement: &clusterpb.Placement{Members: policyMembers}}},
	}
	for end := c.now.Add(duration); c.now.Before(end); c.now = c.now.Add(membership.TickInterval) {
		if beforeTick != nil {
			beforeTick()
		}
		leader := c.leader
		for name, policy := range c.policies {
			view := &membership.View{
				Topology: layout, Local: c.reports[name], Reports: c.reports,
				Leaders: []membership.Leader{{}, {Name: leader, IsLocal: leader == name}},
			}
			if successor := policy.selectSuccessor(view, c.now); successor != "" {
				c.leader = successor
				transferCount++
			}
		}
	}
	return transferCount
}

func TestLeadershipLeavesSlowProcessAndReturnsWithoutPenalty(t *testing.T) {
	c := newPolicyCluster()
	c.setLatency("a", 50*time.Millisecond, membership.MaxPenalty)
	c.setLatency("b", time.Millisecond, 10)
	require.Equal(t, 1, c.runFor(time.Minute, nil))
	require.Equal(t, "c", c.leader)
	c.setLatency("a", time.Millisecond, 1)
	require.Zero(t, c.runFor(time.Minute, nil))
	c.setLatency("a", time.Millisecond, 0)
	require.Equal(t, 1, c.runFor(time.Minute, nil))
	require.Equal(t, "a", c.leader)
}

func TestLeadershipStaysWithoutClearlyFasterMember(t *testing.T) {
	c := newPolicyCluster()
	c.setLatency("a", 50*time.Millisecond, membership.MaxPenalty)
	c.setLatency("b", 30*time.Millisecond, 0)
	c.setLatency("c", 0, 0)
	require.Zero(t, c.runFor(time.Minute, nil))
}

func TestMovesAreLimitedIfEveryLeaderBecomesSlow(t *testing.T) {
	c := newPolicyCluster()
	const intervalCount = 10
	previous := c.leader
	transferCount := c.runFor(intervalCount*slowMoveInterval, func() {
		for _, name := range policyMembers {
			c.setLatency(name, time.Millisecond, 1)
			if name == previous {
				c.setLatency(name, 50*time.Millisecond, membership.MaxPenalty)
			}
		}
		previous = c.leader
	})
	require.InDelta(t, slowMoveBurst+intervalCount, transferCount, 1)
}
