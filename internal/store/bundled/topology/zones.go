package topology

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// The members of a placement must be in different zones, as far as there are enough of them, and should be in
// different read groups. A read group then has one copy of everything, and its processes read only from each other.
// See journal/automatic-placement.md.

// GetReadGroup returns the read group, from 0, of the process at rank.
func GetReadGroup(topology *clusterpb.Topology, rank int) int {
	if group := topology.Processes[rank].ReadGroup; group > 0 {
		return int(group) - 1
	}
	return rank % int(topology.ReplicaCount)
}

func hasZones(topology *clusterpb.Topology) bool {
	return slices.ContainsFunc(topology.Processes, func(process *clusterpb.Process) bool { return process.Zone != "" })
}

func hasStoredGroups(topology *clusterpb.Topology) bool {
	return slices.ContainsFunc(topology.Processes, func(process *clusterpb.Process) bool {
		return process.ReadGroup > 0
	})
}

func clearReadGroups(topology *clusterpb.Topology) {
	for _, process := range topology.Processes {
		process.ReadGroup = 0
	}
}

// UpdateZones gives each process the zone that it reports.
func UpdateZones(topology *clusterpb.Topology, reports map[string]*clusterpb.Report) {
	for _, process := range topology.Processes {
		if report := reports[process.Name]; report != nil && report.Zone != process.Zone {
			process.Zone = report.Zone
			clearReadGroups(topology)
		}
	}
}

// AssignReadGroups gives a read group to each process that has none. Groups have equal sizes, and as few zones as
// possible. It stores nothing while the ranks give the same groups and no removal is about to change the ranks.
func AssignReadGroups(topology *clusterpb.Topology) {
	if !hasZones(topology) && !hasStoredGroups(topology) {
		if slices.ContainsFunc(topology.Processes, (*clusterpb.Process).GetIsRemoving) {
			for rank, process := range topology.Processes {
				process.ReadGroup = uint32(GetReadGroup(topology, rank)) + 1
			}
		}
		return
	}
	for _, isLogOnly := range []bool{false, true} {
		assignGroupsWithin(slices.DeleteFunc(slices.Clone(topology.Processes), func(process *clusterpb.Process) bool {
			return process.IsLogOnly != isLogOnly || process.IsRemoving
		}), int(topology.ReplicaCount))
	}
}

// assignGroupsWithin reorders processes.
func assignGroupsWithin(processes []*clusterpb.Process, groupCount int) {
	type groupZone struct {
		group int
		zone  string
	}
	sizes, zoneSizes := make([]int, groupCount), make(map[groupZone]int)
	addMember := func(process *clusterpb.Process) {
		if group := int(process.ReadGroup) - 1; group >= 0 && group < groupCount {
			sizes[group]++
			if process.Zone != "" {
				zoneSizes[groupZone{group, process.Zone}]++
			}
		}
	}
	for _, process := range processes {
		addMember(process)
	}
	maxSize := (len(processes) + groupCount - 1) / groupCount
	if len(countByZone(processes)) == groupCount {
		// Each zone has one copy of everything, whatever its size.
		maxSize = len(processes)
	}
	slices.SortStableFunc(processes, func(a, b *clusterpb.Process) int { return cmp.Compare(a.Zone, b.Zone) })
	for _, process := range processes {
		if process.ReadGroup > 0 {
			continue
		}
		best := 0
		for group := range groupCount {
			if cmp.Or(
				compareBools(sizes[group] >= maxSize, sizes[best] >= maxSize),
				zoneSizes[groupZone{best, process.Zone}]-zoneSizes[groupZone{group, process.Zone}],
				sizes[group]-sizes[best],
			) < 0 {
				best = group
			}
		}
		process.ReadGroup = uint32(best) + 1
		addMember(process)
	}
}

// compareBools orders false before true.
func compareBools(first, second bool) int {
	switch {
	case first == second:
		return 0
	case first:
		return 1
	default:
		return -1
	}
}

// failureDomain is a zone, or a process that has none.
type failureDomain struct{ zone, name string }

func getFailureDomain(process *clusterpb.Process) failureDomain {
	if process.Zone == "" {
		return failureDomain{name: process.Name}
	}
	return failureDomain{zone: process.Zone}
}

func countByZone(processes []*clusterpb.Process) map[failureDomain]int {
	counts := make(map[failureDomain]int)
	for _, process := range processes {
		counts[getFailureDomain(process)]++
	}
	return counts
}

