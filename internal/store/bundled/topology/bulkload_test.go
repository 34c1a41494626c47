package topology_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

func newSpreadRequest(byteCount uint64) *clusterpb.SpreadRequest {
	request := &clusterpb.SpreadRequest{Range: &clusterpb.KeyRange{Start: []byte("p/"), End: []byte("p0")}, ByteCount: byteCount}
	for index := range 30_000 {
		request.SplitKeys = append(request.SplitKeys, fmt.Appendf(nil, "p/%05d", index))
	}
	return request
}

func TestSpreadGivesEachProcessAnEqualShare(t *testing.T) {
	for _, zoneCount := range []int{0, 3} {
		processes := topologytest.NewProcesses(0, 201)
		for index := range len(processes) * min(zoneCount, 1) {
			processes[index].Zone = fmt.Sprint("zone-", index%zoneCount)
		}
		layout, err := topology.PlanCluster("id", processes, &clusterpb.InitRequest{HasDedicatedLog: true})
		require.NoError(t, err)
		earlierMembers, request := layout.Shards[0].Placement.Members, newSpreadRequest(2<<40)
		require.NoError(t, topology.PlanSpread(layout, 1, request, 32<<20, topologytest.IsAlwaysLive))
		require.NoError(t, topology.Validate(layout))
		copyCounts := make(map[string]int)
		for _, shard := range layout.Shards[1 : len(layout.Shards)-1] {
			require.Subset(t, topology.GetHolders(shard.Placement), earlierMembers)
			require.InEpsilon(t, (1<<32)/len(layout.Shards), shard.Extent.SlotEnd-shard.Extent.SlotStart, 0.01)
			for _, name := range shard.Placement.Members {
				copyCounts[name]++
			}
		}
		require.Equal(t, slices.Repeat([]int{15}, 198), slices.Collect(maps.Values(copyCounts)), "%d zones", zoneCount)
		repeated := layout.CloneVT()
		require.NoError(t, topology.PlanSpread(repeated, 2, request, 32<<20, topologytest.IsAlwaysLive))
		require.True(t, layout.EqualVT(repeated))
		// The placement itself can make a process late, while further loaders ask.
		isAvailable := func(name string) bool { return name != earlierMembers[0] }
		require.NoError(t, topology.PlanSpread(repeated, 1, request, 32<<20, isAvailable))
		require.True(t, layout.EqualVT(repeated))
	}
}

func TestSpreadGivesEachUnequalReadGroupOneCopy(t *testing.T) {
	layout, err := topology.PlanCluster("id", topologytest.NewProcesses(0, 200), &clusterpb.InitRequest{})
	require.NoError(t, err)
	require.NoError(t, topology.PlanSpread(layout, 1, newSpreadRequest(2<<40), 32<<20, topologytest.IsAlwaysLive))
	copyCounts := make(map[string]int)
	for _, shard := range layout.Shards[1 : len(layout.Shards)-1] {
		groups := make(map[int]bool)
		for _, name := range shard.Placement.Members {
			groups[topology.GetReadGroup(layout, slices.Index(layout.Processes, topology.FindProcess(layout, name)))] = true
			copyCounts[name]++
		}
		require.Len(t, groups, 3)
	}
	require.Len(t, copyCounts, 200)
	require.Subset(t, []int{14, 15, 16}, slices.Collect(maps.Values(copyCounts)))
}

// TestSpreadIsEvenBesideSplitKeys has split keys that are just after every fifth bound of the load.
func TestSpreadIsEvenBesideSplitKeys(t *testing.T) {
	request := &clusterpb.InitRequest{HasDedicatedLog: true}
	for index := 1; index < 200; index++ {
		request.SplitKeys = append(request.SplitKeys, fmt.Appendf(nil, "p/%05d", index*150))
	}
	layout, err := topology.PlanCluster("id", topologytest.NewProcesses(0, 203), request)
	require.NoError(t, err)
	spread := newSpreadRequest(2 << 40)
	require.NoError(t, topology.PlanSpread(layout, 1, spread, 32<<20, topologytest.IsAlwaysLive))
	require.NoError(t, topology.Validate(layout))
	cellCounts, index := make(map[string]int), 0
	for _, key := range spread.SplitKeys {
		for !topology.GetRange(layout.Shards[index].Extent).Contains(key) {
			index++
		}
		for _, name := range layout.Shards[index].Placement.Members {
			cellCounts[name]++
		}
	}
	require.Len(t, cellCounts, 200)
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(cellCounts))), len(spread.SplitKeys)*3/200*108/100)
}

func TestLeavingCopiesStayUntilTheMembersHaveAppliedTheActivation(t *testing.T) {
	layout := topologytest.NewMovingTopology(t)
	isSettled := func(load *pb.BulkLoad, appliedSequence uint64) bool {
		next, reports := layout.CloneVT(), topologytest.NewReports(layout, 90, 90, 90, 90)
		for _, report := range reports {
			report.AppliedSequence = appliedSequence
		}
		topology.PlanProgress(next, reports, reports, 0)
		topology.KeepStagedCopies(next, layout, load, reports)
		require.NoError(t, topology.Validate(next))
		return len(next.Shards[0].Placement.Leaving) == 0
	}
	newLoad := func(phase pb.BulkLoad_Phase, activationSequence uint64) *pb.BulkLoad {
		return &pb.BulkLoad{End: []byte("z"), Phase: phase, RequestedPhase: phase, ActivationSequence: activationSequence}
	}
	require.True(t, isSettled(nil, 90))
	require.True(t, isSettled(newLoad(pb.BulkLoad_PHASE_RESERVED, 0), 90))
	require.False(t, isSettled(newLoad(pb.BulkLoad_PHASE_STAGING, 0), 90))
	require.False(t, isSettled(newLoad(pb.BulkLoad_PHASE_ACTIVE, 91), 90))
	require.True(t, isSettled(newLoad(pb.BulkLoad_PHASE_ACTIVE, 91), 91))
	require.True(t, isSettled(newLoad(pb.BulkLoad_PHASE_ABANDONED, 0), 90))
}

func TestLeavingCopiesStayUntilTheMembersHaveLeftTheirFallback(t *testing.T) {
	layout := topologytest.NewMovingTopology(t)
	isSettled := func(replication *pb.Replication) bool {
		next, reports := layout.CloneVT(), topologytest.NewReports(layout, 90, 90, 90, 90)
		for _, report := range reports {
			report.AppliedSequence = 90
		}
		topology.PlanProgress(next, reports, reports, 0)
		topology.KeepFallbackCopies(next, layout, replication, reports)
		return len(next.Shards[0].Placement.Leaving) == 0
	}
	require.True(t, isSettled(nil))
	require.False(t, isSettled(&pb.Replication{Fallback: &pb.Fallback{Sequence: 5}}))
	require.False(t, isSettled(&pb.Replication{Promotion: &pb.Promotion{ReturnSequence: 91}}))
	require.True(t, isSettled(&pb.Replication{Promotion: &pb.Promotion{ReturnSequence: 90}}))
}
