// Package tableindex reads single keys and short ranges from the table files of a Pebble database, past Pebble's
// iterators and its block cache. It keeps the tables' filters and block indexes in memory. So it needs no read for
// most absent keys, and otherwise one for each table that has keys of the range.
//
// It only saves time: after any error the caller reads from Pebble, which also classifies damage. All data must reach
// the database by ingestion, because no memtable is read. See journal/table-index.md.
package tableindex

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Options configures an Index.
type Options struct {
	FS vfs.FS
	// GetPath returns the path of the file of table.
	GetPath func(table *pebble.SSTableInfo) string
	// Keyspace is the first byte of all keys that are read.
	Keyspace byte
	// MemoryBytes limits the filters and block indexes in memory. About 3 KiB per table are kept regardless.
	MemoryBytes int64
	// MaxOpenFiles limits the files that stay open between reads.
	MaxOpenFiles int
}

// Index follows the tables of one database. All methods are safe for concurrent use.
type Index struct {
	options Options
	// refreshMutex keeps an older list of tables from replacing a newer one.
	refreshMutex sync.Mutex
	runs         atomic.Pointer[[]run]
	// files is by path, and immutable.
	files atomic.Pointer[map[string]*file]

	loadSignal                                chan struct{}
	totalBytes, partitionBytes, openFileCount atomic.Int64
}

// table is the keys [start, end) of a file.
type table struct {
	start, end               []byte
	minSequence, maxSequence pebble.SeqNum
	isInLastLevel            bool
	file                     *file
}

// run is tables that do not overlap, in key order. Each key is newer in a run than in all later runs.
type run []table

// search returns the index of the first table that ends after key.
func (r run) search(key []byte) int {
	return sort.Search(len(r), func(index int) bool { return rowcache.IsBelow(key, r[index].end) })
}

// New returns an index without tables.
func New(options Options) *Index {
	x := &Index{options: options, loadSignal: make(chan struct{}, 1)}
	x.runs.Store(new([]run))
	x.files.Store(&map[string]*file{})
	return x
}

// Refresh adopts the current tables of db, and releases the others. It reads no file. The caller calls it after each
// change of the tables; until then, reads fail if they need a file that was removed.
func (x *Index) Refresh(db *pebble.DB) {
	x.refreshMutex.Lock()
	defer x.refreshMutex.Unlock()
	levels, err := db.SSTables(pebble.WithKeyRangeFilter([]byte{x.options.Keyspace}, []byte{x.options.Keyspace + 1}))
	if err != nil {
		// The previous tables may lack rows of a new snapshot.
		x.runs.Store(nil)
		return
	}
	var runs []run
	oldFiles, files := *x.files.Load(), map[string]*file{}
	for level, infos := range levels {
		if level == 0 {
			// Pebble lists these from the oldest.
			slices.Reverse(infos)
		}
		for position := range infos {
			t := newTable(&infos[position], level == len(levels)-1)
			path := x.options.GetPath(&infos[position])
			if t.file = files[path]; t.file == nil {
				if t.file = oldFiles[path]; t.file == nil {
					t.file = &file{index: x, path: path}
				}
				files[path] = t.file
			}
			runs = addTable(runs, t, position == 0)
		}
	}
	x.runs.Store(&runs)
	x.files.Store(&files)
	for path, f := range oldFiles {
		if files[path] == nil {
			f.release()
		}
	}
	wakeup.Notify(x.loadSignal)
}

func newTable(info *pebble.SSTableInfo, isInLastLevel bool) table {
	t := table{
		start: info.Smallest.UserKey, end: info.Largest.UserKey, isInLastLevel: isInLastLevel,
		minSequence: info.SmallestSeqNum, maxSequence: info.LargestSeqNum,
	}
	if !info.Largest.IsExclusiveSentinel() {
		t.end = rowcache.GetSuccessor(t.end)
	}
	return t
}

// addTable adds t, which is older than all tables of runs, to the last run unless it overlaps that or startsRun.
func addTable(runs []run, t table, startsRun bool) []run {
	if !startsRun {
		last := &runs[len(runs)-1]
		if index := last.search(t.start); index == len(*last) || bytes.Compare(t.end, (*last)[index].start) <= 0 {
			*last = slices.Insert(*last, index, t)
			return runs
		}
	}
	return append(runs, run{t})
}

// ReleaseFile closes the file at path, which is about to be removed, if the index has it.
func (x *Index) ReleaseFile(path string) {
	if f := (*x.files.Load())[path]; f != nil {
		f.release()
	}
}

// Close closes each file after its last read. Refresh must not be called afterwards.
func (x *Index) Close() {
	for _, f := range *x.files.Load() {
		f.release()
	}
}

// GetUsedBytes returns the size of the filters and indexes in memory.
func (x *Index) GetUsedBytes() int64 { return x.totalBytes.Load() }

func (x *Index) isWithin(byteCount, percent int64) bool {
	return byteCount*100 <= x.options.MemoryBytes*percent
}

func (x *Index) hasRoomForPartition() bool {
	return x.isWithin(x.totalBytes.Load(), maxOptionalPercent) && x.isWithin(x.partitionBytes.Load(), maxPartitionPercent)
}

// RunLoader loads the filters and block indexes of new tables until ctx ends. Only one goroutine may run it.
func (x *Index) RunLoader(ctx context.Context) {
	for {
		select {
		case <-x.loadSignal:
			x.loadTables(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// loadTables loads all filters, from the newest table, and then the block indexes. It returns early when there is a
// new signal, since filters save more. What it cannot read is left to the next call, or to the reads that need it.
func (x *Index) loadTables(ctx context.Context) {
	runs := x.runs.Load()
	if runs == nil {
		return
	}
	var r blockReader
	tables := slices.Concat(*runs...)
	for _, t := range tables {
		switch {
		case ctx.Err() != nil:
			return
		case !t.isInLastLevel:
			_ = t.file.loadFilter(&r, 100)
		case t.file.emptyReadCount.Load() >= minEmptyReads:
			_ = t.file.loadFilter(&r, maxOptionalPercent)
		}
	}
	for _, t := range tables {
		isNew := t.file.metadata.Load() == nil
		m, err := t.file.loadMetadata()
		for index := 0; err == nil && index < len(m.partitions) && x.hasRoomForPartition(); index++ {
			_, err = t.file.loadBlockList(&r, &m.partitions[index])
		}
		if ctx.Err() != nil || (isNew && err == nil && len(x.loadSignal) > 0) {
			return
		}
	}
}
