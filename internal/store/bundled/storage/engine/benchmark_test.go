//go:build unix

package engine

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

var (
	playerCount = flag.Int("players", 1_000_000, "players of the benchmarks, with 10 rows each")
	onlineCount = flag.Int(
		"online",
		0,
		"if set, only this many players are active, and 1% of them change every second",
	)
	offeredRate   = flag.Int("rate", 60_000, "transactions per second of BenchmarkReplica")
	runDuration   = flag.Duration("duration", 35*time.Second, "duration of BenchmarkReplica")
	memoryMiB     = flag.Int64("memory", 4096, "memory budget of the benchmarks in MiB")
	usesInventory = flag.Bool("inventory", false, "scan, insert and delete instead of reading and rewriting keys")
	settleDelay   = flag.Duration(
		"settle",
		time.Second,
		"time between the last delete and the first scan of BenchmarkQueueHead",
	)
)

const (
	itemsPerPlayer = 10
	replicaCount   = 3
)

// workload generates the storage traffic of the trade or inventory workload without allocating.
type workload struct {
	random   *rand.Rand
	start    time.Time
	buffer   []byte
	changes  store.Changes
	request  pb.ReadRequest
	scan     pb.ScanRange
	position Position
}

func newWorkload(position Position) *workload {
	return &workload{
		random:   rand.New(rand.NewPCG(rand.Uint64(), 0)),
		start:    time.Now(),
		position: position,
		changes:  store.Changes{Batch: &pb.Batch{}},
	}
}

// pickPlayer draws a rank with Zipf exponent 0.5 and permutes it.
func (w *workload) pickPlayer() int {
	u := w.random.Float64()
	rank := int(u * u * float64(*playerCount))
	if *onlineCount > 0 {
		rank = int((1 - u*u + time.Since(w.start).Seconds()/100) * float64(*onlineCount))
	}
	return rank * 1_000_003 % *playerCount
}

func (w *workload) cut(start int) []byte { return w.buffer[start:len(w.buffer):len(w.buffer)] }

func (w *workload) makeKey(player, item int) []byte {
	start := len(w.buffer)
	w.buffer = strconv.AppendInt(append(w.buffer, "player"...), int64(1e8+player), 10)
	w.buffer[start+len("player")] = '/'
	w.buffer = append(append(w.buffer, "/item/"...), byte('0'+item))
	return w.cut(start)
}

func (w *workload) addPut(player, item int) {
	key, start := w.makeKey(player, item), len(w.buffer)
	w.buffer = binary.LittleEndian.AppendUint64(w.buffer, w.random.Uint64N(1000))
	for range 6 {
		w.buffer = binary.LittleEndian.AppendUint64(w.buffer, w.random.Uint64())
	}
	w.buffer = append(w.buffer[:start+54], "constant part of each value, which compresses."...)
	w.changes.Writes = append(
		w.changes.Writes,
		store.Write{Kind: txn.MutationPut, Key: key, Value: w.cut(start), Version: w.position.Version},
	)
}

func (w *workload) makeBatch(transactionCount int, addWrites func()) *store.Changes {
	w.buffer, w.changes.Writes, w.changes.Outcomes = w.buffer[:0], w.changes.Writes[:0], w.changes.Outcomes[:0]
	now := time.Now().UnixMicro()
	for range transactionCount {
		w.position.Version++
		addWrites()
		var hash txn.Hash
		binary.LittleEndian.PutUint64(hash[:], w.random.Uint64())
		binary.LittleEndian.PutUint64(hash[8:], w.random.Uint64())
		start := len(w.buffer)
		w.buffer = txn.AppendRecord(
			w.buffer,
			txn.NewID(now-w.random.Int64N(5000)),
			hash,
			txn.StatusCommitted,
			w.position.Version,
			now,
			nil,
		)
		w.changes.Outcomes = append(w.changes.Outcomes, w.cut(start))
	}
	w.position.Sequence++
	w.changes.Batch.Sequence, w.changes.Batch.LastVersion = w.position.Sequence, w.position.Version
	return &w.changes
}

// pickItems visits count distinct items of two players.
func (w *workload) pickItems(count int, visit func(player, item int)) {
	players := [2]int{w.pickPlayer(), w.pickPlayer()}
	for index, offset := 0, w.random.IntN(20); index < count; index++ {
		slot := (offset + index*7) % 20
		visit(players[slot/itemsPerPlayer], slot%itemsPerPlayer)
	}
}

func (w *workload) addTransaction() {
	if !*usesInventory {
		w.pickItems((5+w.random.IntN(16)+1)/2, w.addPut)
		return
	}
	source, target := w.pickPlayer(), w.pickPlayer()
	for range 2 {
		w.changes.Writes = append(
			w.changes.Writes,
			store.Write{Kind: txn.MutationDelete, Key: w.makeKey(source, w.random.IntN(20))},
		)
		w.addPut(target, w.random.IntN(20))
	}
}

