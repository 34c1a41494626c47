// Package storage is the engine that consumes committed batches and serves snapshot reads. It has
// no write-ahead log: after Open, the caller replays the batches that follow GetApplied.
package storage

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// ErrCorrupt means that stored data is damaged. The caller closes the engine, removes its
// directory and imports a copy from a peer.
var ErrCorrupt = &txn.Error{Code: txn.CodeUnavailable, Reason: "STORAGE_CORRUPT", Message: "storage is corrupt"}

// ErrClosed is the error of calls on a closed engine.
var ErrClosed = txn.ErrUnavailable.Withf("storage engine is closed")

// Options configures an Engine. Only Dir is required.
type Options struct {
	// Dir is used by the engine alone.
	Dir string
	FS  vfs.FS
	// MemoryBytes is the budget for caches, history and unwritten rows. The default is 1 GiB.
	MemoryBytes int64
	// CheckpointInterval is the longest time for which an applied batch is not being made durable.
	CheckpointInterval time.Duration
	// OnCorruption is called at most once, with an ErrCorrupt, when damage is found after Open.
	// It must not block.
	OnCorruption func(error)
	Logger       *slog.Logger
}

type snapshot struct {
	Position
	data         *pebble.Snapshot
	supersededAt time.Time
	references   atomic.Int32
}

func (s *snapshot) release() {
	if s.references.Add(-1) == 0 {
		_ = s.data.Close()
	}
}

// Engine holds rows and outcomes. All methods are safe for concurrent use.
type Engine struct {
	db         *pebble.DB
	writeMutex sync.Mutex
	users      sync.WaitGroup
	stop       chan struct{}

	mutex     sync.Mutex
	snapshots []*snapshot
	durable   Position
	changed   chan struct{}
	closed    bool
}

// Open opens or creates the engine in options.Dir. It returns ErrCorrupt for damaged files.
func Open(options Options) (*Engine, error) {
	if options.MemoryBytes == 0 {
		options.MemoryBytes = 1 << 30
	}
	if options.CheckpointInterval == 0 {
		options.CheckpointInterval = 10 * time.Second
	}
	pebbleOptions := &pebble.Options{
		FS: options.FS, DisableWAL: true, CacheSize: options.MemoryBytes * 3 / 4, MemTableSize: 64 << 20,
		MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 100, FormatMajorVersion: pebble.FormatColumnarBlocks,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	pebbleOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(options.Dir, pebbleOptions)
	if err != nil {
		return nil, classifyError(err)
	}
	e := &Engine{db: db, changed: make(chan struct{}), stop: make(chan struct{})}
	stored, closer, err := db.Get([]byte{byte(positionKeyspace)})
	if err == nil {
		e.durable, err = decodePosition(bytes.Clone(stored))
		_ = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, errors.Join(classifyError(err), db.Close())
	}
	e.publish(e.durable, true)
	e.users.Go(func() {
		for {
			select {
			case <-e.stop:
				return
			case <-time.After(options.CheckpointInterval):
				_, _ = e.Checkpoint(context.Background())
			}
		}
	})
	return e, nil
}

func classifyError(err error) error {
	if pebble.IsCorruptionError(err) {
		return ErrCorrupt.Withf("storage is corrupt: %w", err)
	}
	return err
}

func (e *Engine) publish(position Position, discardHistory bool) {
	next := &snapshot{Position: position, data: e.db.NewSnapshot()}
	next.references.Store(1)
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.snapshots) > 0 {
		e.snapshots[len(e.snapshots)-1].supersededAt = now
	}
	for len(e.snapshots) > 0 && (discardHistory || now.Sub(e.snapshots[0].supersededAt) > txn.SnapshotAge) {
		e.snapshots[0].release()
		e.snapshots = e.snapshots[1:]
	}
	e.snapshots = append(e.snapshots, next)
	close(e.changed)
	e.changed = make(chan struct{})
}

// acquire returns the last snapshot whose field equals target, or the latest for a nil target.
func (e *Engine) acquire(target *uint64, field func(*snapshot) uint64) (*snapshot, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.closed {
		return nil, ErrClosed
	}
	index := len(e.snapshots) - 1
	if target != nil {
		index = sort.Search(len(e.snapshots), func(index int) bool { return field(e.snapshots[index]) > *target }) - 1
		if index < 0 || (index < len(e.snapshots)-1 && time.Since(e.snapshots[index].supersededAt) > txn.SnapshotAge) {
			return nil, txn.ErrSnapshotExpired.Withf("snapshot %d is gone", *target)
		}
		if field(e.snapshots[index]) != *target {
			return nil, txn.ErrSnapshotUnknown.Withf("version %d is in the future or inside a batch", *target)
		}
	}
	e.snapshots[index].references.Add(1)
	e.users.Add(1)
	return e.snapshots[index], nil
}

func (e *Engine) release(s *snapshot) {
	s.release()
	e.users.Done()
}

// GetApplied returns the position of the latest snapshot.
func (e *Engine) GetApplied() Position {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.snapshots[len(e.snapshots)-1].Position
}

// GetDurable returns the position at which the engine would open after a crash.
func (e *Engine) GetDurable() Position {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.durable
}

// WaitForSequence returns once the batch with sequence has been applied.
func (e *Engine) WaitForSequence(ctx context.Context, sequence uint64) error {
	return e.waitUntil(ctx, func(p Position) bool { return p.Sequence >= sequence })
}

// WaitForVersion returns once the applied version is at least version.
func (e *Engine) WaitForVersion(ctx context.Context, version uint64) error {
	return e.waitUntil(ctx, func(p Position) bool { return p.Version >= version })
}

