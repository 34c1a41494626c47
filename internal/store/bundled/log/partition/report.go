package partition

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// AddToReport adds the replicas to report, and returns the reason why the first is not ready, or "".
// It also records which replicas are current, so it must be called on every tick.
func (s *Set) AddToReport(report *clusterpb.Report, layout *clusterpb.Topology, now time.Time) (firstProblem string) {
	for _, local := range s.GetReplicas() {
		firstProblem = cmp.Or(firstProblem, s.reportReplica(report, local, layout, now))
	}
	report.NeedsCheckpoint = s.needsCheckpoint.Load() ||
		slices.ContainsFunc(report.Replicas, (*clusterpb.ReplicaReport).GetIsAbandoned)
	report.IsLogIndexFull = s.isIndexFull.Load()
	report.UnreachableNames = s.config.Cluster.GetView().ListUnreachableNames()
	return firstProblem
}

// reportReplica adds local to report, and returns the reason why it is not ready, or "".
func (s *Set) reportReplica(
	report *clusterpb.Report,
	local *Replica,
	layout *clusterpb.Topology,
	now time.Time,
) string {
	status, readyErr := local.Log.GetStatus(), local.Log.CheckReady()
	if readyErr == nil {
		local.lastCurrent.Store(&now)
		if local.partition == 0 {
			report.State, _ = local.GetState()
			s.config.Cluster.OfferState(report.State)
		}
	}
	replicaReport := &clusterpb.ReplicaReport{
		Partition: local.partition,
		Role:      string(status.Role),
		Term:      status.Leader.Term,
		IsCurrent: readyErr == nil,

		LacksQuorum: status.LacksQuorum, HasEmptyQuorum: status.HasEmptyQuorum,
		LogBytes: uint64(status.DiskBytes), IsUnconfirmedCopy: status.IsUnconfirmedCopy,
	}
	replicaReport.AppliedIndex, replicaReport.IsDiskStalled = local.applied.GetValue(), status.IsDiskStalled
	// In this order, EntryCount reflects ObservedRecord.
	local.addRecoveryToReport(replicaReport, now)
	replicaReport.EntryCount = local.entries.published.GetValue()
	if local.partition == 0 && readyErr != nil {
		replicaReport.MaxLoggedSequence = new(local.computeMaxLoggedSequence(status.LastIndex))
	}
	for _, member := range status.Members {
		if member.IsUnusable {
			replicaReport.UnusableMembers = append(replicaReport.UnusableMembers, member.Name)
		}
	}
	if state := s.config.Cluster.GetState(); state != nil {
		replicaReport.QueueDepth, replicaReport.QueueBytes = local.MeasureQueue(store.GetCursor(state, local.partition))
	}
	report.Replicas, report.IsDiskFull = append(report.Replicas, replicaReport), report.IsDiskFull || status.IsDiskFull
	if int(local.partition) >= len(layout.GetPartitions()) {
		return ""
	}
	placement := layout.Partitions[local.partition].Placement
	if layout.Partitions[local.partition].IsClosed && readyErr == nil {
		replicaReport.ReleasedCount = local.releasedCount.Load()
	}
	// This lets a removed member delete its replica, whose vote the others need until they know of the removal.
	replicaReport.IsSettled = status.Role == consensus.RoleLeader && readyErr == nil && !status.IsChangingVoters &&
		isSettled(status, placement)
	switch {
	case !topology.IsMember(placement, s.name) || readyErr == nil:
		return ""
	case local.partition != 0 && !layout.Partitions[local.partition].IsCreated:
		// It takes no entries yet, and one faulty member keeps the replicas of all others from becoming ready.
		return ""
	case len(status.Awaited) > 0:
		var names []string
		for _, member := range status.Awaited {
			names = append(names, fmt.Sprintf("%q", member.Name))
		}
		return fmt.Sprintf(
			"partition %d is recovering and awaits %s; if they are lost, see 'seqkv cluster recover'",
			local.partition,
			strings.Join(names, ", "),
		)
	default:
		return fmt.Sprintf("partition %d: %v", local.partition, readyErr)
	}
}
