// Package engine is the storage engine, which consumes committed batches and serves snapshot reads.
//
// Writes go to the tables of package rowcache, which also cache what was read from Pebble and keep undo
// records for older snapshots (history.go). Checkpoints write the dirty rows to Pebble as sorted runs
// (checkpoint.go, writeback.go), after which they can be evicted (budget.go). There is no write-ahead
// log: after Open, the caller replays the batches that follow GetApplied. A planned stop saves the memory instead
// (restartstate.go).
package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/tableindex"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// ErrCorrupt means that stored data is damaged. The caller closes the engine and calls Repair.
var ErrCorrupt = &txn.Error{Code: txn.CodeUnavailable, Reason: "STORAGE_CORRUPT", Message: "storage is corrupt"}

// ErrClosed is the error of calls on a closed engine.
var ErrClosed = txn.ErrUnavailable.Withf("storage engine is closed")

const (
	defaultMemoryBytes        = 1 << 30
	defaultCheckpointInterval = 30 * time.Second
	defaultTableBytes         = 32 << 20
)

// Options configures an Engine. Only Dir is required.
type Options struct {
	// Dir is used by the engine alone.
	Dir string
	FS  vfs.FS
	// MemoryBytes is the budget for caches, history and unwritten rows. The default is 1 GiB.
	MemoryBytes int64
	// CheckpointInterval is the longest time between the starts of checkpoints while there are writes. The
	// default is 30 s.
	CheckpointInterval time.Duration
	// OnCorruption is called at most once, with an ErrCorrupt, when damage is found. It must not block.
	OnCorruption func(error)
	// IsSpaceLow, if set, reports that even a little garbage is worth a compaction. It must not block.
	IsSpaceLow func() bool
	Logger     *slog.Logger
	// MinDumpBytes is the size that the cache must have reached for a planned stop to save it. The default is 64 MiB.
	MinDumpBytes int64

	// tableBytes is the size after which another table file is started. Benchmarks scale it down.
	tableBytes uint64
	// isUnpaced lets benchmarks write at the speed of the disk.
	isUnpaced bool
	// hasAllImages makes every checkpoint of a test save rows.
	hasAllImages bool
	// cleanRowTimeout lets tests replace the constant.
	cleanRowTimeout time.Duration
}

func (o *Options) getTableBytes() uint64 { return cmp.Or(o.tableBytes, defaultTableBytes) }

// table is the in-memory part of a keyspace.
type table struct {
	*rowcache.Table
	keyspace keyspace
}

