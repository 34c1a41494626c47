package engine

import (
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// BenchmarkExport reads, encodes and compresses the pages of a shard copy, from an engine with -players players and
// twice as many outcomes, none of them in its row cache. The copy gets all rows and a 16th of the outcomes, and the
// figures are per GB of the rows and per million of all outcomes. Run it with -benchtime 1x.
func BenchmarkExport(b *testing.B) {
	const outcomesPerCheckpoint, pageBytes = 250_000, 256 << 10
	fs := &countingFS{FS: vfs.Default}
	options := Options{
		Dir: b.TempDir(), FS: fs, CheckpointInterval: time.Hour, MemoryBytes: 256 << 20, tableBytes: 16 << 20, isUnpaced: true,
	}
	generateStore(b, options, *playerCount)
	e, outcomeCount := openEngine(b, options), 0
	for ; outcomeCount < 2**playerCount; outcomeCount += outcomesPerCheckpoint {
		require.NoError(b, e.Apply(b.Context(), makeSoakBatch(e, outcomesPerCheckpoint), nil))
		makeCheckpoint(b, e)
		ageSnapshots(e, 0)
	}
	e = reopenEngine(b, e)
	require.Eventually(b, func() bool { return !e.IsWarming() }, time.Hour, time.Millisecond)
	waitForCompactions(b, e)

	measureExport := func(b *testing.B, reader *PageReader, getUnitCount func(byteCount int) float64) {
		evictTables(b, options.Dir)
		runtime.GC()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		startCPU, _ := getResourceUsage()
		readCount, readBytes, byteCount := fs.readCount.Load(), fs.readBytes.Load(), 0
		var frame []byte
		for page := (&pb.Dump{}); !page.Last; byteCount += page.SizeVT() {
			var err error
			page, err = reader.ReadPage()
			require.NoError(b, err)
			frame = wire.AppendFrame(frame[:0], wire.Frame{Type: wire.TypeReply}, page)
			wire.AppendCompressed(nil, frame)
		}
		endCPU, _ := getResourceUsage()
		runtime.ReadMemStats(&after)
		unitCount := getUnitCount(byteCount)
		b.ReportMetric((endCPU-startCPU).Seconds()/unitCount, "CPU-s")
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/1e6/unitCount, "allocated-MB")
		b.ReportMetric(float64(fs.readCount.Load()-readCount)/unitCount, "reads")
		b.ReportMetric(float64(fs.readBytes.Load()-readBytes)/1e6/unitCount, "read-MB")
		b.ReportMetric(0, "ns/op")
	}
	pageOptions := PageOptions{MaxBytes: pageBytes, IsPacked: true}
	for range scaleRepeatCount {
		b.Run("rows", func(b *testing.B) {
			measureExport(b, e.NewRowReader(txn.Range{}, pageOptions), func(byteCount int) float64 { return float64(byteCount) / 1e9 })
		})
		b.Run("outcomes", func(b *testing.B) {
			reader := e.NewOutcomeReader(txn.Range{}, func(id []byte) bool { return id[idBytes-1]%16 == 0 }, pageOptions)
			measureExport(b, reader, func(int) float64 { return float64(outcomeCount) / 1e6 })
		})
	}
}
