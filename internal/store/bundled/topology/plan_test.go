package topology_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

func TestChangesKeepEveryCopyUntilMovesComplete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 3), 0, 12)
		processCount := rapid.IntRange(3, 9).Draw(t, "processCount")
		layout, err := topology.PlanCluster(
			"id",
			topologytest.NewProcesses(0, processCount),
			&clusterpb.InitRequest{SplitKeys: keys.Draw(t, "splitKeys")},
		)
		require.NoError(t, err)
		for range 4 {
			added := topologytest.NewProcesses(processCount, rapid.IntRange(0, 2).Draw(t, "addedCount"))
			processCount += len(added)
			request := &clusterpb.ChangeRequest{
				SplitKeys: keys.Draw(t, "splitKeys"), Rebalance: true,
				ReplicaCount: rapid.SampledFrom([]uint32{0, 3, 5}).Draw(t, "replicaCount"),
			}
			if rapid.Bool().Draw(t, "removes") {
				request.RemoveNames = []string{rapid.SampledFrom(layout.Processes).Draw(t, "removed").Name}
			}
			next := layout.CloneVT()
			if topology.PlanChange(next, added, request, topologytest.IsAlwaysLive) != nil {
				continue
			}
			require.NoError(t, topology.Validate(next))
			counts := make(map[string]int)
			for _, shard := range next.Shards {
				index := slices.IndexFunc(layout.Shards, func(old *clusterpb.Shard) bool {
					return topology.FindExtent(topology.ExtentSet{old.Extent}, shard.Extent) != nil
				})
				require.Subset(t, topology.GetHolders(shard.Placement),
					topology.GetHolders(layout.Shards[index].Placement))
				for _, name := range shard.Placement.Members {
					counts[name]++
				}
			}
			for _, placement := range topology.GetPlacements(next) {
				require.Len(t, placement.Members, int(next.ReplicaCount))
				require.Len(
					t,
					slices.Compact(slices.Sorted(slices.Values(topology.GetHolders(placement)))),
					len(topology.GetHolders(placement)),
				)
				require.False(
					t,
					slices.ContainsFunc(
						placement.Members,
						func(name string) bool { return topology.FindProcess(next, name).IsRemoving },
					),
				)
			}
			loads := slices.Collect(maps.Values(counts))
			require.LessOrEqual(t, slices.Max(loads)-slices.Min(loads), 1)
			layout = next
		}
	})
}

func planProgress(layout *clusterpb.Topology, reports map[string]*clusterpb.Report) {
	topology.PlanProgress(layout, reports, reports, 0)
}

func TestMoveCompletesOnlyWhenAllMembersHaveCopies(t *testing.T) {
	layout := topologytest.NewMovingTopology(t)
	planProgress(layout, topologytest.NewReports(layout, 9, 9, 9, 0))
	planProgress(layout, topologytest.NewReports(layout, 9, 9, 9))
	staleReports := topologytest.NewReports(layout, 9, 9, 9, 9)
	staleReports["s3"].TopologyVersion--
	planProgress(layout, staleReports)
	require.Equal(t, []string{"s0"}, layout.Shards[0].Placement.Leaving)
	planProgress(layout, topologytest.NewReports(layout, 9, 9, 9, 9))
	require.Empty(t, layout.Shards[0].Placement.Leaving)
	require.NotNil(t, topology.FindProcess(layout, "s0"), "partition 0 has not moved yet")
}

func TestDurableSequences(t *testing.T) {
	layout := topologytest.NewMovingTopology(t)
	for _, test := range []struct {
		durableSequences              []uint64
		expectedAll, expectedMajority uint64
	}{
		{[]uint64{90, 10, 20, 30}, 10, 20},
		{[]uint64{90, 10, 20, 0}, 0, 20},
		{[]uint64{90, 0, 20, 0}, 0, 20},
		{[]uint64{90, 0, 0, 0}, 0, 0},
		{[]uint64{90, 10, 20}, 0, 20},
	} {
		all, majority := topology.ComputeDurableSequences(layout,
			topologytest.NewReports(layout, test.durableSequences...))
		require.Equal(
			t,
			[]uint64{test.expectedAll, test.expectedMajority},
			[]uint64{all, majority},
			"%v",
			test.durableSequences,
		)
	}
}

func TestPendingCopyIsAwaitedAcrossASplitAndAMerge(t *testing.T) {
	// The one member has a copy of the shards that start at completeKeys.
	computeProgress := func(startKeys []string, completeKeys ...string) topology.Progress {
		layout, report := &clusterpb.Topology{}, &clusterpb.Report{Name: "s0"}
		for index, end := range append(slices.Clone(startKeys[1:]), "") {
			extent := &clusterpb.Extent{Start: []byte(startKeys[index]), End: []byte(end)}
			layout.Shards = append(layout.Shards,
				&clusterpb.Shard{Extent: extent, Placement: &clusterpb.Placement{Members: []string{"s0"}}})
			if slices.Contains(completeKeys, startKeys[index]) {
				report.Extents = append(report.Extents, extent)
			}
		}
		return topology.ComputeProgress(&clusterpb.Description{Topology: layout, Reports: []*clusterpb.Report{report}})
	}
	first := computeProgress([]string{"", "m"}, "m")
	split := computeProgress([]string{"", "g", "m"}, "").Intersect(first)
	require.Equal(t, []string{`shard "g": copying to "s0"`}, split.Pending)
	merged := computeProgress([]string{"", "m"}).Intersect(split)
	require.Equal(t, []string{`shard "": copying to "s0"`}, merged.Pending)
}

func TestLostStoresAreReplacedInTurnWhilePartitionLacksMembers(t *testing.T) {
	layout, err := topology.PlanCluster("id", topologytest.NewProcesses(0, 5), &clusterpb.InitRequest{ReplicaCount: 5})
	require.NoError(t, err)
	lostNames := []string{"s3", "s4"}
	isLive := func(name string) bool { return !slices.Contains(lostNames, name) }
	// A forced recovery adds a partition that gets only the running stores.
	placement := &clusterpb.Placement{Members: []string{"s0", "s1", "s2"}}
	layout.Partitions = append(layout.Partitions, &clusterpb.Partition{Placement: placement, IsCreated: true})
	for _, request := range []*clusterpb.ChangeRequest{{PartitionCount: 3}, {ReplicaCount: 5}} {
		require.ErrorContains(t, topology.PlanChange(layout.CloneVT(), nil, request, isLive), "too few reachable")
	}
	for index, name := range lostNames {
		require.NoError(t, topology.PlanChange(layout, topologytest.NewProcesses(5+index, 1),
			&clusterpb.ChangeRequest{RemoveNames: []string{name}}, isLive))
		require.Len(t, placement.Members, 4+index)
	}
	for _, placement := range topology.GetPlacements(layout) {
		require.ElementsMatch(t, []string{"s0", "s1", "s2", "s5", "s6"}, placement.Members)
	}
}
