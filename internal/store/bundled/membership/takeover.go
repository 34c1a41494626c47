package membership

import (
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// Stops, rebuilds and changes of members all count on a copy or a voter only if it could take over now. A process
// that answers may still be unable to.

// CanTakeOver reports whether the process with name accepts copies, and neither its storage nor one of its voters is
// stalled.
func (a Availability) CanTakeOver(name string) bool {
	report := a.Reports[name]
	return topology.AcceptsCopies(report) && !isStorageBehind(report) &&
		!slices.ContainsFunc(report.Replicas, func(replica *clusterpb.ReplicaReport) bool {
			return replica.Role == string(consensus.RoleFollower) && a.isVoterStalled(name, replica.Partition)
		})
}

// isStorageBehind reports whether the storage of the sender of report has caught up once, but no longer keeps up.
func isStorageBehind(report *clusterpb.Report) bool {
	return report.Lag != LagReplaying && report.Lag > timing.WarningDelay.Microseconds()
}

// isVoterStalled reports whether a leader of partition lists the process with name as unable to help it commit.
func (a Availability) isVoterStalled(name string, partition uint32) bool {
	group := topology.FindPartition(a.Topology, partition)
	return group != nil && slices.ContainsFunc(topology.GetHolders(group.Placement), func(holder string) bool {
		return slices.Contains(topology.FindReplicaReport(a.Reports[holder], partition).GetUnusableMembers(), name)
	})
}
