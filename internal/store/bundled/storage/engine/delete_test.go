package engine

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/platform/offheap"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	queuePrefix    = "key/"
	queueBatchRows = 500
)

func makeTrim(end int) store.Write {
	return store.Write{Kind: txn.MutationDeleteRange, Key: []byte(queuePrefix), Value: makeKey(end)}
}

func makeDelete(index int) store.Write {
	return store.Write{Kind: txn.MutationDelete, Key: makeKey(index)}
}

// fillQueue writes rowCount rows of random bytes between two other rows.
func fillQueue(t testing.TB, e *Engine, rowCount, valueBytes int) {
	applyWrites(t, e, makePut([]byte("a"), nil), makePut([]byte("z"), nil))
	random := rand.NewChaCha8([32]byte{})
	for first := 0; first < rowCount; first += queueBatchRows {
		writes := makePuts(first, queueBatchRows, valueBytes)
		for _, write := range writes {
			_, _ = random.Read(write.Value)
		}
		applyWrites(t, e, writes...)
	}
}

// getUsedBytes returns the size of the live Go heap and of the pool's pages.
func getUsedBytes(e *Engine) int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	if !offheap.IsSupported {
		return int64(stats.HeapAlloc)
	}
	return int64(stats.HeapAlloc) + e.cache.GetUsedBytes()
}

func TestRepeatedTrimsRetainNoMemory(t *testing.T) {
	const rowCount, trimCount = 100_000, 5000
	e := openEngine(t, Options{CheckpointInterval: time.Hour})
	fillQueue(t, e, rowCount, 100)
	startBytes := getUsedBytes(e)
	for trim := range trimCount {
		applyWrites(t, e, makeTrim(rowCount-trimCount*10+trim*10))
		ageSnapshots(e, 10)
	}
	require.Less(t, getUsedBytes(e)-startBytes, int64(2<<20))
}

func TestManyRangeDeletesInOneBatchUseLittleMemory(t *testing.T) {
	const rowCount, deleteCount = 100_000, 10_000
	for name, makeWrites := range map[string]func(index int) []store.Write{
		"equal":     func(int) []store.Write { return []store.Write{makeTrim(rowCount - 1)} },
		"growing":   func(index int) []store.Write { return []store.Write{makeTrim(index * rowCount / deleteCount)} },
		"shrinking": func(index int) []store.Write { return []store.Write{makeTrim(rowCount - 1 - index)} },
		"with puts": func(index int) []store.Write { return append(makePuts(index, 1, 100), makeTrim(rowCount-1)) },
	} {
		t.Run(name, func(t *testing.T) {
			e := openEngine(t, Options{CheckpointInterval: time.Hour})
			fillQueue(t, e, rowCount, 100)
			var writes []store.Write
			for index := range deleteCount {
				writes = append(writes, makeWrites(index)...)
			}
			startBytes, queueBytes := getUsedBytes(e), e.cache.GetUsedBytes()
			applyWrites(t, e, writes...)
			// Older snapshots need a copy of the deleted rows at most.
			require.Less(t, getUsedBytes(e)-startBytes, 3*queueBytes)
		})
	}
}

// countHeadSteps returns how many entries lie before the first row of the queue, in memory and in
// the base.
func countHeadSteps(t *testing.T, e *Engine, head []byte) (memoryCount, storedCount int) {
	s, err := e.pinSnapshot(nil)
	require.NoError(t, err)
	defer e.unpinSnapshot(s)
	probe := new(scanner).configure(e.rows, s.stamp, 1, maxWindowBytes)
	require.NoError(t, e.scanBounds(probe, []byte(queuePrefix), head))
	reader, err := e.openBase(rowKeyspace)
	require.NoError(t, err)
	defer reader.close()
	reader.iterator.SeekGE(rowKeyspace.appendKey(nil, []byte(queuePrefix)))
	return probe.LeadingTombstoneCount, int(reader.iterator.Stats().InternalStats.PointCount)
}

