package engine

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// A scan steps over each row that was deleted by key, in memory and in Pebble. So the engine looks for
// long runs of such tombstones, and deletes the empty range around each run once more, as a range.
// That changes no result. Scans then skip the range in one step, the next checkpoint writes it as one
// tombstone, and Pebble drops the tables below it. See journal/deletes.md.

// maxTombstoneHints limits the queue of hints. Further ones are dropped, and the next delete or scan in
// their run repeats them.
const maxTombstoneHints = 256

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

func (e *Engine) reportDeleteSamples(samples []rowcache.DeleteSample) {
	for _, sample := range samples {
		if sample.IsInRun {
			e.reportTombstones(sample.Key, tombstonesInMemory)
		} else {
			e.reportTombstones(sample.Key, tombstonesUnknown)
		}
	}
}

// getKeyInRun returns the key of a hint for the tombstones that a scan of [start, end) passed before
// the row with rowKey, which is nil if the scan found none.
func getKeyInRun(rowKey, start, end []byte, reverse bool) []byte {
	switch {
	case rowKey != nil && reverse:
		return rowcache.GetSuccessor(rowKey)
	case rowKey != nil:
		return bytes.Clone(rowKey)
	case reverse:
		return bytes.Clone(start)
	default:
		return bytes.Clone(end)
	}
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
	e.mergeMutex.Lock()
	defer e.mergeMutex.Unlock()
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
	if err != nil || tombstoneCount < rowcache.MinTombstoneRun/2 || e.isImporting(start, end) {
		return err
	}
	return e.write(writeOptions{}, func(position *Position) error {
		if position.Bulk.isIncomplete(start, end) || !e.cache.ReplaceEmptyRange(start, end, s.stamp) {
			return errNoChange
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
	var w rowcache.Window
	return reader.readWindow(&w, nil, key, true, rowcache.MinTombstoneRun, maxWindowBytes)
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

// newMergeScanner returns a scanner for one row of s.
func (e *Engine) newMergeScanner(s *snapshot) *scanner {
	return (&scanner{isMerging: true}).configure(e.rows, s.stamp, 1, maxWindowBytes)
}

// findEmptyRange returns the widest range around key in which s has no row, and the number of
// tombstones that memory has in it.
func (e *Engine) findEmptyRange(s *snapshot, key []byte) (start, end []byte, tombstoneCount int, err error) {
	end = rowcache.MaxKey
	probe := e.newMergeScanner(s)
	if err = e.scanBounds(probe, key, rowcache.MaxKey); err != nil {
		return nil, nil, 0, err
	}
	tombstoneCount = probe.LeadingTombstoneCount
	if probe.Result.GetRowCount() > 0 {
		end = bytes.Clone(probe.Result.GetKey(0))
	}
	probe.Reverse = true
	if err = e.scanBounds(probe, nil, key); err == nil && probe.Result.GetRowCount() > 0 {
		start = rowcache.GetSuccessor(probe.Result.GetKey(0))
	}
	return start, end, tombstoneCount + probe.LeadingTombstoneCount, err
}
