package engine

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// One copy reads a range from its disk and gives the rows to the others, as they are after some batch. A key that a
// receiver has not cached is the same in its base and in all later snapshots. So if that batch lies between the base
// and the latest snapshot, the rows are the base's for all such keys, and the receiver ignores the other rows.
// See journal/cold-reads.md.

const (
	// maxSharedBytes limits the rows of one shared range.
	maxSharedBytes = 32 << 10
	// maxLoadedRanges limits the ranges that wait to be shared. Further ones are not.
	maxLoadedRanges = 4096
	// Nothing is shared while the pool is above fullCachePercent, and less than minSharingHitPercent of the last
	// reuseSampleCount keys and scans were hits. The other copies would evict those rows unread.
	fullCachePercent     = 80
	minSharingHitPercent = 25
	reuseSampleCount     = 1 << 16
)

// reuseMeter follows the hit rate of a full cache. Concurrent calls may lose a few samples.
type reuseMeter struct {
	sampleCount, missCount atomic.Int64
	isLow                  atomic.Bool
}

func (m *reuseMeter) addSamples(hitCount, missCount int) {
	if missCount > 0 {
		m.missCount.Add(int64(missCount))
	}
	if m.sampleCount.Add(int64(hitCount+missCount)) < reuseSampleCount {
		return
	}
	if sampleCount := m.sampleCount.Swap(0); sampleCount >= reuseSampleCount {
		m.isLow.Store(m.missCount.Swap(0)*100 > sampleCount*(100-minSharingHitPercent))
	}
}

// recordReads counts keys or scans that memory has answered, and those that were read from the base.
func (e *Engine) recordReads(hitCount, missCount int) {
	if hitCount > 0 {
		cacheHitCounter.Add(float64(hitCount))
	}
	if missCount > 0 {
		cacheMissCounter.Add(float64(missCount))
	}
	if e.isUsageAbove(fullCachePercent) {
		e.reuse.addSamples(hitCount, missCount)
	}
}

func (e *Engine) recordLoad(w *rowcache.Window) {
	if w.GetByteCount() > maxSharedBytes || (e.reuse.isLow.Load() && e.isUsageAbove(fullCachePercent)) {
		return
	}
	loaded := txn.Range{Start: bytes.Clone(w.Start)}
	if rowcache.IsBelow(w.End, rowcache.MaxKey) {
		loaded.End = bytes.Clone(w.End)
	}
	select {
	case e.loadedRanges <- loaded:
	default:
	}
}

// GetLoadedRanges returns a channel of the short ranges that reads have loaded from the disk.
func (e *Engine) GetLoadedRanges() <-chan txn.Range { return e.loadedRanges }

// ReadCachedRanges returns those of ranges that are short and in memory, from the latest snapshot.
func (e *Engine) ReadCachedRanges(ranges []txn.Range) (*clusterpb.SharedRanges, error) {
	pinned, err := e.pinSnapshot(nil)
	if err != nil {
		return nil, err
	}
	defer e.unpinSnapshot(pinned)
	shared := &clusterpb.SharedRanges{Sequence: pinned.Sequence}
	s := new(scanner).configure(e.rows, pinned.stamp, maxCachedScanRows, maxSharedBytes)
	for _, keyRange := range ranges {
		s.Reset()
		if _, isComplete := s.ScanCached(keyRange.Start, rowcache.NormalizeEnd(keyRange.End)); isComplete && !s.HasMore {
			shared.Ranges = append(shared.Ranges,
				&clusterpb.SharedRange{Start: keyRange.Start, End: keyRange.End, Rows: s.Result.CloneRows()})
		}
	}
	return shared, nil
}

// CacheSharedRanges caches the ranges that another copy has read, if their batch is still recent and has been
// applied. isExact reports whether this engine's rows in a range have been exact from that batch until now.
func (e *Engine) CacheSharedRanges(shared *clusterpb.SharedRanges, isExact func(txn.Range) bool) error {
	if err := e.addUser(); err != nil {
		return err
	}
	defer e.users.Done()
	// A range that is dropped after isExact has accepted it can be uncached only under a later base.
	base := e.base.Load()
	if shared.Sequence < base.sequence || shared.Sequence > e.GetApplied().Sequence {
		return nil
	}
	var w rowcache.Window
	for _, sharedRange := range shared.Ranges {
		if err := fillWindow(&w, sharedRange); err != nil {
			return err
		}
		if isExact(txn.Range{Start: sharedRange.Start, End: sharedRange.End}) && e.populateWindow(base, &w, true) {
			sharedRangeCounter.Inc()
		}
	}
	return nil
}

// fillWindow replaces the content of w with shared, and checks what the layout of rows relies on.
func fillWindow(w *rowcache.Window, shared *clusterpb.SharedRange) error {
	w.Reset()
	w.Start, w.End = shared.Start, rowcache.NormalizeEnd(shared.End)
	isValid := areValidBounds(w.Start, w.End)
	var packed []byte
	for index, row := range shared.Rows {
		version, value := store.PackValue(&packed, row.Version, row.Value, row.ExpireTime)
		isValid = isValid && len(row.Key) <= txn.MaxKeyBytes && len(row.Value) <= txn.MaxValueBytes &&
			!slices.Contains([]uint64{rowcache.VersionAbsent, rowcache.VersionUncached}, version) &&
			!rowcache.IsBelow(row.Key, w.Start) && rowcache.IsBelow(row.Key, w.End) &&
			(index == 0 || rowcache.IsBelow(shared.Rows[index-1].Key, row.Key))
		w.Append(row.Key, value, version)
	}
	if !isValid {
		return txn.ErrMalformed.Withf("shared range from %.64q with %d rows is malformed", shared.Start, len(shared.Rows))
	}
	return nil
}
