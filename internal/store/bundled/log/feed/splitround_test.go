package feed

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// memoryLog is a historyLog whose batches are added before it is read.
type memoryLog struct {
	batches, entries [][]byte
	version, history uint64
	batchReadCount   atomic.Int64
	// maxChunkEntries, unless zero, is the number of queue entries in a chunk.
	maxChunkEntries uint64
}

// addBatch appends batch, whose first version is 1, and its entries.
func (l *memoryLog) addBatch(batch *pb.Batch, entries [][]byte) {
	batch.Sequence, batch.FirstVersion, batch.LastVersion = uint64(len(l.batches))+1, l.version+1, l.version+batch.LastVersion
	batch.Spans = []*pb.Span{{Start: uint64(len(l.entries)), Count: uint32(len(entries))}}
	l.batches, l.entries, l.version = append(l.batches, codec.AppendMessage(nil, batch)), append(l.entries, entries...), batch.LastVersion
}

func (l *memoryLog) addTransaction(mutations ...txn.Mutation) {
	entry := txn.EncodeEntry(&txn.Transaction{ID: txn.ID{byte(len(l.batches))}, Mutations: mutations}, 1)
	l.addBatch(&pb.Batch{LastVersion: 1, Time: 1, Results: store.AppendResult(nil, txn.StatusCommitted, nil)}, [][]byte{entry})
}

func drawLog(batchCount, entryCount int) *memoryLog {
	log, random := &memoryLog{}, rand.New(rand.NewPCG(1, 2))
	for range batchCount {
		log.addBatch(drawBatch(random, entryCount))
	}
	return log
}

func (l *memoryLog) GetHistory() (uint64, error)                { return l.history, nil }
func (l *memoryLog) GetEnd(clusterpb.StreamRequest_Kind) uint64 { return uint64(len(l.batches)) }

func (l *memoryLog) AwaitChunk(_ context.Context, kind clusterpb.StreamRequest_Kind, position uint64) (*pb.Chunk, error) {
	elements, maxCount := l.entries, cmp.Or(l.maxChunkEntries, 64)
	if kind == clusterpb.StreamRequest_KIND_BATCHES {
		elements, maxCount = l.batches, 64
		l.batchReadCount.Add(1)
	}
	if position >= uint64(len(elements)) {
		return nil, nil
	}
	return &pb.Chunk{Start: position, Entries: slices.Clone(elements[position:min(position+maxCount, uint64(len(elements)))])}, nil
}

// requireChanges checks that chunk has the changes within extents of each of its batches, which are split.
func (l *memoryLog) requireChanges(t *testing.T, chunk *pb.Chunk, extents topology.ExtentSet) {
	batches, err := parseBatches(chunk)
	require.NoError(t, err)
	decoders, err := newShardDecoders(chunk, extents)
	require.NoError(t, err)
	for index := range batches {
		var original pb.Batch
		require.NoError(t, original.UnmarshalVT(l.batches[chunk.Start+uint64(index)]))
		expected := expandWithin(t, &original, l.entries[original.Spans[0].Start:][:original.Spans[0].Count], extents)
		actual := &store.Changes{Batch: &batches[index]}
		require.True(t, isSplit(actual.Batch))
		require.NoError(t, appendChanges(decoders, actual))
		require.Equal(t, describeEffect(expected), describeEffect(actual), "batch %d", original.Sequence)
		require.ElementsMatch(t, expected.Outcomes, actual.Outcomes)
	}
}

// describeEffect returns the last write of changes to each key that drawBatch can draw.
func describeEffect(changes *store.Changes) map[string]string {
	effect := map[string]string{}
	for _, write := range changes.Writes {
		if write.Kind != txn.MutationDeleteRange {
			effect[string(write.Key)] = fmt.Sprint(write.Kind, write.Version, write.ExpireTime, string(write.Value))
			continue
		}
		for _, key := range drawableKeys {
			if (txn.Range{Start: write.Key, End: write.Value}).Contains(key) {
				effect[string(key)] = "deleted"
			}
		}
	}
	return effect
}

