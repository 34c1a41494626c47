package engine

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// Pebble leaves tombstones above the rows that they delete for as long as no level is full. The
// engine compacts a table whose tombstones free at least minGarbageBytes, and a share of the bytes in
// its key range. The share is higher under writes, whose compactions soon free the space anyway, and lower
// on a full disk, which has no such writes.
const (
	minGarbageBytes       = 1 << 20
	minFullGarbagePercent = 1
	minIdleGarbagePercent = 15
	minGarbagePercent     = 50
	// Pebble has no event for the end of a snapshot or for a new estimate of garbage.
	garbagePollInterval = 2 * time.Second
)

// maxCompactionTables is a table and those that Pebble lets it overlap in the next level.
const maxCompactionTables = 12

// EstimateCompactionBytes returns the usual limit of what is written before a compaction frees any space: the dirty
// rows, which join the tables, and the compaction's output. One out of level 0 can rewrite the next level.
func (e *Engine) EstimateCompactionBytes() int64 {
	maxBytes := e.options.getBaseLevelBytes() + (maxCompactionTables+e.depth-minDepth)*int64(e.options.getTableBytes())
	dirtyBytes := e.dirtyBytes.Load() + e.checkpointingBytes.Load()
	return dirtyBytes + min(e.tableBytes.Load()+e.receivedBytes.Load()+dirtyBytes, maxBytes)
}

// garbageCompactor returns the space of deleted rows. Pebble itself drops the tables that a range
// tombstone covers, and compacts a table of the last level if over a tenth of it is tombstones.
type garbageCompactor struct {
	engine *Engine
	// isDue is set by each poll, and stays set while there is something to compact.
	isDue bool
	// lowSpaceTime is when the disk was last seen full. The little space that ends that state does not last, so the
	// remaining garbage is compacted for timing.Cooldown too.
	lowSpaceTime time.Time
	// spanBytes caches the bytes in the key range of each table with garbage, which take reads to estimate.
	spanBytes map[pebble.TableNum]uint64
}

func (g *garbageCompactor) compactIfDue(sample *pebble.Metrics) error {
	if g.engine.isSpaceLow() {
		g.lowSpaceTime = time.Now()
	}
	if !g.isDue || sample.Compact.NumInProgress > 0 {
		return nil
	}
	g.isDue = false
	garbage := sample.Table.Garbage
	if garbage.PointDeletionsBytesEstimate+garbage.RangeDeletionsBytesEstimate < minGarbageBytes {
		return nil
	}
	span, isLastLevel, err := g.findSpan(sample.Snapshots.EarliestSeqNum)
	if err == nil && span.end == nil {
		span, err = g.findDeadlineSpan(sample.Snapshots.EarliestSeqNum)
	}
	if err == nil && isLastLevel {
		// Pebble compacts a span only out of a higher level, so this puts a tombstone there.
		err = g.engine.ingestTable(func(files *runWriter) error {
			return files.delete(rowKeyspace, getUnusedKey(span)[1:])
		})
	}
	if err != nil || span.end == nil {
		return err
	}
	g.isDue = true
	return g.engine.startCompaction(span, func(pebble.CompactionInfo) bool { return true })
}

// getUnusedKey returns a Pebble key at or just above span.start that is too long for a row. It can become the bound of
// a table, so it is no longer than the bounds that the row cache accepts.
func getUnusedKey(span keySpan) []byte {
	key := make([]byte, 1+txn.MaxKeyBytes+1)
	copy(key, span.start)
	return key
}

// findSpan returns the span of the first table of rows that is worth a compaction, if there is one. The
// oldest snapshot needs the rows that were deleted from snapshotSeqNum on.
func (g *garbageCompactor) findSpan(snapshotSeqNum pebble.SeqNum) (_ keySpan, isLastLevel bool, _ error) {
	e := g.engine
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(rowKeyspace.getBounds()))
	if err != nil {
		return keySpan{}, false, err
	}
	tables, minPercent := slices.Concat(levels[:len(levels)-1]...), uint64(minIdleGarbagePercent)
	var lastLevel []pebble.SSTableInfo
	if time.Since(g.lowSpaceTime) < timing.Cooldown {
		minPercent, lastLevel = minFullGarbagePercent, levels[len(levels)-1]
	} else if e.history.getCheckpointAge() > 0 {
		minPercent = minGarbagePercent
	}
	spanBytes := map[pebble.TableNum]uint64{}
	for _, table := range tables {
		garbageBytes := getGarbageBytes(table)
		if garbageBytes < minGarbageBytes || table.LargestSeqNum >= snapshotSeqNum {
			continue
		}
		span := getTableSpan(table)
		totalBytes, isCached := g.spanBytes[table.FileNum]
		if !isCached {
			if totalBytes, err = e.estimateSpanBytes(span.start, span.end); err != nil {
				return keySpan{}, false, err
			}
		}
		spanBytes[table.FileNum] = totalBytes
		if garbageBytes*100 >= totalBytes*minPercent {
			return span, false, nil
		}
	}
	g.spanBytes = spanBytes
	// A compaction that a snapshot overlaps leaves the tombstones and their rows together in the last level.
	for _, table := range lastLevel {
		span, garbageBytes := getTableSpan(table), getGarbageBytes(table)
		if table.TableStats.NumDeletions == 1 {
			// A rewrite leaves the tombstone that caused it, which must not cause another.
			garbageBytes = table.TableStats.RangeDeletionsBytesEstimate
		}
		if garbageBytes*100 >= table.Size*minPercent && table.LargestSeqNum < snapshotSeqNum &&
			rowcache.IsBelow(getUnusedKey(span), table.Largest.UserKey) {
			return span, true, nil
		}
	}
	return keySpan{}, false, nil
}

// findDeadlineSpan is findSpan for the expiry index. A sweep leaves many small tables above one of the last level, so
// the span includes all of that.
func (g *garbageCompactor) findDeadlineSpan(snapshotSeqNum pebble.SeqNum) (keySpan, error) {
	e := g.engine
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(deadlineKeyspace.getBounds()))
	if err != nil {
		return keySpan{}, err
	}
	// Each checkpoint adds a tombstone of the entries that have passed, which is not worth a compaction.
	e.history.mutex.Lock()
	passedEnd := store.AppendExpiryEntry(deadlineKeyspace.appendKey(nil, nil), e.history.getLatest().expiredThrough+1, nil)
	e.history.mutex.Unlock()
	for _, table := range slices.Concat(levels[:len(levels)-1]...) {
		span := getTableSpan(table)
		if getGarbageBytes(table) == 0 || table.LargestSeqNum >= snapshotSeqNum || !rowcache.IsBelow(passedEnd, span.end) {
			continue
		}
		for _, lowest := range levels[len(levels)-1] {
			if getTableSpan(lowest).overlaps(getTableSpan(table)) {
				span = span.extend(getTableSpan(lowest))
			}
		}
		return span, nil
	}
	return keySpan{}, nil
}

func getGarbageBytes(table pebble.SSTableInfo) uint64 {
	return table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate
}