func (w *workload) makeRequest() *pb.ReadRequest {
	w.buffer, w.request.Keys = w.buffer[:0], w.request.Keys[:0]
	if *usesInventory {
		player := w.pickPlayer()
		w.scan.Start, w.scan.End, w.scan.Limit = w.makeKey(player, 0), w.makeKey(player, 20), 100
		w.request.Scan = &w.scan
	} else {
		w.pickItems(
			5+w.random.IntN(16),
			func(player, item int) { w.request.Keys = append(w.request.Keys, w.makeKey(player, item)) },
		)
	}
	return &w.request
}

func openLoadedEngine(b *testing.B) (*Engine, Options) {
	options := Options{Dir: b.TempDir(), MemoryBytes: *memoryMiB << 20}
	engine, err := Open(options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	w, row := newWorkload(Position{}), 0
	for row < *playerCount*itemsPerPlayer {
		require.NoError(b, engine.Apply(b.Context(), w.makeBatch(1, func() {
			for end := row + 1000; row < end; row++ {
				w.addPut(row/itemsPerPlayer, row%itemsPerPlayer)
			}
		}), nil))
	}
	b.Logf("loaded %d rows in %s", row, time.Since(w.start))
	return engine, options
}

// BenchmarkApply is log replay: one operation is a transaction, in batches of 100.
func BenchmarkApply(b *testing.B) {
	engine, _ := openLoadedEngine(b)
	w := newWorkload(engine.GetApplied())
	for count := 0; b.Loop(); count++ {
		if count%100 == 0 {
			// Growing the history would measure page faults.
			ageSnapshots(engine, 1000)
			require.NoError(b, engine.Apply(b.Context(), w.makeBatch(100, w.addTransaction), nil))
		}
	}
}

func BenchmarkRead(b *testing.B) {
	engine, _ := openLoadedEngine(b)
	w := newWorkload(Position{})
	for b.Loop() {
		if result := engine.Read(w.makeRequest()); result.Error != nil {
			b.Fatal(result.Error)
		}
	}
}

// BenchmarkCheckpoint writes all rows. Run it with -benchtime 1x.
func BenchmarkCheckpoint(b *testing.B) {
	engine, _ := openLoadedEngine(b)
	startBytes := getMetric(b, "checkpoint_bytes_total")
	startCPU, _ := getResourceUsage()
	b.ResetTimer()
	_, err := engine.Checkpoint(b.Context())
	require.NoError(b, err)
	endCPU, _ := getResourceUsage()
	rowCount := float64(*playerCount * itemsPerPlayer)
	b.ReportMetric(float64(endCPU-startCPU)/rowCount, "cpu-ns/row")
	b.ReportMetric((getMetric(b, "checkpoint_bytes_total")-startBytes)/rowCount, "bytes/row")
}

// BenchmarkDeleteRange deletes all rows, which are in memory. Run it with -benchtime 1x.
func BenchmarkDeleteRange(b *testing.B) {
	engine, _ := openLoadedEngine(b)
	b.ResetTimer()
	require.NoError(
		b,
		engine.Apply(b.Context(), makeNextBatch(engine, store.Write{Kind: txn.MutationDeleteRange}), nil),
	)
}

// BenchmarkGenerate is the part of BenchmarkApply that is not the engine.
func BenchmarkGenerate(b *testing.B) {
	w := newWorkload(Position{})
	for count := 0; b.Loop(); count++ {
		if count%100 == 0 {
			w.makeBatch(100, w.addTransaction)
		}
	}
}

func getResourceUsage() (cpu time.Duration, peakResidentMiB float64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(usage.Maxrss) / 1024
}

// runEveryMillisecond calls step until the end of the run, and returns the call count and the
// durations in microseconds that step reported.
func runEveryMillisecond(step func(record func(start time.Time))) (int, *hdrhistogram.Histogram) {
	histogram, start, count := hdrhistogram.New(1, 60e6, 2), time.Now(), 0
	for ; time.Since(start) < *runDuration; count++ {
		time.Sleep(time.Until(start.Add(time.Duration(count) * time.Millisecond)))
		step(func(start time.Time) { _ = histogram.RecordValue(time.Since(start).Microseconds()) })
	}
	return count, histogram
}

// BenchmarkReplica is the load on one of three replicas: all writes and a third of the reads, with
// checkpoints and compactions. Run it with -benchtime 1x.
func BenchmarkReplica(b *testing.B) {
	const readerCount = 4
	engine, options := openLoadedEngine(b)
	_, err := engine.Checkpoint(b.Context())
	require.NoError(b, err)
	ageSnapshots(engine, 0)
	names := []string{
		"cache_hits_total",
		"cache_misses_total",
		"checkpoint_bytes_total",
		"compaction_bytes_total",
		"checkpoint_seconds",
		"stall_seconds",
		"snapshots_expired_early_total",
	}
	before := map[string]float64{}
	for _, name := range names {
		before[name] = getMetric(b, name)
	}
	startCPU, _ := getResourceUsage()
	var readers sync.WaitGroup
	var readTimes [readerCount]*hdrhistogram.Histogram
	for index := range readerCount {
		readers.Go(func() {
			w := newWorkload(Position{})
			_, readTimes[index] = runEveryMillisecond(func(record func(time.Time)) {
				for range *offeredRate / 1000 / replicaCount / readerCount {
					start := time.Now()
					if result := engine.Read(w.makeRequest()); result.Error != nil {
						b.Error(result.Error)
					}
					record(start)
				}
			})
		})
	}
	w := newWorkload(engine.GetApplied())
	batchCount, applyTimes := runEveryMillisecond(func(record func(time.Time)) {
		changes, start := w.makeBatch(*offeredRate/1000, w.addTransaction), time.Now()
		require.NoError(b, engine.Apply(b.Context(), changes, nil))
		record(start)
	})
	readers.Wait()
	endCPU, peakResidentMiB := getResourceUsage()
	for _, times := range readTimes[1:] {
		readTimes[0].Merge(times)
	}
	transactionCount := float64(batchCount * (*offeredRate / 1000))
	b.ReportMetric(transactionCount/runDuration.Seconds(), "tx/s")
	b.ReportMetric(float64((endCPU-startCPU).Microseconds())/transactionCount, "cpu-µs/tx")
	b.ReportMetric(peakResidentMiB, "peak-resident-MiB")
	for name, times := range map[string]*hdrhistogram.Histogram{"apply": applyTimes, "read": readTimes[0]} {
		b.ReportMetric(float64(times.ValueAtQuantile(50)), name+"-p50-µs")
		b.ReportMetric(float64(times.ValueAtQuantile(99)), name+"-p99-µs")
		b.ReportMetric(float64(times.Max()), name+"-max-µs")
	}
	for _, name := range names {
		b.ReportMetric(getMetric(b, name)-before[name], name)
	}
	require.NoError(b, engine.Close())
	runtime.GC()
	start := time.Now()
	engine, err = Open(options)
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds(), "open-s")
	for getMetric(b, "cache_warming") > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(time.Since(start).Seconds(), "warm-s")
	require.NoError(b, engine.Close())
}