var drawableKeys = func() (keys [][]byte) {
	for index := range 800 {
		keys = append(keys, fmt.Appendf(nil, "key/%c%d", 'a'+index/100, index%100))
	}
	return keys
}()

func newSplittingFeed(t *testing.T, shards topology.ExtentSet) *Feed {
	return New(t.Context(), &wire.Endpoint{}, &fixedCluster{layout: newLayout(shards)}, nil, Limits{})
}

func TestSplitRoundHasAllChangesWithinExtents(t *testing.T) {
	shards, otherShards := newExtents("key/b", "key/d5", "key/f"), newExtents("key/c3", "key/g")
	// After a merge and a split, the slots of an extent can be in a shard that has none of its keys.
	crossed := topology.ExtentSet{{End: []byte("key/a5"), SlotStart: shards[3].SlotStart, SlotEnd: shards[3].SlotEnd}}
	log := drawLog(24, 50)
	source := newSplittingFeed(t, shards)
	for _, extents := range []topology.ExtentSet{shards[:1], {shards[1], shards[3]}, otherShards[1:2], shards, crossed} {
		for _, position := range []uint64{0, 17} {
			shared, err := source.splitter.awaitChunk(t.Context(), log, position, extents)
			require.NoError(t, err)
			require.Len(t, shared.Entries, 24-int(position))
			log.requireChanges(t, shared, extents)

			private, err := source.splitter.splitBacklog(t.Context(), log, position, 24, extents)
			require.NoError(t, err)
			log.requireChanges(t, private, extents)
		}
	}
}

func TestRoundIsMadeOnceAndOnlyForItsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards, log := newExtents("key/b", "key/d"), drawLog(3, 20)
		source := newSplittingFeed(t, shards)
		for index := range shards {
			chunk, err := source.splitter.awaitChunk(t.Context(), log, 0, shards[index:index+1])
			require.NoError(t, err)
			require.Len(t, chunk.Shards, 1)
		}
		require.EqualValues(t, 1, log.batchReadCount.Load())

		log.batches, log.entries, log.version, log.history = nil, nil, 1000, 1000
		log.addTransaction(txn.Mutation{Kind: txn.MutationDelete, Key: []byte("key/a1")})
		chunk, err := source.splitter.awaitChunk(t.Context(), log, 0, shards)
		require.NoError(t, err)
		require.Len(t, chunk.Entries, 1)
		log.requireChanges(t, chunk, shards)
	})
}

func TestStreamThatIsAheadRestartsTheRoundsOnlyOfAMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const aheadPosition = 2 * maxSkippedBatches
		shards, log := newExtents("key/b"), drawLog(aheadPosition+1, 2)
		for streamCount, expectedEnd := range map[int]uint64{3: 64, 4: aheadPosition + 1} {
			source := newSplittingFeed(t, shards)
			for range streamCount {
				source.splitter.addStream()
			}
			for _, position := range []uint64{0, 0, aheadPosition} {
				chunk, err := source.splitter.awaitChunk(t.Context(), log, position, shards)
				require.NoError(t, err)
				require.Equal(t, position, chunk.Start)
				log.requireChanges(t, chunk, shards)
			}
			require.Equal(t, expectedEnd, source.splitter.end, "%d streams", streamCount)
		}
	})
}

func TestRoundOfLargeClusterIsSpreadOverItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 99
		shards, log := newExtents("key/b"), drawLog(1, 2)
		source, start := newSplittingFeed(t, shards), time.Now()
		source.cluster.GetTopology().Processes = make([]*clusterpb.Process, streamCount)
		for range streamCount {
			source.splitter.addStream()
		}
		for index := range streamCount {
			_, err := source.splitter.awaitChunk(t.Context(), log, 0, shards)
			require.NoError(t, err)
			require.Equal(t, time.Duration(index)*300*time.Microsecond, time.Since(start))
		}
	})
}