// spreadRules says which processes may share a placement.
type spreadRules struct {
	domains map[string]failureDomain
	groups  map[string]int
	// maxPerZone is the lowest limit of members per zone that leaves enough processes. Unreachable ones count, so
	// that the copies of a zone that is down do not gather in another.
	maxPerZone int
}

func newSpreadRules(topology *clusterpb.Topology) spreadRules {
	r := spreadRules{domains: make(map[string]failureDomain), groups: make(map[string]int), maxPerZone: 1}
	for rank, process := range topology.Processes {
		r.domains[process.Name], r.groups[process.Name] = getFailureDomain(process), GetReadGroup(topology, rank)
	}
	sizes := countByZone(getShardProcesses(topology.Processes))
	for ; r.maxPerZone < int(topology.ReplicaCount); r.maxPerZone++ {
		memberCount := 0
		for _, size := range sizes {
			memberCount += min(size, r.maxPerZone)
		}
		if memberCount >= int(topology.ReplicaCount) {
			break
		}
	}
	return r
}

// countInZone returns the number of members of placement in the zone of name, except for replaced.
func (r spreadRules) countInZone(placement *clusterpb.Placement, replaced, name string) (count int) {
	for _, member := range placement.Members {
		if member != replaced && r.domains[member] == r.domains[name] {
			count++
		}
	}
	return count
}

// canJoin reports whether target may become a member of placement instead of replaced, which may be "".
func (r spreadRules) canJoin(placement *clusterpb.Placement, replaced, target string) bool {
	return !IsMember(placement, target) && r.countInZone(placement, replaced, target) < r.maxPerZone
}

// sharesGroup reports whether a member of placement other than replaced is in the read group of name.
func (r spreadRules) sharesGroup(placement *clusterpb.Placement, replaced, name string) bool {
	return slices.ContainsFunc(placement.Members, func(member string) bool {
		return member != replaced && r.groups[member] == r.groups[name]
	})
}

// interleaveGroups returns processes in an order in which neighbors are in different read groups. The first stays.
func (r spreadRules) interleaveGroups(processes []*clusterpb.Process) []*clusterpb.Process {
	indexes, sizes, firstRanks := make(map[*clusterpb.Process]int), make(map[int]int), make(map[int]int)
	for rank, process := range processes {
		group := r.groups[process.Name]
		if sizes[group] == 0 {
			firstRanks[group] = rank
		}
		indexes[process] = sizes[group]*len(processes) + firstRanks[group]
		sizes[group]++
	}
	return slices.SortedFunc(slices.Values(processes), func(a, b *clusterpb.Process) int {
		return indexes[a] - indexes[b]
	})
}

// GetZoneWarnings describes the ways in which the loss of one zone can be worse than the loss of one process.
func GetZoneWarnings(topology *clusterpb.Topology, reports map[string]*clusterpb.Report) (warnings []string) {
	var ignored, unlabeled []string
	for _, process := range topology.Processes {
		if process.Zone == "" && reports[process.Name].GetZone() != "" {
			ignored = append(ignored, process.Name)
		} else if process.Zone == "" {
			unlabeled = append(unlabeled, process.Name)
		}
	}
	if len(ignored) > 0 {
		warnings = append(warnings, fmt.Sprintf("--zone of stores %q is not in the topology yet", ignored))
	}
	if !hasZones(topology) || topology.ReplicaCount == 1 {
		return warnings
	}
	if len(unlabeled) > 0 {
		warnings = append(warnings,
			fmt.Sprintf("stores %q have no --zone, so each counts as a zone of its own", unlabeled))
	}
	rules, dependentCounts := newSpreadRules(topology), make(map[string]int)
	for _, placement := range GetPlacements(topology) {
		if index := slices.IndexFunc(placement.Members, func(name string) bool {
			return rules.countInZone(placement, "", name) >= GetQuorum(topology)
		}); index >= 0 {
			dependentCounts[rules.domains[placement.Members[index]].zone]++
		}
	}
	for _, process := range topology.Processes {
		if count := dependentCounts[process.Zone]; count > 0 {
			warnings = append(warnings, fmt.Sprintf(
				"zone %q has most copies of %d shards or partitions, so its loss would stop the cluster; "+
					"this needs running stores in 3 zones, also for a dedicated log", process.Zone, count))
			delete(dependentCounts, process.Zone)
		}
	}
	return warnings
}
