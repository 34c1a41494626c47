package membership

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
)

// DescribeMember returns the status of the process with name.
func (v *View) DescribeMember(name, address string) *pb.Member {
	member := &pb.Member{Name: name, Address: address, Role: "storage", Health: unreachableDescription}
	if v.Topology != nil && topology.IsHolder(v.Topology.Partitions[0].Placement, name) {
		member.Role = "follower"
	} else if v.hearsNoLogReplica() {
		member.Health = "unknown, because no replica of the commit log is reachable"
	}
	report := v.Reports[name]
	if name == v.Local.Name {
		report = v.Local
	}
	if report != nil {
		member.Health, member.Sequence, member.FreeBytes = report.Health, report.AppliedSequence, report.FreeBytes
		member.Build, member.MaxVersion = report.Build, report.MaxVersion
		// Until a restarted peer has reported, report is that of its previous process, which may have had another binary.
		if link := v.Peers[name].GetLink(LinkControl); link != nil {
			member.Build, member.MaxVersion = link.Peer.Build, link.Peer.MaxVersion
		}
	}
	if replica := topology.FindReplicaReport(report, 0); replica != nil {
		member.Role = replica.Role
	}
	return member
}

// GetWarnings describes the partitions without a leader and the shards that lack copies. It requires a topology.
func (v *View) GetWarnings() (warnings []string) {
	for _, leader := range v.Leaders {
		if !v.IsLive(leader.Name) && !topology.IsRemoved(v.Topology.Partitions[leader.Partition]) {
			warnings = append(warnings, fmt.Sprintf("partition %d has no reachable leader", leader.Partition))
		}
	}
	for index, shard := range v.Topology.Shards {
		count := len(v.FindCopies(topology.GetHolders(shard.Placement), shard.Extent))
		if count < int(v.Topology.ReplicaCount) {
			warnings = append(warnings,
				fmt.Sprintf("shard %d has %d of %d copies", index, count, v.Topology.ReplicaCount))
		}
		if names := v.findRecentReplayers(shard); count == 0 && len(names) > 0 {
			warnings = append(warnings, fmt.Sprintf("the remaining rows of shard %d may be incomplete, because stores %q "+
				"have no copy from before the retained log; if this lasts, restore an archive or a backup", index, names))
		}
	}
	return append(warnings, topology.GetZoneWarnings(v.Topology, v.Reports)...)
}

// findRecentReplayers returns the holders of the unserved shard that have replayed the log into it, and that cannot
// rule out that they lost its last complete copy with their storage.
func (v *View) findRecentReplayers(shard *clusterpb.Shard) []string {
	return slices.DeleteFunc(topology.GetHolders(shard.Placement), func(name string) bool {
		return !slices.ContainsFunc(v.Reports[name].GetReplays(), func(replay *clusterpb.ReplayReport) bool {
			return replay.Extent.EqualVT(shard.Extent) && replay.Digest != nil && !replay.PredatesLog
		})
	})
}

// IsNeededForRebuild reports whether this process has the only usable copy of a shard while a live
// member is still building its own.
func (v *View) IsNeededForRebuild() bool {
	for _, shard := range v.Topology.GetShards() {
		isBuilding := false
		isUsable := func(name string) bool {
			report := v.Reports[name]
			if report == nil || report.IsStopping || report == v.Local {
				return false
			}
			isBuilding = isBuilding || (!hasRunningCopy(report, shard) && topology.IsMember(shard.Placement, name))
			return v.GetAvailability().isCopyCurrent(name, shard)
		}
		if topology.FindExtent(v.Local.Extents, shard.Extent) != nil && v.Local.Lag != LagReplaying &&
			!slices.ContainsFunc(topology.GetHolders(shard.Placement), isUsable) &&
			isBuilding {
			return true
		}
	}
	return false
}

// FetchExactView returns the current view. It replaces the forwarded reports, whose measurements may be old, with those
// of a log replica if one answers within timing.ResponseTimeout.
func (t *Tracker) FetchExactView(ctx context.Context) *View {
	view := t.GetView()
	if !view.Topology.GetUsesDigests() || view.plan.partitionHolders[t.name] {
		return view
	}
	sources := view.FindSources(0)
	if len(sources) == 0 {
		return view
	}
	ctx, cancel := context.WithTimeout(ctx, timing.ResponseTimeout)
	defer cancel()
	var description clusterpb.Description
	if link := sources[0].GetLink(LinkControl); link == nil ||
		link.Call(ctx, transport.TypeDescribe, nil, &description) != nil {
		return view
	}
	exact := *view
	exact.Reports = maps.Clone(view.Reports)
	for _, report := range description.Reports {
		if view.IsLive(report.Name) && report.Name != t.name && !view.plan.partitionHolders[report.Name] {
			exact.Reports[report.Name] = report
		}
	}
	return &exact
}

// hearsNoLogReplica reports whether this process depends on digests and gets none, so that it knows nothing of most
// other processes.
func (v *View) hearsNoLogReplica() bool {
	return v.Topology.GetUsesDigests() && !v.plan.partitionHolders[v.Local.Name] &&
		!slices.ContainsFunc(topology.GetHolders(v.Topology.Partitions[0].Placement), v.IsLive)
}
