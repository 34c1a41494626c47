package rowcache

// maxSharedAccessRows is the longest cached range that eviction treats as one unit, with the rows of its bounds.
const maxSharedAccessRows = 34

// CachedRange is a range in which every key is cached, as present or absent.
type CachedRange struct {
	Start, End []byte
	RowCount   int
	// IsAccessed reports that some row has been used since eviction last passed.
	IsAccessed bool
}

// IsShortRun reports whether r is as the read of a player leaves it. A bulk load leaves single rows and long ranges.
func (r *CachedRange) IsShortRun() bool { return 1 < r.RowCount && r.RowCount < maxSharedAccessRows }

// ListCachedRanges calls visit with the cached ranges in [start, end) of the segment that has start, in key
// order, and returns the key at which to continue. It divides long ranges, of which only a part may be in use.
// visit runs under a lock, and must not retain the range.
func (t *Table) ListCachedRanges(start, end []byte, visit func(*CachedRange)) []byte {
	c := cursor{table: t, stamp: stampLatest}
	defer c.release()
	isInRange := c.seek(start)
	if IsBelow(c.segment.upper, end) {
		end = c.segment.upper
	}
	new(prefetcher).loadLeaves(t.pool, c.segment.leaves[c.leafIndex:c.segment.leafCount])
	var current CachedRange
	var startBuffer, endBuffer []byte
	isOpen := false
	for hasRow := true; hasRow && IsBelow(c.getRow().getKey(), end); hasRow, isInRange = c.moveForward(), true {
		r := c.getRow()
		isRowCached, isGapCached := isInRange && r.version != VersionUncached, r.getGap() != gapUncached
		if isOpen && (!isRowCached || current.RowCount == maxSharedAccessRows) {
			current.End, isOpen = r.getKey(), false
			visit(&current)
		}
		if !isOpen && (isRowCached || isGapCached) {
			current, isOpen = CachedRange{Start: r.getKey()}, true
			if !isInRange {
				current.Start = start
			} else if !isRowCached {
				startBuffer = appendBoundAfter(startBuffer[:0], r.getKey())
				current.Start = startBuffer
			}
		}
		if isInRange && r.hasValue() {
			current.RowCount++
		}
		current.IsAccessed = current.IsAccessed || r.isAccessed()
		if isOpen && !isGapCached {
			endBuffer = appendBoundAfter(endBuffer[:0], r.getKey())
			current.End, isOpen = endBuffer, false
			visit(&current)
		}
	}
	if isOpen {
		current.End = end
		visit(&current)
	}
	return end
}

// appendBoundAfter appends a valid bound between rowKey and the keys above it. A row of MaxBoundBytes is a bound itself.
func appendBoundAfter(buffer, rowKey []byte) []byte {
	if buffer = append(buffer, rowKey...); len(rowKey) < MaxBoundBytes {
		return append(buffer, 0)
	}
	return buffer
}

// IsCached reports whether key is cached, as present or absent.
func (t *Table) IsCached(key []byte) bool {
	c := cursor{table: t, stamp: stampLatest}
	defer c.release()
	if c.seek(key) {
		return c.getRow().version != VersionUncached
	}
	return c.getRow().getGap() != gapUncached
}

// shareAccess marks all rows of each short cached range of s in which one is marked. Such a range was loaded
// with one read of the disk, and the loss of any of its rows would cost another.
func (t *Table) shareAccess(s *segment) {
	var rows [maxSharedAccessRows]*row
	count, isAccessed := 0, false
	t.visitRows(s, func(_ *leaf, r *row) {
		if count < len(rows) {
			rows[count] = r
		}
		count, isAccessed = count+1, isAccessed || r.isAccessed()
		if r.getGap() != gapUncached {
			return
		}
		if isAccessed && count <= len(rows) {
			for _, member := range rows[:count] {
				member.markAccessed()
			}
		}
		count, isAccessed = 0, false
	})
}