func TestRoundLimitsTheExpansionOfEntries(t *testing.T) {
	shards, log := newExtents("b", "c", "d"), &memoryLog{}
	newDeletes := func(count int) (mutations []txn.Mutation) {
		for index := range count {
			key := fmt.Appendf(bytes.Repeat([]byte("a"), 800), "%d", index)
			mutations = append(mutations, txn.Mutation{Kind: txn.MutationDelete, Key: key})
		}
		return mutations
	}
	log.addTransaction(newDeletes(5000)...)
	log.addTransaction(slices.Repeat([]txn.Mutation{{Kind: txn.MutationDeleteRange, Key: []byte("a"), End: []byte("z")}}, 300)...)
	for range 8 {
		log.addTransaction(newDeletes(3000)...)
	}
	chunk, err := newSplittingFeed(t, shards).splitter.awaitChunk(t.Context(), log, 0, shards)
	require.NoError(t, err)
	require.Equal(t, log.batches[:2], chunk.Entries[:2], "batches that stay whole")
	require.Less(t, len(chunk.Entries), len(log.batches))
	chunk.Start, chunk.Entries = 2, chunk.Entries[2:]
	require.NotEmpty(t, chunk.Entries)
	log.requireChanges(t, chunk, shards)
}

func TestTruncatedShardChangesAreMalformed(t *testing.T) {
	items := []byte{tagBatch, 0, byte(txn.MutationPut), 0, 1, 'k', 5, 'v'}
	decoder, err := newShardDecoder(&pb.ShardChanges{FirstSequence: 1, Items: items}, allExtents)
	require.NoError(t, err)
	require.ErrorIs(t, decoder.appendChanges(&store.Changes{Batch: &pb.Batch{Sequence: 1}}), txn.ErrMalformed)
}

func TestForwardingStartsAtTheRateAndEndsBelowHalf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter rateMeter
		for _, step := range []struct {
			byteCount int
			expected  bool
		}{{999, false}, {1000, true}, {500, true}, {499, true}, {0, false}} {
			require.Equal(t, step.expected, meter.addBytes(step.byteCount, 1000), "after %d bytes", step.byteCount)
			time.Sleep(rateWindow)
		}
	})
}

func TestForwarderRefusesWhatItLacks(t *testing.T) {
	shards, log := newExtents("key/b", "key/d"), drawLog(4, 20)
	source := newSplittingFeed(t, shards)
	chunk, err := source.splitter.awaitChunk(t.Context(), log, 1, shards[:2])
	require.NoError(t, err)
	batches, err := parseBatches(chunk)
	require.NoError(t, err)
	source.forwarder.addChunk(chunk, batches, shards[:2])

	_, err = source.forwarder.awaitChunk(t.Context(), 0, shards[:1])
	require.ErrorIs(t, err, txn.ErrUnavailable, "earlier batch")
	_, err = source.forwarder.awaitChunk(t.Context(), 1, shards[1:])
	require.ErrorIs(t, err, txn.ErrUnavailable, "other shard")

	addForwarded := func(delivery *Delivery) error {
		forwarded, err := source.forwarder.awaitChunk(t.Context(), 1, shards[1:2])
		require.NoError(t, err)
		peer := peerStream{peerSource: peerSource{extents: shards[1:2]}, chunks: make(chan chunkResult, 1)}
		peer.chunks <- chunkResult{chunk: forwarded}
		return peer.addChanges(t.Context(), delivery)
	}
	delivery := &Delivery{Batches: batches[:1], changes: []store.Changes{{Batch: &batches[0]}}}
	require.NoError(t, addForwarded(delivery))
	require.NotEmpty(t, delivery.changes[0].Writes)
	batches[0].LastVersion++
	require.ErrorIs(t, addForwarded(delivery), txn.ErrUnavailable, "other history")
}
