package storage

import (
	"bytes"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Limits of one step of warming the cache.
const (
	warmWindowRows  = 512
	warmWindowBytes = 256 << 10
)

// maxWarmers limits the key ranges that are loaded at once.
const maxWarmers = 4

// canPopulate reports whether rows read from base may be cached. The caller holds the lock of their
// segment. After the base has advanced, an uncached row may be one that was rewritten and evicted.
func (e *Engine) canPopulate(base *baseSnapshot) bool {
	return e.base.Load() == base && !e.isUsageAbove(earlyExpiryPercent)
}

// fillRow gives the current row, which is uncached, its content.
func fillRow(c *cursor, key []byte, version uint64, value []byte, accessedFlag uint32) {
	header := newRow(version, c.getRow().getGap())
	header.flagsAndValueLength = accessedFlag
	c.store(true, header, key, value)
}

// populateRow caches the state that base has for key.
func (e *Engine) populateRow(base *baseSnapshot, key []byte, version uint64, value []byte) {
	c := cursor{table: e.rows, stamp: stampLatest}
	defer c.release()
	isExact := c.seek(key)
	switch {
	case !e.canPopulate(base):
	case isExact && c.getRow().version == versionUncached:
		fillRow(&c, key, version, value, flagAccessed)
	case !isExact && c.getRow().getGap() == gapUncached:
		header := newRow(version, gapUncached)
		header.markAccessed()
		c.store(false, header, key, value)
	}
}

// populateWindow caches the rows of w, which is in ascending order, and records that the gaps
// between them are empty. It reports whether it reached the end of w.
func (e *Engine) populateWindow(base *baseSnapshot, w *window, accessedFlag uint32) bool {
	c := cursor{table: e.rows, stamp: stampLatest}
	defer c.release()
	index := 0
	for start := w.start; isBelow(start, w.end); start = c.segment.upper {
		c.seek(start)
		if !e.canPopulate(base) {
			return false
		}
		c.materialize(start)
		for hasRow := true; hasRow; {
			r := c.getRow()
			if !isBelow(r.getKey(), w.end) {
				return true
			}
			// Rows of w that were passed lie in gaps that are cached or deleted.
			for index < w.getRowCount() && isBelow(w.getKey(index), r.getKey()) {
				index++
			}
			if index < w.getRowCount() && bytes.Equal(w.getKey(index), r.getKey()) {
				if r.version == versionUncached {
					fillRow(&c, w.getKey(index), w.rows[index].version, w.getValue(index), accessedFlag)
				}
				index++
			} else if r.version == versionUncached {
				r.version = versionAbsent
			}
			r = c.getRow()
			r.flagsAndValueLength |= accessedFlag
			switch {
			case r.getGap() != gapUncached:
			case index < w.getRowCount() && isBelow(w.getKey(index), c.getGapEnd()):
				r.setGap(gapEmpty)
				c.store(false, newRow(w.rows[index].version, gapUncached), w.getKey(index), w.getValue(index))
				continue
			case c.setGapUntil(w.end, gapEmpty):
				c.getRow().flagsAndValueLength |= accessedFlag
				return true
			}
			hasRow = c.moveForward()
		}
	}
	return true
}

// IsWarming reports whether the cache is still being loaded after Open. Reads are slow until then.
func (e *Engine) IsWarming() bool { return e.isWarming.Load() }

// warmCache loads all rows, if they are likely to fit. A part of a larger keyspace
// would be a poor guess of what will be read.
func (e *Engine) warmCache() {
	defer warmingGauge.Dec()
	defer e.isWarming.Store(false)
	storedBytes, err := e.db.EstimateDiskUsage(rowKeyspace.getBounds())
	if err != nil || e.isAbove(int64(storedBytes), 100) {
		return
	}
	var group errgroup.Group
	group.SetLimit(min(max(runtime.GOMAXPROCS(0)/2, 1), maxWarmers))
	bounds := e.listTableBounds()
	for index := 1; index < len(bounds); index++ {
		group.Go(func() error { return e.warmRange(bounds[index-1], bounds[index]) })
	}
	if err := group.Wait(); err != nil {
		e.options.Logger.Warn("storage could not load all of its cache", "error", e.reportError(err))
	}
}

// listTableBounds returns ascending keys that divide all rows at the starts of the table files.
func (e *Engine) listTableBounds() [][]byte {
	bounds := [][]byte{{}, maxKey}
	// After an error there is one range.
	levels, _ := e.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if key, isRow := bytes.CutPrefix(table.Smallest.UserKey, rowKeyspace.appendKey(nil, nil)); isRow && isBelow(key, maxKey) {
			bounds = append(bounds, key)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal)
}

// warmRange loads the rows in [start, end) in key order, while the cache has room.
func (e *Engine) warmRange(start, end []byte) error {
	var w window
	for isBelow(start, end) && !e.isUsageAbove(warmPercent) && e.lifetime.Err() == nil {
		reader, err := e.openBase(rowKeyspace)
		if err == nil {
			err = reader.readWindow(&w, start, end, false, warmWindowRows, warmWindowBytes)
			reader.close()
		}
		if err != nil {
			return err
		}
		if e.populateWindow(reader.base, &w, 0) {
			start = w.end
		}
	}
	return nil
}
