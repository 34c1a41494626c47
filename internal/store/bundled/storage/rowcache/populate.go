package rowcache

import "bytes"

// fillRow gives the current row, which is uncached, its content.
func fillRow(c *cursor, key []byte, version uint64, value []byte, accessedFlag uint32) {
	header := newRow(version, c.getRow().getGap())
	header.flagsAndValueLength = accessedFlag
	c.store(true, header, key, value)
}

// populateKey is PopulateWindow for a window of one key, which needs no row for its end.
func (t *Table) populateKey(w *Window, accessedFlag uint32, canPopulate func() bool) bool {
	c := cursor{table: t, stamp: stampLatest}
	defer c.release()
	isExact := c.seek(w.Start)
	if !canPopulate() {
		return false
	}
	var value []byte
	header := newRow(VersionAbsent, gapUncached)
	if w.GetRowCount() > 0 {
		header.version, value = w.GetVersion(0), w.GetValue(0)
	}
	switch {
	case isExact && c.getRow().version == VersionUncached:
		fillRow(&c, w.Start, header.version, value, accessedFlag)
	case !isExact && c.getRow().getGap() == gapUncached:
		header.flagsAndValueLength = accessedFlag
		c.store(false, header, w.Start, value)
	}
	return true
}

// PopulateWindow caches the rows of w, which is in ascending order, and records that the gaps between them are
// empty. It reports whether it reached the end of w. canPopulate runs under the lock of each segment, and must
// return false once another base has replaced the one that w agrees with.
func (t *Table) PopulateWindow(w *Window, isAccessed bool, canPopulate func() bool) bool {
	accessedFlag := getAccessedFlag(isAccessed)
	if w.HasOneKey() {
		return t.populateKey(w, accessedFlag, canPopulate)
	}
	c := cursor{table: t, stamp: stampLatest}
	defer c.release()
	index := 0
	for start := w.Start; IsBelow(start, w.End); start = c.segment.upper {
		c.seek(start)
		if !canPopulate() {
			return false
		}
		c.materialize(start)
		for hasRow := true; hasRow; {
			r := c.getRow()
			if !IsBelow(r.getKey(), w.End) {
				return true
			}
			// Rows of w that were passed lie in gaps that are cached or deleted.
			for index < w.GetRowCount() && IsBelow(w.GetKey(index), r.getKey()) {
				index++
			}
			if index < w.GetRowCount() && bytes.Equal(w.GetKey(index), r.getKey()) {
				if r.version == VersionUncached {
					fillRow(&c, w.GetKey(index), w.rows[index].version, w.GetValue(index), accessedFlag)
				}
				index++
			} else if r.version == VersionUncached {
				r.version = VersionAbsent
			}
			r = c.getRow()
			r.flagsAndValueLength |= accessedFlag
			switch {
			case r.getGap() != gapUncached:
			case index < w.GetRowCount() && IsBelow(w.GetKey(index), c.getGapEnd()):
				r.setGap(gapEmpty)
				c.store(false, newRow(w.rows[index].version, gapUncached), w.GetKey(index), w.GetValue(index))
				continue
			case c.setGapUntil(w.End, gapEmpty):
				c.getRow().flagsAndValueLength |= accessedFlag
				return true
			}
			hasRow = c.moveForward()
		}
	}
	return true
}

// ForgetAbsence makes the keys in [start, end) uncached that the base lacks, so that rows can be added to a later
// base directly. It keeps the deletes that came after the base, and reports whether there are none.
func (t *Table) ForgetAbsence(start, end []byte) (isComplete bool) {
	isComplete = true
	c := cursor{table: t, stamp: stampLatest}
	defer c.release()
	for ; IsBelow(start, end); start = c.segment.upper {
		c.seek(start)
		if IsBelow(end, c.segment.upper) {
			c.materialize(end)
		}
		c.materialize(start)
		base := t.getBaseStamp()
		for hasRow := true; hasRow; hasRow = c.moveForward() {
			r := c.getRow()
			if !IsBelow(r.getKey(), end) {
				return isComplete
			}
			if r.version == VersionAbsent && r.getStamp() <= base {
				r.version = VersionUncached
			}
			if r.getGap() <= base {
				r.setGap(gapUncached)
			}
			isComplete = isComplete && r.version != VersionAbsent && r.getGap() == gapUncached
		}
	}
	return isComplete
}
