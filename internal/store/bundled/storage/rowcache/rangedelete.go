package rowcache

import (
	"bytes"
	"sort"
	"sync/atomic"
)

// A short range delete marks each row as deleted. A long one replaces the segments in the range with
// one empty segment, without visiting their rows. Neither reads Pebble, and neither keeps memory for
// longer than the snapshots that precede it. See journal/deletes.md.

const (
	// minReplacedLeaves is the number of leaf boundaries that a long range crosses. A replacement
	// allocates up to three pages, which must be fewer than it frees.
	minReplacedLeaves = 5
	// maxReplacedSegments bounds the locks that one step of a range delete holds.
	maxReplacedSegments = 128
)

// replacedRun is adjacent segments that a range delete has replaced. Snapshots from before the delete
// read them instead of their replacement.
type replacedRun struct {
	// segments becomes nil when the last of those snapshots expires.
	segments atomic.Pointer[[]*segment]
}

// findSegment is table.findSegment for the run. The caller has pinned a snapshot that reads it.
func (r *replacedRun) findSegment(key []byte, isStrict bool) *segment {
	segments := *r.segments.Load()
	return segments[sort.Search(len(segments)-1, func(index int) bool {
		order := bytes.Compare(key, segments[index].upper)
		return order < 0 || (order == 0 && isStrict)
	})]
}

// deleteRangeStep deletes a bounded part of [start, end), and returns the key at which to continue.
func (w *writer) deleteRangeStep(c *cursor, start, end []byte) []byte {
	if c.spansLeaves(start, end, minReplacedLeaves) {
		// Adjacent ranges form a run too.
		w.deleteSamples = append(w.deleteSamples, DeleteSample{Key: bytes.Clone(start), IsInRun: true})
		return w.replaceRange(c, start, end)
	}
	return w.deleteInSegment(c, start, end)
}

// spansLeaves reports whether [start, end) crosses at least minCount leaf boundaries.
func (c *cursor) spansLeaves(start, end []byte, minCount int) bool {
	c.seek(start)
	count := -c.leafIndex
	for IsBelow(c.segment.upper, end) {
		count += c.segment.leafCount
		if count >= minCount {
			return true
		}
		c.seek(c.segment.upper)
	}
	if !bytes.Equal(end, c.segment.upper) {
		c.searchSegment(end, true)
		return count+c.leafIndex >= minCount
	}
	return count+c.segment.leafCount > minCount
}

// deleteInSegment marks the rows and gaps from start up to end or the end of start's segment as
// deleted, and returns the key at which to continue.
func (w *writer) deleteInSegment(c *cursor, start, end []byte) []byte {
	isExact := c.seek(start)
	if !isExact && c.getRow().getGap() == gapUncached {
		c.materialize(start)
		isExact = true
	}
	var key []byte
	for hasRow := isExact || c.moveForward(); hasRow; hasRow = c.moveForward() {
		if r := c.getRow(); !IsBelow(r.getKey(), end) {
			return end
		} else if r.version != VersionAbsent {
			key = append(key[:0], r.getKey()...)
			w.setRow(c, true, key, VersionAbsent, nil)
			w.sampleDelete(c, key)
		}
		// A gap that was deleted before keeps the earlier stamp.
		if c.getRow().getGap() == gapUncached {
			c.recordWrite(w.Stamp)
			w.dirtiedBytes += int64(rowHeaderBytes)
			if c.setGapUntil(end, w.Stamp) {
				return end
			}
		}
	}
	return c.segment.upper
}

// replaceRange replaces up to maxReplacedSegments segments from start on with one deleted row and
// gap. It returns the key at which to continue, which is start if the next step is to include the
// replacement. The cursor must seek before it is used again.
func (w *writer) replaceRange(c *cursor, start, end []byte) []byte {
	if IsBelow(end, MaxKey) {
		c.splitAt(end)
	}
	c.seek(start)
	// The sweeper merges the part before start again.
	c.segment.lastDelete = w.Stamp
	c.splitAt(start)
	if IsBelow(end, c.segment.upper) {
		// The sweeper has undone the split at end.
		return start
	}
	t, run := c.table, []*segment{c.segment}
	for upper := c.segment.upper; IsBelow(upper, end) && len(run) < maxReplacedSegments; {
		next := t.lockSegment(upper, false)
		if IsBelow(end, next.upper) {
			next.mutex.Unlock()
			break
		}
		run, upper = append(run, next), next.upper
	}
	for _, old := range run {
		w.garbage = append(w.garbage, old.leaves[:old.leafCount]...)
		if old.mayOverflow {
			t.visitRows(old, func(_ *leaf, r *row) { w.garbage = w.pool.appendChain(w.garbage, r) })
		}
	}
	first := newRow(VersionAbsent, w.Stamp)
	first.setStamp(w.Stamp)
	s := t.newLockedSegment(start, run[len(run)-1].upper, []pageID{t.newLeaf(first, start)})
	s.lastWrite, s.lastDelete, s.predecessor, s.predecessorEnd = w.Stamp, w.Stamp, new(replacedRun), w.Stamp
	s.predecessor.segments.Store(&run)
	w.replacedRuns = append(w.replacedRuns, s.predecessor)
	t.replaceSegments(run, s)
	c.segment = s
	if IsBelow(s.upper, end) {
		return start
	}
	return end
}
