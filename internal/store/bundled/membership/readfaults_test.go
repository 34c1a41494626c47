package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// faultTracker is the tracker of process "a", which reaches "b" and "c".
type faultTracker struct {
	*Tracker
	now time.Time
}

func newFaultTracker(shardMembers ...string) *faultTracker {
	view := &View{
		Topology: &clusterpb.Topology{Shards: []*clusterpb.Shard{{Placement: &clusterpb.Placement{Members: shardMembers}}}},
		Reports:  map[string]*clusterpb.Report{},
	}
	for _, name := range []string{"a", "b", "c"} {
		view.Reports[name] = &clusterpb.Report{Name: name, Readiness: clusterpb.Readiness_READINESS_READY}
	}
	view.Local, view.QueueLeader = view.Reports["a"], Leader{Name: "c"}
	tracker := NewTracker(Config{Endpoint: &wire.Endpoint{Name: "a"}})
	tracker.view.Store(view)
	return &faultTracker{Tracker: tracker, now: time.Now()}
}

// runFor returns the last report.
func (f *faultTracker) runFor(duration, tableReadLatency time.Duration) (report *clusterpb.Report) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(TickInterval) {
		report = &clusterpb.Report{Name: "a", TableReadLatency: tableReadLatency.Microseconds()}
		f.AddLatencyToReport(report, f.now)
	}
	return report
}

func TestStoreShedsWorkOnlyIfPeerReachesMoreShards(t *testing.T) {
	f := newFaultTracker("d", "e", "f")
	peer := f.GetView().Reports["b"]
	require.Zero(t, f.runFor(time.Minute, 0).Penalty, "the peers run an earlier release")
	peer.UnreachableShardCount = new(uint32(1))
	require.Zero(t, f.runFor(time.Minute, 0).Penalty, "no store reaches the shard")
	peer.UnreachableShardCount = new(uint32(0))
	require.Zero(t, f.runFor(time.Second, 0).Penalty, "links return one by one after a stall")
	require.False(t, f.IsLeaseAvoided())
	require.EqualValues(t, health.MaxPenalty, f.runFor(time.Second, 0).Penalty)
	require.True(t, f.IsLeaseAvoided())

	f.GetView().Reports["d"] = &clusterpb.Report{}
	require.Zero(t, f.runFor(time.Second, 0).Penalty)
	require.True(t, f.IsLeaseAvoided())
	f.runFor(timing.Cooldown, 0)
	require.False(t, f.IsLeaseAvoided())
}

func TestTablesAreSlowOnlyRelativeToThoseOfPeers(t *testing.T) {
	const slowLatency = 200 * time.Millisecond
	f := newFaultTracker("a", "b", "c")
	require.False(t, f.runFor(time.Second, slowLatency).HasSlowTables, "no peer has read a table")
	for _, name := range []string{"b", "c"} {
		f.GetView().Reports[name].TableReadLatency = 1
	}
	require.False(t, f.runFor(time.Minute, slowTableMargin/2).HasSlowTables)
	require.True(t, f.runFor(time.Second, slowLatency).HasSlowTables)
	require.True(t, f.runFor(timing.Cooldown/2, 0).HasSlowTables, "the reads have gone to other copies")
	f.GetView().Reports["b"].TableReadLatency = slowLatency.Microseconds()
	require.False(t, f.runFor(time.Second, slowLatency).HasSlowTables, "the load is the cause")
	require.False(t, f.IsLeaseAvoided())
}

func TestStoreThatLosesItsQueueLeaderSendsNodesToReadyStores(t *testing.T) {
	f := newFaultTracker("a", "b", "c")
	view := f.GetView()
	view.Topology.Processes = []*clusterpb.Process{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	view.Topology.Partitions = []*clusterpb.Partition{{Placement: &clusterpb.Placement{}}}
	delete(view.Reports, "c")
	view.Local = f.runFor(cutOffDelay/2, 0)
	require.Equal(t, []uint32{0, 0, 0}, view.describeLayout().StorePenalties)
	view.Local = f.runFor(cutOffDelay, 0)
	view.Reports["a"] = view.Local
	require.Equal(t, []uint32{health.MaxPenalty, 0, health.MaxPenalty}, view.describeLayout().StorePenalties)
	view.Reports["b"].Readiness = clusterpb.Readiness_READINESS_UNREADY
	require.Zero(t, f.runFor(time.Minute, 0).Penalty, "no store has a leader")
}
