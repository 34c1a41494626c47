package shard

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Damage is repaired in two steps. The closed engine drops the key ranges that it cannot read, and
// records them as its loss. It then applies the log and serves all other keys as before, and imports
// the lost ranges from whichever peers have them. So copies that are damaged in different ranges repair
// each other. See journal/storage-repair.md.

const (
	// scrubBytesPerSecond verifies 700 GB a day.
	scrubBytesPerSecond = 8 << 20
	// firstScrubDivisor gives the share of Config.ScrubInterval that precedes the first scrub, and a
	// repeated one.
	firstScrubDivisor = 100
)

// repairStorage removes the damage that cause reports. It returns engine.ErrCorrupt if the engine must
// be rebuilt as a whole.
func (m *Manager) repairStorage(ctx context.Context, cause error) error {
	slog.Warn("repairing storage; its files are set aside until the repair is complete", "cause", cause)
	recordLoss := func(metadata []byte, added engine.Loss) ([]byte, error) {
		if metadata == nil {
			return nil, engine.ErrCorrupt.Withf("storage is damaged before its first checkpoint")
		}
		// A partial copy starts again, because it may have lost rows too.
		served, loss, _, err := decodeMetadata(metadata)
		return encodeMetadata(served, addLoss(loss, added), nil), err
	}
	var copyPath string
	attemptRepair := func() error {
		if copyPath == "" {
			if err := m.setAside(func() (err error) {
				copyPath, err = m.config.Directory.QuarantineStorageCopy()
				return err
			}); err != nil {
				return err
			}
		}
		return engine.Repair(ctx, m.getEngineOptions(), cause, recordLoss)
	}
	for {
		timeout, wasUnreadable := m.config.SourceTimeout, errors.Is(cause, engine.ErrUnreadable)
		if wasUnreadable {
			timeout = 0
		}
		err := retryFileErrors(ctx, timeout, attemptRepair)
		// Storage in which no file has wrong content may be the last intact copy, so its rebuild requires canImportAll.
		switch isUnreadable := errors.Is(err, engine.ErrUnreadable); {
		case err == nil:
			storageRepairs.Inc()
			return nil
		case errors.Is(err, engine.ErrDamageNotFound) && !m.canImportAll():
			slog.Warn("reopening storage, because its tables are intact and no peer can replace it", "cause", cause)
			wakeup.Sleep(ctx, timing.PersistentRetryDelay)
			return m.config.Directory.FS.RemoveAll(copyPath)
		case isUnreadable && !wasUnreadable:
			// The next attempt drops the blocks that it cannot read.
			cause = errors.Join(cause, err)
		case isUnreadable && m.canImportAll():
			return err
		case isDiskFull(err) && m.arePeersIntact() && !errors.Is(cause, engine.ErrIncompleteManifest):
			return engine.ErrCorrupt.Withf("there is no space for a repair: %v", err)
		case (!isDiskFull(err) && !isUnreadable) || !wakeup.Sleep(ctx, timing.PersistentRetryDelay):
			return err
		}
	}
}

// retryFileErrors repeats operation while it fails with EIO or because a file has vanished. If that lasts for timeout,
// it returns an engine.ErrCorrupt with engine.ErrUnreadable.
func retryFileErrors(ctx context.Context, timeout time.Duration, operation func() error) error {
	var firstFailureTime time.Time
	for {
		err := operation()
		if !errors.Is(err, syscall.EIO) && (!errors.Is(err, fs.ErrNotExist) || errors.Is(err, engine.ErrCorrupt)) {
			return err
		}
		slog.Warn("storage cannot access a file", "error", err)
		if firstFailureTime.IsZero() {
			firstFailureTime = time.Now()
		} else if time.Since(firstFailureTime) >= timeout {
			return engine.ErrCorrupt.Withf("%w: %v", engine.ErrUnreadable, err)
		}
		if !wakeup.Sleep(ctx, timing.PersistentRetryDelay) {
			return err
		}
	}
}

