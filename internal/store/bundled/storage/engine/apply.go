package engine

import (
	"context"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxExpiriesPerWrite bounds the time that one write spends on expired snapshots.
const maxExpiriesPerWrite = 16

// Apply makes the next batch visible atomically. It does not retain changes. metadata, unless nil,
// becomes Position.Metadata and is retained. Apply blocks while memory is full of unwritten rows,
// for example on a full disk; after an error the batch is not applied.
func (e *Engine) Apply(ctx context.Context, changes *store.Changes, metadata []byte) error {
	return e.applyBatches(ctx, []*store.Changes{changes}, metadata)
}

// ApplyGroup is Apply for one or more consecutive batches, each of which gets its own
// snapshot. The writes of a group are spread over more goroutines than those of one batch.
func (e *Engine) ApplyGroup(ctx context.Context, batches []*store.Changes) error {
	return e.applyBatches(ctx, batches, nil)
}

func (e *Engine) applyBatches(ctx context.Context, batches []*store.Changes, metadata []byte) error {
	for _, changes := range batches {
		if err := validateChanges(changes); err != nil {
			return err
		}
	}
	if err := e.waitForMemory(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(batches, func(changes *store.Changes) bool { return changes.Batch.BulkLoad != nil }) {
		e.bulkMutex.Lock()
		defer e.bulkMutex.Unlock()
		batches = slices.Clone(batches)
	}
	// The snapshots of a standby's copy have the versions of its primary, but only a part of the rows.
	isCopy := func(changes *store.Changes) bool {
		return changes.Batch.Replicated != nil && changes.Batch.Restore != nil
	}
	options := writeOptions{isAccessed: true, discardsHistory: slices.ContainsFunc(batches, isCopy)}
	return e.writeSnapshots(options, func(latest *snapshot) ([]*snapshot, error) {
		snapshots := make([]*snapshot, len(batches))
		for index, changes := range batches {
			latest = latest.newSuccessor()
			if err := latest.addBatch(changes.Batch); err != nil {
				return nil, err
			}
			if changes.Batch.BulkLoad != nil {
				batches[index] = e.enterBulkPhase(latest, changes)
			}
			if metadata != nil {
				latest.Metadata = metadata
			}
			snapshots[index] = latest
		}
		e.cache.ApplyChanges(batches...)
		return snapshots, nil
	})
}

// newSuccessor returns the snapshot after s, with the same position.
func (s *snapshot) newSuccessor() *snapshot {
	return &snapshot{
		Position: s.Position, stamp: s.stamp + 1,
		batchTime: s.batchTime, expiredThrough: s.expiredThrough, dirtiedBytes: s.dirtiedBytes,
	}
}

// addBatch moves s, which is not published, past batch.
func (s *snapshot) addBatch(batch *pb.Batch) error {
	if batch.Sequence != s.Sequence+1 || batch.LastVersion < s.Version {
		return txn.ErrBatchGap.Withf("batch %d with last version %d does not follow applied batch %d at version %d",
			batch.Sequence, batch.LastVersion, s.Sequence, s.Version)
	}
	s.Sequence, s.Version, s.Horizon = batch.Sequence, batch.LastVersion, max(s.Horizon, batch.Horizon)
	s.Epoch, s.batchTime = batch.Epoch, max(s.batchTime, store.GetClusterTime(batch))
	s.expiredThrough = max(s.expiredThrough, batch.ExpiredThrough)
	if batch.Restore != nil {
		s.RestoreTime = batch.Restore.RestoreTime
	}
	return nil
}

// SetCaughtUp tells the engine whether the next batch is the last one that is waiting.
func (e *Engine) SetCaughtUp(isCaughtUp bool) { e.cache.SetCaughtUp(isCaughtUp) }

// SetMetadata replaces Position.Metadata without a batch. It retains metadata.
func (e *Engine) SetMetadata(metadata []byte) error {
	return e.write(writeOptions{}, func(position *Position) error {
		position.Metadata = metadata
		return nil
	})
}

// SetPosition moves the engine to position and discards all earlier snapshots. It completes the
// import of a whole engine.
func (e *Engine) SetPosition(position Position) error {
	return e.write(writeOptions{discardsHistory: true}, func(target *Position) error {
		*target = position
		return nil
	})
}

// DropRange deletes the rows in keyRange without moving the position. It is not atomic: it works
// in steps, between which Apply can run and checkpoints can be made.
func (e *Engine) DropRange(ctx context.Context, keyRange txn.Range) error {
	if err := keyRange.Validate(); err != nil {
		return err
	}
	var err error
	for start, end := keyRange.Start, rowcache.NormalizeEnd(keyRange.End); err == nil && rowcache.IsBelow(start, end); {
		if err = e.waitForMemory(ctx); err != nil {
			break
		}
		e.bulkMutex.Lock()
		err = e.write(writeOptions{}, func(position *Position) error {
			start, position.Bulk = e.cache.DeleteRangeStep(start, end), position.Bulk.removeStaged(keyRange)
			if !rowcache.IsBelow(start, end) {
				position.Bulk = position.Bulk.removeMissing(keyRange)
			}
			return nil
		})
		e.bulkMutex.Unlock()
	}
	return err
}

// validateChanges checks what the layout of rows relies on.
func validateChanges(changes *store.Changes) error {
	for index := range changes.Writes {
		write := &changes.Writes[index]
		isValid := len(write.Key) <= rowcache.MaxBoundBytes
		switch write.Kind {
		case txn.MutationPut:
			isValid = isValid && len(write.Value) <= txn.MaxValueBytes && write.Version != rowcache.VersionAbsent &&
				write.Version != rowcache.VersionUncached
		case txn.MutationDelete:
		case txn.MutationDeleteRange:
			isValid = isValid && len(write.Value) <= rowcache.MaxBoundBytes
		default:
			isValid = false
		}
		if !isValid {
			return txn.ErrMalformed.Withf(
				"write %d is invalid: kind %d, version %d, key of %d bytes, value of %d bytes",
				index,
				write.Kind,
				write.Version,
				len(write.Key),
				len(write.Value),
			)
		}
	}
	for index, record := range changes.Outcomes {
		if len(record) < txn.RecordHeaderBytes {
			return txn.ErrMalformed.Withf(
				"outcome %d has %d bytes, minimum is %d",
				index,
				len(record),
				txn.RecordHeaderBytes,
			)
		}
	}
	return nil
}

type writeOptions struct {
	// isAccessed treats the cached rows that are overwritten as recently used.
	isAccessed bool
	// discardsHistory makes all earlier snapshots expire.
	discardsHistory bool
}

func (e *Engine) writeWithinBudget(ctx context.Context, options writeOptions, change func(*Position) error) error {
	if err := e.waitForMemory(ctx); err != nil {
		return err
	}
	return e.write(options, change)
}

// write publishes the snapshot that change makes in e.cache. change must not fail after it has
// written a row.
func (e *Engine) write(options writeOptions, change func(*Position) error) error {
	return e.writeSnapshots(options, func(latest *snapshot) ([]*snapshot, error) {
		next := latest.newSuccessor()
		return []*snapshot{next}, change(&next.Position)
	})
}

// writeSnapshots is write for a change that returns one or more successors of latest.
func (e *Engine) writeSnapshots(options writeOptions, change func(latest *snapshot) ([]*snapshot, error)) error {
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	h := &e.history
	h.mutex.Lock()
	latest, checkpointStamp, isClosed := h.getLatest(), h.checkpointStamp, h.isClosed
	h.mutex.Unlock()
	if isClosed {
		return ErrClosed
	}
	e.cache.BeginWrite(rowcache.WriteContext{
		Stamp:           latest.stamp + 1,
		BaseStamp:       e.base.Load().stamp,
		CheckpointStamp: checkpointStamp,
		IsAccessed:      options.isAccessed,
	})
	snapshots, err := change(latest)
	if err != nil {
		return err
	}
	result, last := e.cache.FinishWrite(), snapshots[len(snapshots)-1]
	last.garbage, last.dirtiedBytes = result.Garbage, result.DirtiedBytes
	e.latestBulk.Store(last.Bulk)
	now := time.Now()
	for _, next := range snapshots {
		h.publish(next, now, options.discardsHistory)
	}
	e.expireSnapshots(now, maxExpiriesPerWrite*len(snapshots))
	e.scheduleMaintenance(last)
	e.reportDeleteSamples(result.DeleteSamples)
	return nil
}
