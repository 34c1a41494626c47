package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/store/storage"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// diskFullRetryDelay separates two attempts to open storage on a full disk.
const diskFullRetryDelay = time.Second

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
	// LogRetentionBytes is twice the applied log at which a checkpoint is forced.
	LogRetentionBytes int64

	Cluster Cluster
	Feed    *feed.Feed
	Barrier barrier.Barrier
	Exports *ExportClient
	// OnChange reports that a Store has opened. It must not block.
	OnChange func()
}

// Manager keeps one Store open, and serves it to peers.
type Manager struct {
	config Config
	// data is nil while the storage engine is being opened or replaced.
	data          atomic.Pointer[Store]
	peerReadCount atomic.Int32
	// lagSamples has the times at which batches that storage has not applied were first known.
	lagSamples []lagSample
}

// NewManager returns a Manager that has no Store until Run opens one.
func NewManager(config Config) *Manager { return &Manager{config: config} }

// GetStore returns nil while the storage engine is being opened or replaced.
func (m *Manager) GetStore() *Store { return m.data.Load() }

// ExpireWaits fails the waits for storage whose deadline is before now.
func (m *Manager) ExpireWaits(now time.Time) {
	if data := m.data.Load(); data != nil {
		data.applied.Expire(now)
		data.filters.Published.Expire(now)
	}
}

// Run opens the engine and feeds it. It replaces an engine that is corrupt or behind the log.
// It returns nil once ctx ends, or the error after which the process must exit.
func (m *Manager) Run(ctx context.Context) error {
	for mustSkipLog := false; ctx.Err() == nil; {
		err := m.runEngine(ctx, mustSkipLog)
		mustSkipLog = errors.Is(err, txn.ErrTruncated)
		if ctx.Err() != nil {
			return nil
		}
		if mustSkipLog || errors.Is(err, storage.ErrCorrupt) {
			slog.Warn("setting storage aside until it has been rebuilt from its peers", "cause", err)
			storageRebuilds.Inc()
			err = m.config.Directory.QuarantineStorage()
		}
		if isDiskFull(err) {
			slog.Warn("storage waits for disk space", "error", err)
			wakeup.Sleep(ctx, diskFullRetryDelay)
		} else if err != nil {
			return fmt.Errorf("storage: %w", err)
		}
	}
	return nil
}

// runEngine returns the error that ended the engine. With mustSkipLog, the engine is empty and
// starts at the head of the log.
func (m *Manager) runEngine(ctx context.Context, mustSkipLog bool) (err error) {
	d := &Store{config: &m.config}
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	defer d.cancel(waitlist.ErrClosed)
	d.engine, err = storage.Open(storage.Options{
		Dir:          m.config.Directory.GetStoragePath(),
		FS:           m.config.Directory.FS,
		MemoryBytes:  m.config.MemoryBytes,
		OnCorruption: d.cancel,
	})
	if err != nil {
		return err
	}
	defer func() {
		m.data.Store(nil)
		d.applied.Close()
		d.filters.Published.Close()
		if closeErr := d.engine.Close(); closeErr != nil {
			slog.Warn("cannot close storage", "error", closeErr)
		}
	}()
	if err := d.initialize(mustSkipLog); err != nil {
		return err
	}
	m.data.Store(d)
	m.config.OnChange()
	var tasks sync.WaitGroup
	tasks.Go(func() { d.cancel(d.reconcileCopies()) })
	tasks.Go(func() { d.cancel(d.forceCheckpoints()) })
	tasks.Go(d.releaseQuarantine)
	d.cancel(d.consumeBatches())
	tasks.Wait()
	return context.Cause(d.ctx)
}

// Checkpoint makes the applied batches durable in storage, which shortens the next start.
func (m *Manager) Checkpoint(ctx context.Context) error {
	data := m.data.Load()
	if data == nil {
		return nil
	}
	_, err := data.engine.Checkpoint(ctx)
	return err
}
