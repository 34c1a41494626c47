package engine

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

var (
	scaleSizes   = flag.String("sizes", "5,15,50", "sizes of the rows on disk in BenchmarkScale, in GB")
	scaleDivisor = flag.Int64(
		"divisor",
		10,
		"BenchmarkScale divides the sizes of tables, memory and checkpoints by this",
	)
	scaleCheckpoints = flag.Int("checkpoints", 32, "measured checkpoints of BenchmarkScale")
)

// The store that BenchmarkScale models is one of 12 under 60,000 tx/s of trade, with --memory 16 GiB.
const (
	modelMemoryBytes               = 8 << 30
	modelRowsPerCheckpoint         = 60_000 * 25 * 6 * replicaCount / 12
	modelOutcomesPerCheckpoint     = 60_000 * 25 * replicaCount / 12
	storedBytesPerPlayer           = 650
	coldReaderCount, coldReadCount = 8, 20_000
	// scaleRepeatCount is how often the store is opened and read.
	scaleRepeatCount = 3
)

// countingFS counts the reads of table files.
type countingFS struct {
	vfs.FS
	openCount, readCount, readBytes atomic.Int64
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (f *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, tableFileSuffix) {
		return file, err
	}
	f.openCount.Add(1)
	return &countingFile{File: file, fs: f}, nil
}

func (f *countingFile) ReadAt(data []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(data, offset)
	f.fs.readCount.Add(1)
	f.fs.readBytes.Add(int64(length))
	return length, err
}

func waitForCompactions(b *testing.B, e *Engine) {
	require.Eventually(
		b,
		func() bool { return e.db.Metrics().Compact.NumInProgress == 0 },
		time.Hour,
		20*time.Millisecond,
	)
}

// getLevelShares returns the share of the players that each level has when all are slightly above
// Pebble's target sizes, from the last level up.
func getLevelShares(bottomBytes, baseBytes float64) []float64 {
	var shares []float64
	// The targets depend on the total, which depends on the shares.
	for totalBytes, round := bottomBytes, 0; round < 10; round++ {
		upperCount := max(math.Ceil(math.Log10(0.9*totalBytes/baseBytes)), 0)
		multiplier := math.Pow(0.9*totalBytes/baseBytes, 1/upperCount)
		shares, totalBytes = []float64{1}, bottomBytes
		for level := upperCount - 1; level >= 0; level-- {
			levelBytes := 1.02 * baseBytes * math.Pow(multiplier, level)
			shares, totalBytes = append(shares, min(levelBytes/bottomBytes, 1)), totalBytes+levelBytes
		}
	}
	return shares
}

// writeLevelTable writes a random share of the players in [first, end).
func writeLevelTable(path string, options sstable.WriterOptions, first, end int, share float64) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	w := newWorkload(Position{Version: 1})
	var key, value []byte
	for player := first; player < end; player++ {
		w.buffer, w.changes.Writes = w.buffer[:0], w.changes.Writes[:0]
		if w.random.Float64() >= share {
			continue
		}
		for item := range itemsPerPlayer {
			w.addPut(player, item)
			write := &w.changes.Writes[item]
			key, value = rowKeyspace.appendKey(key[:0], write.Key), appendStoredValue(value[:0], 1<<32, write.Value)
			if err := writer.Set(key, value); err != nil {
				return err
			}
		}
	}
	return writer.Close()
}

// generateStore fills each level directly, because writing it through compactions would take hours.
func generateStore(b *testing.B, options Options, playerCount int) {
	e := openEngine(b, options)
	shares := getLevelShares(float64(playerCount*storedBytesPerPlayer), float64(e.pebbleOptions.LBaseMaxBytes))
	for depth, share := range shares {
		writerOptions := e.pebbleOptions.MakeWriterOptions(len(e.pebbleOptions.Levels)-1-depth, e.db.TableFormat())
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		var paths []string
		step := int(float64(options.tableBytes) / storedBytesPerPlayer / share)
		for first := 0; first < playerCount; first += step {
			path := filepath.Join(e.getStagingDirectory(), fmt.Sprintf("%d-%d%s", depth, first, tableFileSuffix))
			paths = append(paths, path)
			group.Go(func() error {
				return writeLevelTable(path, writerOptions, first, min(first+step, playerCount), share)
			})
		}
		require.NoError(b, group.Wait())
		require.NoError(b, e.db.Ingest(b.Context(), paths))
	}
	applyWrites(b, e)
	makeCheckpoint(b, e)
	waitForCompactions(b, e)
	require.NoError(b, e.Close())
}

