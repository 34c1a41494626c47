package engine

import (
	"bytes"
	"context"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// RefreshCachePage is LoadCachePage for repeated use: it reads only the ranges that are not in memory yet. While all rows are
// likely to fit, it also loads those that were not in use.
func (e *Engine) RefreshCachePage(ctx context.Context, page []byte) error {
	if err := e.addUser(); err != nil {
		return err
	}
	defer e.users.Done()
	loadsUnused := !e.isUsageAbove(warmPercent) && e.fitsInMemory()
	isMissing := func(cached *rowcache.CachedRange) bool {
		return (cached.IsAccessed || loadsUnused) && !e.isRangeCached(cached.Start, cached.End)
	}
	err := e.newWarmer(ctx, earlyExpiryPercent).loadPage(page, isMissing)
	return e.reportError(err)
}

// isRangeCached reports whether memory has all rows of [start, end), and knows that there are no others.
func (e *Engine) isRangeCached(start, end []byte) bool {
	cachedEnd := bytes.Clone(start)
	for next := start; rowcache.IsBelow(next, end) && !rowcache.IsBelow(cachedEnd, next); {
		next = e.rows.ListCachedRanges(next, end, func(cached *rowcache.CachedRange) {
			if !rowcache.IsBelow(cachedEnd, cached.Start) {
				cachedEnd = append(cachedEnd[:0], cached.End...)
			}
		})
	}
	return !rowcache.IsBelow(cachedEnd, end)
}
