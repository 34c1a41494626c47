package topology_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/topology/topologytest"
)

// checkZones requires that the loss of any zone leaves each placement a quorum.
func checkZones(t require.TestingT, layout *clusterpb.Topology) {
	for _, placement := range topology.GetPlacements(layout) {
		require.Len(t, placement.Members, int(layout.ReplicaCount))
		counts := map[string]int{}
		for _, name := range placement.Members {
			zone := topology.FindProcess(layout, name).Zone
			counts[zone]++
			require.Less(t, counts[zone], topology.GetQuorum(layout), "%v", placement)
		}
	}
	require.Empty(t, topology.GetZoneWarnings(layout, nil))
}

func TestCopiesStayInDifferentZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var zones []int
		for zone := range rapid.IntRange(3, 5).Draw(t, "zoneCount") {
			for range rapid.IntRange(2, 5).Draw(t, "zoneSize") {
				zones = append(zones, zone)
			}
		}
		processes := topologytest.NewProcesses(0, len(zones))
		for index, zone := range rapid.Permutation(zones).Draw(t, "zones") {
			processes[index].Zone = fmt.Sprint(zone)
		}
		replicaCounts := rapid.SampledFrom([]uint32{3, 5})
		layout, err := topology.PlanCluster("id", processes, &clusterpb.InitRequest{
			ReplicaCount: replicaCounts.Draw(t, "replicaCount"),
			SplitKeys:    rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 2), 0, 12).Draw(t, "splitKeys"),
		})
		require.NoError(t, err)
		require.Equal(t, "s0", layout.Partitions[0].Placement.Members[0])
		checkZones(t, layout)
		request := &clusterpb.ChangeRequest{ReplicaCount: replicaCounts.Draw(t, "nextReplicaCount"), Rebalance: true}
		require.NoError(t, topology.PlanChange(layout, nil, request, topologytest.IsAlwaysLive))
		checkZones(t, layout)
		lost := rapid.SampledFrom(processes).Draw(t, "lost")
		isZoneLost := rapid.Bool().Draw(t, "isZoneLost")
		isLost := func(name string) bool {
			return name == lost.Name || (isZoneLost && topology.FindProcess(layout, name).Zone == lost.Zone)
		}
		topology.AssignMembers(layout, func(name string) bool { return !isLost(name) }, isLost, nil)
		checkZones(t, layout)
		for _, placement := range topology.GetPlacements(layout) {
			if !isZoneLost && layout.ReplicaCount == 3 {
				require.NotContains(t, placement.Members, lost.Name)
			}
		}
	})
}

func TestZonesThatAreReportedLaterAreHonored(t *testing.T) {
	layout, err := topology.PlanCluster("id", topologytest.NewProcesses(0, 6), &clusterpb.InitRequest{})
	require.NoError(t, err)
	reports := map[string]*clusterpb.Report{}
	for _, process := range newZonedProcesses(0, 6, 3) {
		reports[process.Name] = &clusterpb.Report{Zone: process.Zone}
	}
	require.Contains(t, topology.GetZoneWarnings(layout, reports)[0], "not in the topology yet")
	topology.UpdateZones(layout, reports)
	require.Contains(t, topology.GetZoneWarnings(layout, reports)[0], `zone "zone-0" has most copies`)
	topology.AssignReadGroups(layout)
	topology.AssignMembers(layout, topologytest.IsAlwaysLive, func(string) bool { return false }, nil)
	checkZones(t, layout)
}

func TestTwoZonesGiveWarning(t *testing.T) {
	layout, err := topology.PlanCluster("id", newZonedProcesses(0, 6, 2), &clusterpb.InitRequest{})
	require.NoError(t, err)
	require.Contains(t, topology.GetZoneWarnings(layout, nil)[0], "its loss would stop the cluster")
}

// newDedicatedLogTopology has one process per character of zones.
func newDedicatedLogTopology(t *testing.T, zones string, replicaCount uint32) *clusterpb.Topology {
	processes := topologytest.NewProcesses(0, len(zones))
	for index, process := range processes {
		process.Zone = zones[index : index+1]
	}
	layout, err := topology.PlanCluster("id", processes,
		&clusterpb.InitRequest{ReplicaCount: replicaCount, HasDedicatedLog: true})
	require.NoError(t, err)
	return layout
}

func rebuildWithout(layout *clusterpb.Topology, lostName string) {
	topology.AssignMembers(layout, func(name string) bool { return name != lostName },
		func(name string) bool { return name == lostName }, nil)
}

// s2 is the only log store in zone "c".
func TestDedicatedLogStaysInThreeZones(t *testing.T) {
	lowerReplicaCount := func(layout *clusterpb.Topology, isLive func(string) bool) {
		require.NoError(t, topology.PlanChange(layout, nil, &clusterpb.ChangeRequest{ReplicaCount: 3}, isLive))
	}
	for name, change := range map[string]func(*clusterpb.Topology){
		"rebuild with spare log stores": func(layout *clusterpb.Topology) {
			lowerReplicaCount(layout, topologytest.IsAlwaysLive)
			rebuildWithout(layout, "s2")
		},
		"fewer replicas after a rebuild": func(layout *clusterpb.Topology) {
			rebuildWithout(layout, "s2")
			lowerReplicaCount(layout, func(name string) bool { return name != "s2" })
		},
		"return of a log store": func(layout *clusterpb.Topology) {
			lowerReplicaCount(layout, func(name string) bool { return name != "s2" })
			rebuildWithout(layout, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			layout := newDedicatedLogTopology(t, "abcababcab", 5)
			change(layout)
			checkZones(t, layout)
		})
	}
}

func TestLogStoreIsReplacedWithinTheOnlyZoneOfTheLog(t *testing.T) {
	layout := newDedicatedLogTopology(t, "aaaabc", 3)
	added := []*clusterpb.Process{{Name: "s6", Address: "host:6", Zone: "a"}}
	request := &clusterpb.ChangeRequest{RemoveNames: []string{"s1"}}
	require.NoError(t, topology.PlanChange(layout, added, request, topologytest.IsAlwaysLive))
	require.Equal(t, []string{"s0", "s6", "s2"}, layout.Partitions[0].Placement.Members)
}
