package feed

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestStreamsBehindANewSourceShareTheirBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards, log := newExtents("key/b", "key/d"), drawLog(200, 5)
		source := newSplittingFeed(t, shards)
		source.limits.RoundBytes = 64 << 20
		// readAll reads the log from position on a stream for each shard, and returns the number of rounds that were made.
		readAll := func(position uint64) int64 {
			var streams errgroup.Group
			chunks := make([][]*pb.Chunk, len(shards))
			for index := range shards {
				streams.Go(func() error {
					for next := position; next < uint64(len(log.batches)); {
						chunk, err := source.splitter.awaitChunk(t.Context(), log, next, shards[index:index+1])
						if err != nil {
							return err
						}
						chunks[index], next = append(chunks[index], chunk), next+uint64(len(chunk.Entries))
					}
					return nil
				})
			}
			require.NoError(t, streams.Wait())
			for index := range shards {
				next := position
				for _, chunk := range chunks[index] {
					require.Equal(t, next, chunk.Start)
					log.requireChanges(t, chunk, shards[index:index+1])
					next += uint64(len(chunk.Entries))
				}
			}
			return log.batchReadCount.Swap(0)
		}
		require.EqualValues(t, 1, readAll(190))
		require.EqualValues(t, 2, readAll(100), "a round has 64 batches")
		require.EqualValues(t, 0, readAll(120))
		require.EqualValues(t, 1, readAll(90))

		time.Sleep(splitRetention + time.Second)
		require.EqualValues(t, len(shards), readAll(190), "rounds that have expired are not shared again")
	})
}

// The reads of batches are the part of a slow catch-up that needs no busy cluster to show.
func TestKnownIssueStoreWithoutLogCatchesUpSlowly(t *testing.T) {
	const batchCount = 64
	shards, log := newExtents("key/b"), &memoryLog{maxChunkEntries: 1}
	for range batchCount {
		log.addTransaction(txn.Mutation{Kind: txn.MutationPut, Key: []byte("key/a1"), Value: make([]byte, maxBacklogEntryBytes/8)})
	}
	source := newSplittingFeed(t, shards)
	for position := uint64(0); position < batchCount; {
		chunk, err := source.splitter.splitBacklog(t.Context(), log, position, math.MaxUint64, shards)
		require.NoError(t, err)
		require.NotEmpty(t, chunk.Entries)
		position += uint64(len(chunk.Entries))
	}
	var symptom error
	if readCount := log.batchReadCount.Load(); readCount > 1 {
		symptom = fmt.Errorf("the source read %d batches in %d overlapping chunks, expected 1", batchCount, readCount)
	}
	knownissue.ExpectFailure(t, "StoreWithoutLogCatchesUpSlowly", symptom)
}
