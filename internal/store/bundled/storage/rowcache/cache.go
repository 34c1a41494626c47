// Package rowcache is the in-memory part of the storage engine: ordered tables of rows in pages outside
// the Go heap, with undo records for older snapshots. It does no I/O.
//
// The base is the state on disk that the caller reads for whatever a table lacks. A table has every row
// that was written after the base, and caches others. The caller must keep the base no newer than any
// snapshot that it reads, and free each write's Garbage only when no earlier snapshot is readable.
package rowcache

import "github.com/seqkv/seqkv/internal/store"

// Cache has the tables of one engine. Reads, population and eviction are safe for concurrent use. The
// caller serializes writes, each of which lies between BeginWrite and FinishWrite.
type Cache struct {
	// Deadlines is the expiry index. Its keys are those of store.AppendExpiryEntry, and it has no values.
	Rows, Outcomes, Deadlines *Table

	pool    *pagePool
	writers writerGroup
}

// New returns a cache of a base that isEmpty or is not cached at all. getBaseStamp returns the stamp of the
// current base.
func New(isEmpty bool, getBaseStamp func() Stamp) *Cache {
	pool := newPagePool()
	c := &Cache{
		pool:      pool,
		Rows:      newTable(pool, isEmpty, getBaseStamp),
		Outcomes:  newTable(pool, isEmpty, getBaseStamp),
		Deadlines: newTable(pool, isEmpty, getBaseStamp),
	}
	for index := range c.writers.writers {
		w := &c.writers.writers[index]
		w.pool = pool
		w.rows, w.outcomes = cursor{table: c.Rows, stamp: stampLatest}, cursor{table: c.Outcomes, stamp: stampLatest}
		w.deadlines = cursor{table: c.Deadlines, stamp: stampLatest}
	}
	return c
}

// Close releases all memory. Nothing may use the cache afterwards.
func (c *Cache) Close() { c.pool.close() }

// GetUsedBytes returns the size of the pages in use. The cache has no limit of its own.
func (c *Cache) GetUsedBytes() int64 { return c.pool.usedPages.Load() * PageBytes }

// SetCaughtUp tells the cache whether the next batch is the last one that is waiting.
func (c *Cache) SetCaughtUp(isCaughtUp bool) { c.writers.isCaughtUp.Store(isCaughtUp) }

// WriteContext is common to all changes of one snapshot.
type WriteContext struct {
	Stamp Stamp
	// BaseStamp and CheckpointStamp are recent stamps of the base and of the last checkpoint that was started.
	BaseStamp, CheckpointStamp Stamp
	// IsAccessed treats the cached rows that are overwritten as recently used.
	IsAccessed bool
}

// Garbage is the memory that only the snapshots before a write need.
type Garbage struct {
	pages []pageID
	runs  []*replacedRun
}

func (g *Garbage) GetByteCount() int64 { return int64(len(g.pages)) * PageBytes }

// WriteResult is the effects of one write.
type WriteResult struct {
	Garbage Garbage
	// DirtiedBytes is the total size, since New, of the writes to rows that no checkpoint was waiting for.
	DirtiedBytes  int64
	DeleteSamples []DeleteSample
}

func (c *Cache) BeginWrite(context WriteContext) {
	for index := range c.writers.writers {
		w := &c.writers.writers[index]
		w.WriteContext, w.garbage, w.replacedRuns, w.deleteSamples = context, w.garbage[:0], nil, nil
	}
}

// ApplyChanges writes the rows and outcomes of batches, which are valid, with consecutive stamps from that of
// the WriteContext. It does not retain them. The result of FinishWrite belongs to the last stamp.
func (c *Cache) ApplyChanges(batches ...*store.Changes) { c.writers.applyChanges(batches) }

// AddDeadlines adds only the deadlines of writes, to the expiry index.
func (c *Cache) AddDeadlines(writes []store.Write) { c.writers.writers[0].applyDeadlines(writes) }

// DeleteRangeStep deletes a bounded part of the rows in [start, end), and returns the key at which to continue.
func (c *Cache) DeleteRangeStep(start, end []byte) []byte {
	w := &c.writers.writers[0]
	defer w.rows.release()
	return w.deleteRangeStep(&w.rows, start, end)
}

func (c *Cache) FinishWrite() (result WriteResult) {
	for index := range c.writers.writers {
		w := &c.writers.writers[index]
		result.Garbage.pages = append(result.Garbage.pages, w.garbage...)
		result.Garbage.runs = append(result.Garbage.runs, w.replacedRuns...)
		result.DirtiedBytes += w.dirtiedBytes
		result.DeleteSamples = append(result.DeleteSamples, w.deleteSamples...)
	}
	return result
}

// FreeGarbage may run concurrently with a write.
func (c *Cache) FreeGarbage(garbage Garbage) {
	for _, run := range garbage.runs {
		run.segments.Store(nil)
	}
	c.pool.free(garbage.pages...)
}
