package shard

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// copyPlan is the difference between the content of storage and a topology.
type copyPlan struct {
	// kept is served from now on, dropped is deleted, and missing is imported.
	kept, dropped, missing topology.ExtentSet
	// orphans are the shards in which storage may still have rows that it does not serve.
	orphans []*clusterpb.Extent
}

// reconcileCopies drops and imports copies until they match the topology, and keeps them so. isRefilling says that
// storage has started empty in a cluster with data.
func (d *Store) reconcileCopies(isRefilling bool) error {
	cluster := d.config.Cluster
	var orphans []*clusterpb.Extent
	if d.applied.GetValue() > 0 {
		// An interrupted import or drop may have left rows in any shard that is not held.
		orphans = []*clusterpb.Extent{{}}
	}
	if err := d.resumeCopy(); err != nil {
		return err
	}
	var bulk *engine.BulkState
	// idleView is that of the last pass if no copy was missing in it, and idleTime its time.
	var idleView *membership.View
	var idleTime time.Time
	getPollInterval := func() time.Duration {
		if idleView == nil {
			return membership.TickInterval
		}
		return idleView.GetPollInterval()
	}
	for wakeup.SleepUntilTick(d.ctx, getPollInterval()) {
		layout, view := cluster.GetTopology(), cluster.GetView()
		if d.config.mayBeOutdated(layout) {
			// The newer topology may assign what this one does not.
			continue
		} else if view.HasSameRevision(idleView) && time.Since(idleTime) < timing.AttemptTimeout {
			continue
		}
		plan := planCopies(d.config.Name, layout, view.Reports, d.GetExtents(), orphans)
		if idleView, idleTime = view, time.Now(); len(plan.missing) > 0 {
			idleView = nil
		}
		orphans = append(plan.orphans, d.prunePrefetch(layout.Shards, plan.kept, plan.missing)...)
		if err := d.dropCopies(plan.kept, plan.dropped); err != nil {
			return err
		}
		if !d.hasCaughtUp.Load() || d.config.Directory.IsFull() {
			continue
		}
		var err error
		if bulk, err = d.adoptMissingRows(layout, bulk); err != nil {
			return err
		}
		if d.loss.Load() != nil {
			if err := d.importLoss(bulk); err != nil {
				return err
			}
		}
		isRefilling = isRefilling && len(plan.missing) > 0
		if extent := d.selectNextCopy(plan.missing); extent != nil {
			// As after a restart, reads of older snapshots then go to the other copies.
			d.engine.SetExpiresAtCheckpoints(isRefilling && d.needsRebuild(extent))
			err = d.importCopy(extent, plan.missing)
			d.engine.SetExpiresAtCheckpoints(false)
		} else if unserved := d.findUnservedShards(); len(unserved) > 0 {
			for _, shard := range unserved {
				orphans = append(orphans, shard.Extent)
			}
			err = d.recoverShards(unserved)
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(d.ctx)
}

// mayBeOutdated reports whether a newer topology than layout is known, or may have been in a lost identity file.
func (c *Config) mayBeOutdated(layout *clusterpb.Topology) bool {
	return c.Directory.LacksIdentity() || layout.Version != c.Cluster.GetOfferedTopology().Version
}

// planCopies compares served, the copies of the process with name, with layout. Whatever layout says, the plan stops
// serving or deletes a part of a shard only if reports show a durable copy of that shard on another process.
func planCopies(
	name string, layout *clusterpb.Topology, reports map[string]*clusterpb.Report,
	served topology.ExtentSet, orphans []*clusterpb.Extent,
) (plan copyPlan) {
	hasOtherCopy := func(shard *clusterpb.Shard) bool {
		return slices.ContainsFunc(topology.GetHolders(shard.Placement), func(holder string) bool {
			// With an older topology, holder could drop its copy because of this one.
			report := reports[holder]
			return holder != name && report.GetTopologyVersion() >= layout.Version && report.GetLoss() == nil &&
				topology.FindExtent(report.GetExtents(), shard.Extent) != nil
		})
	}
	isKept := func(shard *clusterpb.Shard) bool {
		return topology.IsHolder(shard.Placement, name) && topology.FindExtent(served, shard.Extent) != nil
	}
	for _, group := range groupShards(layout.Shards, served) {
		isRetained := len(group.served) > 0 && slices.ContainsFunc(group.shards, func(shard *clusterpb.Shard) bool {
			return !isKept(shard) && !hasOtherCopy(shard)
		})
		if isRetained {
			plan.kept = append(plan.kept, group.served...)
		}
		for _, shard := range group.shards {
			keyRange := topology.GetRange(shard.Extent)
			if isKept(shard) {
				if !isRetained {
					held, part := topology.FindExtent(served, shard.Extent), shard.Extent.CloneVT()
					part.FromSequence, part.FromVersion = held.FromSequence, held.FromVersion
					plan.kept = append(plan.kept, part)
				}
				continue
			}
			isMember := topology.IsMember(shard.Placement, name)
			if isMember && !isRetained {
				plan.missing = append(plan.missing, shard.Extent)
			}
			isOrphan := func(orphan *clusterpb.Extent) bool { return topology.GetRange(orphan).Overlaps(keyRange) }
			switch {
			case len(served.FindOverlapping(keyRange)) == 0 && !slices.ContainsFunc(orphans, isOrphan):
			case !isMember && !isRetained && hasOtherCopy(shard):
				plan.dropped = append(plan.dropped, shard.Extent)
			default:
				plan.orphans = append(plan.orphans, shard.Extent)
			}
		}
	}
	return plan
}

// shardGroup is consecutive shards, and the served extents that have a key or a slot of them.
type shardGroup struct {
	shards []*clusterpb.Shard
	served topology.ExtentSet
}

// groupShards divides shards into the smallest groups such that each element of served is in one group.
func groupShards(shards []*clusterpb.Shard, served topology.ExtentSet) (groups []shardGroup) {
	var group shardGroup
	for _, shard := range shards {
		group.shards = append(group.shards, shard)
		boundary, isLast := shard.Extent, len(shard.Extent.End) == 0
		for len(served) > 0 && (isLast || startsBefore(served[0], boundary)) {
			group.served, served = append(group.served, served[0]), served[1:]
		}
		if last := len(group.served) - 1; isLast || last < 0 ||
			(compareEnds(group.served[last].End, boundary.End) <= 0 && group.served[last].SlotEnd <= boundary.SlotEnd) {
			groups, group = append(groups, group), shardGroup{}
		}
	}
	return groups
}

// startsBefore reports whether extent starts below the end of the keys or of the slots of boundary, which is bounded.
func startsBefore(extent, boundary *clusterpb.Extent) bool {
	return bytes.Compare(extent.Start, boundary.End) < 0 || extent.SlotStart < boundary.SlotEnd
}

// dropCopies makes kept the served extents and deletes the rows of dropped. Outcomes stay until
// they expire, because a final outcome is never wrong.
func (d *Store) dropCopies(kept, dropped topology.ExtentSet) error {
	if before := d.copies.Load(); !slices.EqualFunc(kept, before.served, (*clusterpb.Extent).EqualVT) {
		// The writes continue until the metadata no longer has the old extents. That needs no checkpoint, because
		// one that lacks a write has the metadata too.
		next := newCopySet(kept)
		next.applied = before.applied
		d.setCopySet(next)
		if err := d.engine.SetMetadata(encodeMetadata(kept, d.loss.Load(), nil)); err != nil {
			return err
		}
		d.setCopySet(newCopySet(kept))
	}
	for _, extent := range dropped {
		if err := d.engine.DropRange(d.ctx, topology.GetRange(extent)); err != nil {
			return err
		}
	}
	return nil
}
