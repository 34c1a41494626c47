package admin

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

const testRebuildDelay = time.Minute

// statelessCluster is a Cluster without a committed state.
type statelessCluster struct{ Cluster }

func (statelessCluster) GetState() *pb.State { return nil }

// leaderFixture is the controller of store "a". Stores "a", "b" and "c" have all copies, and "d" is a spare.
type leaderFixture struct {
	t      *testing.T
	leader *leaderState
	view   *membership.View
}

func newLeaderFixture(t *testing.T) *leaderFixture {
	view := &membership.View{Reports: map[string]*clusterpb.Report{}, LastReports: map[string]*clusterpb.Report{}}
	var processes []*clusterpb.Process
	for _, name := range []string{"a", "b", "c", "d"} {
		processes = append(processes, &clusterpb.Process{Name: name, Address: name})
		report := &clusterpb.Report{Name: name, TopologyVersion: 1}
		view.Reports[name], view.LastReports[name] = report, report
	}
	layout, err := topology.PlanCluster("cluster", processes, &clusterpb.InitRequest{PartitionCount: 1, IsManual: true})
	require.NoError(t, err)
	view.Topology, view.Local = layout, view.Reports["a"]
	controller := NewController(ControllerConfig{
		Cluster: statelessCluster{}, RebuildDelay: testRebuildDelay,
		TakeProposalDuration: func() time.Duration { return 0 },
	})
	return &leaderFixture{t: t, leader: controller.newLeaderState(&sync.WaitGroup{}), view: view}
}

// requireMembers runs one pass of the controller after delay, and checks the members of each planned placement.
func (f *leaderFixture) requireMembers(delay time.Duration, expectedNames ...string) {
	f.t.Helper()
	time.Sleep(delay)
	for _, placement := range topology.GetPlacements(f.leader.planTopology(f.t.Context(), f.view)) {
		require.Equal(f.t, expectedNames, placement.Members)
	}
}

func TestPauseOfTheControllerStartsNoRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLeaderFixture(t)
		f.requireMembers(0, "a", "b", "c")
		// After the pause, the report of "d" is read before that of "b".
		delete(f.view.Reports, "b")
		f.requireMembers(2*testRebuildDelay, "a", "b", "c")
		f.view.Lost = []string{"b"}
		f.requireMembers(testRebuildDelay, "a", "d", "c")
	})
}

func TestNewLeaderWaitsForTheRebuildDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLeaderFixture(t)
		delete(f.view.Reports, "b")
		f.view.Lost = []string{"b"}
		f.requireMembers(0, "a", "b", "c")
		f.requireMembers(testRebuildDelay, "a", "b", "c")
		f.requireMembers(timing.HeartbeatInterval, "a", "d", "c")
	})
}

func TestBlockedCopiesAreReassignedDespiteMissedReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLeaderFixture(t)
		report := f.view.Reports["b"]
		report.IsDiskFull = true
		f.requireMembers(0, "a", "b", "c")
		delete(f.view.Reports, "b")
		f.requireMembers(testRebuildDelay/2, "a", "b", "c")
		f.view.Reports["b"] = report
		f.requireMembers(testRebuildDelay/2, "a", "b", "c")
		f.requireMembers(timing.HeartbeatInterval, "a", "d", "c")
	})
}
