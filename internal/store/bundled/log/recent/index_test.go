package recent

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

// addPuts adds a batch of two versions that sets keys to values of valueBytes.
func addPuts(index *Index, valueBytes int, keys ...[]byte) partition.Head {
	last, value := index.GetHead(), make([]byte, valueBytes)
	changes := &store.Changes{
		Batch: &pb.Batch{Sequence: last.Sequence + 1, FirstVersion: last.Version + 1, LastVersion: last.Version + 2},
	}
	for _, key := range keys {
		changes.Writes = append(changes.Writes,
			store.Write{Kind: txn.MutationPut, Key: key, Value: value, Version: last.Version + 2})
	}
	index.Add(changes)
	return index.GetHead()
}

var testKeys = [][]byte{[]byte("a")}

// canComplete reports whether index completes a read of testKeys from a copy at applied.
func canComplete(index *Index, head, applied partition.Head, version *uint64) bool {
	answer, isFound := ParseAnswer(index.Answer(head, [][]byte{Query{Keys: testKeys, Version: version}.Encode()}), 0)
	result := &pb.ReadResult{Sequence: applied.Sequence, Version: applied.Version, Values: store.AppendValue(nil, 0, nil)}
	return isFound && answer.Apply(&pb.ReadRequest{Keys: testKeys}, result, 0)
}

func TestIndexAnswersOnlyWithinItsBatchesAndHistory(t *testing.T) {
	floor := partition.Head{Sequence: 10, Version: 1000}
	index := NewIndex(1<<20, floor)
	first := addPuts(index, 1, testKeys...)
	head := addPuts(index, 1, testKeys...)
	require.True(t, canComplete(index, head, floor, nil))
	require.True(t, canComplete(index, head, floor, &first.Version))

	require.False(t, canComplete(index, head, partition.Head{Sequence: 9, Version: 1000}, nil), "copy below the floor")
	require.False(t, canComplete(index, head, partition.Head{Sequence: 11, Version: 900}, nil), "copy of an old history")
	require.False(t, canComplete(index, head, floor, new(first.Version+1)), "version inside a batch")
	require.False(t, canComplete(index, first, floor, &head.Version), "version after the head")
	require.False(t, canComplete(index, partition.Head{Sequence: 13, Version: 1006}, floor, nil), "head after the index")
	require.False(t, canComplete(index, partition.Head{Sequence: 12, Version: 5000}, floor, nil), "head of a new history")
}

func TestBatchThatDoesNotContinueIndexOrFitBecomesItsFloor(t *testing.T) {
	index := NewIndex(64<<10, partition.Head{})
	before := addPuts(index, 1, testKeys...)
	index.Add(&store.Changes{Batch: &pb.Batch{Sequence: before.Sequence + 1, FirstVersion: 500, LastVersion: 500}})
	require.False(t, canComplete(index, index.GetHead(), before, nil))

	before = index.GetHead()
	large := addPuts(index, 100, newKeys(rand.New(rand.NewPCG(1, 1)), 1000)...)
	head := addPuts(index, 1, testKeys...)
	require.False(t, canComplete(index, head, before, nil))
	require.True(t, canComplete(index, head, large, nil))
}

func TestReplyIsBounded(t *testing.T) {
	index, keys := NewIndex(8<<20, partition.Head{}), newKeys(rand.New(rand.NewPCG(1, 1)), 100)
	head := addPuts(index, maxValueBytes, keys...)
	queries := [][]byte{Query{Keys: keys}.Encode(), Query{Scan: &pb.ScanRange{}}.Encode()}
	for index := range keys {
		queries = append(queries, Query{Keys: keys[index : index+1]}.Encode())
	}
	reply := index.Answer(head, queries)
	require.Empty(t, reply.Answers[0])
	require.Empty(t, reply.Answers[1])
	require.NotEmpty(t, reply.Answers[2])
	require.Less(t, reply.SizeVT(), maxReplyBytes+maxAnswerBytes)
}

