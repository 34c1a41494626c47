package storage

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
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
	table   *table
	stamp   stamp
	reverse bool
	// isCached is false for bulk reads, which neither add rows to the cache nor keep them there.
	isCached          bool
	maxRows, maxBytes int

	result  rowBuffer
	hasMore bool
	// leadingTombstoneCount is the deleted rows in memory that came before the first row of result.
	leadingTombstoneCount int

	window window
	// windowIndex is the next row of window to merge.
	windowIndex int
	// boundary is a copy of the key at which memory was insufficient.
	boundary []byte
}

// scan replaces s.result with the first rows of keyRange.
func (e *Engine) scan(s *scanner, keyRange txn.Range) error {
	start, end := keyRange.Start, normalizeEnd(keyRange.End)
	err := e.scanBounds(s, start, end)
	if s.leadingTombstoneCount >= minTombstoneRun && s.table == e.rows {
		var key []byte
		if s.result.getRowCount() > 0 {
			key = s.result.getKey(0)
		}
		e.reportTombstones(getKeyInRun(key, start, end, s.reverse), tombstonesInMemory)
	}
	return err
}

func (e *Engine) scanBounds(s *scanner, start, end []byte) error {
	s.result.reset()
	s.hasMore, s.leadingTombstoneCount = false, 0
	isMiss := false
	for !s.hasMore && isBelow(start, end) && !s.walk(start, end, false) {
		if s.reverse {
			end = bytes.Clone(s.boundary)
		} else {
			start = bytes.Clone(s.boundary)
		}
		if err := e.mergeWindow(s, start, end); err != nil {
			return err
		}
		if s.reverse {
			end = s.window.start
		} else {
			start = s.window.end
		}
		isMiss = true
	}
	if s.isCached {
		countLookup(isMiss)
	}
	return nil
}

func (e *Engine) mergeWindow(s *scanner, start, end []byte) error {
	for {
		reader, err := e.openBase(s.table.keyspace)
		if err != nil {
			return err
		}
		maxRows := min(max(s.maxRows-s.result.getRowCount()+1, minWindowRows, s.leadingTombstoneCount), maxWindowRows)
		err = reader.readWindow(&s.window, start, end, s.reverse, maxRows, min(s.maxBytes, maxWindowBytes))
		reader.close()
		if err != nil {
			return err
		}
		rowCount, byteCount := s.result.getRowCount(), len(s.result.data)
		s.windowIndex = 0
		s.walk(s.window.start, s.window.end, true)
		if e.base.Load() != reader.base {
			// Eviction may have removed rows that only the new base has.
			s.result.rows, s.result.data, s.hasMore = s.result.rows[:rowCount], s.result.data[:byteCount], false
			continue
		}
		if s.isCached && rowCount+s.window.getRowCount() <= maxCachedScanRows {
			if s.reverse {
				slices.Reverse(s.window.rows)
			}
			e.populateWindow(reader.base, &s.window, flagAccessed)
		}
		return nil
	}
}

// walk adds the rows in [start, end) to the result until it is full. Without hasWindow, it returns
// false at the first uncached row or gap, and sets s.boundary to the bound of the unread range.
func (s *scanner) walk(start, end []byte, hasWindow bool) bool {
	c := cursor{table: s.table, stamp: s.stamp}
	defer c.release()
	if s.reverse {
		return s.walkBackward(&c, start, end, hasWindow)
	}
	return s.walkForward(&c, start, end, hasWindow)
}

func (s *scanner) walkForward(c *cursor, start, end []byte, hasWindow bool) bool {
	for ; isBelow(start, end); start = c.segment.upper {
		for isInRange := c.seek(start); ; isInRange = true {
			r := c.getRow()
			s.markAccessed(r)
			key := r.getKey()
			if !isInRange {
				key = start
			} else if !isBelow(key, end) {
				return true
			} else if !s.visitRow(r, hasWindow) {
				s.boundary = append(s.boundary[:0], key...)
				return false
			}
			if hasWindow {
				s.visitGap(r, c.getGapEnd())
			} else if r.getGap() > s.stamp && !s.hasMore {
				if s.boundary = append(s.boundary[:0], key...); isInRange {
					s.boundary = append(s.boundary, 0)
				}
				return false
			}
			if s.hasMore {
				return true
			}
			if !c.moveForward() {
				break
			}
		}
	}
	return true
}

