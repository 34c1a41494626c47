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
	"github.com/seqkv/seqkv/internal/wire"
)

var (
	scaleSizes   = flag.String("sizes", "5,15,50", "sizes of the rows on disk in BenchmarkScale, in GB")
	scaleDivisor = flag.Int64(
		"divisor",
		10,
		"BenchmarkScale divides the sizes of tables, memory and checkpoints by this",
	)
	scaleDirectory = flag.String(
		"directory",
		"",
		"if set, BenchmarkScale keeps its generated stores here and reuses them",
	)
	scaleCheckpoints = flag.Int("checkpoints", 32, "checkpoints of BenchmarkScale")
)

// The store that BenchmarkScale models is one of 12 under 60,000 tx/s of trade, with --memory 16 GiB.
const (
	modelMemoryBytes               = 8 << 30
	modelRowsPerCheckpoint         = 60_000 * 25 * 6 * replicaCount / 12
	modelOutcomesPerCheckpoint     = 60_000 * 25 * replicaCount / 12
	storedBytesPerPlayer           = 650
	coldReaderCount, coldReadCount = 8, 40_000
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
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

// cloneStore links the tables of source into a new directory beside it.
func cloneStore(b *testing.B, source string) string {
	target := source + "-run"
	require.NoError(b, os.RemoveAll(target))
	require.NoError(b, os.Mkdir(target, 0o700))
	b.Cleanup(func() { require.NoError(b, os.RemoveAll(target)) })
	entries, err := os.ReadDir(source)
	require.NoError(b, err)
	for _, entry := range entries {
		from, to := filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())
		if strings.HasSuffix(from, tableFileSuffix) {
			require.NoError(b, os.Link(from, to))
		} else if !entry.IsDir() {
			require.NoError(b, vfs.Copy(vfs.Default, from, to))
		}
	}
	return target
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
				result := e.Read(request)
				if part[index] = time.Since(start); result.Error != nil {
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
	checkpointBytes, compactionBytes := getMetric(b, "checkpoint_bytes_total"), getMetric(b, "compaction_bytes_total")
	w := newWorkload(e.GetApplied())
	for range *scaleCheckpoints {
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
			fs, directory := &countingFS{FS: vfs.Default}, *scaleDirectory
			if directory == "" {
				directory = b.TempDir()
			}
			options := Options{
				Dir: filepath.Join(
					directory,
					fmt.Sprintf("%s-%d", size, *scaleDivisor),
				),
				FS:                 fs,
				CheckpointInterval: time.Hour,
				MemoryBytes:        modelMemoryBytes / *scaleDivisor,
				tableBytes:         uint64(defaultTableBytes / *scaleDivisor),
				isUnpaced:          true,
			}
			playerCount := int(0.85 * gigabytes * 1e9 / storedBytesPerPlayer)
			if _, err := os.Stat(options.Dir); err != nil {
				generateStore(b, options, playerCount)
			}
			options.Dir = cloneStore(b, options.Dir)
			measureStore(b, options, fs, playerCount)
		})
	}
}

func measureStore(b *testing.B, options Options, fs *countingFS, playerCount int) {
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
		b.ReportMetric(float64(latencies[coldReadCount*99/100].Microseconds()), name+"p99-µs")
		b.ReportMetric(float64(fs.openCount.Load()-openCount)/coldReadCount, name+"opens")
		b.ReportMetric(float64(fs.readCount.Load()-readCount)/coldReadCount, name+"reads")
		b.ReportMetric(float64(fs.readBytes.Load()-readBytes)/coldReadCount/1e3, name+"kB")
	}
	// Without cgo, the heap includes the block cache.
	b.ReportMetric(float64(getUsedBytes(e)-e.cache.GetUsedBytes())/(1<<20), "heap-MiB")
	if *scaleCheckpoints > 0 {
		b.ReportMetric(measureWriteAmplification(b, e, playerCount), "write-amplification")
	}
	b.ReportMetric(0, "ns/op")
}