// Engine holds rows and outcomes. All methods are safe for concurrent use.
type Engine struct {
	// isOpening is set during pebble.Open, and isOpen once the history exists too.
	isOpening, isOpen, isWarming, isDiskFull atomic.Bool
	// checkpointingBytes is the size of the rows in the running checkpoint, which then count in tableBytes.
	checkpointingBytes, tableBytes atomic.Int64

	options Options
	// lifetime ends when Close is called.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// users counts the background goroutines, reads and exports that Close waits for.
	users sync.WaitGroup

	fs            vfs.FS
	db            *pebble.DB
	pebbleOptions *pebble.Options
	tables        *tableindex.Index
	pageAdmission *pageAdmission
	compactions   compactionTracker
	// compactionGeneration grows to interrupt the running compactions.
	compactionGeneration atomic.Int64
	// depth is that at which Pebble compacts level 0. sublevelCount is a result of discountSublevels.
	depth         int64
	sublevelCount atomic.Int64
	missCapacity  int64
	missLimiter   *semaphore.Weighted
	loads         loadSet
	reuse         reuseMeter
	loadedRanges  chan txn.Range
	// cacheListMutex is held while the cache list is saved.
	cacheListMutex sync.Mutex
	savedRows      savedRows
	missQueue      missQueue
	// corruption is the first ErrCorrupt.
	corruption atomic.Pointer[error]
	// isAbandoned is set once changes of the manifest no longer reach the disk (manifest.go).
	isAbandoned atomic.Bool
	// isExcising is set while a repair removes a span.
	isExcising atomic.Bool
	// restoredTables says for the path of each table that a repair has tried to restore whether it is intact now.
	restoredTables map[string]bool
	// parityMutex orders the removal of tables with the parity files that a scrub writes.
	parityMutex  sync.RWMutex
	readFailures failureTracker
	tableReads   readTimer
	probe        tableProbe

	// maxDumpBytes is nil until PrepareRestart.
	maxDumpBytes atomic.Pointer[int64]
	// peakUsedBytes belongs to updatePeakUsage.
	peakUsedBytes atomic.Int64
	// retainedExports is guarded by history.mutex.
	retainedExports []retainedExport
	restoredExports []RestoredExport
	// hasRestoredCache and restoredAge, which shortens the wait for the first checkpoint, do not change after Open.
	hasRestoredCache bool
	restoredAge      time.Duration
	// isLoadIncomplete is set if Close has interrupted warmCache.
	isLoadIncomplete bool

	cache          *rowcache.Cache
	poolBytes      int64
	rows, outcomes table
	deadlines      table
	history        history
	imports        importLog
	base           atomic.Pointer[baseSnapshot]
	// baseMutex keeps the base open while an iterator is created from it.
	baseMutex sync.RWMutex

	writeMutex sync.Mutex
	// importer changes under mergeMutex, which a merge of tombstones holds.
	importer   atomic.Pointer[Importer]
	mergeMutex sync.Mutex
	// bulkMutex orders the ingestion of runs with the steps of their load, and with DropRange.
	bulkMutex        sync.Mutex
	runReceiverCount atomic.Int32
	// deadlineRunLimiter is held while the deadlines of a run enter the expiry index.
	deadlineRunLimiter *semaphore.Weighted
	// receivedBytes is the size of the tables of the open RunReceivers.
	receivedBytes atomic.Int64
	// latestBulk is that of the latest snapshot.
	latestBulk atomic.Pointer[BulkState]
	// deadlineMutex orders the rewrites of the stored expiry index with the ingestion of checkpoints.
	deadlineMutex sync.Mutex
	// stagedFileCount names the files for ingestion.
	stagedFileCount atomic.Int64
	// undeletedTables has the paths of the staged and obsolete tables whose removal has failed. No path is used twice.
	undeletedTables sync.Map

	evictionSignal, checkpointSignal, metricsSignal, compactionSignal, cacheListSignal chan struct{}

	tombstoneHints chan tombstoneHint

	// checkpointRequests is guarded by history.mutex.
	checkpointRequests                     []*checkpointRequest
	isCheckpointScheduled, isCheckpointDue atomic.Bool
	expiresAtCheckpoints                   atomic.Bool
	// checkpointedBytes is snapshot.dirtiedBytes of the last checkpoint that was started.
	checkpointedBytes atomic.Int64
	// dirtyBytes is what has been dirtied since.
	dirtyBytes atomic.Int64
	// checkpointDeadline is when the running checkpoint stops pausing. It is nil if it must not pause.
	checkpointDeadline atomic.Pointer[time.Time]
	// firstPartition is the first partition of outcomes that may be read. It is nil until the position is known.
	firstPartition atomic.Pointer[uint64]
	// The remaining fields belong to runCheckpoints.
	expiredPartitionCount uint64
	recordedDepth         int64
	// trimmedThrough is the deadline up to which the stored expiry index is empty.
	trimmedThrough int64
	durableStamp   rowcache.Stamp
}

// Open opens or creates the engine in options.Dir. It returns ErrCorrupt for damaged files.
func Open(options Options) (*Engine, error) { return OpenContext(context.Background(), options) }

// OpenContext is Open, but returns ErrClosed if ctx ends while it waits for disk space.
func OpenContext(ctx context.Context, options Options) (*Engine, error) {
	if options.Dir == "" || options.MemoryBytes < 0 || options.CheckpointInterval < 0 {
		return nil, txn.ErrInvalidArgument.Withf(
			"storage needs a directory and non-negative limits, got Dir %q, MemoryBytes %d, CheckpointInterval %s",
			options.Dir,
			options.MemoryBytes,
			options.CheckpointInterval,
		)
	}
	options.FS, options.Logger = cmp.Or(options.FS, vfs.Default), cmp.Or(options.Logger, slog.Default())
	options.MemoryBytes = cmp.Or(options.MemoryBytes, defaultMemoryBytes)
	options.CheckpointInterval = cmp.Or(options.CheckpointInterval, defaultCheckpointInterval)
	e := &Engine{
		options: options, poolBytes: max(options.MemoryBytes*poolPercent/100, minPoolBytes),
		evictionSignal: make(chan struct{}, 1), checkpointSignal: make(chan struct{}, 1),
		metricsSignal: make(chan struct{}, 1), compactionSignal: make(chan struct{}, 1),
		tombstoneHints: make(chan tombstoneHint, maxTombstoneHints), missCapacity: getMissCapacity(),
		cacheListSignal: make(chan struct{}, 1), loadedRanges: make(chan txn.Range, maxLoadedRanges),
	}
	e.pageAdmission = newPageAdmission(e.poolBytes)
	e.missLimiter, e.deadlineRunLimiter = semaphore.NewWeighted(e.missCapacity), semaphore.NewWeighted(1)
	e.lifetime, e.endLifetime = context.WithCancel(context.Background())
	if err := e.open(ctx); err != nil {
		e.endLifetime()
		return nil, fmt.Errorf("open storage in %s: %w", options.Dir, classifyError(err))
	}
	return e, nil
}

