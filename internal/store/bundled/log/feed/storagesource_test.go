package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

// logRoles is what a store knows of the replicas of the commit log, which are ready.
type logRoles struct {
	view  *membership.View
	state *pb.State
}

func newLogRoles(names ...string) *logRoles {
	roles := &logRoles{view: newView("store", names...)}
	for _, report := range roles.view.Reports {
		report.Readiness = clusterpb.Readiness_READINESS_READY
	}
	return roles
}

func (r *logRoles) setRoles(leader, holder, standby string) {
	r.view.Leaders = []membership.Leader{{Peer: r.view.Peers[leader]}}
	r.state = &pb.State{
		Holder:  &pb.Slot{Candidate: &pb.Candidate{Address: holder}},
		Standby: &pb.Slot{Candidate: &pb.Candidate{Address: standby}},
	}
}

// listSources returns the order of source for the replicas with names.
func (r *logRoles) listSources(source *storageSource, names ...string) (ordered []string) {
	var replicas []*membership.Peer
	for _, name := range names {
		replicas = append(replicas, r.view.Peers[name])
	}
	for _, replica := range source.orderSources(r.view, r.state, replicas) {
		ordered = append(ordered, replica.GetName())
	}
	return ordered
}

// measureMoveDelay reviews source at each planInterval, and returns the time until it prefers expected.
func (r *logRoles) measureMoveDelay(t *testing.T, source *storageSource, expected string) time.Duration {
	start := time.Now()
	for r.listSources(source, "a", "b", "c")[0] == source.current.GetName() && time.Since(start) < time.Minute {
		time.Sleep(planInterval)
	}
	require.Equal(t, expected, r.listSources(source, "a", "b", "c")[0])
	source.setCurrent(r.view.Peers[expected])
	return time.Since(start)
}

func TestStorageReadsFromTheLeastBusyReplica(t *testing.T) {
	roles := newLogRoles("leader", "standby", "a", "b")
	roles.setRoles("leader", "leader", "standby")
	reports := roles.view.Reports
	listSources := func() []string { return roles.listSources(&storageSource{}, "leader", "standby", "b", "a") }
	require.Equal(t, []string{"a", "b", "standby", "leader"}, listSources())
	roles.view.Rank = 1
	reports["b"].Penalty, reports["b"].Delay = health.MaxPenalty, (5 * time.Millisecond).Microseconds()
	require.Equal(t, []string{"b", "a", "standby", "leader"}, listSources())
	reports["b"].Delay = (50 * time.Millisecond).Microseconds()
	require.Equal(t, []string{"a", "standby", "leader", "b"}, listSources())
	reports["a"].SustainedCpuShare, reports["leader"].SustainedCpuShare = 48, 95
	require.Equal(t, []string{"standby", "a", "leader", "b"}, listSources(), "a lacks CPU time")
	roles.setRoles("leader", "standby", "")
	require.Equal(t, "a", listSources()[0], "the standby has taken the lease, and does not lead yet")
	require.Empty(t, roles.listSources(&storageSource{}))
}

func TestStorageKeepsItsSourceThroughAChangeOfLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roles := newLogRoles("a", "b", "c")
		source := &storageSource{current: roles.view.Peers["c"]}
		roles.setRoles("a", "a", "b")
		require.Equal(t, []string{"c", "a"}, roles.listSources(source, "a"), "only the paused leader seems current")
		time.Sleep(moveDelay / 2)
		roles.setRoles("b", "b", "c")
		require.Equal(t, []string{"c", "b"}, roles.listSources(source, "b", "c"))

		roles.view.Reports["a"].Readiness = clusterpb.Readiness_READINESS_UNREADY
		require.Equal(t, time.Minute, roles.measureMoveDelay(t, source, "c"), "the former leader is catching up")
		roles.view.Reports["a"].Readiness = clusterpb.Readiness_READINESS_READY
		require.Equal(t, moveDelay, roles.measureMoveDelay(t, source, "a"))
	})
}

func TestStorageLeavesALeaderSoonAndAStoppingReplicaAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roles := newLogRoles("a", "b", "c")
		source := &storageSource{current: roles.view.Peers["a"]}
		roles.setRoles("a", "a", "b")
		require.Equal(t, leaderMoveDelay, roles.measureMoveDelay(t, source, "c"))
		roles.view.Reports["c"].IsStopRequested = true
		require.Equal(t, []string{"b", "a"}, roles.listSources(source, "a", "b"))
	})
}
