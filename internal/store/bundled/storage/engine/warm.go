package engine

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// Limits of one step of warming the cache.
	warmWindowRows  = 4096
	warmWindowBytes = 512 << 10
	// A range of minSequentialRows is read through the table index, which allocates no blocks and merges faster.
	// Shorter ones are scattered, and gain more from the readahead of Pebble's iterator.
	minSequentialRows = 256
	// A page of the cache list is left to misses if images have supplied minSavedPercent of its ranges. Loading the
	// rest would read nearly as much as loading all, while one miss serves all copies.
	minSavedPercent = 80
)

var errCacheFull = errors.New("the cache is full")

// IsWarming reports whether the cache is still being loaded after Open. Reads are slow until then.
func (e *Engine) IsWarming() bool { return e.isWarming.Load() }

// fitsInMemory reports whether all rows are likely to fit the cache.
func (e *Engine) fitsInMemory() bool {
	storedBytes, err := e.estimateSpanBytes(rowKeyspace.getBounds())
	return err == nil && !e.isAbove(int64(storedBytes), 100)
}

// warmCache loads the images of saved, which is the catalog of the checkpoint base, and then the ranges of the cache
// list that were in use. If all rows are likely to fit, it then loads the other ranges too, or without a list all rows.
// A part of a larger keyspace would be a poor guess of what will be read.
func (e *Engine) warmCache(saved catalog, base *baseSnapshot) {
	defer warmingGauge.Dec()
	defer e.isWarming.Store(false)
	defer e.shrinkBlockCache()()
	start, procCount := time.Now(), runtime.GOMAXPROCS(0)
	images := e.newWarmerGroup(procCount)
	for index, table := range slices.Backward(saved.tables) {
		if table.isImage {
			images.startTask(func() error { return e.loadImage(saved, index, base) })
		}
	}
	pages := e.readCacheList()
	if err := images.awaitTasks(); e.isLoadFailure(err) {
		e.options.Logger.Warn("storage could not load all of its saved rows, and reads its tables instead", "error", err)
	}
	imageBytes, imageDuration := e.cache.GetUsedBytes(), time.Since(start)
	group := e.newWarmerGroup(procCount)
	for _, page := range pages {
		group.startTask(func() error {
			if (len(saved.tables) > 0 || e.hasRestoredCache) && e.isMostlyCached(page) {
				return nil
			}
			return e.newWarmer(e.lifetime, evictionStopPercent).loadPage(page, isInUse)
		})
	}
	if e.fitsInMemory() {
		for _, page := range pages {
			group.startTask(func() error { return e.newWarmer(e.lifetime, warmPercent).loadPage(page, isUnused) })
		}
		if len(pages) == 0 {
			e.warmAllRows(group)
		}
	}
	if err := group.awaitTasks(); e.isLoadFailure(err) {
		e.options.Logger.Warn("storage could not load all of its cache", "error", e.reportError(err))
	}
	e.options.Logger.Info("storage has loaded its cache", "bytes", e.cache.GetUsedBytes(), "duration", time.Since(start),
		"bytes_after_saved_rows", imageBytes, "saved_rows_duration", imageDuration)
}

func (e *Engine) isLoadFailure(err error) bool {
	return err != nil && !errors.Is(err, errCacheFull) && e.lifetime.Err() == nil
}

// isMostlyCached reports whether minSavedPercent of the ranges in use of page begin with a cached key.
func (e *Engine) isMostlyCached(page []byte) bool {
	var rangeCount, cachedCount int
	// The load reports a malformed page.
	err := visitCachePage(page, func(cached *rowcache.CachedRange) error {
		if cached.IsAccessed {
			rangeCount++
			if e.rows.IsCached(cached.Start) {
				cachedCount++
			}
		}
		return nil
	})
	return err == nil && cachedCount*100 >= rangeCount*minSavedPercent
}

func (e *Engine) warmAllRows(group *warmerGroup) {
	bounds := e.listTableBounds()
	for index := 1; index < len(bounds); index++ {
		group.startTask(func() error {
			w := e.newWarmer(e.lifetime, warmPercent)
			defer w.closeReader()
			return w.loadRange(bounds[index-1], bounds[index], int(e.poolBytes), false)
		})
	}
}

