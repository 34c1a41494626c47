package topology_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

// newShardTopology has one shard, of the keys below "m", with as many replicas as members.
func newShardTopology(members []string, leaving ...string) *clusterpb.Topology {
	return &clusterpb.Topology{Version: 2, ReplicaCount: uint32(len(members)), Shards: []*clusterpb.Shard{{
		Extent:    &clusterpb.Extent{End: []byte("m"), SlotEnd: 1},
		Placement: &clusterpb.Placement{Members: members, Leaving: leaving},
	}}}
}

func computeMajority(layout *clusterpb.Topology, reports map[string]*clusterpb.Report) uint64 {
	_, majority := topology.ComputeDurableSequences(layout, reports)
	return majority
}

func TestLeavingCopiesStayUntilAMajorityOfMembersIsAsDurable(t *testing.T) {
	layout := newShardTopology([]string{"s0", "s1", "s2"}, "s3", "s4")
	reports := topologytest.NewReports(layout, 90, 10, 10, 90, 90)
	planProgress(layout, reports)
	require.Len(t, layout.Shards[0].Placement.Leaving, 2)
	topology.PlanProgress(layout, topologytest.NewReports(layout, 90, 10, 10), reports, 0)
	require.Len(t, layout.Shards[0].Placement.Leaving, 2, "the leaving stores are unreachable")
	require.True(t, topology.IsCheckpointAwaited(layout, reports, "s1", 10, 95))
	require.False(t, topology.IsCheckpointAwaited(layout, reports, "s1", 10, 80))
	require.False(t, topology.IsCheckpointAwaited(layout, reports, "s3", 90, 95))

	reports["s1"].DurableSequence = 95
	require.False(t, topology.IsCheckpointAwaited(layout, reports, "s2", 10, 95))
	planProgress(layout, reports)
	require.Empty(t, layout.Shards[0].Placement.Leaving)
}

// In each case s0, s1 and s2 have copies, of which that of s0 is on a dead store, and s3 and s4 import the shard.
func TestOneDeadStoreDoesNotHoldTheLogDuringImports(t *testing.T) {
	for name, layout := range map[string]*clusterpb.Topology{
		"dead member":        newShardTopology([]string{"s0", "s1", "s3"}, "s2"),
		"dead leaving store": newShardTopology([]string{"s3", "s4", "s2"}, "s0", "s1"),
		"more replicas":      newShardTopology([]string{"s0", "s1", "s2", "s3", "s4"}),
	} {
		t.Run(name, func(t *testing.T) {
			reports := topologytest.NewReports(layout, 10, 80, 90, 99, 99)
			reports["s3"].Extents, reports["s4"].Extents = nil, nil
			require.EqualValues(t, 80, computeMajority(layout, reports))
			delete(reports, "s0")
			require.EqualValues(t, 80, computeMajority(layout, reports))
			reports["s1"].Extents = nil
			require.Zero(t, computeMajority(layout, reports))
		})
	}
}

func TestFiveCopiesNeedThreeCheckpoints(t *testing.T) {
	layout := newShardTopology([]string{"s0", "s1", "s2", "s3", "s4"})
	require.EqualValues(t, 70, computeMajority(layout, topologytest.NewReports(layout, 90, 80, 70, 10, 10)))
	require.EqualValues(t, 70, computeMajority(layout, topologytest.NewReports(layout, 90, 80, 70)))
}

// s0 and s3 have the same loss. The stores s1 and s2 are down.
func TestDamagedCopiesKeepTheLogForTheirSources(t *testing.T) {
	newRowLoss := func(start, end string) *clusterpb.Loss {
		return &clusterpb.Loss{Rows: []*clusterpb.KeyRange{{Start: []byte(start), End: []byte(end)}}}
	}
	for name, test := range map[string]struct {
		loss, absentLoss         *clusterpb.Loss
		absentSequence, expected uint64
	}{
		"intact sources":              {newRowLoss("c", "f"), nil, 10, 10},
		"sources that have a part":    {newRowLoss("c", "f"), newRowLoss("d", "g"), 10, 10},
		"sources that open storage":   {newRowLoss("c", "f"), nil, 0, 0},
		"lost outcomes":               {&clusterpb.Loss{Outcomes: []*clusterpb.KeyRange{{}}}, nil, 10, 10},
		"rows that every copy lost":   {newRowLoss("c", "f"), newRowLoss("b", "f"), 10, 80},
		"rows of another shard":       {newRowLoss("m", "p"), nil, 10, 80},
		"equal loss within the shard": {newRowLoss("c", "p"), newRowLoss("c", "m"), 10, 80},
	} {
		t.Run(name, func(t *testing.T) {
			layout := newShardTopology([]string{"s0", "s3", "s2"}, "s1")
			reports := topologytest.NewReports(layout, 90, test.absentSequence, test.absentSequence, 80)
			reports["s0"].Loss, reports["s3"].Loss = test.loss, test.loss
			reports["s1"].Loss, reports["s2"].Loss = test.absentLoss, test.absentLoss
			require.Equal(t, test.expected, computeMajority(layout, reports))
		})
	}
}

// The members have the same loss, and the leaving store s3 has none.
func TestLeavingCopyStaysOnlyForALossInItsShard(t *testing.T) {
	for name, test := range map[string]struct {
		loss     *clusterpb.Loss
		expected []string
	}{
		"rows of another shard": {&clusterpb.Loss{Rows: []*clusterpb.KeyRange{{Start: []byte("m")}}}, nil},
		"rows of both shards":   {&clusterpb.Loss{Rows: []*clusterpb.KeyRange{{Start: []byte("l")}}}, []string{"s3"}},
		"outcomes":              {&clusterpb.Loss{Outcomes: []*clusterpb.KeyRange{{}}}, []string{"s3"}},
	} {
		t.Run(name, func(t *testing.T) {
			layout := newShardTopology([]string{"s0", "s1", "s2"}, "s3")
			reports := topologytest.NewReports(layout, 90, 90, 90, 90)
			reports["s0"].Loss, reports["s1"].Loss, reports["s2"].Loss = test.loss, test.loss, test.loss
			planProgress(layout, reports)
			require.Equal(t, test.expected, layout.Shards[0].Placement.Leaving)

			layout = newShardTopology([]string{"s0", "s1", "s2"}, "s3")
			delete(reports, "s3")
			planProgress(layout, reports)
			require.Equal(t, test.expected, layout.Shards[0].Placement.Leaving, "s3 is down")
		})
	}
}
