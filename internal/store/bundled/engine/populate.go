package engine

import (
	"bytes"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/store/bundled/rowcache"
)

// Limits of one step of warming the cache.
const (
	warmWindowRows  = 512
	warmWindowBytes = 256 << 10
)

// maxWarmers limits the key ranges that are loaded at once.
const maxWarmers = 4

// canPopulate reports whether [start, end] of base may be cached. The caller holds the lock of their
// segment. After the base has advanced, an uncached row may be one that was rewritten and evicted.
func (e *Engine) canPopulate(base *baseSnapshot, start, end []byte) bool {
	// An import ends after the base has advanced, so it is checked first.
	return !e.isImporting(start, end) && e.base.Load() == base && !e.isUsageAbove(earlyExpiryPercent)
}

func (e *Engine) populateRow(base *baseSnapshot, key []byte, version uint64, value []byte) {
	e.rows.PopulateRow(key, version, value, func() bool { return e.canPopulate(base, key, key) })
}

func (e *Engine) populateWindow(base *baseSnapshot, w *rowcache.Window, isAccessed bool) bool {
	return e.rows.PopulateWindow(w, isAccessed, func() bool { return e.canPopulate(base, w.Start, w.End) })
}

// IsWarming reports whether the cache is still being loaded after Open. Reads are slow until then.
func (e *Engine) IsWarming() bool { return e.isWarming.Load() }

// warmCache loads all rows, if they are likely to fit. A part of a larger keyspace
// would be a poor guess of what will be read.
func (e *Engine) warmCache() {
	defer warmingGauge.Dec()
	defer e.isWarming.Store(false)
	storedBytes, err := e.estimateSpanBytes(rowKeyspace.getBounds())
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
	bounds := [][]byte{{}, rowcache.MaxKey}
	// After an error there is one range.
	levels, _ := e.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if key, isRow := bytes.CutPrefix(
			table.Smallest.UserKey,
			rowKeyspace.appendKey(nil, nil),
		); isRow &&
			rowcache.IsBelow(key, rowcache.MaxKey) {
			bounds = append(bounds, key)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal)
}

// warmRange loads the rows in [start, end) in key order, while the cache has room.
func (e *Engine) warmRange(start, end []byte) error {
	var w rowcache.Window
	for rowcache.IsBelow(start, end) && !e.isUsageAbove(warmPercent) && e.lifetime.Err() == nil {
		reader, err := e.openBase(rowKeyspace)
		if err == nil {
			err = reader.readWindow(&w, start, end, false, warmWindowRows, warmWindowBytes)
			reader.close()
		}
		if err != nil {
			return err
		}
		if e.populateWindow(reader.base, &w, false) || e.isImporting(w.Start, w.End) {
			start = w.End
		}
	}
	return nil
}
