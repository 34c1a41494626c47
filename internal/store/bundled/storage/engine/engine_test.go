package engine

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func makeKey(index int) []byte { return fmt.Appendf(nil, "key/%08d", index) }

func makePut(key, value []byte) store.Write {
	return store.Write{Kind: txn.MutationPut, Key: key, Value: value}
}

// makePuts returns writes of the keys [first, first+count) whose values depend on the key.
func makePuts(first, count, valueBytes int) (writes []store.Write) {
	for index := first; index < first+count; index++ {
		writes = append(writes, makePut(makeKey(index), bytes.Repeat([]byte{byte(index)}, valueBytes)))
	}
	return writes
}

// makeNextBatch returns a batch of two versions, of which the second has the writes.
func makeNextBatch(e *Engine, writes ...store.Write) *store.Changes {
	applied := e.GetApplied()
	for index := range writes {
		writes[index].Version = applied.Version + 2
	}
	return &store.Changes{
		Batch:  &pb.Batch{Sequence: applied.Sequence + 1, LastVersion: applied.Version + 2},
		Writes: writes,
	}
}

func applyWrites(t testing.TB, e *Engine, writes ...store.Write) {
	t.Helper()
	require.NoError(t, e.Apply(t.Context(), makeNextBatch(e, writes...), nil))
}

func makeCheckpoint(t testing.TB, e *Engine) {
	t.Helper()
	_, err := e.Checkpoint(t.Context())
	require.NoError(t, err)
}

// reopenEngine makes a checkpoint and restarts e.
func reopenEngine(t testing.TB, e *Engine) *Engine {
	t.Helper()
	makeCheckpoint(t, e)
	require.NoError(t, e.Close())
	return openEngine(t, e.options)
}

func getReadError(e *Engine, request *pb.ReadRequest) error {
	if result := e.Read(request); result.Error != nil {
		return wire.DecodeError(result.Error)
	}
	return nil
}

func readKey(t *testing.T, e *Engine, key []byte, readVersion *uint64) (version uint64, value []byte) {
	t.Helper()
	result := e.Read(&pb.ReadRequest{Keys: [][]byte{key}, Version: readVersion})
	require.Nil(t, result.Error)
	return store.ReadValue(new(txn.NewReader(result.Values)))
}

func getMetric(t testing.TB, name string) float64 {
	families, err := metrics.Registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if metric := family.GetMetric()[0]; family.GetName() == "seqkv_storage_"+name {
			return metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + metric.GetHistogram().GetSampleSum()
		}
	}
	return 0
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

func TestSnapshotsExistAtBatchBoundariesUntilTheyAge(t *testing.T) {
	e, key := openEngine(t, Options{}), []byte("key")
	applyWrites(t, e, makePut(key, []byte("old")))
	applyWrites(t, e, makePut(key, []byte("new")))
	// A loaded machine must not age the snapshots.
	e.history.mutex.Lock()
	for _, s := range e.history.snapshots {
		s.supersededAt = time.Now().Add(time.Hour)
	}
	e.history.mutex.Unlock()
	_, value := readKey(t, e, key, new(uint64(2)))
	require.Equal(t, "old", string(value))
	require.ErrorIs(t, getReadError(e, &pb.ReadRequest{Version: new(uint64(3))}), txn.ErrSnapshotUnknown)
	require.ErrorIs(t, getReadError(e, &pb.ReadRequest{Version: new(uint64(6))}), txn.ErrSnapshotUnknown)

	// A batch of losers does not supersede the version.
	require.NoError(t, e.Apply(t.Context(), &store.Changes{Batch: &pb.Batch{Sequence: 3, LastVersion: 4}}, nil))
	ageSnapshots(e, 0)
	require.ErrorIs(t, getReadError(e, &pb.ReadRequest{Version: new(uint64(2))}), txn.ErrSnapshotExpired)
	_, value = readKey(t, e, key, new(uint64(4)))
	require.Equal(t, "new", string(value))
}

func TestReplayKeepsOnlyRecentHistory(t *testing.T) {
	e := openEngine(t, Options{})
	for second := range int64(100) {
		changes := makeNextBatch(e)
		changes.Batch.Time = second * 1e6
		require.NoError(t, e.Apply(t.Context(), changes, nil))
	}
	require.ErrorIs(t, getReadError(e, &pb.ReadRequest{Version: new(uint64(170))}), txn.ErrSnapshotExpired)
}

