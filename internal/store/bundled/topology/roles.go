package topology

import "github.com/seqkv/seqkv/internal/store/bundled/clusterpb"

// See journal/report-digests.md.

// MaxMeshSize is the largest number of processes that all exchange reports with each other. Up to it that costs
// little, and shows the fault of a link before any work meets it.
const MaxMeshSize = 9

// ListPartitionHolders returns the set of the names of the processes that have a partition.
func ListPartitionHolders(topology *clusterpb.Topology) map[string]bool {
	names := make(map[string]bool)
	for _, placement := range GetPartitionPlacements(topology) {
		for _, name := range GetHolders(placement) {
			names[name] = true
		}
	}
	return names
}

// TakesNodes reports whether nodes should connect to process.
func TakesNodes(process *clusterpb.Process) bool {
	return !process.IsRemoving && !process.IsLogOnly && !process.IsStorageOnly
}

// AssignRoles turns digests on once topology is too large for a mesh, and lets relayCount processes take nodes, evenly
// over the read groups. A process keeps its nodes unless it is lost or relayCount has been lowered. One that has a
// partition is never storage only, which can exceed relayCount. It requires cluster version 6.
func AssignRoles(topology *clusterpb.Topology, relayCount int, isLost func(name string) bool) {
	if len(topology.Processes) <= MaxMeshSize && len(getShardProcesses(topology.Processes)) <= relayCount &&
		!topology.UsesDigests {
		return
	}
	holders := ListPartitionHolders(topology)
	// A cluster that leaves the mesh chooses all of its relays.
	isFirstChoice, count, optionalCount := !topology.UsesDigests, 0, 0
	topology.UsesDigests = true
	groupCounts := make(map[int]int)
	for rank, process := range topology.Processes {
		if holders[process.Name] || process.IsLogOnly {
			process.IsStorageOnly = false
		} else if isFirstChoice || optionalCount == relayCount || isLost(process.Name) {
			process.IsStorageOnly = true
		} else if TakesNodes(process) {
			optionalCount++
		}
		if TakesNodes(process) && !isLost(process.Name) {
			groupCounts[GetReadGroup(topology, rank)]++
			count++
		}
	}
	for ; count < relayCount; count++ {
		best := -1
		for rank, process := range topology.Processes {
			if process.IsStorageOnly && !process.IsRemoving && !isLost(process.Name) &&
				(best < 0 || groupCounts[GetReadGroup(topology, rank)] < groupCounts[GetReadGroup(topology, best)]) {
				best = rank
			}
		}
		if best < 0 {
			break
		}
		topology.Processes[best].IsStorageOnly = false
		groupCounts[GetReadGroup(topology, best)]++
	}
}