// evictTables removes the tables in directory from the page cache.
func evictTables(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"+tableFileSuffix))
	require.NoError(b, err)
	savedPaths, err := filepath.Glob(filepath.Join(directory, "staging", "*", "*"))
	require.NoError(b, err)
	for _, path := range append(paths, savedPaths...) {
		file, err := os.Open(path)
		if os.IsNotExist(err) {
			continue // A compaction has deleted it.
		}
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

// measureColdReads reads keyCount keys of random players, and returns the sorted latencies.
func measureColdReads(b *testing.B, e *Engine, playerCount, keyCount int) []time.Duration {
	latencies := make([]time.Duration, coldReadCount)
	var group errgroup.Group
	for part := range slices.Chunk(latencies, coldReadCount/coldReaderCount) {
		group.Go(func() error {
			w := newWorkload(Position{})
			for index := range part {
				request, player := &pb.ReadRequest{}, w.random.IntN(playerCount)
				w.buffer = w.buffer[:0]
				for item := range keyCount {
					request.Keys = append(request.Keys, w.makeKey(player, item))
				}
				start := time.Now()
				// A store starts a goroutine for each miss.
				results := make(chan *pb.ReadResult, 1)
				go func() { results <- e.Read(request) }()
				result := <-results
				part[index] = time.Since(start)
				if result.Error != nil {
					return wire.DecodeError(result.Error)
				} else if len(result.Values) < 100*keyCount {
					return fmt.Errorf("player %d has %d bytes in %d keys", player, len(result.Values), keyCount)
				}
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	slices.Sort(latencies)
	return latencies
}

// measureWriteAmplification rewrites three rows each of uniformly random players, which is the worst case.
func measureWriteAmplification(b *testing.B, e *Engine, playerCount int) float64 {
	var checkpointBytes, compactionBytes float64
	w := newWorkload(e.GetApplied())
	// The first checkpoints fill level 0, and are not counted.
	for index := -2 * int(e.depth); index < *scaleCheckpoints; index++ {
		if index == 0 {
			checkpointBytes, compactionBytes = getMetric(b, "checkpoint_bytes_total"), getMetric(b, "compaction_bytes_total")
		}
		w.buffer, w.changes.Writes = nil, nil
		for range modelRowsPerCheckpoint / *scaleDivisor / 3 {
			player, item := rand.N(playerCount), rand.N(itemsPerPlayer-2)
			for offset := range 3 {
				w.addPut(player, item+offset)
			}
		}
		require.NoError(
			b,
			e.Apply(
				b.Context(),
				makeSoakBatch(e, modelOutcomesPerCheckpoint / *scaleDivisor, w.changes.Writes...),
				nil,
			),
		)
		makeCheckpoint(b, e)
		ageSnapshots(e, 0)
		// The modeled store has 25 s for them.
		waitForCompactions(b, e)
	}
	compactedBytes := getMetric(b, "compaction_bytes_total") - compactionBytes
	return 1 + compactedBytes/(getMetric(b, "checkpoint_bytes_total")-checkpointBytes)
}

// BenchmarkScale measures a store of each of -sizes. Its tables, memory and checkpoints are smaller by
// -divisor, so it has the levels and the file count of a store that much larger. Run it with -benchtime 1x.
func BenchmarkScale(b *testing.B) {
	for size := range strings.SplitSeq(*scaleSizes, ",") {
		b.Run(size+"GB", func(b *testing.B) {
			gigabytes, err := strconv.ParseFloat(size, 64)
			require.NoError(b, err)
			fs := &countingFS{FS: vfs.Default}
			options := Options{
				Dir: b.TempDir(), FS: fs, CheckpointInterval: time.Hour, MemoryBytes: modelMemoryBytes / *scaleDivisor,
				tableBytes: uint64(defaultTableBytes / *scaleDivisor), isUnpaced: true,
			}
			playerCount := int(0.85 * gigabytes * 1e9 / storedBytesPerPlayer)
			generateStore(b, options, playerCount)
			for range scaleRepeatCount {
				b.Run("reads", func(b *testing.B) { measureReads(b, options, fs, playerCount) })
			}
			b.Run("writes", func(b *testing.B) {
				b.ReportMetric(measureWriteAmplification(b, openEngine(b, options), playerCount), "write-amplification")
				b.ReportMetric(0, "ns/op")
			})
		})
	}
}

func measureReads(b *testing.B, options Options, fs *countingFS, playerCount int) {
	evictTables(b, options.Dir)
	runtime.GC()
	start := time.Now()
	e := openEngine(b, options)
	require.Eventually(b, func() bool { return !e.IsWarming() }, time.Hour, time.Millisecond)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "open-ms")
	require.Eventually(
		b,
		func() bool { return e.db.Metrics().Table.InitialStatsCollectionComplete },
		time.Hour,
		20*time.Millisecond,
	)
	sample := e.db.Metrics()
	b.ReportMetric(float64(sample.Total().TablesCount), "tables")
	b.ReportMetric(float64(sample.Total().TablesSize)/1e9, "GB")

	// The first round fills the engine's caches.
	measureColdReads(b, e, playerCount, 1)
	for _, keyCount := range []int{1, itemsPerPlayer} {
		evictTables(b, options.Dir)
		openCount, readCount, readBytes := fs.openCount.Load(), fs.readCount.Load(), fs.readBytes.Load()
		latencies, name := measureColdReads(b, e, playerCount, keyCount), fmt.Sprintf("%dkey-", keyCount)
		b.ReportMetric(float64(latencies[coldReadCount/2].Microseconds()), name+"p50-µs")
		b.ReportMetric(float64(latencies[coldReadCount*99/100].Microseconds()), name+"p99-µs")
		b.ReportMetric(float64(fs.openCount.Load()-openCount)/coldReadCount, name+"opens")
		b.ReportMetric(float64(fs.readCount.Load()-readCount)/coldReadCount, name+"reads")
		b.ReportMetric(float64(fs.readBytes.Load()-readBytes)/coldReadCount/1e3, name+"kB")
	}
	// Without cgo, the heap includes the block cache.
	b.ReportMetric(float64(getUsedBytes(e)-e.cache.GetUsedBytes())/(1<<20), "heap-MiB")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkImport imports -players players without a rate limit into an engine with -memory, through the cache and
// into tables. It ends when the rows are readable and compactions have stopped. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	const playersPerPage, pagesPerFlush = 200, 400
	for _, name := range []string{"cache", "tables"} {
		b.Run(name, func(b *testing.B) {
			e := openEngine(b, Options{Dir: b.TempDir(), FS: vfs.Default, MemoryBytes: *memoryMiB << 20})
			applyWrites(b, e)
			importer := newCachedImporter(e)
			if name == "tables" {
				importer = e.NewImporter(txn.Range{})
			}
			getWrittenBytes := func() float64 {
				return getMetric(b, "checkpoint_bytes_total") + getMetric(b, "compaction_bytes_total")
			}
			w, byteCount := newWorkload(Position{Version: 1}), 0
			start, startBytes := time.Now(), getWrittenBytes()
			startCPU, _ := getResourceUsage()
			rows, dump := make([]pb.Row, playersPerPage*itemsPerPlayer), &pb.Dump{}
			for page := range *playerCount / playersPerPage {
				w.buffer, w.changes.Writes = w.buffer[:0], w.changes.Writes[:0]
				dump.Rows = dump.Rows[:0]
				for index := range rows {
					w.addPut(page*playersPerPage+index/itemsPerPlayer, index%itemsPerPlayer)
					rows[index].Key, rows[index].Value = w.changes.Writes[index].Key, w.changes.Writes[index].Value
					rows[index].Version, dump.Rows = 1, append(dump.Rows, &rows[index])
				}
				byteCount += len(w.buffer)
				require.NoError(b, importer.Add(b.Context(), dump, isNeverWritten))
				require.NoError(b, importer.WaitForRoom(b.Context()))
				if page%pagesPerFlush == 0 {
					require.NoError(b, importer.Flush())
				}
			}
			require.NoError(b, importer.Flush())
			makeCheckpoint(b, e)
			require.NoError(b, importer.Close(b.Context()))
			b.ReportMetric(float64(byteCount)/1e6/time.Since(start).Seconds(), "MB/s")
			waitForCompactions(b, e)
			endCPU, _ := getResourceUsage()
			b.ReportMetric((endCPU-startCPU).Seconds()*1e9/float64(byteCount), "CPU-s/GB")
			b.ReportMetric((getWrittenBytes()-startBytes)/1e6, "written-MB")
			b.ReportMetric(0, "ns/op")
		})
	}
}
