package engine

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Imported rows reach Pebble through the row cache. They leave it as soon as the base has them,
// and their share of it is limited, so that an import does not evict the rows that are in use.
// See journal/shard-copies.md.

// Shares of Options.MemoryBytes, in bytes of imported chunks.
const (
	// importCheckpointPercent is imported between two checkpoints.
	importCheckpointPercent = 10
	// maxImportPercent may be in memory.
	maxImportPercent = 15
)

// importedChunk is one call of Import.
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

// Import backfills one chunk of an export. Call DropRange first if the range may have rows, and
// WaitForImportRoom between chunks.
func (e *Engine) Import(ctx context.Context, dump *pb.Dump) error {
	var changes store.Changes
	if err := changes.Expand(&pb.Batch{Restore: dump}, nil); err != nil {
		return err
	}
	if err := e.Backfill(ctx, &changes); err != nil {
		return err
	}
	chunk := importedChunk{byteCount: int64(dump.SizeVT())}
	if count := len(dump.Rows); count > 0 {
		chunk.keyRange = txn.Range{
			Start: bytes.Clone(dump.Rows[0].Key),
			End:   rowcache.GetSuccessor(dump.Rows[count-1].Key),
		}
	}
	e.history.mutex.Lock()
	chunk.stamp = e.history.getLatest().stamp
	e.history.mutex.Unlock()
	e.imports.mutex.Lock()
	defer e.imports.mutex.Unlock()
	e.imports.chunks = append(e.imports.chunks, chunk)
	return nil
}

// WaitForImportRoom blocks while imported rows have their share of memory, or while level 0 is so
// deep that further checkpoints would make cache misses slow.
func (e *Engine) WaitForImportRoom(ctx context.Context) error {
	for e.lifetime.Err() == nil {
		e.history.mutex.Lock()
		checkpointStamp := e.history.checkpointStamp
		e.history.mutex.Unlock()
		if e.imports.getBytesAfter(checkpointStamp)*100 >= e.options.MemoryBytes*importCheckpointPercent {
			e.requestEarlyCheckpoint()
		}
		if e.imports.getBytesAfter(0)*100 < e.options.MemoryBytes*maxImportPercent &&
			e.sublevelCount.Load() < urgentSublevels {
			return nil
		}
		// Eviction removes the imported rows that the base has.
		wakeup.Notify(e.evictionSignal)
		if !wakeup.Sleep(ctx, sublevelPollInterval) {
			return txn.AsError(ctx.Err())
		}
	}
	return ErrClosed
}

// evictImports removes the imported rows that base has from the cache.
func (e *Engine) evictImports(base *baseSnapshot) {
	rows := e.rows.NewSweeper()
	for _, chunk := range e.imports.takeThrough(base.stamp) {
		rows.EvictRange(e.lifetime, chunk.keyRange.Start, chunk.keyRange.End)
	}
}
