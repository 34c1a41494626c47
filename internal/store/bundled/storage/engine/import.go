package engine

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// An import begins in the row cache. Its rows leave that as soon as the base has them, and their share of it is
// limited, so that they do not evict the rows that are in use. Once the base is from after its beginning, an import
// bypasses the cache and writes tables (importtables.go). See journal/shard-copies.md.

const (
	// importCheckpointPercent of Options.MemoryBytes is imported into the cache between two checkpoints, and
	// maxImportPercent may be in it.
	importCheckpointPercent = 10
	maxImportPercent        = 15
	// evictingImportPercent replaces both while the cache is so full that each imported row evicts another.
	evictingImportPercent = 3
	// maxImportRows limits the rows that are added to the cache between two batches.
	maxImportRows = 1024
	// From cachedImportTables times the size of a table, an import requests the checkpoint that lets it write tables.
	cachedImportTables = 2
)

// importedChunk is one write of an Importer to the cache.
type importedChunk struct {
	// keyRange is zero for a chunk without rows.
	keyRange txn.Range
	// stamp is at or after that of the write.
	stamp     rowcache.Stamp
	byteCount int64
}

// importLog has the imported chunks that may be in memory, in stamp order.
type importLog struct {
	mutex  sync.Mutex
	chunks []importedChunk
}

// getBytesAfter returns the size of the chunks that were written after the given stamp.
func (l *importLog) getBytesAfter(after rowcache.Stamp) (byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, chunk := range l.chunks {
		if chunk.stamp > after {
			byteCount += chunk.byteCount
		}
	}
	return byteCount
}

// takeThrough removes and returns the chunks that the snapshot with the given stamp has.
func (l *importLog) takeThrough(through rowcache.Stamp) []importedChunk {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := 0
	for count < len(l.chunks) && l.chunks[count].stamp <= through {
		count++
	}
	taken := slices.Clone(l.chunks[:count])
	l.chunks = slices.Delete(l.chunks, 0, count)
	return taken
}

// Importer adds the rows of one key range, and any outcomes, without moving the position. What reads of them return
// is undefined until Close, and the other keys of the range are not cached until then. An engine has one Importer at
// a time, which one goroutine uses.
type Importer struct {
	engine     *Engine
	start, end []byte
	// startStamp is the latest snapshot at the beginning.
	startStamp  rowcache.Stamp
	cachedBytes uint64
	// usesTables is set once chunks go to tables.
	usesTables bool
	tables     importedTables
	// changes is the reusable memory of a chunk.
	changes store.Changes
}

// IsWrittenFunc reports whether a batch has written key since the imported row was requested. It must report a write
// before that is passed to Apply, and must not block.
type IsWrittenFunc func(key []byte) bool

// NewImporter begins an import. Call DropRange first if keyRange may have obsolete rows. The caller closes the
// Importer before the engine.
func (e *Engine) NewImporter(keyRange txn.Range) *Importer {
	e.mergeMutex.Lock()
	defer e.mergeMutex.Unlock()
	i := &Importer{engine: e, start: bytes.Clone(keyRange.Start), end: rowcache.NormalizeEnd(bytes.Clone(keyRange.End))}
	i.startStamp, _ = e.history.getStamps()
	i.tables.files = runWriter{engine: e, category: importCategory}
	e.importer.Store(i)
	return i
}

// isImporting reports whether [start, end] overlaps an import, whose rows the base may lack.
func (e *Engine) isImporting(start, end []byte) bool {
	i := e.importer.Load()
	return i != nil && rowcache.IsBelow(start, i.end) && !rowcache.IsBelow(end, i.start)
}

// Add imports one chunk of an export, without the rows that isWritten selects. Between two calls of Flush, the rows
// ascend, and so do the outcomes. Call WaitForRoom between two chunks.
func (i *Importer) Add(ctx context.Context, dump *pb.Dump, isWritten IsWrittenFunc) error {
	e, changes := i.engine, &i.changes
	if err := changes.Expand(&pb.Batch{Restore: dump}, nil); err != nil {
		return err
	}
	if err := validateChanges(changes); err != nil {
		return err
	}
	if !i.usesTables && e.base.Load().stamp >= i.startStamp {
		i.startTables()
	}
	if i.usesTables {
		return i.addToTables(ctx, changes, isWritten)
	}
	return i.addToCache(ctx, changes, isWritten)
}

