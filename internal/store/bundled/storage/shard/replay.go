package shard

import (
	"errors"
	"sort"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// unlockedReplayPasses is the number of passes in which a replay approaches the consumer.
	unlockedReplayPasses = 4
	// A replay collects at most maxReplayBytes of writes, and Config.MemoryBytes divided by replayMemoryDivisor. It
	// reads the log again for each further key range.
	maxReplayBytes      = 32 << 20
	replayMemoryDivisor = 32
)

// errStopVisit ends visitLog early.
var errStopVisit = errors.New("the visit of the log was stopped")

// visitLog calls visit with the changes within extents of the batches in (after, through]. It returns the last batch
// that it has visited, or after.
func (d *Store) visitLog(
	extents topology.ExtentSet, after, through uint64, visit func(*store.Changes) error,
) (uint64, error) {
	reader, joiner := d.config.Feed.NewBatchReader(after), d.config.Feed.NewJoiner()
	defer reader.Close()
	defer joiner.Close()
	for after < through {
		batches, err := reader.ReadBatches(d.ctx)
		if err != nil {
			return after, err
		}
		for batches = batches[:min(uint64(len(batches)), through-after)]; len(batches) > 0; {
			group, err := joiner.JoinBatches(d.ctx, batches, extents)
			if err != nil {
				return after, err
			}
			for _, changes := range group {
				if err := visit(changes); err != nil {
					return after, err
				}
				after++
			}
			batches = batches[len(group):]
		}
	}
	return after, nil
}

// findLogStart returns a sequence after which the log has every applied batch with its entries. It is not above the
// sequence up to which the log may have been truncated.
func (d *Store) findLogStart(extents topology.ExtentSet) (uint64, error) {
	applied := d.applied.GetValue()
	for start := uint64(0); ; {
		// The partitions are truncated separately, so a batch without entries can precede one that lacks its own.
		last, err := d.visitLog(extents, start, applied, func(*store.Changes) error { return nil })
		if !errors.Is(err, txn.ErrTruncated) {
			return start, err
		}
		start = last + 1 + uint64(sort.Search(int(applied-last-1), func(offset int) bool {
			after := last + 1 + uint64(offset)
			_, err := d.visitLog(extents, after, applied, func(*store.Changes) error { return errStopVisit })
			return !errors.Is(err, txn.ErrTruncated)
		}))
	}
}

// replayLog applies the batches after start again to extents, which the consumer must be applying too. Writes are
// blind, so the result is exact if extents were exact at some batch from start on. Neither this replay nor an earlier one
// has written a row with a version up to startVersion.
//
// Each key range gets all of its writes atomically. So an interruption leaves no row at an older value, which a replay
// from a later start would not correct.
func (d *Store) replayLog(extents topology.ExtentSet, start uint64) (startVersion uint64, err error) {
	if startVersion, err = d.config.Directory.LowerReplayVersion(d.engine.GetApplied().Version); err != nil {
		return 0, err
	}
	maxBytes := int(min(d.config.MemoryBytes/replayMemoryDivisor, maxReplayBytes))
	for rangeStart, isFirst := []byte(nil), true; isFirst || len(rangeStart) > 0; isFirst = false {
		writes := newFinalWrites(rangeStart, maxBytes)
		if err := d.replayRange(extents, start, writes, func(changes *store.Changes) (err error) {
			previousVersion := changes.Batch.FirstVersion - 1
			if changes.Batch.Restore != nil {
				// Restored rows keep their versions.
				previousVersion = 0
			}
			if previousVersion < startVersion {
				if startVersion, err = d.config.Directory.LowerReplayVersion(previousVersion); err != nil {
					return err
				}
			}
			writes.addWrites(changes.Writes)
			if !isFirst {
				return nil
			}
			// An outcome never changes.
			return d.engine.Rewrite(d.ctx, &store.Changes{Outcomes: changes.Outcomes})
		}); err != nil {
			return 0, err
		}
		rangeStart = writes.keyRange.End
	}
	return startVersion, nil
}

// replayRange calls visit, which fills writes, for each applied batch after start, and then applies writes.
func (d *Store) replayRange(
	extents topology.ExtentSet, start uint64, writes *finalWrites, visit func(*store.Changes) error,
) (err error) {
	last := start
	// Each pass is shorter than the previous one. Only the last makes the consumer wait.
	for range unlockedReplayPasses {
		if last, err = d.visitLog(extents, last, d.applied.GetValue(), visit); err != nil {
			return err
		}
	}
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	if _, err = d.visitLog(extents, last, d.applied.GetValue(), visit); err != nil {
		return err
	}
	return d.engine.Rewrite(d.ctx, &store.Changes{Writes: writes.listWrites()})
}
