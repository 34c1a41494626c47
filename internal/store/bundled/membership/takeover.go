package membership

import (
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// Stops, rebuilds and changes of members all count on a copy or a voter only if it could take over now. A process
// that answers may still be unable to.

// CanTakeOver reports whether the process with name accepts copies and hears the commit log, and neither its storage
// nor one of its voters is stalled.
func (a Availability) CanTakeOver(name string) bool {
	report := a.Reports[name]
	return topology.AcceptsCopies(report) && !isStorageBehind(report) && !a.IsCutFromLog(name) &&
		!slices.ContainsFunc(report.Replicas, func(replica *clusterpb.ReplicaReport) bool {
			return replica.Role == string(consensus.RoleFollower) && a.isVoterStalled(name, replica.Partition)
		})
}

// isStorageBehind reports whether the storage of the sender of report has caught up once, but no longer keeps up.
func isStorageBehind(report *clusterpb.Report) bool {
	return report.Lag != LagReplaying && report.Lag > timing.WarningDelay.Microseconds()
}

// IsCutFromLog reports whether the process with name is live, but hears none of the current replicas of the commit log,
// or none of the live ones while no replica is current. It then learns of no batch, and so reports no lag.
func (a Availability) IsCutFromLog(name string) bool {
	unreachableNames := a.Reports[name].GetUnreachableNames()
	if len(unreachableNames) == 0 || a.Topology == nil {
		return false
	}
	var liveNames, currentNames []string
	for _, holder := range topology.GetHolders(a.Topology.Partitions[0].Placement) {
		if report := a.Reports[holder]; topology.FindReplicaReport(report, 0).GetIsCurrent() {
			currentNames = append(currentNames, holder)
		} else if report != nil {
			liveNames = append(liveNames, holder)
		}
	}
	if len(currentNames) == 0 {
		currentNames = liveNames
	}
	return len(currentNames) > 0 &&
		!slices.ContainsFunc(currentNames, func(holder string) bool { return !slices.Contains(unreachableNames, holder) })
}

// isVoterStalled reports whether a leader of partition lists the process with name as unable to help it commit.
func (a Availability) isVoterStalled(name string, partition uint32) bool {
	group := topology.FindPartition(a.Topology, partition)
	return group != nil && slices.ContainsFunc(topology.GetHolders(group.Placement), func(holder string) bool {
		return slices.Contains(topology.FindReplicaReport(a.Reports[holder], partition).GetUnusableMembers(), name)
	})
}

// isVoterCurrent reports whether the process with name is staying, and its replica of partition keeps up.
func (a Availability) isVoterCurrent(name string, partition uint32) bool {
	return topology.FindReplicaReport(a.Reports[name], partition).GetIsCurrent() && !a.Reports[name].IsStopping &&
		!a.isVoterStalled(name, partition)
}

// canElectLeader reports whether one of voters, which are live, has links in both directions with a quorum of them.
func (a Availability) canElectLeader(voters []string, quorum int) bool {
	isCut := func(from, to string) bool {
		return slices.Contains(a.Reports[from].UnreachableNames, to) || slices.Contains(a.Reports[from].StalledPeers, to)
	}
	return slices.ContainsFunc(voters, func(leader string) bool {
		count := 0
		for _, voter := range voters {
			if !isCut(leader, voter) && !isCut(voter, leader) {
				count++
			}
		}
		return count >= quorum
	})
}

// hasRunningCopy reports whether the sender of report, which may be nil, is staying and has a copy of shard that has
// caught up since its start.
func hasRunningCopy(report *clusterpb.Report, shard *clusterpb.Shard) bool {
	return topology.FindExtent(report.GetExtents(), shard.Extent) != nil && !report.IsStopping &&
		report.Lag != LagReplaying
}

// isCopyStalled reports whether the process with name has a running copy of shard that is behind, or that is on a full
// disk while a majority of the members has space. Without such a majority, no writes arrive to leave it behind.
func (a Availability) isCopyStalled(name string, shard *clusterpb.Shard) bool {
	report := a.Reports[name]
	return hasRunningCopy(report, shard) && (isStorageBehind(report) || (report.IsDiskFull && a.hasDiskSpace(shard)))
}

func (a Availability) hasDiskSpace(shard *clusterpb.Shard) bool {
	isFull := func(name string) bool { return a.Reports[name].GetIsDiskFull() }
	return len(slices.DeleteFunc(slices.Clone(shard.Placement.Members), isFull)) >= topology.GetQuorum(a.Topology)
}

// isCopyCurrent reports whether the process with name has a copy of shard that keeps up.
func (a Availability) isCopyCurrent(name string, shard *clusterpb.Shard) bool {
	return hasRunningCopy(a.Reports[name], shard) && !a.isCopyStalled(name, shard) && !a.IsCutFromLog(name)
}

// ListUnreachableNames returns the value of Report.UnreachableNames. With digests it has only holders of partitions.
func (v *View) ListUnreachableNames() (names []string) {
	if v.AreAllLive() {
		return nil
	}
	for _, process := range v.Topology.GetProcesses() {
		if !v.IsLive(process.Name) && (!v.Topology.UsesDigests || v.plan.partitionHolders[process.Name]) {
			names = append(names, process.Name)
		}
	}
	return names
}
