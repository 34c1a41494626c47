package shard

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The release with cluster version 4 can stop serving a shard on all of its members, after a merge and a split. The
// rows stay in their storage, and the log is not truncated while a shard lacks copies. So each member applies the log
// to those rows again. Nothing records whether a member's rows were complete, so it serves them only once the reports
// of all members support that. A leaving process replays too, but only to give its evidence.
// See journal/shard-recovery.md.

// findUnservedShards returns the shards of this process of which no process has a copy, although all members are
// current and a quorum of them was not added by a move.
func (d *Store) findUnservedShards() (unserved []*clusterpb.Shard) {
	// A promotion to a fallback undoes the writes of the new copy, but the log keeps them. A replay would serve those, or
	// no rows at all. The state may lag behind such a promotion, and then still has the fallback.
	if replication := d.config.Cluster.GetState().GetReplication(); replication.GetFallback() != nil ||
		replication.GetPromotion().GetReturnSequence() != 0 {
		return nil
	}
	layout, view, served := d.config.Cluster.GetTopology(), d.config.Cluster.GetView(), d.GetExtents()
	for _, shard := range layout.Shards {
		members := shard.Placement.Members
		if !topology.IsHolder(shard.Placement, d.config.Name) || d.loss.Load() != nil ||
			len(served.FindOverlapping(topology.GetRange(shard.Extent))) > 0 ||
			len(members)-len(shard.Placement.Leaving) < topology.GetQuorum(layout) ||
			!isInOrder(served.Merge(shard.Extent)) {
			continue
		}
		isUnserved := !slices.ContainsFunc(members, func(name string) bool {
			return !view.IsLive(name) || view.Reports[name].Lag == membership.LagReplaying
		})
		for _, report := range view.Reports {
			isUnserved = isUnserved && topology.FindExtent(report.Extents, shard.Extent) == nil
		}
		if isUnserved {
			unserved = append(unserved, shard)
		}
	}
	return unserved
}

// isInOrder reports whether the slots of extents are disjoint and in the order of their keys.
func isInOrder(extents topology.ExtentSet) bool {
	for index := 1; index < len(extents); index++ {
		if extents[index].SlotStart < extents[index-1].SlotEnd {
			return false
		}
	}
	return true
}

// recoverShards replays the log into shards, and returns once it serves one of them or has other work. It returns an
// error only if the engine has failed.
func (d *Store) recoverShards(shards []*clusterpb.Shard) error {
	var extents topology.ExtentSet
	for _, shard := range shards {
		extents = append(extents, shard.Extent)
	}
	slog.Warn("no store has a copy of some shards; replaying the log into their remaining rows",
		"shard_count", len(shards), "first_start", string(extents[0].Start))
	served := d.GetExtents()
	defer d.replays.Store(nil)
	recovered, err := d.replayAndCompare(shards, extents)
	if errors.Is(err, txn.ErrTruncated) || isDiskFull(err) {
		slog.Warn("the replay of the log was interrupted and will be repeated", "error", err)
	} else if err != nil {
		return err
	}
	for _, extent := range recovered {
		served = served.Merge(d.markComplete(extent))
		slog.Info("recovered shard", "start", string(extent.Start))
	}
	if len(recovered) > 0 {
		if err := d.storeCopySet(served, nil); err != nil {
			return err
		}
	}
	d.publishCopies(served, nil)
	// The other members need the digests of this one.
	for endTime := time.Now().Add(d.config.SourceTimeout); d.isComparedElsewhere(recovered) &&
		time.Now().Before(endTime) && wakeup.Sleep(d.ctx, membership.TickInterval); {
	}
	return nil
}

// replayAndCompare returns those of extents, which belong to shards, on whose rows the members agree.
func (d *Store) replayAndCompare(
	shards []*clusterpb.Shard, extents topology.ExtentSet,
) (agreed topology.ExtentSet, err error) {
	cluster := d.config.Cluster
	layout := cluster.GetTopology()
	// The consumer writes rows to extents before replayLog does.
	if _, err := d.config.Directory.LowerReplayVersion(d.engine.GetApplied().Version); err != nil {
		return nil, err
	}
	d.setCopySet(newCopySet(d.GetExtents(), extents...))
	start, err := d.findLogStart(extents)
	if err != nil {
		return nil, err
	}
	startVersion, err := d.replayLog(extents, start)
	if err != nil {
		return nil, err
	}
	isOld := slices.ContainsFunc(d.GetExtents(), func(extent *clusterpb.Extent) bool {
		return extent.FromSequence <= start
	})
	comparisons := make([]comparison, len(shards))
	for index, shard := range shards {
		comparisons[index] = comparison{
			Store: d, shard: shard, minSequence: d.applied.GetValue(), startVersion: startVersion,
			// The log lacks the rows of a bulk load.
			isLogComplete: start == 0 && d.engine.GetApplied().Bulk.GetLoad().GetActivationSequence() == 0, isStorageOld: isOld,
		}
		defer comparisons[index].closeSnapshot()
	}
	endTime := time.Now().Add(d.config.SourceTimeout)
	for isLast := false; !isLast && wakeup.Sleep(d.ctx, membership.TickInterval); {
		// A member that has begun to serve a shard still reports its digest, so one more pass can save an import.
		isLast = d.isRecoveryObsolete(shards) ||
			(time.Now().After(endTime) && (cluster.GetTopology() != layout || d.isCopyBlocking(nil)))
		if agreed, err = d.compareRows(comparisons); len(agreed) > 0 || err != nil {
			return agreed, err
		}
	}
	return nil, nil
}

// isRecoveryObsolete reports whether one of shards has changed or has a source, or whether another one is unserved. A
// member that is silent for a while is no reason to repeat the replay and the digests.
func (d *Store) isRecoveryObsolete(shards []*clusterpb.Shard) bool {
	return slices.ContainsFunc(shards, func(shard *clusterpb.Shard) bool {
		return !slices.ContainsFunc(d.config.Cluster.GetTopology().Shards, shard.EqualVT) ||
			len(d.config.findSources(shard.Extent)) > 0
	}) || slices.ContainsFunc(d.findUnservedShards(), func(shard *clusterpb.Shard) bool {
		return !slices.ContainsFunc(shards, shard.EqualVT)
	})
}

// isComparedElsewhere reports whether another process compares one of extents and does not serve it.
func (d *Store) isComparedElsewhere(extents topology.ExtentSet) bool {
	for name, report := range d.config.Cluster.GetView().Reports {
		if name != d.config.Name && slices.ContainsFunc(report.Replays, func(replay *clusterpb.ReplayReport) bool {
			return slices.ContainsFunc(extents, replay.Extent.EqualVT) &&
				topology.FindExtent(report.Extents, replay.Extent) == nil
		}) {
			return true
		}
	}
	return false
}
