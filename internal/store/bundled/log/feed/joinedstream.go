package feed

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wire"
)

// A stream to storage has its batches split by shard. With several open queue partitions, and to a store of protocol
// version 5, it has whole batches and their entries of partition 0 instead. Where a chunk lacks entries, the Joiner
// reads them like those of the other partitions.

const (
	// maxJoinedBytes is the size of unreduced entries after which a chunk takes no more.
	maxJoinedBytes = 2 * store.MaxChunkBytes
	// unjoinedBatchCount is the number of batches that are sent without entries after one that had too many. The
	// receiver opens a stream for those, which it should not do for every other batch.
	unjoinedBatchCount = 256
)

// joinedSource produces the chunks for a peer's StorageReader.
type joinedSource struct {
	local  *partition.Replica
	pacer  *pacer
	router entryRouter
	// unjoinedEnd is the position before which batches are sent without entries.
	unjoinedEnd uint64
}

// sendStorageChunks is sendChunks for a StorageReader.
func (f *Feed) sendStorageChunks(conn *wire.Conn, request *clusterpb.StreamRequest, local *partition.Replica) error {
	source := &joinedSource{local: local, pacer: f.newPacer(), router: entryRouter{feed: f, extents: request.Extents}}
	defer f.splitter.addStream()()
	return f.sendChunks(conn, request, local, func(ctx context.Context, position uint64) (*pb.Chunk, error) {
		if layout := f.cluster.GetTopology(); request.AcceptsShards && layout != nil &&
			topology.CountOpenPartitions(layout) == 1 {
			return f.splitter.awaitChunk(ctx, local, position, request.Extents)
		}
		return source.awaitChunk(ctx, position)
	})
}

func (s *joinedSource) awaitChunk(ctx context.Context, position uint64) (*pb.Chunk, error) {
	chunk, err := s.pacer.awaitChunk(ctx, s.local, position)
	if chunk == nil || len(s.router.extents) == 0 || position < s.unjoinedEnd {
		return chunk, err
	}
	batches, err := parseBatches(chunk)
	if err != nil {
		return nil, err
	}
	joined, batchCount := readEntries(ctx, s.local, batches, maxJoinedBytes)
	if batchCount == 0 {
		s.unjoinedEnd = position + unjoinedBatchCount
	} else if chunk.Entries = chunk.Entries[:batchCount]; len(joined.Entries) > 0 {
		chunk.Joined, err = joined, s.router.routeChunk(joined)
	}
	return chunk, err
}
