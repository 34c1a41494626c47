package rowcache

import (
	"bytes"
	"math/rand/v2"
)

const (
	// MinTombstoneRun is the length from which a run of deleted rows is worth ReplaceEmptyRange.
	MinTombstoneRun = 128
	// One in deleteSamplePeriod deletes looks for a run. One in reportedSamplePeriod is reported even
	// without one, because a queue that is consumed slowly has its run on disk.
	deleteSamplePeriod   = 64
	reportedSamplePeriod = 8 * deleteSamplePeriod
)

// DeleteSample is a deleted key around which the rows may be deleted too.
type DeleteSample struct {
	Key []byte
	// IsInRun means that memory is likely to have a run of deleted rows there.
	IsInRun bool
}

// sampleDelete may record key, which the cursor has just deleted.
func (w *writer) sampleDelete(c *cursor, key []byte) {
	if sample := rand.N(reportedSamplePeriod); sample%deleteSamplePeriod == 0 {
		if isInRun := c.isInTombstoneRun(); isInRun || sample == 0 {
			w.deleteSamples = append(w.deleteSamples, DeleteSample{Key: bytes.Clone(key), IsInRun: isInRun})
		}
	}
}

// isInTombstoneRun reports whether the rows without a value around the current row number
// MinTombstoneRun or fill the segment.
func (c *cursor) isInTombstoneRun() bool {
	count, fillsSegment := 0, true
	for _, move := range []func(*cursor) bool{(*cursor).moveBackward, (*cursor).moveForward} {
		for probe := *c; count < MinTombstoneRun && move(&probe); count++ {
			if probe.getRow().hasValue() {
				fillsSegment = false
				break
			}
		}
	}
	return count == MinTombstoneRun || (fillsSegment && c.segment.leafCount >= minReplacedLeaves)
}

// ReplaceEmptyRange deletes [start, end), in which the snapshot since has no row, as far as no row has been
// written there since. The caller has pinned that snapshot. It returns false if there was nothing to do.
func (c *Cache) ReplaceEmptyRange(start, end []byte, since Stamp) bool {
	w := &c.writers.writers[0]
	defer w.rows.release()
	end = w.rows.findRowWrittenAfter(start, end, since)
	if !IsBelow(start, end) || w.rows.isDeletedGap(start, end) {
		return false
	}
	for IsBelow(start, end) {
		start = w.replaceRange(&w.rows, start, end)
	}
	return true
}

// findRowWrittenAfter returns the first key in [start, end) that has a value written after since, or end.
func (c *cursor) findRowWrittenAfter(start, end []byte, since Stamp) []byte {
	for key := start; IsBelow(key, end); key = c.segment.upper {
		isExact := c.seek(key)
		if c.segment.lastWrite <= since {
			continue
		}
		for hasRow := isExact || c.moveForward(); hasRow; hasRow = c.moveForward() {
			r := c.getRow()
			if !IsBelow(r.getKey(), end) {
				return end
			}
			if r.hasValue() {
				return bytes.Clone(r.getKey())
			}
		}
	}
	return end
}

// isDeletedGap reports whether [start, end) lies in the gap of one range delete.
func (c *cursor) isDeletedGap(start, end []byte) bool {
	c.seek(start)
	gap := c.getRow().getGap()
	return gap != gapEmpty && gap != gapUncached && !IsBelow(c.getGapEnd(), end)
}
