package bundled

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/storage"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// diskFullRetryDelay separates two attempts to open storage on a full disk.
const diskFullRetryDelay = time.Second

// holdings is an immutable description of what the engine contains.
type holdings struct {
	// served are the complete copies.
	served extentSet
	// applied are the extents whose writes are applied: served, and those being copied or dropped.
	applied                             extentSet
	servesEverything, appliesEverything bool
	// fromVersion is the highest FromVersion in served.
	fromVersion uint64
}

func newHoldings(served extentSet, unserved ...*clusterpb.Extent) *holdings {
	h := &holdings{served: served, applied: served.merge(unserved...), servesEverything: served.isEverything()}
	h.appliesEverything = h.applied.isEverything()
	for _, extent := range served {
		h.fromVersion = max(h.fromVersion, extent.FromVersion)
	}
	return h
}

// getDurableExtents returns the served extents that a crash would not lose.
func (h *holdings) getDurableExtents(durableSequence uint64) []*clusterpb.Extent {
	return slices.DeleteFunc(slices.Clone(h.served), func(extent *clusterpb.Extent) bool { return extent.FromSequence > durableSequence })
}

// dataStore is this process's copies of shards, for the lifetime of one storage engine.
type dataStore struct {
	backend *Backend
	engine  *storage.Engine
	ctx     context.Context
	cancel  context.CancelCauseFunc

	holdings atomic.Pointer[holdings]
	// applied follows the sequence of the engine.
	applied waitList
	// filters is fed while the layout is sharded.
	filters filterHistory
	// startSequence is the last batch at the time at which the consumer started.
	startSequence  uint64
	hasCaughtUp    atomic.Bool
	importProgress atomic.Pointer[clusterpb.ImportReport]
	// completeSequence is the first batch whose snapshot has all of a restore: zero without a
	// restore, and math.MaxUint64 during one.
	completeSequence atomic.Uint64
	// consumedBytes is the size of the log that was applied since the last checkpoint.
	consumedBytes atomic.Int64

	// applyMutex orders batches with imports and with changes of holdings.
	applyMutex sync.Mutex
	// recentWrites is not nil while rows are imported.
	recentWrites *writeSet
}

// runStorage opens the engine and feeds it. It replaces an engine that is corrupt or behind the log.
func (b *Backend) runStorage() {
	for mustSkipLog := false; b.ctx.Err() == nil; {
		err := b.runEngine(mustSkipLog)
		mustSkipLog = errors.Is(err, txn.ErrTruncated)
		if b.ctx.Err() != nil {
			return
		}
		if mustSkipLog || errors.Is(err, storage.ErrCorrupt) {
			slog.Warn("setting storage aside until it has been rebuilt from its peers", "cause", err)
			storageRebuilds.Inc()
			err = quarantineStorage(b.config.FS, b.config.Dir)
		}
		if isDiskFull(err) {
			slog.Warn("storage waits for disk space", "error", err)
			wakeup.Sleep(b.ctx, diskFullRetryDelay)
		} else if err != nil {
			b.fail("storage: %w", err)
		}
	}
}

// runEngine returns the error that ended the engine. With mustSkipLog, the engine is empty and
// starts at the head of the log.
func (b *Backend) runEngine(mustSkipLog bool) (err error) {
	d := &dataStore{backend: b}
	d.ctx, d.cancel = context.WithCancelCause(b.ctx)
	defer d.cancel(errClosed)
	d.engine, err = storage.Open(storage.Options{
		Dir: b.getPath(storageDirectoryName), FS: b.config.FS, MemoryBytes: b.config.getStorageBytes(), OnCorruption: d.cancel,
	})
	if err != nil {
		return err
	}
	defer func() {
		b.data.Store(nil)
		d.applied.close()
		d.filters.published.close()
		if closeErr := d.engine.Close(); closeErr != nil {
			slog.Warn("cannot close storage", "error", closeErr)
		}
	}()
	if err := d.initialize(mustSkipLog); err != nil {
		return err
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { d.cancel(d.reconcileCopies()) })
	tasks.Go(func() { d.cancel(d.forceCheckpoints()) })
	tasks.Go(d.releaseQuarantine)
	d.cancel(d.consumeBatches())
	tasks.Wait()
	return context.Cause(d.ctx)
}

