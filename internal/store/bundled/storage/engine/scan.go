package engine

import (
	"bytes"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// minWindowRows keeps a scan with a small limit from reading many deleted rows one at a time.
	minWindowRows  = 8
	maxWindowRows  = 2048
	maxWindowBytes = 1 << 20
	// maxCachedScanRows keeps long scans from evicting the working set.
	maxCachedScanRows = 256
)

// scanner reads a range of one snapshot. It reads memory until it meets something uncached, then
// merges memory with a window of the base that starts there, and repeats.
type scanner struct {
	rowcache.Scanner
	keyspace keyspace
	window   rowcache.Window
	stored   storedReader
	// isMerging is set for the scans of a merge of tombstones. If they reported the run again, a merge that
	// changes nothing would repeat without end.
	isMerging bool
	// isMemoryOnly makes a scan fail with store.ErrCacheMiss instead of reading the base.
	isMemoryOnly bool
	// missTimeout, if not zero, limits each wait in admitMiss.
	missTimeout time.Duration
}

// configure sets the table and the snapshot that s reads, and the limits of its result.
func (s *scanner) configure(t table, at rowcache.Stamp, maxRows, maxBytes int) *scanner {
	s.Table, s.keyspace, s.Stamp, s.MaxRows, s.MaxBytes = t.Table, t.keyspace, at, maxRows, maxBytes
	return s
}

// scan replaces s.Result with the first rows of keyRange.
func (e *Engine) scan(s *scanner, keyRange txn.Range) error {
	start, end := keyRange.Start, rowcache.NormalizeEnd(keyRange.End)
	err := e.scanBounds(s, start, end)
	if s.LeadingTombstoneCount >= rowcache.MinTombstoneRun && s.keyspace == rowKeyspace {
		var key []byte
		if s.Result.GetRowCount() > 0 {
			key = s.Result.GetKey(0)
		}
		e.reportTombstones(getKeyInRun(key, start, end, s.Reverse), tombstonesInMemory)
	}
	return err
}

// scanVisible is scan for the rows that bulk does not hide.
func (e *Engine) scanVisible(s *scanner, keyRange txn.Range, bulk *BulkState) error {
	if !bulk.hasHiddenRange() {
		return e.scan(s, keyRange)
	}
	s.Reset()
	for _, part := range bulk.listVisibleRanges(keyRange, s.Reverse) {
		if err := e.continueScan(s, part.Start, rowcache.NormalizeEnd(part.End)); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) scanBounds(s *scanner, start, end []byte) error {
	s.Reset()
	return e.continueScan(s, start, end)
}

// continueScan adds the first rows of [start, end) to s.Result.
func (e *Engine) continueScan(s *scanner, start, end []byte) error {
	isMiss := false
	for !s.HasMore && rowcache.IsBelow(start, end) {
		boundary, isComplete := s.ScanCached(start, end)
		if isComplete {
			break
		} else if s.isMemoryOnly {
			return store.ErrCacheMiss
		}
		if s.Reverse {
			end = boundary
		} else {
			start = boundary
		}
		switch isMerged, err := e.loadWindow(s, start, end, !isMiss); {
		case err != nil:
			return err
		case isMerged && s.Reverse:
			end = s.window.Start
		case isMerged:
			start = s.window.End
		}
		isMiss = true
	}
	if s.IsCached && isMiss {
		e.recordReads(0, 1)
	} else if s.IsCached {
		e.recordReads(1, 0)
	}
	return nil
}

// loadWindow is mergeWindow within the limits of clients' reads. For the first window of a scan, it may instead wait for
// another read of the range, and return false.
func (e *Engine) loadWindow(s *scanner, start, end []byte, isFirst bool) (isMerged bool, err error) {
	if s.IsCached {
		weight, err := e.admitMiss(s.missTimeout)
		if err != nil {
			return false, err
		}
		defer e.finishMiss(weight)
		if isFirst {
			finishLoad := e.loads.startOrWait(start)
			if finishLoad == nil {
				return false, nil
			}
			defer finishLoad()
		}
	}
	return true, e.mergeWindow(s, start, end, isFirst)
}

func (e *Engine) mergeWindow(s *scanner, start, end []byte, isFirst bool) error {
	for {
		reader := &s.stored
		reader.openForMiss(e, s.keyspace)
		reader.ignoresTombstones, reader.usesIndex = s.isMerging, reader.usesIndex && s.IsCached && isFirst
		maxRows := min(max(s.MaxRows-s.Result.GetRowCount()+1, minWindowRows, s.LeadingTombstoneCount), maxWindowRows)
		err := reader.readWindow(&s.window, start, end, s.Reverse, maxRows, min(s.MaxBytes, maxWindowBytes))
		reader.close()
		if err != nil {
			return err
		}
		rowCount := s.Result.GetRowCount()
		// Eviction may have removed rows that only a new base has.
		if !s.MergeWindow(&s.window, func() bool { return e.base.Load() == reader.base }) {
			continue
		}
		if s.IsCached && rowCount+s.window.GetRowCount() <= maxCachedScanRows && e.admitWindow(s, start, end) {
			if s.Reverse {
				s.window.Reverse()
			}
			e.cacheMiss(reader.base, &s.window)
		}
		return nil
	}
}

// admitWindow reports whether s.window, which was read from [start, end), is worth caching.
func (e *Engine) admitWindow(s *scanner, start, end []byte) bool {
	w, bound := &s.window, start
	if s.Reverse {
		bound = end
	}
	return (bytes.Equal(w.Start, start) && bytes.Equal(w.End, end)) || e.pageAdmission.admitPage(bound, w.GetByteCount())
}
