package bundled

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

func newProcesses(first, count int) (processes []*clusterpb.Process) {
	for index := first; index < first+count; index++ {
		processes = append(processes, &clusterpb.Process{Name: fmt.Sprint("s", index), Address: fmt.Sprint("host:", index)})
	}
	return processes
}

func isAlwaysLive(string) bool { return true }

func TestChangesKeepEveryCopyUntilMovesComplete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 3), 0, 12)
		processCount := rapid.IntRange(3, 9).Draw(t, "processCount")
		topology, err := planCluster("id", newProcesses(0, processCount), &clusterpb.InitRequest{SplitKeys: keys.Draw(t, "splitKeys")})
		require.NoError(t, err)
		for range 4 {
			added := newProcesses(processCount, rapid.IntRange(0, 2).Draw(t, "addedCount"))
			processCount += len(added)
			request := &clusterpb.ChangeRequest{
				SplitKeys: keys.Draw(t, "splitKeys"), Rebalance: true,
				ReplicaCount: rapid.SampledFrom([]uint32{0, 3, 5}).Draw(t, "replicaCount"),
			}
			if rapid.Bool().Draw(t, "removes") {
				request.RemoveNames = []string{rapid.SampledFrom(topology.Processes).Draw(t, "removed").Name}
			}
			next := topology.CloneVT()
			if planChange(next, added, request, isAlwaysLive) != nil {
				continue
			}
			require.NoError(t, validateTopology(next))
			counts := make(map[string]int)
			for _, shard := range next.Shards {
				index := slices.IndexFunc(topology.Shards, func(old *clusterpb.Shard) bool { return findExtent(extentSet{old.Extent}, shard.Extent) != nil })
				require.Subset(t, getHolders(shard.Placement), getHolders(topology.Shards[index].Placement))
				for _, name := range shard.Placement.Members {
					counts[name]++
				}
			}
			for _, placement := range getPlacements(next) {
				require.Len(t, placement.Members, int(next.ReplicaCount))
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(getHolders(placement)))), len(getHolders(placement)))
				require.False(t, slices.ContainsFunc(placement.Members, func(name string) bool { return findProcess(next, name).IsRemoving }))
			}
			loads := slices.Collect(maps.Values(counts))
			require.LessOrEqual(t, slices.Max(loads)-slices.Min(loads), 1)
			topology = next
		}
	})
}

func newMovingTopology(t *testing.T) *clusterpb.Topology {
	topology, err := planCluster("id", newProcesses(0, 4), &clusterpb.InitRequest{})
	require.NoError(t, err)
	require.NoError(t, planChange(topology, nil, &clusterpb.ChangeRequest{RemoveNames: []string{"s0"}}, isAlwaysLive))
	require.Equal(t, []string{"s3", "s1", "s2", "s0"}, getHolders(topology.Shards[0].Placement))
	return topology
}

// newReports returns reports of s0, s1 and so on. A zero durable sequence means no copy.
func newReports(topology *clusterpb.Topology, durableSequences ...uint64) map[string]*clusterpb.Report {
	reports := make(map[string]*clusterpb.Report)
	for index, sequence := range durableSequences {
		report := &clusterpb.Report{TopologyVersion: topology.Version, DurableSequence: sequence}
		if reports[fmt.Sprint("s", index)] = report; sequence > 0 {
			report.Extents = extentSet{topology.Shards[0].Extent}
		}
	}
	return reports
}

func TestMoveCompletesOnlyWhenAllMembersHaveCopies(t *testing.T) {
	topology := newMovingTopology(t)
	planProgress(topology, newReports(topology, 9, 9, 9, 0))
	planProgress(topology, newReports(topology, 9, 9, 9))
	staleReports := newReports(topology, 9, 9, 9, 9)
	staleReports["s3"].TopologyVersion--
	planProgress(topology, staleReports)
	require.Equal(t, []string{"s0"}, topology.Shards[0].Placement.Leaving)
	planProgress(topology, newReports(topology, 9, 9, 9, 9))
	require.Empty(t, topology.Shards[0].Placement.Leaving)
	require.NotNil(t, findProcess(topology, "s0"), "partition 0 has not moved yet")
}

func TestDurableSequences(t *testing.T) {
	topology := newMovingTopology(t)
	for _, test := range []struct {
		durableSequences              []uint64
		expectedAll, expectedMajority uint64
	}{
		{[]uint64{90, 10, 20, 30}, 10, 20},
		{[]uint64{90, 10, 20, 0}, 0, 10},
		{[]uint64{90, 0, 20, 0}, 0, 20},
		{[]uint64{90, 0, 0, 0}, 0, 0},
		{[]uint64{90, 10, 20}, 0, 10},
	} {
		all, majority := computeDurableSequences(topology, newReports(topology, test.durableSequences...))
		require.Equal(t, []uint64{test.expectedAll, test.expectedMajority}, []uint64{all, majority}, "%v", test.durableSequences)
	}
}

func TestFullDisksRefuseTransactionsOnlyWithoutQuorum(t *testing.T) {
	topology := newMovingTopology(t)
	r := &routing{topology: topology, reports: newReports(topology, 1, 1, 1, 1)}
	r.reports["s1"].IsDiskFull, r.reports["s1"].Lag = true, 2*maxStorageLag.Microseconds()
	r.decideAdmission()
	require.NoError(t, r.transactionRefusal)
	r.reports["s2"].IsDiskFull = true
	r.decideAdmission()
	require.ErrorContains(t, r.transactionRefusal, `disks of stores ["s1" "s2"] are full`)
	require.NoError(t, r.queryRefusal)
}
