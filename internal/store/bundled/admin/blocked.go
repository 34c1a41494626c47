package admin

import (
	"cmp"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// reassignBlockedCopies modifies next so that other processes get the copies that have waited for space on a full
// disk for RebuildDelay.
func (l *leaderState) reassignBlockedCopies(next *clusterpb.Topology, view *membership.View, now time.Time) {
	blockedSince := make(map[string]time.Time)
	for _, process := range next.Processes {
		// A missed report does not restart the delay.
		placements := findBlockedPlacements(next, view.LastReports[process.Name])
		if len(placements) == 0 {
			continue
		}
		blockedSince[process.Name] = cmp.Or(l.blockedSince[process.Name], now)
		if view.IsLive(process.Name) && now.Sub(blockedSince[process.Name]) > l.config.RebuildDelay {
			topology.ReplaceMember(next, process.Name, placements, view.GetAvailability().CanTakeOver,
				l.planner.GetSizes())
		}
	}
	l.blockedSince = blockedSince
}

// findBlockedPlacements returns the placements of layout that wait for the sender of report, if its disk is full.
// report may be nil.
func findBlockedPlacements(layout *clusterpb.Topology, report *clusterpb.Report) (placements []*clusterpb.Placement) {
	if !report.GetIsDiskFull() {
		return nil
	}
	for index, group := range layout.Partitions {
		role := consensus.Role(topology.FindReplicaReport(report, uint32(index)).GetRole())
		isVoting := role == consensus.RoleFollower || role == consensus.RoleCandidate || role == consensus.RoleLeader
		if topology.IsMember(group.Placement, report.Name) && !isVoting {
			placements = append(placements, group.Placement)
		}
	}
	for _, shard := range layout.Shards {
		// A move ends only once every member has stored the topology.
		blocksMove := len(shard.Placement.Leaving) > 0 && report.TopologyVersion < layout.Version
		if topology.IsMember(shard.Placement, report.Name) &&
			(blocksMove || topology.FindExtent(report.Extents, shard.Extent) == nil) {
			placements = append(placements, shard.Placement)
		}
	}
	return placements
}
