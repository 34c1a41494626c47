package shard

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The release with cluster version 4 can stop serving a shard on all of its members, after a merge and a split. The
// rows stay in their storage, and the log is not truncated while a shard lacks copies. So each member applies the log
// to those rows again. Nothing records whether a member's rows were complete, so it serves them only once the reports
// of all members support that. See journal/shard-recovery.md.

// findUnservedShards returns the shards of this process of which no process has a copy, although all members are
// current and a quorum of them was not added by a move.
func (d *Store) findUnservedShards() (unserved []*clusterpb.Shard) {
	layout, view, served := d.config.Cluster.GetTopology(), d.config.Cluster.GetView(), d.GetExtents()
	for _, shard := range layout.Shards {
		members := shard.Placement.Members
		if !topology.IsMember(shard.Placement, d.config.Name) || d.loss.Load() != nil ||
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
	ownVersion, endTime := d.engine.GetApplied().Version, time.Now().Add(d.config.SourceTimeout)
	for len(agreed) == 0 && slices.EqualFunc(shards, d.findUnservedShards(), (*clusterpb.Shard).EqualVT) {
		passStart, reports := time.Now(), cluster.GetView().Reports
		if passStart.After(endTime) && (cluster.GetTopology() != layout || d.isCopyBlocking(nil)) {
			break
		}
		var replays []*clusterpb.ReplayReport
		for _, shard := range shards {
			others := findReplays(reports, d.config.Name, shard)
			own := &clusterpb.ReplayReport{Extent: shard.Extent, MaxVersion: ownVersion}
			for _, other := range others {
				own.MaxVersion = min(own.MaxVersion, other.MaxVersion)
			}
			hasOldRows, err := d.digestRows(own, startVersion)
			if err != nil {
				return nil, err
			}
			hasHistory := hasOldRows || start == 0
			own.PredatesLog, replays = hasHistory || isOld, append(replays, own)
			if isAgreed(own, others, shard.Placement, hasHistory) {
				agreed = append(agreed, shard.Extent)
			}
		}
		d.replays.Store(&replays)
		if len(agreed) == 0 && !wakeup.Sleep(d.ctx, importRetryDelay+time.Since(passStart)) {
			break
		}
	}
	return agreed, nil
}

// findReplays returns what the members of shard, other than the one with name, report of it.
func findReplays(
	reports map[string]*clusterpb.Report, name string, shard *clusterpb.Shard,
) (replays []*clusterpb.ReplayReport) {
	for _, member := range shard.Placement.Members {
		for _, replay := range reports[member].GetReplays() {
			if member != name && replay.Extent.EqualVT(shard.Extent) {
				replays = append(replays, replay)
			}
		}
	}
	return replays
}

// isAgreed reports whether own, compared with the replays of the other members of placement, has all rows of its shard.
// hasHistory says that it has rows from before the log, or that the log is complete.
func isAgreed(
	own *clusterpb.ReplayReport, others []*clusterpb.ReplayReport, placement *clusterpb.Placement, hasHistory bool,
) bool {
	equalCount := 1
	for _, other := range others {
		// An abandoned import leaves fewer rows.
		if other.MaxVersion != own.MaxVersion || other.RowCount > own.RowCount {
			return false
		}
		if other.EqualVT(own) {
			equalCount++
		}
	}
	memberCount := len(placement.Members)
	if hasHistory {
		return len(others)+1 == memberCount && equalCount > memberCount/2
	}
	// Stores that never had the rows agree too. So the last one that had them must be among those that agree.
	return own.PredatesLog && equalCount == memberCount && len(placement.Leaving) == 0
}

// digestRows sets the row count and the digest of replay. It reports whether a row has at most startVersion.
func (d *Store) digestRows(replay *clusterpb.ReplayReport, startVersion uint64) (hasOldRows bool, err error) {
	hash, remaining := xxh3.New(), topology.GetRange(replay.Extent)
	var encoded []byte
	for isLast := false; !isLast; {
		page, err := d.engine.ReadRowPage(remaining, pageBytes)
		if err != nil {
			return false, err
		}
		for _, row := range page.Rows {
			if row.Version <= replay.MaxVersion {
				encoded = binary.AppendUvarint(binary.AppendUvarint(encoded[:0], row.Version), uint64(len(row.Key)))
				encoded = append(encoded, row.Key...)
				_, _ = hash.Write(encoded)
				replay.RowCount++
			}
			hasOldRows = hasOldRows || row.Version <= startVersion
		}
		if count := len(page.Rows); count > 0 {
			remaining.Start = getSuccessor(page.Rows[count-1].Key)
		}
		isLast = page.Last || !remaining.Contains(remaining.Start)
	}
	replay.Digest = hash.Sum64()
	return hasOldRows, nil
}
