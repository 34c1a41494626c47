package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Cluster is the knowledge of the cluster that storage follows.
type Cluster interface {
	GetView() *membership.View
	GetState() *pb.State
	GetTopology() *clusterpb.Topology
	GetOfferedTopology() *clusterpb.Topology
}

// Config configures the storage of one process.
type Config struct {
	// Name identifies this process in the topology.
	Name      string
	Directory *datadir.Directory
	// MemoryBytes is the budget of the storage engine.
	MemoryBytes int64
	// MinDumpBytes is that of engine.Options.
	MinDumpBytes int64
	// MinCheckpointInterval separates the checkpoints that are forced by a large log.
	MinCheckpointInterval time.Duration
	// ScrubInterval separates the starts of two scrubs.
	ScrubInterval time.Duration
	// SourceTimeout is how long an import without a source may delay the imports of other shards, and how long I/O
	// errors may delay the opening or the repair of the engine before they count as damage.
	SourceTimeout time.Duration
	// CopyRate is the bytes per second at which shards are imported while reads are not slow.
	CopyRate int64
	// BalanceInterval is the length of one window of load samples.
	BalanceInterval time.Duration

	Cluster Cluster
	Feed    *feed.Feed
	Barrier barrier.Barrier
	Exports *ExportClient
	// OnChange reports that a Store has opened. It must not block.
	OnChange func()

	// storedPosition has the field of this process's report.
	storedPosition *atomic.Pointer[clusterpb.StoredPosition]
	pacer          *pacer
	fallback       *fallback
	// pageReads limits the pages that exports read at once.
	pageReads *semaphore.Weighted
}

// Manager keeps one Store open, and serves it to peers.
type Manager struct {
	config Config
	// data is nil while the storage engine is being opened or replaced.
	data          atomic.Pointer[Store]
	peerReadCount atomic.Int32
	// lagSamples has the times at which batches that storage has not applied were first known.
	lagSamples []lagSample
	// lastReopenTime is when the engine was last closed for errDropsNeedSpace. It belongs to Run.
	lastReopenTime time.Time
	// usageMutex is held while the shards are measured.
	usageMutex sync.Mutex
	// balancingNames are the processes with IsBalancing at the last measurement, and sizeCheckpointCount counts the
	// checkpoints that run for them.
	balancingNames      []string
	sizeCheckpointCount atomic.Int32

	// quarantineMutex orders setting storage aside with deleting it, and guards mayHaveQuarantine.
	quarantineMutex   sync.Mutex
	mayHaveQuarantine bool
}

// NewManager returns a Manager that has no Store until Run opens one.
func NewManager(config Config) *Manager {
	config.pacer, config.pageReads = newPacer(rate.Limit(config.CopyRate)), newPageReadLimit()
	config.storedPosition = new(atomic.Pointer[clusterpb.StoredPosition])
	config.fallback = &fallback{}
	return &Manager{config: config, mayHaveQuarantine: true}
}

// GetStore returns nil while the storage engine is being opened or replaced.
func (m *Manager) GetStore() *Store { return m.data.Load() }

// ExpireWaits fails the waits for storage whose deadline is before now.
func (m *Manager) ExpireWaits(now time.Time) {
	if data := m.data.Load(); data != nil {
		data.applied.Expire(now)
	}
}

// Run opens the engine and feeds it. It repairs a corrupt engine, and replaces one that is behind the log.
// It returns nil once ctx ends, or the error after which the process must exit.
func (m *Manager) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var release sync.WaitGroup
	defer release.Wait()
	defer cancel()
	release.Go(func() { m.runQuarantineRelease(ctx) })
	for mustSkipLog := false; ctx.Err() == nil; {
		err := m.runFallbackStep(ctx)
		if err == nil {
			err = m.runEngine(ctx, mustSkipLog)
		}
		isBehindLog := errors.Is(err, txn.ErrTruncated)
		if ctx.Err() == nil && errors.Is(err, engine.ErrCorrupt) {
			err = m.repairStorage(ctx, err)
		}
		if ctx.Err() != nil {
			return nil
		}
		if isBehindLog || errors.Is(err, engine.ErrCorrupt) {
			slog.Warn("setting storage aside until it has been rebuilt from its peers", "cause", err)
			storageRebuilds.Inc()
			err = m.setAside(m.config.Directory.QuarantineStorage)
		}
		// After a failure to set storage aside, the next engine may have the old rows.
		mustSkipLog = isBehindLog && err == nil
		if isDiskFull(err) {
			slog.Warn("storage waits for disk space", "error", err)
			wakeup.Sleep(ctx, timing.PersistentRetryDelay)
		} else if err != nil && !errors.Is(err, errFallbackStep) {
			return fmt.Errorf("storage: %w", err)
		}
	}
	return nil
}

func (m *Manager) getEngineOptions() engine.Options {
	directory := m.config.Directory
	return engine.Options{
		Dir: directory.GetStoragePath(), FS: directory.FS, MemoryBytes: m.config.MemoryBytes,
		IsSpaceLow: m.config.isSpaceLow, MinDumpBytes: m.config.MinDumpBytes,
	}
}

// runEngine returns the error that ended the engine. With mustSkipLog, the engine is empty and
// starts at the head of the log.
func (m *Manager) runEngine(ctx context.Context, mustSkipLog bool) (err error) {
	d := &Store{config: &m.config, joiner: m.config.Feed.NewJoiner()}
	defer d.joiner.Close()
	d.receivedRanges = make(chan *clusterpb.SharedRanges, maxReceivedFrames)
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	defer d.cancel(waitlist.ErrClosed)
	options := m.getEngineOptions()
	options.OnCorruption = d.cancel
	if err := retryFileErrors(ctx, m.config.SourceTimeout, func() (err error) {
		d.engine, err = engine.OpenContext(ctx, options)
		return err
	}); err != nil {
		return err
	}
	d.restorePins()
	defer func() {
		m.data.Store(nil)
		d.applied.Close()
		d.closePins()
		if closeErr := d.engine.Close(); closeErr != nil {
			slog.Warn("cannot close storage", "error", closeErr)
		}
	}()
	if err := d.initialize(mustSkipLog); err != nil {
		return err
	}
	if time.Since(m.lastReopenTime) < timing.Cooldown || m.config.Directory.IsFull() {
		if err := d.dropMovedShards(); err != nil {
			return err
		}
	}
	m.data.Store(d)
	m.config.OnChange()
	var tasks sync.WaitGroup
	tasks.Go(func() { d.cancel(d.reconcileCopies(mustSkipLog)) })
	tasks.Go(func() { d.cancel(d.forceCheckpoints()) })
	tasks.Go(func() { d.cancel(m.waitForBlockedDrops(d)) })
	tasks.Go(func() { d.cancel(d.awaitNewHistory()) })
	tasks.Go(d.runScrubs)
	tasks.Go(d.runPinExpiry)
	tasks.Go(d.runSampling)
	tasks.Go(d.runSharing)
	tasks.Go(d.runSharedRangeCaching)
	d.cancel(d.consumeBatches())
	tasks.Wait()
	return d.finishHistory(ctx)
}
