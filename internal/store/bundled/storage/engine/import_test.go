package engine

import (
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func isNeverWritten([]byte) bool { return false }

func makeDump(first, count int) *pb.Dump {
	dump := &pb.Dump{}
	for _, write := range makePuts(first, count, 100) {
		dump.Rows = append(dump.Rows, &pb.Row{Key: write.Key, Value: write.Value, Version: 1})
	}
	return dump
}

// advanceToCheckpoint makes the latest snapshot the base.
func advanceToCheckpoint(t testing.TB, e *Engine) {
	makeCheckpoint(t, e)
	_, stamp := e.history.getStamps()
	require.NoError(t, e.pollUntil(t.Context(), func() bool {
		ageSnapshots(e, 0)
		e.expireSnapshots(time.Now(), math.MaxInt)
		return e.base.Load().stamp >= stamp
	}))
}

// newCachedImporter returns an Importer that never switches to tables. It needs no Close.
func newCachedImporter(e *Engine) *Importer { return &Importer{engine: e, startStamp: math.MaxInt64} }

func newTableImporter(t testing.TB, e *Engine, keyRange txn.Range) *Importer {
	importer := e.NewImporter(keyRange)
	advanceToCheckpoint(t, e)
	return importer
}

func closeImporter(t testing.TB, importer *Importer) {
	require.NoError(t, importer.Flush())
	advanceToCheckpoint(t, importer.engine)
	require.NoError(t, importer.Close(t.Context()))
}

func TestImportedTablesBypassTheCache(t *testing.T) {
	e := openEngine(t, Options{MemoryBytes: 1 << 20})
	applyWrites(t, e)
	importer := newTableImporter(t, e, txn.Range{})
	usedBytes := e.cache.GetUsedBytes()
	// The cache would admit 15% of its memory per txn.SnapshotAge.
	const chunkCount, rowsPerChunk = 100, 1000
	for chunk := range chunkCount {
		require.NoError(t, importer.Add(t.Context(), makeDump(chunk*rowsPerChunk, rowsPerChunk), isNeverWritten))
		// Eviction may still be freeing pages after the checkpoint.
		require.LessOrEqual(t, e.cache.GetUsedBytes(), usedBytes)
	}
	closeImporter(t, importer)
	for index := 0; index < chunkCount*rowsPerChunk; index += 997 {
		version, _ := readKey(t, e, makeKey(index), nil)
		require.EqualValues(t, 1, version, "row %d", index)
	}
}

func TestFailedImportTableIsReportedAndCanBeRepeated(t *testing.T) {
	var isFull atomic.Bool
	e := openEngine(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))})
	applyWrites(t, e)
	importer := newTableImporter(t, e, txn.Range{})
	isFull.Store(true)
	require.NoError(t, importer.Add(t.Context(), makeDump(0, 5000), isNeverWritten))
	importer.tables.ingest()
	isFull.Store(false)
	// A checkpoint has discarded the table, and the disk has space again.
	require.ErrorIs(t, importer.Flush(), txn.ErrDiskFull)
	require.NoError(t, importer.Add(t.Context(), makeDump(0, 5000), isNeverWritten))
	closeImporter(t, importer)
	page, err := e.ReadRowPage(txn.Range{}, 1<<20)
	require.NoError(t, err)
	require.Len(t, page.Rows, 5000)
}

func TestImportLeavesOtherRowsCached(t *testing.T) {
	e := openEngine(t, Options{MemoryBytes: 16 << 20})
	const cachedCount, chunkCount, rowsPerChunk = 20_000, 200, 1000
	applyWrites(t, e, makePuts(0, cachedCount, 100)...)
	makeCheckpoint(t, e)
	importer := newCachedImporter(e)
	for chunk := range chunkCount {
		require.NoError(t,
			importer.Add(t.Context(), makeDump(2*cachedCount+chunk*rowsPerChunk, rowsPerChunk), isNeverWritten))
		require.NoError(t, importer.WaitForRoom(t.Context()))
		// This replaces the wait for the snapshots to expire.
		if chunk%10 == 9 {
			makeCheckpoint(t, e)
			ageSnapshots(e, 0)
		}
		require.False(t, e.isUsageAbove(evictionStopPercent), "after chunk %d", chunk)
	}
	startMisses := getMetric(t, "cache_misses_total")
	for index := range cachedCount {
		readKey(t, e, makeKey(index), nil)
	}
	// Eviction works on segments, and one has rows of both kinds.
	require.Less(t, getMetric(t, "cache_misses_total")-startMisses, float64(cachedCount/4))
	version, _ := readKey(t, e, makeKey(2*cachedCount+rowsPerChunk), nil)
	require.EqualValues(t, 1, version)
}

func TestMergeOfTombstonesKeepsImportedTables(t *testing.T) {
	const rowCount = 1000
	e := openEngine(t, Options{})
	writes := makePuts(0, rowCount, 10)
	applyWrites(t, e, writes...)
	importer := newTableImporter(t, e, txn.Range{Start: makeKey(rowCount)})
	require.NoError(t, importer.Add(t.Context(), makeDump(rowCount, rowCount), isNeverWritten))
	require.NoError(t, importer.Flush())
	for index := range writes {
		writes[index].Kind, writes[index].Value = txn.MutationDelete, nil
	}
	applyWrites(t, e, writes...)
	// The base has no row after the deleted ones.
	require.NoError(t, e.mergeTombstones(tombstoneHint{key: makeKey(1), location: tombstonesInMemory}))
	closeImporter(t, importer)
	page, err := e.ReadRowPage(txn.Range{}, 1<<20)
	require.NoError(t, err)
	require.Equal(t, rowCount, len(page.Rows))
}

// The source of an import can be ahead of the engine, which stops applying the range when the import is abandoned.
func TestAbandonedImportLeavesNoRowOfDeletedKey(t *testing.T) {
	for name, deletion := range map[string]store.Write{
		"key":   {Kind: txn.MutationDelete, Key: makeKey(0)},
		"range": {Kind: txn.MutationDeleteRange, Key: makeKey(0), Value: makeKey(1)},
	} {
		t.Run(name, func(t *testing.T) {
			e := openEngine(t, Options{})
			applyWrites(t, e)
			importer := newTableImporter(t, e, txn.Range{})
			require.NoError(t, importer.Add(t.Context(), &pb.Dump{}, isNeverWritten))
			applyWrites(t, e, deletion)
			advanceToCheckpoint(t, e)
			// A batch that the engine never applies has written the key again.
			require.NoError(t, importer.Add(t.Context(), makeDump(0, 1), isNeverWritten))
			closeImporter(t, importer)
			require.NoError(t, e.DropRange(t.Context(), txn.Range{}))

			// The key has been deleted once more before the next import.
			importer = newTableImporter(t, e, txn.Range{})
			require.NoError(t, importer.Add(t.Context(), makeDump(1, 1), isNeverWritten))
			closeImporter(t, importer)
			version, _ := readKey(t, e, makeKey(0), nil)
			require.Zero(t, version)
		})
	}
}
