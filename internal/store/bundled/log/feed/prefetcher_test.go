package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	linkChunkEntries = 256
	linkWindowBytes  = 32 << 20
)

var linkEntry = txn.EncodeEntry(&txn.Transaction{
	ID: txn.ID{1}, Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: []byte("key"), Value: make([]byte, 1000)}},
}, 1)

// slowLink is a recordSource whose streams each deliver one chunk per interval. The time of an entry is its position.
type slowLink struct {
	interval                time.Duration
	streamCount, chunkCount atomic.Int64
}

func (*slowLink) getHistory() (uint64, error) { return 0, nil }
func (*slowLink) getWindowBytes() int         { return linkWindowBytes }

func (l *slowLink) readRecords(ctx context.Context, _ uint32, position uint64, emit func(*pb.Chunk)) error {
	l.streamCount.Add(1)
	for {
		select {
		case <-time.After(l.interval):
		case <-ctx.Done():
			return ctx.Err()
		}
		chunk := &pb.Chunk{Start: position}
		for range linkChunkEntries {
			chunk.Entries, chunk.Times = append(chunk.Entries, linkEntry), append(chunk.Times, int64(position))
			position++
		}
		l.chunkCount.Add(1)
		emit(chunk)
	}
}

// consumeEntries reads the positions in [start, end) of partition 1.
func consumeEntries(t *testing.T, p *prefetcher, start, end uint64, consumer consumerKind) {
	for start < end {
		chunk, err := p.awaitEntries(t.Context(), 1, start, consumer)
		if err != nil || chunk.Start != start || chunk.Times[0] != int64(start) || len(chunk.Times) != len(chunk.Entries) {
			t.Errorf("position %d: chunk starts at %d, error is %v", start, chunk.GetStart(), err)
			return
		}
		start += uint64(len(chunk.Entries))
	}
}

func TestJoinerAheadOfDrainWaitsForItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{interval: 10 * time.Millisecond}
		p := newPrefetcher(t.Context(), link)
		var drain sync.WaitGroup
		drain.Go(func() { consumeEntries(t, p, 0, 5*maxAwaitedEntries, consumerDrain) })
		synctest.Wait()
		consumeEntries(t, p, 4*maxAwaitedEntries+1, 5*maxAwaitedEntries, consumerJoin)
		drain.Wait()
		require.EqualValues(t, 1, link.streamCount.Load())
	})
}

func TestDrainOpensNoStreamBehindAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{interval: time.Millisecond}
		p := newPrefetcher(t.Context(), link)
		consumeEntries(t, p, 1000, 2000, consumerJoin)
		_, err := p.awaitEntries(t.Context(), 1, 999, consumerDrain)
		require.ErrorIs(t, err, errBehindWindows)
		consumeEntries(t, p, 1001, 3000, consumerDrain)
		require.EqualValues(t, 1, link.streamCount.Load())
	})
}

func TestAbandonedWindowStopsPrefetching(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{interval: time.Millisecond}
		p := newPrefetcher(t.Context(), link)
		consumeEntries(t, p, 0, 1, consumerJoin)
		consumeEntries(t, p, 2*maxAwaitedEntries, 2*maxAwaitedEntries+1, consumerJoin)
		time.Sleep(time.Second)
		const unlimitedChunks = 4
		require.LessOrEqual(t, (int(link.chunkCount.Load())-unlimitedChunks)*linkChunkEntries*len(linkEntry),
			linkWindowBytes/2+maxTrailingBytes)
	})
}

func TestDistantConsumersKeepTheirWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{interval: time.Millisecond}
		p := newPrefetcher(t.Context(), link)
		var consumers sync.WaitGroup
		// The first window is abandoned, and so the one that is closed for the last.
		consumeEntries(t, p, 0, 1, consumerJoin)
		for index, consumer := range []consumerKind{consumerDrain, consumerJoin, consumerJoin} {
			start := uint64(3-index) * 2 * maxDrainedEntries
			consumers.Go(func() { consumeEntries(t, p, start, start+maxAwaitedEntries, consumer) })
			time.Sleep(2 * link.interval)
		}
		consumers.Wait()
		require.EqualValues(t, 4, link.streamCount.Load())
	})
}

// commitLogHolder is a partition.Source with a replica of partition 0 that is never read.
type commitLogHolder struct{ partition.Source }

func (commitLogHolder) GetReplica(uint32) *partition.Replica { return new(partition.Replica) }

func TestSplitterWaitsLongerForEntriesWithMoreStores(t *testing.T) {
	for _, test := range []struct {
		storeCount      int
		delay           time.Duration
		isSplitExpected bool
	}{{6, 100 * time.Millisecond, true}, {6, time.Second, false}, {200, time.Second, true}, {200, 2 * time.Second, false}} {
		synctest.Test(t, func(t *testing.T) {
			layout, log, endpoint := newLayout(newExtents()), &memoryLog{}, &wire.Endpoint{}
			layout.Processes = make([]*clusterpb.Process, test.storeCount)
			log.addTransaction(txn.Mutation{Kind: txn.MutationPut, Key: []byte("key")})
			var batch pb.Batch
			require.NoError(t, batch.UnmarshalVT(log.batches[0]))
			batch.Spans[0].Partition = 1
			log.batches[0] = codec.AppendMessage(nil, &batch)
			endpoint.SetClusterVersion(wire.ClusterVersion7)
			source := New(t.Context(), endpoint, &fixedCluster{layout: layout}, commitLogHolder{}, Limits{})
			source.prefetcher.source = &slowLink{interval: test.delay}

			var chunk *pb.Chunk
			for chunk == nil {
				start := time.Now()
				var err error
				chunk, err = source.splitter.awaitChunk(t.Context(), log, 0, allExtents)
				require.NoError(t, err)
				require.Less(t, time.Since(start), streamTimeout+topology.GetStreamAllowance(layout), "time of a heartbeat")
			}
			batches, err := parseBatches(chunk)
			require.NoError(t, err)
			require.Equal(t, test.isSplitExpected, isSplit(&batches[0]), "%+v", test)
		})
	}
}
