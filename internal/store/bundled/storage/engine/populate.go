package engine

import (
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// canPopulate reports whether [start, end] of base may be cached. The caller holds the lock of their
// segment. After the base has advanced, an uncached row may be one that was rewritten and evicted.
func (e *Engine) canPopulate(base *baseSnapshot, start, end []byte) bool {
	// An import ends after the base has advanced, so it is checked first.
	return !e.mayLackRows(start, end) && e.base.Load() == base && !e.isUsageAbove(earlyExpiryPercent)
}

// mayLackRows reports whether rows can be added to [start, end] without passing through the cache.
func (e *Engine) mayLackRows(start, end []byte) bool {
	return e.isImporting(start, end) || e.latestBulk.Load().isIncomplete(start, end)
}

// populateWindow caches w, whose uncached keys are as in base, and reports whether it has cached all of it.
func (e *Engine) populateWindow(base *baseSnapshot, w *rowcache.Window, isAccessed bool) bool {
	isComplete := e.rows.PopulateWindow(w, isAccessed, func() bool { return e.canPopulate(base, w.Start, w.End) })
	wakeup.Notify(e.cacheListSignal)
	if e.isUsageAbove(evictionStartPercent) {
		wakeup.Notify(e.evictionSignal)
	}
	return isComplete
}

// cacheMiss caches w, which a read has loaded from base, and offers it to the other copies.
func (e *Engine) cacheMiss(base *baseSnapshot, w *rowcache.Window) {
	diskLoadCounter.Inc()
	if e.populateWindow(base, w, true) {
		e.recordLoad(w)
	}
}
