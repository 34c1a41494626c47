package engine

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

var (
	storedPlayerCount = flag.Int("stored-players", 15_000_000, "players of BenchmarkLogin, of whom a 30th is online")
	savesRows         = flag.Bool("save-rows", true, "BenchmarkLogin restarts from saved rows, not only from the cache list")
)

// readPlayer reads all keys of player.
func readPlayer(b *testing.B, e *Engine, w *workload, player int) {
	request := &pb.ReadRequest{}
	w.buffer = w.buffer[:0]
	for item := range itemsPerPlayer {
		request.Keys = append(request.Keys, w.makeKey(player, item))
	}
	if result := e.Read(request); len(result.Values) < 100*itemsPerPlayer {
		b.Fatalf("player %d has %d bytes, error %v", player, len(result.Values), result.Error)
	}
}

// writeOnlinePlayers makes checkpointCount checkpoints, each with four rows of three quarters of players.
func writeOnlinePlayers(b *testing.B, e *Engine, players []int, checkpointCount int) {
	w := newWorkload(e.GetApplied())
	for range checkpointCount {
		w.buffer, w.changes.Writes = nil, nil
		for _, player := range players {
			for offset, item := 0, rand.N(itemsPerPlayer); offset < 4 && item%4 != 3; offset++ {
				w.addPut(player, (item+offset)%itemsPerPlayer)
			}
		}
		applyWrites(b, e, w.changes.Writes...)
		makeCheckpoint(b, e)
		ageSnapshots(e, 0)
		waitForCompactions(b, e)
	}
}

// BenchmarkLogin models one of 12 stores with --memory 4GiB under trade with 60,000,000 players. It measures the reads
// of players who are not online, and a restart until all online players have been read. Run it with -benchtime 1x.
func BenchmarkLogin(b *testing.B) {
	fs := &countingFS{FS: vfs.Default}
	options := Options{
		Dir: b.TempDir(), FS: fs, CheckpointInterval: 30 * time.Second, tableBytes: defaultTableBytes, isUnpaced: true,
		MemoryBytes: int64(*storedPlayerCount) * 170, hasAllImages: *savesRows,
	}
	generateStore(b, options, *storedPlayerCount)
	e, w := openEngine(b, options), newWorkload(Position{})
	online := rand.Perm(*storedPlayerCount)[:*storedPlayerCount/30]
	for _, player := range online {
		readPlayer(b, e, w, player)
	}
	writeOnlinePlayers(b, e, online, 10)
	b.ReportMetric(float64(e.getSublevelCount()), "sublevels")

	// The first rounds fill the block cache.
	measureColdReads(b, e, *storedPlayerCount, itemsPerPlayer)
	measureColdReads(b, e, *storedPlayerCount, itemsPerPlayer)
	evictTables(b, options.Dir)
	runtime.GC()
	startCPU, _ := getResourceUsage()
	readCount := fs.readCount.Load()
	latencies := measureColdReads(b, e, *storedPlayerCount, itemsPerPlayer)
	endCPU, _ := getResourceUsage()
	b.ReportMetric(float64((endCPU-startCPU).Microseconds())/coldReadCount, "login-CPU-µs")
	b.ReportMetric(float64(fs.readCount.Load()-readCount)/coldReadCount, "login-reads")
	b.ReportMetric(float64(latencies[coldReadCount/2].Microseconds()), "login-p50-µs")

	// The engine saves whatever it keeps for a restart within one interval.
	time.Sleep(options.CheckpointInterval + 2*time.Second)
	require.NoError(b, e.Close())
	evictTables(b, options.Dir)
	start := time.Now()
	startCPU, _ = getResourceUsage()
	e = openEngine(b, options)
	require.Eventually(b, func() bool { return !e.IsWarming() }, time.Hour, time.Millisecond)
	b.ReportMetric(time.Since(start).Seconds(), "ready-s")
	missCount := getMetric(b, "cache_misses_total")
	for _, player := range online {
		readPlayer(b, e, w, player)
	}
	endCPU, _ = getResourceUsage()
	b.ReportMetric((getMetric(b, "cache_misses_total")-missCount)*100/float64(len(online)*itemsPerPlayer), "missed-%")
	b.ReportMetric((endCPU - startCPU).Seconds(), "warm-CPU-s")
	b.ReportMetric(0, "ns/op")
}
