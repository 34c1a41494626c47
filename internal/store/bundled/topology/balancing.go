package topology

import (
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// The change that adds a process assigns it no copy. The Planner does, over many rounds, so Process.IsBalancing stands for
// that work meanwhile.

const (
	// evenIdleRounds is the time without a split or a move after which the Planner has finished, if the bytes are even.
	evenIdleRounds = 3
	// unevenIdleRounds replaces it otherwise. It outlasts the cooldown of the copies that could move next.
	unevenIdleRounds = cooldownRounds + evenIdleRounds
)

// MarkBalancing sets IsBalancing for the processes to which the Planner may move copies because of request, which
// PlanChange has applied with added. It requires cluster version 6.
func MarkBalancing(topology *clusterpb.Topology, added []*clusterpb.Process, request *clusterpb.ChangeRequest) {
	for _, process := range topology.Processes {
		// The change itself assigns the copies of a replaced process.
		isAdded := len(request.RemoveNames) == 0 &&
			slices.ContainsFunc(added, func(other *clusterpb.Process) bool { return other.Name == process.Name })
		process.IsBalancing = process.IsBalancing || isAdded || (request.IsManual != nil && !*request.IsManual)
	}
	cancelBalancing(topology)
}

// cancelBalancing clears IsBalancing where the Planner does nothing.
func cancelBalancing(topology *clusterpb.Topology) {
	isPlanned := !topology.IsManual && IsSharded(topology)
	for _, process := range topology.Processes {
		process.IsBalancing = process.IsBalancing && isPlanned && !process.IsRemoving && !process.IsLogOnly
	}
}

// finishBalancing clears IsBalancing for the processes that have their share of the bytes, or for all once the Planner
// has nothing to do. The former ends the wait in a cluster whose load always causes some move.
func (r *round) finishBalancing(hasChanged bool, reports map[string]*clusterpb.Report, usages map[string]*clusterpb.Usage) {
	isMoving := func(shard *measuredShard) bool { return len(shard.incoming)+len(shard.Placement.Leaving) > 0 }
	isUnmeasured := func(process *clusterpb.Process) bool {
		report, usage := reports[process.Name], usages[process.Name]
		if usage == nil {
			return process.IsBalancing
		}
		return usage.IsPreliminary || report.GetTopologyVersion() < r.topology.Version || (process.IsBalancing && !AcceptsCopies(report))
	}
	hasWork := slices.ContainsFunc(r.topology.Processes, (*clusterpb.Process).GetIsBalancing)
	r.idleRounds++
	if !hasWork || hasChanged || slices.ContainsFunc(r.shards, isMoving) || slices.ContainsFunc(r.topology.Processes, isUnmeasured) {
		r.idleRounds = 0
	}
	isIdle := r.idleRounds >= unevenIdleRounds || (r.idleRounds >= evenIdleRounds && !r.isUneven[dimensionBytes])
	for _, process := range r.topology.Processes {
		state := r.byName[process.Name]
		hasShare := state != nil && state.incomingCount == 0 && state.share[dimensionBytes] >= 1-tolerance
		process.IsBalancing = process.IsBalancing && !isIdle && !hasShare
	}
}

// ComputeBalancing returns the work that the Planner has not assigned yet. It requires that description has a topology.
func ComputeBalancing(description *clusterpb.Description) (progress Progress) {
	reports := make(map[string]*clusterpb.Report)
	for _, report := range description.Reports {
		reports[report.Name] = report
		progress.CopiedBytes += report.Import.GetCopiedBytes()
	}
	var obstacle string
	for _, process := range description.Topology.Processes {
		if reports[process.Name] == nil {
			obstacle = fmt.Sprintf("; %q is unreachable", process.Name)
		} else if process.IsBalancing && reports[process.Name].IsDiskFull {
			obstacle = fmt.Sprintf("; %q has a full disk", process.Name)
		}
	}
	for _, process := range description.Topology.Processes {
		if report := reports[process.Name]; process.IsBalancing {
			progress.Pending = append(progress.Pending, fmt.Sprintf("store %q: receiving its share, has %d copies and %d MiB%s",
				process.Name, len(report.GetExtents()), report.GetStoredBytes()>>20, obstacle))
		}
	}
	return progress
}
