package engine

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// compactionFS calls onWrite before each write of a compaction.
type compactionFS struct {
	vfs.FS
	onWrite func()
}

type compactionFile struct {
	vfs.File
	onWrite func()
}

func (f compactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err == nil && category != checkpointCategory && strings.HasSuffix(name, tableFileSuffix) {
		file = compactionFile{File: file, onWrite: f.onWrite}
	}
	return file, err
}

func (f compactionFile) Write(data []byte) (int, error) {
	f.onWrite()
	return f.File.Write(data)
}

func TestCloseAbandonsCompaction(t *testing.T) {
	const rowCount = 2000
	var e *Engine
	var writeCount atomic.Int64
	memory := vfs.NewMem()
	e = openEngine(t, Options{Dir: "data", FS: compactionFS{FS: memory, onWrite: func() {
		writeCount.Add(1)
		<-e.lifetime.Done()
	}}})
	writes := makePuts(0, rowCount, 1000)
	for range urgentSublevels {
		for _, write := range writes {
			for index := range write.Value {
				write.Value[index] = byte(rand.Uint32())
			}
		}
		applyWrites(t, e, writes...)
		makeCheckpoint(t, e)
	}
	waitUntil(t, func() bool { return writeCount.Load() > 0 })
	require.NoError(t, e.Close())
	require.LessOrEqual(t, writeCount.Load(), int64(3), "each of at most 3 compactions may finish one write")

	_, value := readKey(t, openEngine(t, Options{Dir: "data", FS: memory}), makeKey(rowCount-1), nil)
	require.Equal(t, writes[rowCount-1].Value, value)
}

func TestCacheIsWarmedFromOverlappingTables(t *testing.T) {
	e := openEngine(t, Options{FS: vfs.Default, Dir: t.TempDir()})
	for table := range 6 {
		applyWrites(t, e, makePuts(1000*table, 1500, 100)...)
		makeCheckpoint(t, e)
	}
	e = reopenEngine(t, e)
	require.Greater(t, len(e.listTableBounds()), 2)
	waitUntil(t, func() bool { return !e.IsWarming() })
	require.Equal(t, 6500, countCachedRows(e))
}

// countCachedRows returns the number of rows of an engine without writes, or -1 if anything is uncached.
func countCachedRows(e *Engine) int {
	s := new(scanner).configure(e.rows, 0, txn.MaxScanRows, txn.MaxScanBytes)
	if _, isComplete := s.ScanCached(nil, rowcache.MaxKey); !isComplete {
		return -1
	}
	return s.Result.GetRowCount()
}

// slowStartFS keeps pebble.Open busy until Pebble has tried to start a compaction, and blocks that compaction.
type slowStartFS struct {
	vfs.FS
	unblocked chan struct{}
}

func (f slowStartFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, tableFileSuffix) {
		<-f.unblocked
	} else if strings.HasSuffix(name, ".dbtmp") {
		// Pebble's scheduler looks for compactions every 100 ms.
		time.Sleep(300 * time.Millisecond)
	}
	return f.FS.Create(name, category)
}

func TestOpenDoesNotWaitForCompaction(t *testing.T) {
	memory := vfs.NewMem()
	var e *Engine
	e = openEngine(t, Options{FS: compactionFS{FS: memory, onWrite: func() { <-e.lifetime.Done() }}})
	for range compactionSublevels + 2 {
		applyWrites(t, e, makePuts(0, 100, 100)...)
		makeCheckpoint(t, e)
	}
	require.NoError(t, e.Close())
	fs := slowStartFS{FS: memory, unblocked: make(chan struct{})}
	timer := time.AfterFunc(time.Minute, func() { close(fs.unblocked) })
	e = openEngine(t, Options{FS: fs})
	require.True(t, timer.Stop(), "Open waited for a compaction")
	close(fs.unblocked)
	waitUntil(t, func() bool { return e.getSublevelCount() < compactionSublevels })
}

func TestImportNeedNotWaitForOldSnapshots(t *testing.T) {
	e := openEngine(t, Options{})
	e.SetExpiresAtCheckpoints(true)
	importer := e.NewImporter(txn.PrefixRange([]byte("imported/")))
	applyWrites(t, e, makePuts(0, 1, 1)...)
	require.NoError(t, importer.Add(t.Context(), &pb.Dump{Rows: []*pb.Row{{Key: []byte("imported/1"), Version: 1}}},
		isNeverWritten))
	require.True(t, importer.usesTables)
	require.NoError(t, importer.Flush())
	// These snapshots would outlast the test.
	e.history.mutex.Lock()
	for _, s := range e.history.snapshots {
		s.supersededAt = time.Now().Add(time.Hour)
	}
	e.history.mutex.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, importer.Close(ctx))
	version, _ := readKey(t, e, []byte("imported/1"), nil)
	require.Equal(t, uint64(1), version)
	require.ErrorIs(t, getReadError(e, &pb.ReadRequest{Version: new(uint64(0))}), txn.ErrSnapshotExpired)
}
