package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/tableindex"
	"github.com/seqkv/seqkv/internal/txn"
)

// Misses of keys and of short ranges read the tables through package tableindex, and use an iterator of Pebble only if
// that fails. See journal/table-index.md.

const (
	// A lookup passes the filters of many tables above firstLargeLevel, which have few of the keys.
	firstLargeLevel                      = 5
	smallLevelFilterBits, largeLevelBits = 16, 12
	// A reverse scan uses the index if its whole range is within maxCachedScanRows and maxReverseBytes.
	maxReverseBytes = 128 << 10
	// A read of at least minPrefetchedLoads keys or groups of siblings has up to maxPrefetchedLoads on the disk at once.
	minPrefetchedLoads, maxPrefetchedLoads = 3, 32
)

var unindexedReadCounter = newCounter("unindexed_reads_total",
	"Reads of a key or a short range that the table index left to Pebble.")

func getFilterPolicy(level int) pebble.FilterPolicy {
	if level >= firstLargeLevel {
		return tableindex.FilterPolicy{Keyspace: byte(rowKeyspace), BitsPerElement: largeLevelBits}
	}
	return tableindex.FilterPolicy{Keyspace: byte(rowKeyspace), BitsPerElement: smallLevelFilterBits}
}

// newTableIndex requires e.fs. The index has half of the descriptors for tables, and Pebble the other half.
func (e *Engine) newTableIndex() *tableindex.Index {
	return tableindex.New(tableindex.Options{
		FS: e.fs, GetPath: func(table *pebble.SSTableInfo) string { return e.getTablePath(table.BackingSSTNum) },
		Keyspace: byte(rowKeyspace), MemoryBytes: e.options.MemoryBytes * tableIndexPercent / 100,
		MaxOpenFiles: getMaxOpenTables(platform.GetOpenFileLimit()) / 2,
	})
}

// getBaseView returns the current base and its tables. Like openBase, it must be called after the cache miss.
func (e *Engine) getBaseView() (*baseSnapshot, tableindex.View) {
	e.baseMutex.RLock()
	defer e.baseMutex.RUnlock()
	base := e.base.Load()
	return base, base.data.GetView()
}

// openForMiss makes r a reader like that of openBase, but one that tries the table index first. Each read may
// change r.base to a later one.
func (r *storedReader) openForMiss(e *Engine, space keyspace) {
	growStack(0)
	*r = storedReader{keyspace: space, engine: e, lower: r.lower, upper: r.upper, usesIndex: space == rowKeyspace}
	r.base, r.view = e.getBaseView()
}

// prefetchMisses starts the disk reads for the first groups of siblings in misses, and returns their number.
func (r *storedReader) prefetchMisses(misses []*miss) (groupCount int) {
	var prefixes [maxPrefetchedLoads][]byte
	var siblingCounts [maxPrefetchedLoads]int
	for ; len(misses) > 0 && groupCount < maxPrefetchedLoads; groupCount++ {
		siblingCounts[groupCount], prefixes[groupCount] = countSiblings(misses)
		misses = misses[siblingCounts[groupCount]:]
	}
	// The first group is read at once.
	for index := 1; index < groupCount && groupCount >= minPrefetchedLoads; index++ {
		end := rowcache.GetSuccessor(prefixes[index])
		if siblingCounts[index] > 1 {
			end = rowcache.NormalizeEnd(txn.PrefixRange(prefixes[index]).End)
		}
		r.setBounds(prefixes[index], end)
		r.view.Prefetch(r.lower, r.upper)
	}
	return groupCount
}

// readIndexedWindow is readWindow for the table index. It reports whether it has filled w, which may also end early
// at the bound of a table.
func (r *storedReader) readIndexedWindow(w *rowcache.Window, start, end []byte, reverse bool, maxRows, maxBytes int) bool {
	r.setBounds(start, end)
	if !r.view.IsSequential {
		if !w.HasOneKey() && tableindex.FindPrefix(r.lower, r.upper) == nil {
			return false
		}
		// Further rows are not cached, and Pebble reads ahead for them.
		maxRows = min(maxRows, maxCachedScanRows+1)
	}
	if reverse {
		maxRows, maxBytes = maxCachedScanRows, maxReverseBytes
	}
	isFull, isDamaged := false, false
	upper, err := r.view.Scan(r.lower, r.upper, func(key, stored []byte) bool {
		if isFull = w.GetRowCount() >= maxRows || w.GetByteCount() >= maxBytes; isFull {
			w.End = bytes.Clone(key[1:])
			return false
		}
		version, value, err := decodeStoredValue(stored)
		w.Append(key[1:], value, version)
		isDamaged = err != nil
		return !isDamaged
	})
	if err != nil || isDamaged {
		unindexedReadCounter.Inc()
		return false
	}
	if !isFull && !bytes.Equal(upper, r.upper) {
		isFull, w.End = true, upper[1:]
	}
	if reverse {
		w.Reverse()
	}
	return !reverse || !isFull
}