func getTableBytes(e *Engine) int64 { return e.db.Metrics().Total().TablesSize }

// evictAllRows makes a checkpoint and empties the cache.
func evictAllRows(t testing.TB, e *Engine) {
	makeCheckpoint(t, e)
	for stamp := e.history.getLatestStamp(); e.base.Load().stamp < stamp; makeCheckpoint(t, e) {
		ageSnapshots(e, 0)
		e.expireSnapshots(time.Now(), 1<<30)
	}
	e.rows.NewSweeper().Purge(e.lifetime, rowcache.EvictAll, 0)
}

func (h *history) getLatestStamp() rowcache.Stamp {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getLatest().stamp
}

// queueConsumers delete the first count rows of the queue.
var queueConsumers = map[string]func(t testing.TB, e *Engine, count int){
	"by key": func(t testing.TB, e *Engine, count int) { deleteRows(t, e, makeIndexes(count)) },
	"by key in random order": func(t testing.TB, e *Engine, count int) {
		deleteRows(t, e, rand.New(rand.NewPCG(1, 0)).Perm(count))
	},
	"by range": func(t testing.TB, e *Engine, count int) {
		for end := 50; end <= count; end += 50 {
			applyWrites(t, e, makeTrim(end))
		}
	},
	"by adjacent ranges": func(t testing.TB, e *Engine, count int) {
		for end := 10; end <= count; end += 10 {
			applyWrites(t, e, store.Write{Kind: txn.MutationDeleteRange, Key: makeKey(end - 10), Value: makeKey(end)})
		}
	},
}

func makeIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

func deleteRows(t testing.TB, e *Engine, indexes []int) {
	for chunk := range slices.Chunk(indexes, queueBatchRows) {
		var writes []store.Write
		for _, index := range chunk {
			writes = append(writes, makeDelete(index))
		}
		applyWrites(t, e, writes...)
	}
}

func TestDeletedRowsCostNoStepsAndNoSpace(t *testing.T) {
	const rowCount, deletedCount = 50_000, 49_000
	// A run that is shorter than minTombstoneRun stays, and sampling may miss a somewhat longer one.
	const maxSteps = 16 * rowcache.MinTombstoneRun
	for name, consume := range queueConsumers {
		for _, isCached := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s,cached=%t", name, isCached), func(t *testing.T) {
				t.Parallel()
				e, head := openEngine(t, Options{CheckpointInterval: time.Hour}), makeKey(deletedCount)
				fillQueue(t, e, rowCount, 100)
				makeCheckpoint(t, e)
				if !isCached {
					evictAllRows(t, e)
				}
				fullBytes := getTableBytes(e)
				consume(t, e, deletedCount)
				waitUntil(t, func() bool {
					memoryCount, _ := countHeadSteps(t, e, head)
					return memoryCount < maxSteps
				})
				// A consumer's scans report what sampling has missed.
				waitUntil(t, func() bool {
					e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Start: []byte(queuePrefix), Limit: 1}})
					memoryCount, _ := countHeadSteps(t, e, head)
					return memoryCount < 2*rowcache.MinTombstoneRun
				})
				e = reopenEngine(t, e)
				_, storedCount := countHeadSteps(t, e, head)
				require.Less(t, storedCount, maxSteps)
				rows := e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}}).Rows
				require.Len(t, rows, rowCount-deletedCount+2)
				require.Equal(t, head, rows[1].Key)
				waitUntil(t, func() bool { return getTableBytes(e) < fullBytes/10 })
			})
		}
	}
}

func TestScatteredDeletesReturnSpace(t *testing.T) {
	const rowCount = 5000
	e := openEngine(t, Options{})
	fillQueue(t, e, rowCount, 2000)
	makeCheckpoint(t, e)
	fullBytes := getTableBytes(e)
	deleteRows(t, e, slices.DeleteFunc(makeIndexes(rowCount), func(index int) bool { return index%3 != 0 }))
	makeCheckpoint(t, e)
	waitUntil(t, func() bool { return getTableBytes(e) < fullBytes*3/4 })
}