func (i *Importer) addToCache(ctx context.Context, changes *store.Changes, isWritten IsWrittenFunc) error {
	e := i.engine
	for writes := range slices.Chunk(changes.Writes, maxImportRows) {
		chunk := importedChunk{byteCount: getWriteBytes(writes), keyRange: txn.Range{
			Start: bytes.Clone(writes[0].Key), End: rowcache.GetSuccessor(writes[len(writes)-1].Key),
		}}
		if err := i.writeChunk(ctx, chunk, func() {
			writes = slices.DeleteFunc(writes, func(write store.Write) bool { return isWritten(write.Key) })
			e.cache.ApplyChanges(&store.Changes{Writes: writes})
		}); err != nil {
			return err
		}
	}
	for outcomes := range slices.Chunk(changes.Outcomes, maxImportRows) {
		var chunk importedChunk
		for _, record := range outcomes {
			chunk.byteCount += int64(len(record))
		}
		if err := i.writeChunk(ctx, chunk, func() {
			e.cache.ApplyChanges(&store.Changes{Outcomes: outcomes})
		}); err != nil {
			return err
		}
	}
	if i.cachedBytes >= cachedImportTables*e.options.getTableBytes() {
		e.requestCheckpointFrom(i.startStamp)
	}
	return nil
}

// Rewrite applies the writes and outcomes of a batch that the engine has passed, without moving the position.
func (e *Engine) Rewrite(ctx context.Context, changes *store.Changes) error {
	if err := validateChanges(changes); err != nil || len(changes.Writes)+len(changes.Outcomes) == 0 {
		return err
	}
	return e.writeWithinBudget(ctx, writeOptions{}, func(*Position) error {
		e.cache.ApplyChanges(&store.Changes{Writes: changes.Writes, Outcomes: changes.Outcomes})
		return nil
	})
}

func getWriteBytes(writes []store.Write) (byteCount int64) {
	for index := range writes {
		byteCount += int64(len(writes[index].Key) + len(writes[index].Value))
	}
	return byteCount
}

// writeChunk runs change, which adds chunk to the cache, between two batches.
func (i *Importer) writeChunk(ctx context.Context, chunk importedChunk, change func()) error {
	e := i.engine
	if err := e.writeWithinBudget(ctx, writeOptions{}, func(*Position) error { change(); return nil }); err != nil {
		return err
	}
	i.cachedBytes += uint64(chunk.byteCount)
	chunk.stamp, _ = e.history.getStamps()
	e.imports.mutex.Lock()
	defer e.imports.mutex.Unlock()
	e.imports.chunks = append(e.imports.chunks, chunk)
	return nil
}

// requestCheckpointFrom requests a checkpoint, unless one of the snapshot with stamp or of a later one has started.
func (e *Engine) requestCheckpointFrom(stamp rowcache.Stamp) {
	if _, checkpointStamp := e.history.getStamps(); checkpointStamp < stamp {
		e.requestEarlyCheckpoint()
	}
}

// WaitForRoom blocks while imported rows have their share of memory, or while level 0 is so
// deep that further tables would make cache misses slow.
func (i *Importer) WaitForRoom(ctx context.Context) error {
	e := i.engine
	return e.pollUntil(ctx, func() bool {
		_, checkpointStamp := e.history.getStamps()
		var checkpointPercent, maxPercent int64 = importCheckpointPercent, maxImportPercent
		if e.isUsageAbove(evictionStopPercent - evictingImportPercent) {
			checkpointPercent, maxPercent = evictingImportPercent, evictingImportPercent
		}
		if e.imports.getBytesAfter(checkpointStamp)*100 >= e.options.MemoryBytes*checkpointPercent {
			e.requestEarlyCheckpoint()
		}
		if e.imports.getBytesAfter(0)*100 >= e.options.MemoryBytes*maxPercent {
			// The checkpoint that this waits for must not pause.
			e.checkpointDeadline.Store(nil)
			return false
		}
		return e.sublevelCount.Load() < urgentSublevels
	})
}

// pollUntil returns once isDone does, which waits for checkpoints, compactions or eviction.
func (e *Engine) pollUntil(ctx context.Context, isDone func() bool) error {
	for e.lifetime.Err() == nil {
		if isDone() {
			return nil
		}
		// Eviction advances the base, and removes the imported rows that it has.
		wakeup.Notify(e.evictionSignal)
		if !wakeup.Sleep(ctx, timing.SlowPollInterval) {
			return txn.AsError(ctx.Err())
		}
	}
	return ErrClosed
}

// evictImports removes the imported rows that base has from the cache, unless they are in use.
func (e *Engine) evictImports(base *baseSnapshot) {
	rows := e.rows.NewSweeper()
	for _, chunk := range e.imports.takeThrough(base.stamp) {
		rows.EvictRange(e.lifetime, chunk.keyRange.Start, chunk.keyRange.End)
	}
}
