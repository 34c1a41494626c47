package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestDedicatedLogLeaderYieldsOnlyToMemberThatReachesMoreShards(t *testing.T) {
	for name, test := range map[string]struct {
		unreachableCounts []uint32
		hasShards         bool
		unready, expected string
	}{
		"cut off":                  {unreachableCounts: []uint32{6, 0, 0}, expected: "c"},
		"the holder reaches fewer": {unreachableCounts: []uint32{6, 0, 1}, expected: "b"},
		"the holder is not ready":  {unreachableCounts: []uint32{6, 0, 0}, unready: "c", expected: "b"},
		"the stores are down":      {unreachableCounts: []uint32{6, 6, 6}},
		"a follower is cut off":    {unreachableCounts: []uint32{0, 6, 0}},
		"the log is not dedicated": {unreachableCounts: []uint32{6, 0, 0}, hasShards: true},
	} {
		c := newPolicyCluster(0)
		view := &membership.View{
			Topology: &clusterpb.Topology{Partitions: []*clusterpb.Partition{{Placement: &clusterpb.Placement{Members: policyMembers}}}},
			Local:    c.reports["a"], Reports: c.reports, Leaders: []membership.Leader{{Name: "a", IsLocal: true}},
		}
		view.Local.State = &pb.State{Holder: &pb.Slot{Candidate: &pb.Candidate{Name: "c"}}}
		for index, member := range policyMembers {
			view.Topology.Processes = append(view.Topology.Processes, &clusterpb.Process{Name: member, IsLogOnly: !test.hasShards})
			if c.reports[member].UnreachableShardCount = &test.unreachableCounts[index]; member == test.unready {
				c.reports[member].Readiness = clusterpb.Readiness_READINESS_UNREADY
			}
		}
		selectAfter := func(duration time.Duration) (successor string) {
			for range duration / membership.TickInterval {
				c.now = c.now.Add(membership.TickInterval)
				successor = c.policies["a"].selectSuccessor(view, true, c.now).Successor
			}
			return successor
		}
		require.Empty(t, selectAfter(storageCutOffDelay/2), name)
		require.Equal(t, test.expected, selectAfter(storageCutOffDelay/2), name)
		require.Equal(t, test.expected, selectAfter(time.Minute), name)
	}
}
