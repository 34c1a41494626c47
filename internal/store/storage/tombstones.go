package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
)

// A scan steps over each row that was deleted by key, in memory and in Pebble. So the engine looks for
// long runs of such tombstones, and deletes the empty range around each run once more, as a range.
// That changes no result. Scans then skip the range in one step, the next checkpoint writes it as one
// tombstone, and Pebble drops the tables below it. See journal/deletes.md.

const (
	// minTombstoneRun is the length from which a run is replaced.
	minTombstoneRun = 128
	// One in deleteSamplePeriod deletes looks for a run in memory. One in storedSamplePeriod also
	// looks in Pebble, where a queue that is consumed slowly has its run.
	deleteSamplePeriod = 64
	storedSamplePeriod = 8 * deleteSamplePeriod
	// maxTombstoneHints limits the queue of hints. Further ones are dropped, and the next delete or
	// scan in their run repeats them.
	maxTombstoneHints = 256
)

type tombstoneLocation int

const (
	tombstonesInMemory tombstoneLocation = iota
	tombstonesInPebble
	// tombstonesUnknown asks for a look at Pebble's rows before the key.
	tombstonesUnknown
)

// tombstoneHint names the range between the last row below key and the first row from key on.
type tombstoneHint struct {
	key      []byte
	location tombstoneLocation
}

var errNoChange = errors.New("the write changes nothing")

// reportTombstones queues a hint. It retains key, and does not block.
func (e *Engine) reportTombstones(key []byte, location tombstoneLocation) {
	select {
	case e.tombstoneHints <- tombstoneHint{key, location}:
	default:
	}
}

// getKeyInRun returns the key of a hint for the tombstones that a scan of [start, end) passed before
// the row with rowKey, which is nil if the scan found none.
func getKeyInRun(rowKey, start, end []byte, reverse bool) []byte {
	switch {
	case rowKey != nil && reverse:
		return getSuccessor(rowKey)
	case rowKey != nil:
		return bytes.Clone(rowKey)
	case reverse:
		return bytes.Clone(start)
	default:
		return bytes.Clone(end)
	}
}

// sampleDelete may record a hint for key, which the cursor has just deleted.
func (w *writer) sampleDelete(c *cursor, key []byte) {
	switch sample := rand.N(storedSamplePeriod); {
	case sample%deleteSamplePeriod != 0:
	case c.isInTombstoneRun():
		w.tombstoneHints = append(w.tombstoneHints, tombstoneHint{bytes.Clone(key), tombstonesInMemory})
	case sample == 0:
		w.tombstoneHints = append(w.tombstoneHints, tombstoneHint{bytes.Clone(key), tombstonesUnknown})
	}
}

// isInTombstoneRun reports whether the rows without a value around the current row number
// minTombstoneRun or fill the segment.
func (c *cursor) isInTombstoneRun() bool {
	count, fillsSegment := 0, true
	for _, move := range []func(*cursor) bool{(*cursor).moveBackward, (*cursor).moveForward} {
		for probe := *c; count < minTombstoneRun && move(&probe); count++ {
			if probe.getRow().hasValue() {
				fillsSegment = false
				break
			}
		}
	}
	return count == minTombstoneRun || (fillsSegment && c.segment.leafCount >= minReplacedLeaves)
}

func (e *Engine) runTombstoneMerges() {
	for {
		select {
		case hint := <-e.tombstoneHints:
			err := e.mergeTombstones(hint)
			if err != nil && !errors.Is(err, errNoChange) && !errors.Is(err, ErrClosed) {
				e.options.Logger.Warn("storage could not merge tombstones", "error", e.reportError(err))
			}
		case <-e.lifetime.Done():
			return
		}
	}
}

// mergeTombstones replaces the run that hint names, if it still exists.
func (e *Engine) mergeTombstones(hint tombstoneHint) error {
	if hint.location == tombstonesUnknown {
		return e.probeStoredRows(hint.key)
	}
	s, err := e.pinSnapshot(nil)
	if err != nil {
		return err
	}
	defer e.unpinSnapshot(s)
	start, end, tombstoneCount, err := e.findEmptyRange(s, hint.key)
	if err == nil && hint.location == tombstonesInPebble {
		// The base's reader also counts the rows of later checkpoints, which it skips.
		tombstoneCount, err = e.countStoredTombstones(start, end)
	}
	if err != nil || tombstoneCount < minTombstoneRun/2 {
		return err
	}
	return e.write(writeOptions{}, func(*Position) error {
		w := &e.writers.writers[0]
		defer w.rows.release()
		// The pin keeps all later writes in memory.
		if end = w.rows.findRowWrittenAfter(start, end, s.stamp); !isBelow(start, end) || w.rows.isDeletedGap(start, end) {
			return errNoChange
		}
		for isBelow(start, end) {
			start = w.replaceRange(&w.rows, start, end)
		}
		tombstoneMergeCounter.Inc()
		return nil
	})
}

// probeStoredRows steps over the base's rows before key. The reader reports the runs that it meets.
func (e *Engine) probeStoredRows(key []byte) error {
	reader, err := e.openBase(rowKeyspace)
	if err != nil {
		return err
	}
	defer reader.close()
	var w window
	return reader.readWindow(&w, nil, key, true, minTombstoneRun, maxWindowBytes)
}

// countStoredTombstones returns how many entries the last checkpoint has before its first row in
// [start, end).
func (e *Engine) countStoredTombstones(start, end []byte) (int, error) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{
		LowerBound: rowKeyspace.appendKey(nil, start), UpperBound: rowKeyspace.appendEnd(nil, end),
	})
	if err != nil {
		return 0, err
	}
	iterator.First()
	pointCount := iterator.Stats().InternalStats.PointCount
	return int(pointCount), iterator.Close()
}

// findEmptyRange returns the widest range around key in which s has no row, and the number of
// tombstones that memory has in it.
func (e *Engine) findEmptyRange(s *snapshot, key []byte) (start, end []byte, tombstoneCount int, err error) {
	end = maxKey
	probe := &scanner{table: e.rows, stamp: s.stamp, maxRows: 1, maxBytes: maxWindowBytes}
	if err = e.scanBounds(probe, key, maxKey); err != nil {
		return nil, nil, 0, err
	}
	if tombstoneCount = probe.leadingTombstoneCount; probe.result.getRowCount() > 0 {
		end = bytes.Clone(probe.result.getKey(0))
	}
	probe.reverse = true
	if err = e.scanBounds(probe, nil, key); err == nil && probe.result.getRowCount() > 0 {
		start = getSuccessor(probe.result.getKey(0))
	}
	return start, end, tombstoneCount + probe.leadingTombstoneCount, err
}

// findRowWrittenAfter returns the first key in [start, end) that has a value written after since, or end.
func (c *cursor) findRowWrittenAfter(start, end []byte, since stamp) []byte {
	for key := start; isBelow(key, end); key = c.segment.upper {
		isExact := c.seek(key)
		if c.segment.lastWrite <= since {
			continue
		}
		for hasRow := isExact || c.moveForward(); hasRow; hasRow = c.moveForward() {
			r := c.getRow()
			if !isBelow(r.getKey(), end) {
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
	return gap != gapEmpty && gap != gapUncached && !isBelow(c.getGapEnd(), end)
}