// initialize loads the holdings, waits until the process has joined its cluster, and publishes d.
func (d *dataStore) initialize(mustSkipLog bool) error {
	b, position := d.backend, d.engine.GetApplied()
	var stored clusterpb.Holdings
	if position.Metadata != nil {
		if err := decodeStored("storage metadata", position.Metadata, &stored); err != nil {
			return err
		}
	}
	d.holdings.Store(newHoldings(stored.Extents))
	d.applied.advance(position.Sequence)
	start, err := d.awaitHead()
	switch {
	case err != nil:
		return err
	case position.Sequence > start.sequence:
		return fmt.Errorf("batch %d is applied, but the log ends at batch %d; remove %q if a peer has the data, or else restore a backup",
			position.Sequence, start.sequence, b.getPath(storageDirectoryName))
	case mustSkipLog:
		state := b.views.getState()
		position = storage.Position{Sequence: state.Sequence, Version: state.Version, Horizon: state.Horizon, RestoreTime: state.RestoreTime}
		if err := d.engine.SetPosition(position); err != nil {
			return err
		}
		d.applied.advance(position.Sequence)
		err = d.storeHoldings(nil)
	case position.Sequence == 0 && position.Metadata == nil:
		// Every shard is empty before the first batch. FromSequence keeps peers from counting on
		// these copies until the replay has shown that the log is not truncated.
		var assigned extentSet
		for _, shard := range b.topology.Load().Shards {
			if isMember(shard.Placement, b.name) {
				assigned = append(assigned, shard.Extent.CloneVT())
				assigned[len(assigned)-1].FromSequence = start.sequence
			}
		}
		err = d.storeHoldings(assigned)
		d.holdings.Store(newHoldings(assigned))
	}
	if err != nil {
		return err
	}
	if position.RestoreTime != 0 && b.views.getState().Restoring {
		d.completeSequence.Store(math.MaxUint64)
	}
	d.startSequence = start.sequence
	b.data.Store(d)
	wakeup.Notify(b.monitorSignal)
	return nil
}

// awaitHead returns a fresh head once the topology and the state are known.
func (d *dataStore) awaitHead() (head, error) {
	for b := d.backend; wakeup.Sleep(d.ctx, streamRetryDelay); {
		if b.topology.Load() != nil && b.views.getState() != nil {
			if start, err := b.fetchHead(d.ctx); err == nil {
				return start, nil
			}
		}
	}
	return head{}, context.Cause(d.ctx)
}

func (d *dataStore) hasReplayed() bool { return d.applied.value.Load() >= d.startSequence }

// releaseQuarantine deletes the storage that was set aside once every assigned shard is durable.
func (d *dataStore) releaseQuarantine() {
	for b := d.backend; wakeup.Sleep(d.ctx, tickInterval); {
		durable := extentSet(d.holdings.Load().getDurableExtents(d.engine.GetDurable().Sequence))
		isIncomplete := slices.ContainsFunc(b.topology.Load().Shards, func(shard *clusterpb.Shard) bool {
			return isMember(shard.Placement, b.name) && findExtent(durable, shard.Extent) == nil
		})
		if isIncomplete || !d.hasCaughtUp.Load() {
			continue
		}
		if err := removeQuarantinedStorage(b.config.FS, b.config.Dir); err != nil {
			slog.Warn("cannot delete the storage that was set aside", "error", err)
		}
		return
	}
}

// storeHoldings makes served the extents that the engine has after a restart.
func (d *dataStore) storeHoldings(served extentSet) error {
	if err := d.engine.SetMetadata(encodeStored(&clusterpb.Holdings{Extents: served})); err != nil {
		return err
	}
	return d.makeCheckpoint()
}

// makeCheckpoint waits while the disk is full.
func (d *dataStore) makeCheckpoint() error {
	for {
		if _, err := d.engine.Checkpoint(d.ctx); !isDiskFull(err) || !wakeup.Sleep(d.ctx, placementInterval) {
			return err
		}
	}
}

func isDiskFull(err error) bool {
	return errors.Is(err, txn.ErrDiskFull) || errors.Is(err, syscall.ENOSPC)
}

func (d *dataStore) setHoldings(next *holdings) {
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	d.holdings.Store(next)
}

// forceCheckpoints makes a checkpoint ahead of the engine's own schedule when the log that awaits
// one is large, or when peers wait for a copy to become durable.
func (d *dataStore) forceCheckpoints() error {
	for durableSequence := uint64(0); wakeup.Sleep(d.ctx, tickInterval); {
		if sequence := d.engine.GetDurable().Sequence; sequence != durableSequence {
			durableSequence = sequence
			d.consumedBytes.Store(0)
		}
		isAwaited := slices.ContainsFunc(d.holdings.Load().served, func(extent *clusterpb.Extent) bool {
			return durableSequence < extent.FromSequence && extent.FromSequence <= d.applied.value.Load()
		})
		isLogLarge := d.consumedBytes.Load() > d.backend.config.LogRetentionBytes/2
		if isAwaited || isLogLarge || (d.backend.isDiskFull.Load() && durableSequence < d.applied.value.Load()) {
			if err := d.makeCheckpoint(); err != nil {
				return err
			}
		}
	}
	return context.Cause(d.ctx)
}
