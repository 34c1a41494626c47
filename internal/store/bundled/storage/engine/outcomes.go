package engine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// Outcomes are most of the bytes on disk, and are in time order except for a few. A checkpoint puts
// the IDs above all stored ones in tables of their own, which Pebble places in its last level and
// never compacts. Tables end at the bounds of time partitions, so a partition expires by dropping
// its tables. See journal/outcome-tables.md.

const (
	// partitionIDBits is the low bits of an ID's first 8 bytes that a partition spans: 16 that are not
	// time, and 2^18 ms, or 4.4 minutes.
	partitionIDBits = 16 + 18
	// maxPartitionCuts limits the tables that one checkpoint makes for IDs that are scattered in time.
	maxPartitionCuts = 64
	// maxIDSkew is the lead of an ID over its batch, in microseconds, that needs no separate table.
	maxIDSkew = 1_000_000
	// maxLevel0OutcomeTables limits the tables of late IDs in level 0. They stay there only while the
	// store is so small that no level lies between that and the last one.
	maxLevel0OutcomeTables = 128
)

// getPartition returns the number of the partition that has the ID or ID bound.
func getPartition(id []byte) uint64 {
	var padded [8]byte
	copy(padded[:], id)
	return binary.BigEndian.Uint64(padded[:]) >> partitionIDBits
}

// getPartitionStart returns the lowest Pebble key of a partition.
func getPartitionStart(partition uint64) []byte {
	if partition >= 1<<(64-partitionIDBits) {
		_, end := outcomeKeyspace.getBounds()
		return end
	}
	return binary.BigEndian.AppendUint64(outcomeKeyspace.appendKey(nil, nil), partition<<partitionIDBits)
}

// getSpanPolicy tells compactions to end a table at the end of its keyspace or partition.
func (e *Engine) getSpanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	space := keyspace(start[0])
	if first := e.firstPartition.Load(); space == outcomeKeyspace && first != nil {
		// A range tombstone starts in 1970, and must not be cut at each partition since.
		return policy, getPartitionStart(max(getPartition(start[1:])+1, *first)), nil
	}
	_, end = space.getBounds()
	return policy, end, nil
}

// newOutcomeCutter returns a runWriter.getFileLimit that separates the late, the current and the
// future IDs of s.
func (e *Engine) newOutcomeCutter(s *snapshot) (func(start []byte) []byte, error) {
	currentStart, _ := outcomeKeyspace.getBounds()
	futureStart := outcomeKeyspace.appendKey(nil, encodeIDBound(s.batchTime+maxIDSkew))
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: currentStart, UpperBound: futureStart})
	if err != nil {
		return nil, err
	}
	if iterator.Last() {
		currentStart = rowcache.GetSuccessor(iterator.Key())
	}
	tableCount := 0
	return func(start []byte) []byte {
		_, limit := outcomeKeyspace.getBounds()
		if rowcache.IsBelow(start, currentStart) {
			limit = currentStart
		} else if rowcache.IsBelow(start, futureStart) {
			limit = futureStart
		}
		tableCount++
		if tableCount > maxPartitionCuts {
			return limit
		}
		return slices.MinFunc([][]byte{limit, getPartitionStart(getPartition(start[1:]) + 1)}, bytes.Compare)
	}, iterator.Close()
}

// retainOutcomes keeps the outcomes from horizon on until releaseOutcomes.
func (h *history) retainOutcomes(export *Export, horizon int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.exportHorizons[export] = horizon
}

func (h *history) releaseOutcomes(export *Export) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.exportHorizons, export)
}

// getExpiryHorizon returns the lowest horizon of the durable position, the readable snapshots and the exports.
func (h *history) getExpiryHorizon() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	horizon := h.durable.Horizon
	for _, s := range h.snapshots {
		horizon = min(horizon, s.Horizon)
	}
	for _, exportHorizon := range h.exportHorizons {
		horizon = min(horizon, exportHorizon)
	}
	return horizon
}

// expireOutcomes removes the partitions that nothing can read any more, from Pebble's snapshots too.
// It runs between checkpoints.
func (e *Engine) expireOutcomes() error {
	first := getPartition(encodeIDBound(e.history.getExpiryHorizon()))
	if first <= e.expiredPartitionCount {
		return nil
	}
	// Compactions that begin from here on write no table across the end of the span.
	e.firstPartition.Store(&first)
	span := keySpan{start: outcomeKeyspace.appendKey(nil, nil), end: getPartitionStart(first)}
	// Excise would cancel these, and a long one would never finish.
	if e.compactions.isAnyRunning(func(info pebble.CompactionInfo) bool { return readsKeyBelow(info, span.end) }) {
		return nil
	}
	// Pebble reports the end of a compaction before SSTables lists its outputs. Metrics waits for the mutex
	// that it holds in between.
	e.db.Metrics()
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(span.start, span.end))
	if err != nil {
		return err
	}
	tables := slices.Concat(levels...)
	crossesEnd := func(table pebble.SSTableInfo) bool { return !span.contains(getTableSpan(table)) }
	switch {
	case slices.ContainsFunc(tables, crossesEnd):
		// Earlier releases, repairs and scattered IDs leave such tables.
		// Excise would split them, and Pebble 2.1 loses the rest of a table if that read fails.
		err = e.ingestTable(func(files *runWriter) error { return files.deleteRange(outcomeKeyspace, nil, span.end[1:]) })
	case len(tables) > 0:
		err = e.db.Excise(e.lifetime, pebble.KeyRange{Start: span.start, End: span.end})
	}
	if err == nil {
		e.expiredPartitionCount = first
	}
	return err
}

func readsKeyBelow(info pebble.CompactionInfo, end []byte) bool {
	return slices.ContainsFunc(info.Input, func(level pebble.LevelInfo) bool {
		return slices.ContainsFunc(
			level.Tables,
			func(table pebble.TableInfo) bool { return rowcache.IsBelow(table.Smallest.UserKey, end) },
		)
	})
}

// ingestTable adds what write writes to Pebble.
func (e *Engine) ingestTable(write func(*runWriter) error) error {
	files := &runWriter{engine: e}
	defer files.removeFiles()
	if err := write(files); err != nil {
		return err
	}
	if err := files.finishFile(); err != nil {
		return err
	}
	return e.db.Ingest(e.lifetime, files.paths)
}

// compactLateOutcomes starts a compaction if level 0 has more than maxLevel0OutcomeTables.
func (e *Engine) compactLateOutcomes(sample *pebble.Metrics) error {
	if sample.Levels[0].TablesCount <= maxLevel0OutcomeTables || e.compactions.isAnyRunning(readsLevel0) {
		return nil
	}
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(outcomeKeyspace.getBounds()))
	if err != nil || len(levels[0]) <= maxLevel0OutcomeTables {
		return err
	}
	var span keySpan
	for _, table := range levels[0] {
		span = span.extend(getTableSpan(table))
	}
	return e.startCompaction(span, readsLevel0)
}
