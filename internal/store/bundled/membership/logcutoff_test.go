package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// newLogTracker returns the tracker of "a" in a dedicated log on "a", "b" and "c". It reaches the store "d" with the only
// shard, and neither replica of partition 1.
func newLogTracker() *faultTracker {
	f := newFaultTracker("d")
	view := f.GetView()
	view.Topology.Processes = []*clusterpb.Process{
		{Name: "a", IsLogOnly: true}, {Name: "b", IsLogOnly: true}, {Name: "c", IsLogOnly: true},
		{Name: "d"}, {Name: "e"}, {Name: "f"},
	}
	view.Topology.Partitions = []*clusterpb.Partition{
		{IsCreated: true, Placement: &clusterpb.Placement{Members: []string{"a", "b", "c"}}},
		{IsCreated: true, Placement: &clusterpb.Placement{Members: []string{"e", "f"}}},
	}
	view.plan, view.Reports["d"] = f.getPlan(view.Topology), &clusterpb.Report{Name: "d"}
	return f
}

func TestLeaseLeavesLogReplicaOnlyIfAnotherReachesMoreShards(t *testing.T) {
	f := newLogTracker()
	view := f.GetView()
	delete(view.Reports, "d")
	peer := view.Reports["b"]
	peer.UnreachableShardCount, peer.UnreachableNames = new(uint32(1)), []string{"d", "e", "f"}
	f.runFor(time.Minute, 0)
	require.False(t, f.IsLeaseAvoided(), "no replica reaches the shard")
	require.Empty(t, f.readFaults.describeProblem())
	peer.UnreachableShardCount, peer.UnreachableNames = new(uint32(0)), []string{"e", "f"}
	f.runFor(2*cutOffDelay, 0)
	require.True(t, f.IsLeaseAvoided())
	require.NotEmpty(t, f.readFaults.describeProblem())
}

func TestLeaseLeavesStoreOnlyIfAnotherReachesMorePartitions(t *testing.T) {
	f := newLogTracker()
	view := f.GetView()
	isAvoidedAfter := func(duration time.Duration) bool {
		f.runFor(duration, 0)
		return f.IsLeaseAvoided()
	}
	require.False(t, isAvoidedAfter(time.Minute), "the peers run an earlier release")
	peer := view.Reports["b"]
	peer.UnreachableShardCount, peer.UnreachableNames = new(uint32(0)), []string{"e", "f"}
	require.False(t, isAvoidedAfter(time.Minute), "no store reaches the partition")
	peer.UnreachableNames, view.Topology.Partitions[1].IsClosed = []string{"e"}, true
	require.False(t, isAvoidedAfter(time.Minute), "the partition is closed")
	view.Topology.Partitions[1].IsClosed = false
	require.False(t, isAvoidedAfter(cutOffDelay/2), "links return one by one after a stall")
	require.True(t, isAvoidedAfter(cutOffDelay))
	require.Empty(t, f.readFaults.describeProblem(), "reads need no queue partition")
}