func TestRestoreBatchesKeepRowVersions(t *testing.T) {
	e := openEngine(t, Options{})
	known, unknown := txn.NewID(5000), txn.NewID(6000)
	record := txn.AppendRecord(nil, known, txn.Hash{}, txn.StatusAborted, 0, 0, nil)
	dump := &pb.Dump{Rows: []*pb.Row{{Key: []byte("key"), Version: 7}}, Outcomes: [][]byte{record}, RestoreTime: 9000}
	var changes store.Changes
	require.NoError(t, changes.Expand(&pb.Batch{Sequence: 1, LastVersion: 1 << 50, Restore: dump}, nil))
	require.NoError(t, e.Apply(t.Context(), &changes, []byte("metadata")))
	for range 2 {
		require.Equal(
			t,
			Position{Sequence: 1, Version: 1 << 50, RestoreTime: 9000, Metadata: []byte("metadata")},
			e.GetApplied(),
		)
		version, _ := readKey(t, e, []byte("key"), nil)
		require.EqualValues(t, 7, version)
		result := e.Read(&pb.ReadRequest{OutcomeIds: [][]byte{known[:], unknown[:]}})
		require.Equal(t, [][]byte{record, txn.NewExpiredRecord(unknown)}, result.Outcomes)
		e = reopenEngine(t, e)
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	e := openEngine(t, Options{})
	longKey := make([]byte, 2*txn.MaxKeyBytes)
	for name, request := range map[string]*pb.ReadRequest{
		"long key":         {Keys: [][]byte{longKey}},
		"short ID":         {OutcomeIds: [][]byte{{1}}},
		"ID with version":  {OutcomeIds: [][]byte{make([]byte, idBytes)}, Version: new(uint64(0))},
		"no limit":         {Scan: &pb.ScanRange{}},
		"long bound":       {Scan: &pb.ScanRange{Start: longKey, Limit: 1}},
		"descending range": {Scan: &pb.ScanRange{Start: []byte("b"), End: []byte("a"), Limit: 1}},
	} {
		require.ErrorIs(t, getReadError(e, request), txn.ErrInvalidArgument, name)
	}
	require.ErrorIs(
		t,
		e.Apply(t.Context(), makeNextBatch(e, makePut(nil, nil), makePut(longKey, nil)), nil),
		txn.ErrMalformed,
	)
	require.ErrorIs(t, e.Apply(t.Context(), &store.Changes{Batch: &pb.Batch{Sequence: 2}}, nil), txn.ErrBatchGap)
	require.Equal(t, Position{}, e.GetApplied())
}

func TestReadsRespectByteLimits(t *testing.T) {
	e := openEngine(t, Options{})
	applyWrites(t, e, makePuts(0, 20, txn.MaxValueBytes)...)
	for range 2 {
		result := e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 100}})
		require.Len(t, result.Rows, txn.MaxScanBytes/txn.MaxValueBytes-1)
		require.True(t, result.More)
		request := &pb.ReadRequest{}
		for index := range txn.MaxReadBytes/txn.MaxValueBytes + 1 {
			request.Keys = append(request.Keys, makeKey(index%20))
		}
		require.EqualError(t, getReadError(e, request), store.ErrReadTooLarge.Error())
		request.Keys = request.Keys[1:]
		require.NoError(t, getReadError(e, request))
		e.options.MemoryBytes = 1 << 20
		e = reopenEngine(t, e)
	}
}

func TestWaitersWakeOnApplyCancellationAndClose(t *testing.T) {
	e := openEngine(t, Options{})
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, e.WaitForSequence(canceled, 1), txn.ErrCanceled)
	errs := make(chan error)
	go func() { errs <- e.WaitForSequence(t.Context(), 1) }()
	go func() { errs <- e.WaitForSequence(t.Context(), 2) }()
	applyWrites(t, e)
	require.NoError(t, <-errs)
	require.NoError(t, e.Close())
	require.ErrorIs(t, <-errs, ErrClosed)
	require.ErrorIs(t, getReadError(e, &pb.ReadRequest{}), ErrClosed)
	require.ErrorIs(t, e.Apply(t.Context(), makeNextBatch(e), nil), ErrClosed)
}

