package engine

import (
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

func TestCompactionStopsCopyingAbandonedRowsAfterTheirLastSnapshot(t *testing.T) {
	const rowCount, tableBytes = 64, 8 * writeBufferBytes
	var writeCount atomic.Int32
	resumed := make(chan struct{})
	resumeWrites := sync.OnceFunc(func() { close(resumed) })
	defer resumeWrites()
	var isCounting atomic.Bool
	e := openEngine(t, Options{tableBytes: tableBytes, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isTable, _ := filepath.Match("storage/*.sst", operation.Path); isTable && operation.Kind == errorfs.OpFileWrite && isCounting.Load() {
			writeCount.Add(1)
			<-resumed
		}
		return nil
	}))})
	load := &pb.BulkLoad{Number: 1, Start: []byte("key/"), End: []byte("key0")}
	enterPhase := func(phase pb.BulkLoad_Phase) {
		changes := makeNextBatch(e)
		load.Phase, changes.Batch.BulkLoad = phase, load
		require.NoError(t, e.Apply(t.Context(), changes, nil))
	}
	enterPhase(pb.BulkLoad_PHASE_STAGING)
	var rows []*pb.Row
	for index := range rowCount {
		rows = append(rows, &pb.Row{Key: makeKey(index), Value: make([]byte, writeBufferBytes), Version: 1})
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(rows[index].Value)
	}
	require.NoError(t, addRun(t, e, newRunChunk(t, 1, store.GetBulkRange(load), rows)))
	export, err := e.OpenExport(nil)
	require.NoError(t, err)
	closeExport := sync.OnceFunc(export.Close)
	defer closeExport()
	require.NoError(t, export.WaitForCheckpoint(t.Context()))
	isCounting.Store(true)
	enterPhase(pb.BulkLoad_PHASE_ABANDONED)
	makeCheckpoint(t, e)
	var span keySpan
	span.start, span.end = rowKeyspace.getBounds()
	var compaction sync.WaitGroup
	defer func() { resumeWrites(); compaction.Wait() }()
	compaction.Go(func() { _ = e.startCompaction(span, func(pebble.CompactionInfo) bool { return true }) })
	waitUntil(t, func() bool { return writeCount.Load() > 0 })
	require.Zero(t, e.compactionGeneration.Load(), "the export needs the rows")

	closeExport()
	waitUntil(t, func() bool {
		ageSnapshots(e, 0)
		return e.compactionGeneration.Load() > 0
	})
	resumeWrites()
	waitUntil(t, func() bool { return e.db.Metrics().Total().TablesSize < tableBytes })
	require.Less(t, writeCount.Load(), int32(rowCount/2))
}