// BenchmarkQueueHead deletes 400 MB of a queue, and compares a scan of its head with a scan from its
// first row. Run it with -benchtime 1x.
func BenchmarkQueueHead(b *testing.B) {
	const rowCount, deletedCount, scanCount = 2_010_000, 2_000_000, 21
	for name, consume := range queueConsumers {
		for _, isCached := range []bool{true, false} {
			b.Run(fmt.Sprintf("%s,cached=%t", name, isCached), func(b *testing.B) {
				e := openEngine(b, Options{FS: vfs.Default, Dir: b.TempDir(), MemoryBytes: 2 << 30})
				fillQueue(b, e, rowCount, 200)
				makeCheckpoint(b, e)
				if !isCached {
					evictAllRows(b, e)
				}
				consume(b, e, deletedCount)
				reportScans := func(state string) {
					var durations [2][]time.Duration
					for index := range 2 * scanCount {
						scan := &pb.ScanRange{
							Start: [][]byte{[]byte(queuePrefix), makeKey(deletedCount)}[index%2],
							Limit: 500,
						}
						start := time.Now()
						require.Len(b, e.Read(&pb.ReadRequest{Scan: scan}).Rows, 500)
						durations[index%2] = append(durations[index%2], time.Since(start))
					}
					b.ReportMetric(float64(durations[0][0].Microseconds()), state+"-first-µs")
					slices.Sort(durations[0])
					slices.Sort(durations[1])
					b.ReportMetric(
						float64(durations[0][scanCount/2])/float64(durations[1][scanCount/2]),
						state+"-ratio",
					)
				}
				time.Sleep(*settleDelay)
				reportScans("running")
				e = reopenEngine(b, e)
				reportScans("restarted")
				start := time.Now()
				for getTableBytes(e) > 10<<20 && time.Since(start) < 20*time.Second {
					time.Sleep(10 * time.Millisecond)
				}
				b.ReportMetric(time.Since(start).Seconds(), "reclaim-s")
				b.ReportMetric(float64(getTableBytes(e))/1e6, "disk-MB")
			})
		}
	}
}

// BenchmarkReplay applies a backlog: one operation is a transaction, in groups of 64 batches of 50.
func BenchmarkReplay(b *testing.B) {
	const groupSize, batchSize = 64, 50
	engine, _ := openLoadedEngine(b)
	position, workloads, group := engine.GetApplied(), make([]*workload, groupSize), make([]*store.Changes, groupSize)
	startCPU, _ := getResourceUsage()
	for count := 0; b.Loop(); count++ {
		if count%(groupSize*batchSize) > 0 {
			continue
		}
		b.StopTimer()
		for index := range group {
			workloads[index] = cmp.Or(workloads[index], newWorkload(position))
			workloads[index].position = position
			group[index] = workloads[index].makeBatch(batchSize, workloads[index].addTransaction)
			position = workloads[index].position
		}
		ageSnapshots(engine, 1000)
		b.StartTimer()
		require.NoError(b, engine.ApplyGroup(b.Context(), group))
	}
	endCPU, _ := getResourceUsage()
	b.ReportMetric(float64((endCPU-startCPU).Nanoseconds())/float64(b.N), "CPU-ns/op")
}