func TestCheckpointsHappenWithoutRequest(t *testing.T) {
	e := openEngine(t, Options{CheckpointInterval: 10 * time.Millisecond})
	for _, metadata := range []string{"first", "second"} {
		require.NoError(t, e.SetMetadata([]byte(metadata)))
		waitUntil(t, func() bool { return string(e.GetDurable().Metadata) == metadata })
	}
}

func TestMemoryStaysWithinBudgetAndPagesAreReturned(t *testing.T) {
	e := openEngine(t, Options{MemoryBytes: 4 << 20})
	const batchCount, rowsPerBatch = 1000, 100
	for batch := range batchCount {
		applyWrites(
			t,
			e,
			append(makePuts(batch*rowsPerBatch, rowsPerBatch, 100), makePut(makeKey(batch%7), make([]byte, 20_000)))...)
		// One batch and one segment that is being packed may exceed the budget.
		require.LessOrEqual(t, e.cache.GetUsedBytes(), e.poolBytes+(128+20)*rowcache.PageBytes)
	}
	_, value := readKey(t, e, makeKey(257), nil)
	require.Equal(t, bytes.Repeat([]byte{1}, 100), value)

	require.NoError(t, e.DropRange(t.Context(), txn.Range{}))
	require.Empty(t, e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 1}}).Rows)
	makeCheckpoint(t, e)
	ageSnapshots(e, 0)
	// Each purge merges the segments that the previous one emptied. A leaf of each table and an undo page
	// of each writer remain.
	waitUntil(t, func() bool {
		applyWrites(t, e, makePut(nil, nil), store.Write{Kind: txn.MutationDelete})
		makeCheckpoint(t, e)
		ageSnapshots(e, 0)
		return e.cache.GetUsedBytes() <= 8*rowcache.PageBytes
	})
}

func TestFrequentlyReadRowsStayCached(t *testing.T) {
	e := openEngine(t, Options{MemoryBytes: 4 << 20})
	for batch := range 100 {
		applyWrites(t, e, makePuts(batch*1000, 1000, 100)...)
	}
	e = reopenEngine(t, e)
	const hotCount, readCount = 100, 30_000
	startMisses := getMetric(t, "cache_misses_total")
	for index := range readCount {
		readKey(t, e, makeKey(index%hotCount*1000), nil)
		readKey(t, e, makeKey(index*3+1), nil)
	}
	require.Less(t, getMetric(t, "cache_misses_total")-startMisses, readCount*1.1)
}

// TestSlowLoadDoesNotCacheOverwrittenRow delays a load past a write, its checkpoint and its eviction.
// writeAndEvict stores repetitions of value, and removes the row from the cache.
func writeAndEvict(t *testing.T, e *Engine, key []byte, value string) {
	t.Helper()
	applyWrites(t, e, makePut(key, bytes.Repeat([]byte(value), rowcache.PageBytes)))
	makeCheckpoint(t, e)
	ageSnapshots(e, 0)
	waitUntil(t, func() bool {
		e.expireSnapshots(time.Now(), 1)
		return e.rows.NewSweeper().SweepSegment(rowcache.EvictAll, 0) > 0
	})
}

func TestSlowLoadDoesNotCacheOverwrittenRow(t *testing.T) {
	e, key := openEngine(t, Options{}), []byte("key")
	writeAndEvict(t, e, key, "old")
	stored, err := e.openBase(rowKeyspace)
	require.NoError(t, err)
	var loaded rowcache.Window
	require.NoError(t, stored.readWindow(&loaded, nil, rowcache.MaxKey, false, 1, 1))
	stored.close()
	writeAndEvict(t, e, key, "new")
	e.populateWindow(stored.base, &loaded, true)
	loaded.Start, loaded.End = key, rowcache.GetSuccessor(key)
	e.populateWindow(stored.base, &loaded, true)
	_, value := readKey(t, e, key, nil)
	require.Equal(t, "new", string(value[:3]))
}

func TestCacheIsWarmedAfterRestart(t *testing.T) {
	e := openEngine(t, Options{FS: vfs.Default, Dir: t.TempDir()})
	applyWrites(t, e, makePuts(0, 5000, 100)...)
	e = reopenEngine(t, e)
	waitUntil(t, func() bool {
		return countCachedRows(e) == 5000
	})
}