func (e *Engine) waitUntil(ctx context.Context, isReached func(Position) bool) error {
	for {
		e.mutex.Lock()
		position, changed := e.snapshots[len(e.snapshots)-1].Position, e.changed
		e.mutex.Unlock()
		if isReached(position) {
			return nil
		}
		select {
		case <-changed:
		case <-e.stop:
			return ErrClosed
		case <-ctx.Done():
			return txn.AsError(ctx.Err())
		}
	}
}

// Apply makes the next batch visible atomically. It does not retain changes. metadata, unless nil,
// becomes Position.Metadata and is retained. Apply blocks while memory is full of unwritten rows,
// for example on a full disk; after an error the batch is not applied.
func (e *Engine) Apply(ctx context.Context, changes *store.Changes, metadata []byte) error {
	return e.write(ctx, changes, false, func(position *Position) error {
		batch := changes.Batch
		if batch.Sequence != position.Sequence+1 {
			return txn.ErrBatchGap.Withf("batch %d does not follow applied batch %d", batch.Sequence, position.Sequence)
		}
		position.Sequence, position.Version, position.Horizon = batch.Sequence, batch.LastVersion, max(position.Horizon, batch.Horizon)
		if batch.Restore != nil {
			position.RestoreTime = batch.Restore.RestoreTime
		}
		if metadata != nil {
			position.Metadata = metadata
		}
		return nil
	})
}

// SetMetadata replaces Position.Metadata without a batch. It retains metadata.
func (e *Engine) SetMetadata(metadata []byte) error {
	return e.write(context.Background(), &store.Changes{}, false, func(p *Position) error { p.Metadata = metadata; return nil })
}

// SetPosition moves the engine to position and discards all earlier snapshots. It completes the
// import of a whole engine.
func (e *Engine) SetPosition(position Position) error {
	return e.write(context.Background(), &store.Changes{}, true, func(p *Position) error { *p = position; return nil })
}

// Backfill adds the writes and outcomes of changes to the latest snapshot without moving the
// position. It brings an imported range up to date. Earlier snapshots do not see the writes.
func (e *Engine) Backfill(ctx context.Context, changes *store.Changes) error {
	return e.write(ctx, changes, false, func(*Position) error { return nil })
}

// Import backfills one chunk of an export. Call DropRange first if the range may have rows.
func (e *Engine) Import(ctx context.Context, dump *pb.Dump) error {
	var changes store.Changes
	if err := changes.Expand(&pb.Batch{Restore: dump}, nil); err != nil {
		return err
	}
	return e.Backfill(ctx, &changes)
}

// DropRange deletes the rows in keyRange without moving the position. It is not atomic.
func (e *Engine) DropRange(ctx context.Context, keyRange txn.Range) error {
	return e.Backfill(ctx, &store.Changes{Writes: []store.Write{{Kind: txn.MutationDeleteRange, Key: keyRange.Start, Value: keyRange.End}}})
}

func (e *Engine) write(_ context.Context, changes *store.Changes, discardHistory bool, move func(*Position) error) error {
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	latest, err := e.acquire(nil, nil)
	if err != nil {
		return err
	}
	defer e.release(latest)
	position := latest.Position
	if err := move(&position); err != nil {
		return err
	}
	batch := e.db.NewBatch()
	defer batch.Close()
	var key, value []byte
	for _, write := range changes.Writes {
		key = rowKeyspace.appendKey(key[:0], write.Key)
		switch write.Kind {
		case txn.MutationPut:
			value = appendStoredValue(value[:0], write.Version, write.Value)
			_ = batch.Set(key, value, nil)
		case txn.MutationDelete:
			_ = batch.Delete(key, nil)
		case txn.MutationDeleteRange:
			if value = rowKeyspace.appendEnd(value[:0], write.Value); bytes.Compare(key, value) < 0 {
				_ = batch.DeleteRange(key, value, nil)
			}
		}
	}
	for _, record := range changes.Outcomes {
		key, value = outcomeKeyspace.appendKey(key[:0], record[:idBytes]), appendStoredValue(value[:0], outcomeVersion, record[idBytes:])
		_ = batch.Set(key, value, nil)
	}
	if position.Horizon/10e6 > latest.Horizon/10e6 {
		_ = batch.DeleteRange([]byte{byte(outcomeKeyspace)}, outcomeKeyspace.appendKey(nil, encodeIDBound(position.Horizon)), nil)
	}
	_ = batch.Set([]byte{byte(positionKeyspace)}, position.encode(), nil)
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	e.publish(position, discardHistory)
	return nil
}

// Checkpoint makes everything that was applied before the call durable, and returns GetDurable.
// The engine also makes checkpoints by itself.
func (e *Engine) Checkpoint(context.Context) (Position, error) {
	latest, err := e.acquire(nil, nil)
	if err != nil {
		return Position{}, err
	}
	defer e.release(latest)
	if err := e.db.Flush(); err != nil {
		return Position{}, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if latest.Sequence >= e.durable.Sequence {
		e.durable = latest.Position
	}
	return e.durable, nil
}

// Close waits for running calls and open exports, and releases the engine. It makes no checkpoint.
func (e *Engine) Close() error {
	e.mutex.Lock()
	wasClosed := e.closed
	e.closed = true
	e.mutex.Unlock()
	if wasClosed {
		return nil
	}
	close(e.stop)
	e.users.Wait()
	for _, s := range e.snapshots {
		s.release()
	}
	return e.db.Close()
}