func FuzzQueriesAndAnswers(f *testing.F) {
	index := NewIndex(1<<20, partition.Head{})
	head := addPuts(index, 3, testKeys...)
	for _, query := range []Query{{Keys: testKeys}, {Scan: &pb.ScanRange{}}, {After: 1 << 63, Version: new(uint64(2))}} {
		encoded := query.Encode()
		for length := range len(encoded) + 1 {
			f.Add(encoded[:length], index.Answer(head, [][]byte{encoded}).Answers[0][:min(length, 2)])
		}
	}
	f.Fuzz(func(t *testing.T, query, encodedAnswer []byte) {
		reply := index.Answer(head, [][]byte{query})
		require.Len(t, reply.Answers, 1)
		reply.Answers[0] = encodedAnswer
		if answer, isFound := ParseAnswer(reply, 0); isFound {
			answer.Apply(&pb.ReadRequest{Keys: testKeys}, &pb.ReadResult{}, 0)
			answer.Apply(&pb.ReadRequest{Scan: &pb.ScanRange{}}, &pb.ReadResult{}, 1)
		}
	})
}

// newKeys returns keys of random items of a million players.
func newKeys(random *rand.Rand, count int) (keys [][]byte) {
	for range count {
		keys = append(keys, fmt.Appendf(nil, "player/%08d/item/%d", random.IntN(1_000_000), random.IntN(10)))
	}
	return keys
}

// BenchmarkIndex has the batches of 180,000 trades per second, and copies that are 20 ms behind.
func BenchmarkIndex(b *testing.B) {
	const writesPerBatch, lag, keysPerRead = 360 * 13 / 2, 10, 12
	random, index := rand.New(rand.NewPCG(1, 1)), NewIndex(32<<20, partition.Head{})
	keys := newKeys(random, 100*writesPerBatch)
	var head partition.Head
	writes, value := make([]store.Write, writesPerBatch), make([]byte, 100)
	addBatch := func() {
		for position, key := range keys[head.Sequence%100*writesPerBatch:][:writesPerBatch] {
			writes[position] = store.Write{Kind: txn.MutationPut, Key: key, Value: value, Version: head.Version + 1}
		}
		head = partition.Head{Sequence: head.Sequence + 1, Version: head.Version + 1}
		index.Add(&store.Changes{
			Batch: &pb.Batch{Sequence: head.Sequence, FirstVersion: head.Version, LastVersion: head.Version}, Writes: writes,
		})
	}
	b.Run("batch", func(b *testing.B) {
		for b.Loop() {
			addBatch()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/writesPerBatch, "ns/write")
	})
	for name, newQuery := range map[string]func() Query{
		"keys": func() Query { return Query{Keys: newKeys(random, keysPerRead)} },
		"scan": func() Query {
			keyRange := txn.PrefixRange(newKeys(random, 1)[0][:len("player/00000000/")])
			return Query{Scan: &pb.ScanRange{Start: keyRange.Start, End: keyRange.End}}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for range 100 {
				addBatch()
			}
			queries := make([][]byte, 1<<16)
			for position := range queries {
				query := newQuery()
				query.After = head.Sequence - lag
				queries[position] = query.Encode()
			}
			byteCount := 0
			for position := 0; b.Loop(); position = (position + 16) % len(queries) {
				byteCount += index.Answer(head, queries[position:][:16]).SizeVT()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/16, "ns/read")
			b.ReportMetric(float64(len(queries[0])), "query-bytes")
			b.ReportMetric(float64(byteCount)/float64(b.N)/16, "answer-bytes")
		})
	}
}

func TestReadOfActivatedRangeNeedsCopyWithActivation(t *testing.T) {
	for start, expected := range map[string]bool{"a": false, "b": true} {
		index, activation := NewIndex(1<<20, partition.Head{}), partition.Head{Sequence: 1, Version: 1}
		index.Add(&store.Changes{Batch: &pb.Batch{
			Sequence: 1, FirstVersion: 1, LastVersion: 1,
			BulkLoad: &pb.BulkLoad{Phase: pb.BulkLoad_PHASE_ACTIVE, Start: []byte(start), End: []byte("c")},
		}})
		head := addPuts(index, 1)
		require.Equal(t, expected, canComplete(index, head, partition.Head{}, nil), "range from %q", start)
		require.True(t, canComplete(index, head, activation, nil))
	}
}
