package rowcache

import (
	"bytes"
)

// Scanner collects the rows of a range in one snapshot, which the caller has pinned.
type Scanner struct {
	Table   *Table
	Stamp   Stamp
	Reverse bool
	// IsCached is false for bulk reads, which neither add rows to the cache nor keep them there.
	IsCached          bool
	MaxRows, MaxBytes int

	Result  RowBuffer
	HasMore bool
	// LeadingTombstoneCount is the deleted rows in memory that came before the first row of Result.
	LeadingTombstoneCount int

	prefetcher prefetcher
	window     *Window
	// windowIndex is the next row of window to merge.
	windowIndex int
	// boundary is a copy of the key at which memory was insufficient.
	boundary []byte
}

// Reset empties the result.
func (s *Scanner) Reset() {
	s.Result.Reset()
	s.HasMore, s.LeadingTombstoneCount = false, 0
}

// Prefetch loads the leaf of key into the CPU's caches.
func (s *Scanner) Prefetch(key []byte) {
	s.prefetcher.add(key)
	s.prefetcher.run(s.Table)
}

// ScanCached adds the rows in [start, end) to the result until it is full. If it meets an uncached row
// or gap first, it returns the bound of the unread range.
func (s *Scanner) ScanCached(start, end []byte) (boundary []byte, isComplete bool) {
	// The gap after the last key of the range is not a part of it.
	if s.walk(start, end, false) || (!s.Reverse && !IsBelow(s.boundary, end)) {
		return nil, true
	}
	return bytes.Clone(s.boundary), false
}

// MergeWindow adds the rows in the range of w to the result until it is full, and takes the uncached ones
// from w. If isCurrent then denies that w is from the current base, it removes them and returns false.
func (s *Scanner) MergeWindow(w *Window, isCurrent func() bool) bool {
	rowCount, byteCount := s.Result.GetRowCount(), len(s.Result.data)
	s.window, s.windowIndex = w, 0
	s.walk(w.Start, w.End, true)
	if isCurrent() {
		return true
	}
	s.Result.rows, s.Result.data, s.HasMore = s.Result.rows[:rowCount], s.Result.data[:byteCount], false
	return false
}

// walk adds the rows in [start, end) to the result until it is full. Without hasWindow, it returns
// false at the first uncached row or gap, and sets s.boundary to the bound of the unread range.
func (s *Scanner) walk(start, end []byte, hasWindow bool) bool {
	c := cursor{table: s.Table, stamp: s.Stamp}
	defer c.release()
	if s.Reverse {
		return s.walkBackward(&c, start, end, hasWindow)
	}
	return s.walkForward(&c, start, end, hasWindow)
}

func (s *Scanner) walkForward(c *cursor, start, end []byte, hasWindow bool) bool {
	for ; IsBelow(start, end); start = c.segment.upper {
		for isInRange := c.seek(start); ; isInRange = true {
			r := c.getRow()
			s.markAccessed(r)
			key := r.getKey()
			if !isInRange {
				key = start
			} else if !IsBelow(key, end) {
				return true
			} else if !s.visitRow(r, hasWindow) {
				s.boundary = append(s.boundary[:0], key...)
				return false
			}
			if hasWindow {
				s.visitGap(r, c.getGapEnd())
			} else if r.getGap() > s.Stamp && !s.HasMore {
				s.boundary = append(s.boundary[:0], key...)
				if isInRange {
					s.boundary = append(s.boundary, 0)
				}
				return false
			}
			if s.HasMore {
				return true
			}
			if !c.moveForward() {
				break
			}
		}
	}
	return true
}

func (s *Scanner) walkBackward(c *cursor, start, end []byte, hasWindow bool) bool {
	for ; IsBelow(start, end); end = c.segment.lower {
		c.seekBelow(end)
		for gapEnd, hasRow := end, true; hasRow; hasRow = c.moveBackward() {
			r := c.getRow()
			s.markAccessed(r)
			order := bytes.Compare(r.getKey(), start)
			if hasWindow {
				s.visitGap(r, r.getKey())
			}
			// An uncached row is read again with its gap, which has added nothing to the result.
			if (!hasWindow && r.getGap() > s.Stamp) || (order >= 0 && !s.visitRow(r, hasWindow)) {
				s.boundary = append(s.boundary[:0], gapEnd...)
				return false
			}
			if s.HasMore || order <= 0 {
				return true
			}
			gapEnd = r.getKey()
		}
	}
	return true
}

func (s *Scanner) markAccessed(r *row) {
	if s.IsCached {
		r.markAccessed()
	}
}

// visitRow adds r to the result if it has a value. It returns false if that takes a window.
func (s *Scanner) visitRow(r *row, hasWindow bool) bool {
	key, state := r.getKey(), s.Table.pool.findState(r, s.Stamp)
	isInWindow := hasWindow && s.windowIndex < s.window.GetRowCount() &&
		bytes.Equal(s.window.GetKey(s.windowIndex), key)
	switch {
	case state.hasValue():
		if s.reserve(len(key) + state.getValueLength()) {
			s.Result.data = s.Table.pool.appendValue(append(s.Result.data, key...), state)
			s.Result.finishRow(len(key), state.version)
		}
	case state.version == VersionAbsent:
		if s.Result.GetRowCount() == 0 {
			s.LeadingTombstoneCount++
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
func (s *Scanner) visitGap(r *row, farBound []byte) {
	for ; s.windowIndex < s.window.GetRowCount(); s.windowIndex++ {
		if order := bytes.Compare(s.window.GetKey(s.windowIndex), farBound); order == 0 || (order > 0) != s.Reverse {
			return
		}
		if r.getGap() > s.Stamp {
			s.addWindowRow()
		}
	}
}

func (s *Scanner) addWindowRow() {
	key, value := s.window.GetKey(s.windowIndex), s.window.GetValue(s.windowIndex)
	if s.reserve(len(key) + len(value)) {
		s.Result.data = append(append(s.Result.data, key...), value...)
		s.Result.finishRow(len(key), s.window.rows[s.windowIndex].version)
	}
}

// reserve reports whether the result has room for another row. The first row always fits.
func (s *Scanner) reserve(byteCount int) bool {
	if rowCount := s.Result.GetRowCount(); rowCount > 0 &&
		(rowCount >= s.MaxRows || len(s.Result.data)+byteCount > s.MaxBytes) {
		s.HasMore = true
	}
	if data := s.Result.data; !s.HasMore && len(data)+byteCount > cap(data) {
		// append grows a large slice by a quarter, and would allocate five times the size of the result.
		capacity := max(len(data)+byteCount, min(2*(len(data)+byteCount), s.MaxBytes))
		s.Result.data = append(make([]byte, 0, capacity), data...)
	}
	return !s.HasMore
}