// Pebble itself rewrites a table of the last level only if over a tenth of its entries are tombstones.
func TestFullDiskFreesDeletedRowsInTheLastLevel(t *testing.T) {
	const rowCount, deleteInterval = 10_000, 12
	e := openEngine(t, Options{IsSpaceLow: func() bool { return true }})
	fillQueue(t, e, rowCount, 2000)
	makeCheckpoint(t, e)
	fullBytes := getTableBytes(e)
	snapshot := e.db.NewSnapshot()
	deleteRows(t, e, slices.DeleteFunc(makeIndexes(rowCount), func(index int) bool { return index%deleteInterval != 0 }))
	makeCheckpoint(t, e)
	start, end := rowKeyspace.getBounds()
	require.NoError(t, e.db.Compact(t.Context(), start, end, false))
	require.Greater(t, getTableBytes(e), fullBytes*99/100)
	require.NoError(t, snapshot.Close())
	waitUntil(t, func() bool { return getTableBytes(e) < fullBytes*94/100 })
	rows := reopenEngine(t, e).Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 3}}).Rows
	require.Equal(t, [][]byte{[]byte("a"), makeKey(1), makeKey(2)}, [][]byte{rows[0].Key, rows[1].Key, rows[2].Key})
}

// TestStoredTombstonesAreMerged deletes too few rows between checkpoints for a run in memory.
func TestStoredTombstonesAreMerged(t *testing.T) {
	const rowCount, deletedCount, rowsPerCheckpoint = 20_000, 19_000, 100
	e := openEngine(t, Options{})
	fillQueue(t, e, rowCount, 10)
	// Like a backup, this snapshot keeps compactions from dropping the rows.
	export, err := e.OpenExport(nil)
	require.NoError(t, err)
	defer export.Close()
	for chunk := range slices.Chunk(makeIndexes(deletedCount), rowsPerCheckpoint) {
		evictAllRows(t, e)
		deleteRows(t, e, chunk)
	}
	scan := &pb.ReadRequest{Scan: &pb.ScanRange{Start: []byte(queuePrefix), Limit: 1}}
	waitUntil(t, func() bool {
		require.Equal(t, makeKey(deletedCount), e.Read(scan).Rows[0].Key)
		evictAllRows(t, e)
		_, storedCount := countHeadSteps(t, e, nil)
		return storedCount < 2*rowcache.MinTombstoneRun
	})
}

func TestRowsInDeletedRangeLeaveOneTombstonePerTable(t *testing.T) {
	const rowCount = 20_000
	e := openEngine(t, Options{tableBytes: 32 << 10})
	applyWrites(t, e, makePuts(0, 2*rowCount, 10)...)
	makeCheckpoint(t, e)
	e = reopenEngine(t, e)
	require.NoError(t, e.DropRange(t.Context(), txn.Range{}))
	for index := 0; index < 2*rowCount; index += 2 {
		applyWrites(t, e, makePut(makeKey(index), []byte("new")))
	}
	// The export keeps compactions from removing the tombstones.
	export, err := e.OpenExport(nil)
	require.NoError(t, err)
	defer export.Close()
	makeCheckpoint(t, e)
	levels, err := e.db.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	for _, table := range slices.Concat(levels...) {
		require.LessOrEqual(t, table.Properties.NumRangeDeletions, uint64(2), "table %s", table.FileNum)
	}
	reader, err := newStoredReader(export.request.data, rowKeyspace)
	require.NoError(t, err)
	defer reader.close()
	var stored rowcache.Window
	require.NoError(t, reader.readWindow(&stored, nil, rowcache.MaxKey, false, 2*rowCount, 1<<30))
	require.Equal(t, rowCount, stored.GetRowCount())
}