func (s *scanner) walkBackward(c *cursor, start, end []byte, hasWindow bool) bool {
	for ; isBelow(start, end); end = c.segment.lower {
		c.seekBelow(end)
		for gapEnd, hasRow := end, true; hasRow; hasRow = c.moveBackward() {
			r := c.getRow()
			s.markAccessed(r)
			order := bytes.Compare(r.getKey(), start)
			if hasWindow {
				s.visitGap(r, r.getKey())
			}
			// An uncached row is read again with its gap, which has added nothing to the result.
			if (!hasWindow && r.getGap() > s.stamp) || (order >= 0 && !s.visitRow(r, hasWindow)) {
				s.boundary = append(s.boundary[:0], gapEnd...)
				return false
			}
			if s.hasMore || order <= 0 {
				return true
			}
			gapEnd = r.getKey()
		}
	}
	return true
}

func (s *scanner) markAccessed(r *row) {
	if s.isCached {
		r.markAccessed()
	}
}

// visitRow adds r to the result if it has a value. It returns false if that takes a window.
func (s *scanner) visitRow(r *row, hasWindow bool) bool {
	key, state := r.getKey(), s.table.pool.findState(r, s.stamp)
	isInWindow := hasWindow && s.windowIndex < s.window.getRowCount() && bytes.Equal(s.window.getKey(s.windowIndex), key)
	switch {
	case state.hasValue():
		if s.reserve(len(key) + state.getValueLength()) {
			s.result.data = s.table.pool.appendValue(append(s.result.data, key...), state)
			s.result.finishRow(len(key), state.version)
		}
	case state.version == versionAbsent:
		if s.result.getRowCount() == 0 {
			s.leadingTombstoneCount++
		}
	case !hasWindow:
		return false
	case isInWindow:
		s.addWindowRow()
	}
	if isInWindow {
		s.windowIndex++
	}
	return true
}

// visitGap consumes the window's rows in the gap after r, which come before farBound in the
// direction of the scan.
func (s *scanner) visitGap(r *row, farBound []byte) {
	for ; s.windowIndex < s.window.getRowCount(); s.windowIndex++ {
		if order := bytes.Compare(s.window.getKey(s.windowIndex), farBound); order == 0 || (order > 0) != s.reverse {
			return
		}
		if r.getGap() > s.stamp {
			s.addWindowRow()
		}
	}
}

func (s *scanner) addWindowRow() {
	key, value := s.window.getKey(s.windowIndex), s.window.getValue(s.windowIndex)
	if s.reserve(len(key) + len(value)) {
		s.result.data = append(append(s.result.data, key...), value...)
		s.result.finishRow(len(key), s.window.rows[s.windowIndex].version)
	}
}

// reserve reports whether the result has room for another row. The first row always fits.
func (s *scanner) reserve(byteCount int) bool {
	if rowCount := s.result.getRowCount(); rowCount > 0 && (rowCount >= s.maxRows || len(s.result.data)+byteCount > s.maxBytes) {
		s.hasMore = true
	}
	return !s.hasMore
}

// cloneRows copies the rows of b with three allocations.
func (b *rowBuffer) cloneRows() []*pb.Row {
	if b.getRowCount() == 0 {
		return nil
	}
	clone := rowBuffer{data: bytes.Clone(b.data), rows: b.rows}
	rows, pointers := make([]pb.Row, len(b.rows)), make([]*pb.Row, len(b.rows))
	for index := range rows {
		r := &rows[index]
		r.Key, r.Value, r.Version = clone.getKey(index), clone.getValue(index), b.rows[index].version
		pointers[index] = r
	}
	return pointers
}