// importLoss imports the lost ranges that peers can supply now, and ends the loss of those that were deleted. It
// returns an error only if the engine has failed. adopted is the result of adoptMissingRows.
func (d *Store) importLoss(adopted *engine.BulkState) error {
	before, served := d.loss.Load(), d.copies.Load().served
	var remaining engine.Loss
	var sequence uint64
	// One Importer covers all lost ranges, because its Close can take seconds. A loss of only outcomes has no key.
	span := txn.Range{Start: []byte{0}, End: []byte{0}}
	if rows := before.Rows; len(rows) > 0 {
		span = txn.Range{Start: rows[0].Start, End: rows[len(rows)-1].End}
	}
	target := d.engine.NewImporter(span)
	for _, extent := range served {
		job := &importer{Store: d, extent: extent, target: target}
		for _, lost := range before.Rows {
			if getRange(lost).Overlaps(topology.GetRange(extent)) {
				job.pending.Rows = append(job.pending.Rows,
					topology.IntersectRanges(getRange(lost), topology.GetRange(extent)))
			}
		}
		job.pending.Outcomes = slices.DeleteFunc(rangeSet(before.Outcomes).getRanges(), func(ids txn.Range) bool {
			return len(ids.End) > 0 && txn.ID(ids.End).Time() < d.engine.GetApplied().Horizon
		})
		// The missing rows of a bulk load may not fit on this disk.
		for err := error(nil); err == nil && !job.isDone() && !d.config.Directory.IsFull(); {
			err = job.importPass()
		}
		d.importProgress.Store(nil)
		if d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		remaining.Rows = append(append(remaining.Rows, job.skipped.Rows...), job.pending.Rows...)
		remaining.Outcomes = append(append(remaining.Outcomes, job.skipped.Outcomes...), job.pending.Outcomes...)
		sequence = max(sequence, job.sequence)
	}
	remaining.Rows = d.omitDeletedLoss(remaining.Rows)
	after := addLoss(nil, remaining)
	if after.EqualVT(before) {
		defer wakeup.Sleep(d.ctx, timing.MaxRetryDelay)
		return target.Close(d.ctx)
	}
	if err := d.engine.WaitForSequence(d.ctx, sequence); err != nil {
		return err
	}
	var repaired topology.ExtentSet
	for _, extent := range served {
		repaired = append(repaired, d.markComplete(extent))
	}
	slog.Info("imported lost ranges", "remaining_row_range_count", len(after.GetRows()),
		"remaining_outcome_range_count", len(after.GetOutcomes()))
	if err := d.storeCopySet(repaired, after); err != nil {
		return err
	}
	if err := target.Close(d.ctx); err != nil {
		return err
	}
	if err := d.clearMissingRows(adopted, served, after); err != nil {
		return err
	}
	d.publishCopies(repaired, after)
	return nil
}

// markComplete returns extent as a copy that may be read from the applied batch on.
func (d *Store) markComplete(extent *clusterpb.Extent) *clusterpb.Extent {
	position, complete := d.engine.GetApplied(), extent.CloneVT()
	complete.FromSequence, complete.FromVersion = position.Sequence, position.Version
	return complete
}

// runScrubs verifies the stored data periodically. The engine reports the damage that it finds.
func (d *Store) runScrubs() {
	for delay := d.config.ScrubInterval / firstScrubDivisor; wakeup.Sleep(d.ctx, delay); {
		start := time.Now()
		err := d.engine.Scrub(d.ctx, scrubBytesPerSecond)
		delay = d.config.ScrubInterval - time.Since(start)
		if err != nil && d.ctx.Err() == nil && !errors.Is(err, engine.ErrCorrupt) {
			slog.Error("scrub could not read all of storage and will be repeated", "error", err)
			delay = d.config.ScrubInterval / firstScrubDivisor
		}
	}
}