// listTableBounds returns ascending keys that divide all rows at the starts of the table files.
func (e *Engine) listTableBounds() [][]byte {
	bounds := [][]byte{{}, rowcache.MaxKey}
	// After an error there is one range.
	levels, _ := e.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		key, isRow := bytes.CutPrefix(table.Smallest.UserKey, rowKeyspace.appendKey(nil, nil))
		if isRow && rowcache.IsBelow(key, rowcache.MaxKey) {
			bounds = append(bounds, key)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal)
}

// LoadCachePage caches this engine's rows in those ranges of page that were in use, and evicts others if necessary.
// page is a result of ReadCachePage of any engine.
func (e *Engine) LoadCachePage(ctx context.Context, page []byte) error {
	if err := e.addUser(); err != nil {
		return err
	}
	defer e.users.Done()
	return e.reportError(e.newWarmer(ctx, earlyExpiryPercent).loadPage(page, isInUse))
}

// warmer caches ascending ranges of the base. They share an iterator, which keeps its blocks and reads ahead.
type warmer struct {
	engine *Engine
	ctx    context.Context
	// maxPercent is the usage of the page pool above which loads fail with errCacheFull.
	maxPercent int64
	reader     *storedReader
	window     rowcache.Window
}

func (e *Engine) newWarmer(ctx context.Context, maxPercent int64) *warmer {
	return &warmer{engine: e, ctx: ctx, maxPercent: maxPercent}
}

func (w *warmer) closeReader() {
	if w.reader != nil {
		w.reader.close()
		w.reader = nil
	}
}

func isInUse(cached *rowcache.CachedRange) bool  { return cached.IsAccessed }
func isUnused(cached *rowcache.CachedRange) bool { return !cached.IsAccessed }

// loadPage loads the selected ranges of a page of a cache list, with their reference bits.
func (w *warmer) loadPage(page []byte, isSelected func(*rowcache.CachedRange) bool) error {
	defer w.closeReader()
	var start []byte
	// run is adjacent ranges that are not loaded yet. Its End is nil before the first.
	var run rowcache.CachedRange
	// Rows that are loaded between replayed ones split their leaves, which would leave no room for the last pages.
	defer func() { w.engine.rows.NewSweeper().PackRange(w.ctx, start, run.End) }()
	loadRun := func() error {
		// The range may have got a whole shard since it was listed.
		return w.loadRange(run.Start, run.End, 2*run.RowCount+maxSiblingRows, run.IsAccessed)
	}
	err := visitCachePage(page, func(cached *rowcache.CachedRange) error {
		if !isSelected(cached) {
			return nil
		}
		if run.End == nil {
			start = bytes.Clone(cached.Start)
		}
		if run.End == nil || !bytes.Equal(run.End, cached.Start) || run.IsAccessed != cached.IsAccessed ||
			run.RowCount+cached.RowCount > warmWindowRows*3/4 {
			if err := loadRun(); err != nil {
				return err
			}
			run.Start, run.RowCount, run.IsAccessed = append(run.Start[:0], cached.Start...), 0, cached.IsAccessed
		}
		run.End, run.RowCount = append(run.End[:0], cached.End...), run.RowCount+cached.RowCount
		return nil
	})
	if err != nil {
		return err
	}
	return loadRun()
}

// loadRange loads at most maxRows rows from the start of [start, end).
func (w *warmer) loadRange(start, end []byte, maxRows int, isAccessed bool) (err error) {
	e := w.engine
	for rowcache.IsBelow(start, end) && maxRows > 0 {
		switch {
		case w.ctx.Err() != nil:
			return txn.AsError(w.ctx.Err())
		case e.isUsageAbove(w.maxPercent):
			return errCacheFull
		case w.reader == nil:
			if w.reader, err = e.openBase(rowKeyspace); err != nil {
				w.reader = nil
				return err
			}
		}
		// The reader of an image has no engine.
		w.reader.usesIndex = w.reader.engine != nil && maxRows >= 2*minSequentialRows
		w.reader.view.IsSequential = true
		err = w.reader.readWindow(&w.window, start, end, false, min(maxRows, warmWindowRows), warmWindowBytes)
		if err != nil {
			return err
		}
		if e.populateWindow(w.reader.base, &w.window, isAccessed) || e.mayLackRows(w.window.Start, w.window.End) {
			start, maxRows = w.window.End, maxRows-w.window.GetRowCount()
		} else {
			w.closeReader()
		}
	}
	return nil
}
