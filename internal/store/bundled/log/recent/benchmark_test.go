package recent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

// BenchmarkColdIndex evicts the CPU's caches before each batch and probe, as the other work of a replica does. It
// reports medians.
func BenchmarkColdIndex(b *testing.B) {
	const writesPerBatch, readsPerProbe, keysPerRead, cacheLineBytes = 1200, 16, 12, 64
	random, index := rand.New(rand.NewPCG(1, 1)), NewIndex(128<<20, partition.Head{})
	evictor, value := make([]byte, 64<<20), make([]byte, 100)
	evictCaches := func() {
		for offset := 0; offset < len(evictor); offset += cacheLineBytes {
			evictor[offset]++
		}
	}
	clear(index.data)
	clear(index.buckets)
	clear(index.slots)
	var head partition.Head
	var addTimes, answerTimes []time.Duration
	for b.Loop() {
		evictCaches()
		head = partition.Head{Sequence: head.Sequence + 1, Version: head.Version + 1}
		changes := &store.Changes{Batch: &pb.Batch{Sequence: head.Sequence, FirstVersion: head.Version, LastVersion: head.Version}}
		for _, key := range newKeys(random, writesPerBatch) {
			changes.Writes = append(changes.Writes, store.Write{Kind: txn.MutationPut, Key: key, Value: value, Version: head.Version})
		}
		var queries [][]byte
		for range readsPerProbe {
			queries = append(queries, (&Query{Keys: newKeys(random, keysPerRead), After: head.Sequence - 1}).Encode())
		}
		start := time.Now()
		index.Add(changes)
		added := time.Now()
		index.Answer(head, queries)
		addTimes, answerTimes = append(addTimes, added.Sub(start)), append(answerTimes, time.Since(added))
	}
	slices.Sort(addTimes)
	slices.Sort(answerTimes)
	b.ReportMetric(float64(addTimes[len(addTimes)/2])/writesPerBatch, "ns/write")
	b.ReportMetric(float64(answerTimes[len(addTimes)/2])/readsPerProbe, "ns/read")
}

// BenchmarkScans times the first scan of a batch of trades, which sorts it, and a further scan over maxScanBatches.
func BenchmarkScans(b *testing.B) {
	const playersPerBatch, writesPerPlayer = 300, 3
	random, index := rand.New(rand.NewPCG(1, 1)), NewIndex(128<<20, partition.Head{})
	newPrefix := func() []byte { return fmt.Appendf(nil, "player/%08d/", random.IntN(1e8)) }
	var head partition.Head
	timeScan := func() time.Duration {
		start := newPrefix()
		queries := [][]byte{(&Query{Scan: &pb.ScanRange{Start: start, End: append(slices.Clip(start), 0xff)}}).Encode()}
		startTime := time.Now()
		index.Answer(head, queries)
		return time.Since(startTime)
	}
	var firstDuration, furtherDuration time.Duration
	for b.Loop() {
		head = partition.Head{Sequence: head.Sequence + 1, Version: head.Version + 1}
		changes := &store.Changes{Batch: &pb.Batch{Sequence: head.Sequence, FirstVersion: head.Version, LastVersion: head.Version}}
		for range playersPerBatch {
			prefix := newPrefix()
			for range writesPerPlayer {
				changes.Writes = append(changes.Writes, store.Write{
					Kind: txn.MutationPut, Key: fmt.Appendf(slices.Clip(prefix), "item/%d", random.IntN(10)),
					Value: make([]byte, 100), Version: head.Version,
				})
			}
		}
		index.Add(changes)
		firstDuration += timeScan()
		furtherDuration += timeScan()
	}
	b.ReportMetric(float64(firstDuration-furtherDuration)/float64(b.N)/(playersPerBatch*writesPerPlayer), "ns/sorted-write")
	b.ReportMetric(float64(furtherDuration)/float64(b.N), "ns/scan")
}

// BenchmarkAddBesideScans times how long a batch of 1,000 trades takes to be added and to answer its first scan, while other
// goroutines look up keys. The index cannot take more transactions per second than that allows.
func BenchmarkAddBesideScans(b *testing.B) {
	const playersPerBatch, writesPerPlayer, readerCount, keysPerProbe = 2000, 3, 2, 400
	random, index := rand.New(rand.NewPCG(1, 1)), NewIndex(512<<20, partition.Head{})
	groups := make([][]store.Write, 512)
	for group := range groups {
		for range playersPerBatch {
			player := random.IntN(1e8)
			for item := range writesPerPlayer {
				key := fmt.Appendf(nil, "player/%08d/item/%d", player, item)
				groups[group] = append(groups[group], store.Write{Kind: txn.MutationPut, Key: key, Value: key})
			}
		}
	}
	var readers sync.WaitGroup
	var isStopped atomic.Bool
	for seed := range uint64(readerCount) {
		readers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 2)); !isStopped.Load(); {
				index.Answer(index.GetHead(), [][]byte{(&Query{Keys: newKeys(random, keysPerProbe)}).Encode()})
			}
		})
	}
	var head partition.Head
	for b.Loop() {
		head = partition.Head{Sequence: head.Sequence + 1, Version: head.Version + 1}
		batch := &pb.Batch{Sequence: head.Sequence, FirstVersion: head.Version, LastVersion: head.Version}
		index.Add(&store.Changes{Batch: batch, Writes: groups[head.Sequence%uint64(len(groups))]})
		scan := &pb.ScanRange{Start: []byte("player/00000001/"), End: []byte("player/00000002/")}
		index.Answer(head, [][]byte{(&Query{Scan: scan, After: head.Sequence - 1}).Encode()})
	}
	isStopped.Store(true)
	readers.Wait()
}
