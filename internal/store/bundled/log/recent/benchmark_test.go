package recent

import (
	"math/rand/v2"
	"slices"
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
