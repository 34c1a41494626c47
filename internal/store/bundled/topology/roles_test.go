package topology_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

func TestRelaysAreFewStableAndSpreadOverTheZones(t *testing.T) {
	layout, err := topology.PlanCluster("id", newZonedProcesses(0, 201, 3), &clusterpb.InitRequest{})
	require.NoError(t, err)
	lostName := ""
	assignRoles := func(relayCount int) (countsByZone map[string]int) {
		isLost := func(name string) bool { return name == lostName }
		topology.AssignRoles(layout, relayCount, isLost)
		again := layout.CloneVT()
		topology.AssignRoles(again, relayCount, isLost)
		require.True(t, again.EqualVT(layout), "a second pass changes the roles")
		countsByZone = map[string]int{}
		for _, process := range layout.Processes {
			if topology.TakesNodes(process) {
				countsByZone[process.Zone]++
			}
			require.False(t, process.IsStorageOnly && topology.ListPartitionHolders(layout)[process.Name])
		}
		return countsByZone
	}
	expected := map[string]int{"zone-0": 8, "zone-1": 8, "zone-2": 8}
	require.Equal(t, expected, assignRoles(24))
	require.True(t, layout.UsesDigests)

	lost := layout.Processes[5]
	require.False(t, lost.IsStorageOnly)
	lostName = lost.Name
	require.Equal(t, expected, assignRoles(24))
	lostName = ""
	require.Equal(t, expected, assignRoles(24))
	require.True(t, lost.IsStorageOnly, "a store that returns takes the nodes of its successor")

	lowered := assignRoles(6)
	require.Equal(t, 6+len(topology.ListPartitionHolders(layout)), lowered["zone-0"]+lowered["zone-1"]+lowered["zone-2"])
}

func TestSmallClusterKeepsTheMesh(t *testing.T) {
	for processCount, expected := range map[int]bool{3: false, topology.MaxMeshSize: false, topology.MaxMeshSize + 1: true} {
		layout, err := topology.PlanCluster("id", newZonedProcesses(0, processCount, 0), &clusterpb.InitRequest{})
		require.NoError(t, err)
		topology.AssignRoles(layout, 24, func(string) bool { return false })
		require.Equal(t, expected, layout.UsesDigests)
		for _, process := range layout.Processes {
			require.True(t, topology.TakesNodes(process))
		}
	}
}