func (e *Engine) open(ctx context.Context) error {
	stopCancellation := context.AfterFunc(ctx, e.endLifetime)
	defer stopCancellation()
	restart := e.readRestartState()
	err := e.checkManifest()
	if err == nil {
		if e.lacksSpaceToOpen() {
			e.removeLeftovers()
		}
		err = e.openDatabase(func(options *pebble.Options) { options.DisableAutomaticCompactions = len(restart.exports) > 0 })
	}
	if err != nil {
		// The next attempt may need their space.
		if e.removeRestartState(); isDiskFull(err) {
			e.removeLeftovers()
		}
		return err
	}
	position, hasCheckpoint, err := e.readPosition()
	if err != nil {
		return errors.Join(err, e.db.Close())
	}
	isWarm := e.restoreCache(restart, position, hasCheckpoint)
	if err = e.openSavedRows(position); !stopCancellation() {
		err = ErrClosed
	}
	if err != nil {
		e.cache.Close()
		return errors.Join(err, e.db.Close())
	}
	e.rows, e.outcomes = table{e.cache.Rows, rowKeyspace}, table{e.cache.Outcomes, outcomeKeyspace}
	e.deadlines = table{e.cache.Deadlines, deadlineKeyspace}
	e.history.durable, e.history.exportHorizons = position, map[*Export]int64{}
	e.firstPartition.Store(new(getPartition(encodeIDBound(position.Horizon))))
	if len(restart.exports) > 0 {
		e.restoreExports(restart.exports)
	}
	e.base.Store(&baseSnapshot{sequence: position.Sequence, bulk: position.Bulk, data: e.newDataSnapshot()})
	e.latestBulk.Store(position.Bulk)
	budgetGauge.Set(float64(e.poolBytes))
	e.isOpen.Store(true)
	if saved, base := e.savedRows.catalog, e.base.Load(); !isWarm {
		warmingGauge.Inc()
		e.isWarming.Store(true)
		e.users.Go(func() { e.warmCache(saved, base) })
	}
	e.users.Go(e.runCheckpoints)
	e.users.Go(e.runEviction)
	e.users.Go(e.watchDatabase)
	e.users.Go(func() { e.tables.RunLoader(e.lifetime) })
	e.users.Go(e.runForcedCompactions)
	e.users.Go(e.runTombstoneMerges)
	e.users.Go(e.runDeadlineSweeps)
	openEngines.Store(e, nil)
	e.users.Go(e.runCacheListSaves)
	return nil
}

// addUser keeps the engine open until e.users.Done is called.
func (e *Engine) addUser() error {
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	if e.history.isClosed {
		return ErrClosed
	}
	e.users.Add(1)
	return nil
}

func (e *Engine) isSpaceLow() bool { return e.options.IsSpaceLow != nil && e.options.IsSpaceLow() }

// sleep returns after duration or when the engine closes.
func (e *Engine) sleep(duration time.Duration) { wakeup.Sleep(e.lifetime, duration) }

// Close waits for running calls and open exports, and releases the engine. It makes no checkpoint,
// and abandons a checkpoint or compaction that is in progress. After PrepareRestart it saves the restart state.
func (e *Engine) Close() error {
	h := &e.history
	e.writeMutex.Lock()
	h.mutex.Lock()
	wasClosed := h.isClosed
	h.isClosed = true
	h.mutex.Unlock()
	e.writeMutex.Unlock()
	if wasClosed {
		return nil
	}
	openEngines.Delete(e)
	e.isLoadIncomplete = e.IsWarming()
	e.endLifetime()
	for _, restored := range e.TakeRestoredExports() {
		restored.Close()
	}
	e.users.Wait()
	for _, s := range h.snapshots {
		if s.checkpoint != nil {
			_ = s.checkpoint.data.Close()
		}
	}
	_ = e.base.Load().data.Close()
	defer e.cache.Close()
	e.tables.Close()
	err := e.db.Close()
	if len(e.retainedExports) > 0 {
		// Pebble reports their snapshots as leaked.
		err = nil
	}
	if maxDumpBytes := e.maxDumpBytes.Load(); maxDumpBytes != nil && err == nil {
		e.saveRestartState(*maxDumpBytes)
	}
	return err
}
