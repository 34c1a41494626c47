package shard

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// The members of an unserved shard compare digests of one snapshot, so writes cannot make them differ. Each member pins
// the highest sequence that any has reported, or its latest one if it no longer has that. So the last member to end its
// replay chooses the snapshot.

// comparison is this process's part in the comparison of one shard.
type comparison struct {
	*Store
	shard *clusterpb.Shard
	// minSequence is the first batch whose snapshot has the whole replay.
	minSequence uint64
	// startVersion is the result of replayLog.
	startVersion                uint64
	isLogComplete, isStorageOld bool

	// snapshot is open from its pin until its digest.
	snapshot *engine.Export
	// report is nil until the first pin. It is replaced, not modified.
	report *clusterpb.ReplayReport
	// hasHistory says that the snapshot has rows from before the log, or that the log is complete.
	hasHistory bool
}

// compareRows advances comparisons, and returns the extents on whose rows the members agree.
func (d *Store) compareRows(comparisons []comparison) (agreed topology.ExtentSet, err error) {
	// The other members need the pins before the digests, which take long.
	for _, advance := range []func(*comparison) error{(*comparison).pinSnapshot, (*comparison).computeDigest} {
		var replays []*clusterpb.ReplayReport
		for index := range comparisons {
			if err := advance(&comparisons[index]); err != nil {
				return nil, err
			}
			replays = append(replays, comparisons[index].report)
		}
		d.replays.Store(&replays)
	}
	for _, c := range comparisons {
		// A leaving process that has no more than this one cannot be the only one with a complete copy.
		placement := c.shard.Placement.CloneVT()
		placement.Leaving = slices.DeleteFunc(placement.Leaving, func(name string) bool {
			return slices.ContainsFunc(c.findOtherReplays([]string{name}), func(other *clusterpb.ReplayReport) bool {
				return hasEqualRows(c.report, other) && other.OutcomeCount <= c.report.OutcomeCount
			})
		})
		if topology.IsMember(placement, d.config.Name) &&
			isAgreed(c.report, c.findOtherReplays(placement.Members), placement, c.hasHistory) {
			agreed = append(agreed, c.shard.Extent)
		}
	}
	return agreed, nil
}

// findOtherReplays returns what the other processes in names last reported of the shard. A digest stays true if its
// sender fails.
func (c *comparison) findOtherReplays(names []string) (replays []*clusterpb.ReplayReport) {
	reports := c.config.Cluster.GetView().LastReports
	for _, member := range names {
		for _, replay := range reports[member].GetReplays() {
			if member != c.config.Name && replay.Extent.EqualVT(c.shard.Extent) {
				replays = append(replays, replay)
			}
		}
	}
	return replays
}

// pinSnapshot makes sure that the reported sequence is not below that of another member.
func (c *comparison) pinSnapshot() error {
	sequence := c.minSequence
	for _, other := range c.findOtherReplays(topology.GetHolders(c.shard.Placement)) {
		sequence = max(sequence, other.Sequence)
	}
	if c.report != nil && c.report.Sequence >= sequence {
		return nil
	}
	c.closeSnapshot()
	if err := c.engine.WaitForSequence(c.ctx, sequence); err != nil {
		return err
	}
	snapshot, err := c.engine.OpenExport(&sequence)
	if errors.Is(err, txn.ErrSnapshotExpired) {
		snapshot, err = c.engine.OpenExport(nil)
	}
	if err != nil {
		return err
	}
	c.snapshot, c.report = snapshot, &clusterpb.ReplayReport{Extent: c.shard.Extent, Sequence: snapshot.Position.Sequence}
	return nil
}

func (c *comparison) closeSnapshot() {
	if c.snapshot != nil {
		c.snapshot.Close()
		c.snapshot = nil
	}
}

// computeDigest completes the report once all members have pinned its snapshot.
func (c *comparison) computeDigest() error {
	others := c.findOtherReplays(c.shard.Placement.Members)
	isElsewhere := func(other *clusterpb.ReplayReport) bool { return other.Sequence != c.report.Sequence }
	if c.snapshot == nil || len(others)+1 < len(c.shard.Placement.Members) || slices.ContainsFunc(others, isElsewhere) {
		return nil
	}
	defer c.closeSnapshot()
	report, hash := c.report.CloneVT(), xxh3.New()
	c.hasHistory = c.isLogComplete
	var encoded []byte
	selection := engine.Selection{
		Ranges:         []txn.Range{topology.GetRange(c.shard.Extent)},
		IncludeOutcome: func(id txn.ID) bool { return topology.ContainsSlot(c.shard.Extent, topology.GetSlot(id[:])) },
		// They become a loss once the copy is served.
		AllowsMissingRows: true,
	}
	if err := c.snapshot.Emit(c.ctx, selection, func(dump *pb.Dump) error {
		for _, row := range dump.Rows {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded[:0], row.Version), uint64(len(row.Key)))
			encoded = append(encoded, row.Key...)
			_, _ = hash.Write(encoded)
			c.hasHistory = c.hasHistory || row.Version <= c.startVersion
		}
		report.RowCount += uint64(len(dump.Rows))
		report.OutcomeCount += uint64(len(dump.Outcomes))
		return nil
	}); err != nil {
		return err
	}
	report.Digest, report.PredatesLog = new(hash.Sum64()), c.hasHistory || c.isStorageOld
	c.report = report
	slog.Info("computed the digest of an unserved shard", "start", string(c.shard.Extent.Start),
		"sequence", report.Sequence, "row_count", report.RowCount, "digest", *report.Digest)
	return nil
}

// hasEqualRows reports whether two replays of one shard differ at most in their outcomes.
func hasEqualRows(first, second *clusterpb.ReplayReport) bool {
	first = first.CloneVT()
	first.OutcomeCount = second.OutcomeCount
	return first.EqualVT(second)
}

// isAgreed reports whether own, compared with the replays of the other members of placement, has all rows of its shard.
// hasHistory says that it has rows from before the log, or that the log is complete.
func isAgreed(
	own *clusterpb.ReplayReport, others []*clusterpb.ReplayReport, placement *clusterpb.Placement, hasHistory bool,
) bool {
	if own.Digest == nil {
		return false
	}
	equalCount := 1
	for _, other := range others {
		// An abandoned import leaves fewer rows.
		if other.Sequence != own.Sequence || other.Digest == nil || other.RowCount > own.RowCount {
			return false
		}
		if !hasEqualRows(own, other) {
			continue
		}
		// The log can give a process that never had the shard all its rows, but not the earlier outcomes.
		if other.OutcomeCount > own.OutcomeCount {
			return false
		}
		equalCount++
	}
	memberCount := len(placement.Members)
	if hasHistory {
		return len(others)+1 == memberCount && equalCount > memberCount/2
	}
	// Stores that never had the rows agree too. So the last one that had them must be among those that agree.
	return own.PredatesLog && equalCount == memberCount && len(placement.Leaving) == 0
}
