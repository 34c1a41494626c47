package resolver_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// The offsets are those of an entry without an idempotency key.
	entryIDOffset          = 2
	entryReadVersionOffset = 43
	// firstBenchmarkVersion makes every read version a varint of five bytes, so that it can be
	// replaced in place.
	firstBenchmarkVersion = 1 << 29
)

// benchmarkCase feeds one resolver with entries at a simulated rate.
type benchmarkCase struct {
	name string
	draw func(*workload) *txn.Transaction
	// rate is in transactions per simulated second. It sets the size of the conflict window.
	rate    int
	readAge time.Duration
}

type benchmarkRun struct {
	benchmarkCase
	resolver *resolver.Resolver
	entries  []txn.Entry
	// versions[i] is the last version when entry i*batchEntries was next.
	versions     []uint64
	batchEntries int
	entryCount   int
	commitCount  int
	chunk        pb.Chunk
	decodeTime   time.Duration
}

func newBenchmarkRun(c benchmarkCase) *benchmarkRun {
	r := &benchmarkRun{
		benchmarkCase: c, resolver: resolver.New(resolver.DefaultLimits, &pb.State{Version: firstBenchmarkVersion}, 1),
		versions: []uint64{firstBenchmarkVersion}, batchEntries: max(c.rate/1000, 1),
	}
	w := newWorkload(sequencertest.NewRandom(1), 4_000_000)
	// Six seconds of distinct entries, so that none repeats within the window.
	for range 6 * c.rate {
		t := c.draw(w)
		t.ReadVersion = firstBenchmarkVersion
		r.entries = append(r.entries, txn.EncodeEntry(t, 1))
	}
	// A drain delivers entries that are adjacent in memory.
	size := 0
	for _, entry := range r.entries {
		size += len(entry)
	}
	buffer := make([]byte, 0, size)
	for index, entry := range r.entries {
		buffer = append(buffer, entry...)
		r.entries[index] = buffer[len(buffer)-len(entry):]
	}
	return r
}

// runBatch decodes, resolves and folds one batch. The store answers that each key is absent.
func (r *benchmarkRun) runBatch(b *testing.B) {
	elapsed := time.Duration(r.entryCount) * time.Second / time.Duration(r.rate)
	now := resolver.Time{Monotonic: elapsed, Cluster: sequencertest.StartTime + elapsed.Microseconds()}
	batchAge := int(r.readAge.Seconds() * float64(r.rate) / float64(r.batchEntries))
	readVersion, lastVersion := r.versions[max(len(r.versions)-1-batchAge, 0)], r.versions[len(r.versions)-1]
	r.chunk.Entries, r.chunk.Times = r.chunk.Entries[:0], r.chunk.Times[:0]
	for range r.batchEntries {
		entry := r.entries[r.entryCount%len(r.entries)]
		r.entryCount++
		binary.BigEndian.PutUint64(entry[entryIDOffset:], uint64(now.Cluster/1000)<<16|0x7000)
		binary.BigEndian.PutUint64(entry[entryIDOffset+8:], uint64(r.entryCount)|1<<63)
		if r.readAge > 0 {
			binary.PutUvarint(entry[entryReadVersionOffset:], readVersion)
		}
		r.chunk.Entries, r.chunk.Times = append(r.chunk.Entries, entry), append(r.chunk.Times, now.Cluster)
	}
	batch, decodeStart := r.resolver.NewBatch(), time.Now()
	for batch.Len() < r.batchEntries {
		segment := resolver.DecodeSegment(r.chunk.Entries[batch.Len():], r.chunk.Times[batch.Len():])
		for segment.HashPrefixes(r.resolver.GetPrefixRules()); segment.Len() > 0; {
			batch.Add(segment)
		}
	}
	r.decodeTime += time.Since(decodeStart)
	if requests := r.resolver.Prepare(batch); requests != nil {
		r.resolver.CountWaiting(batch)
		readStart := time.Now()
		results := answerAbsent(requests, lastVersion)
		r.decodeTime += time.Since(readStart)
		require.NoError(b, r.resolver.Supply(batch, results))
		require.Empty(b, r.resolver.PlanPrefetch(batch))
	}
	r.resolver.CountWaiting(batch)
	if r.resolver.IsStale(batch) || batch.MalformedCount > 0 {
		b.Fatal("batch is stale or malformed")
	}
	r.versions = append(r.versions, r.resolver.Resolve(now, 1).LastVersion)
	r.commitCount += batch.Counts[txn.StatusCommitted]
	r.resolver.Acknowledge()
}

// BenchmarkResolve measures decode, duplicate check, resolve, fold and verdict encoding on one
// thread, with a full conflict window. serial-tx/s leaves out decoding, which a node does on the
// goroutines of its drains.
func BenchmarkResolve(b *testing.B) {
	const fresh, old = 10 * time.Millisecond, 3 * time.Second
	cases := []benchmarkCase{
		{"trade", (*workload).drawTrade, 180_000, fresh},
		{"trade-old-reads", (*workload).drawTrade, 180_000, old},
		{"hotkey", (*workload).drawHotKey, 60_000, fresh},
		{"inventory", (*workload).drawInventory, 60_000, fresh},
		{"inventory-old-reads", (*workload).drawInventory, 60_000, old},
		{"conditions", (*workload).drawConditions, 180_000, 0},
		{"bulk-load", (*workload).drawBulkLoad, 2000, 0},
	}
	for _, operationCount := range []int{100, 1000, 10_000} {
		draw := func(w *workload) *txn.Transaction { return w.drawLarge(operationCount) }
		cases = append(cases,
			benchmarkCase{fmt.Sprintf("operations-%d", operationCount), draw, 100_000 / operationCount, time.Second})
	}
	for _, c := range cases {
		b.Run(c.name, func(b *testing.B) {
			r := newBenchmarkRun(c)
			defer r.resolver.Close()
			for r.entryCount < len(r.entries) {
				r.runBatch(b)
			}
			warmupCount := r.entryCount
			r.commitCount, r.decodeTime = 0, 0
			for b.Loop() {
				r.runBatch(b)
			}
			count := float64(r.entryCount - warmupCount)
			b.ReportMetric(count/b.Elapsed().Seconds(), "tx/s")
			b.ReportMetric(count/(b.Elapsed()-r.decodeTime).Seconds(), "serial-tx/s")
			b.ReportMetric(100*float64(r.commitCount)/count, "%committed")
			b.ReportMetric(float64(r.resolver.GetWindowBytes()>>20), "window-MiB")
		})
	}
}
