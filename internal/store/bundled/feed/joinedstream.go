package feed

import (
	"context"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// The stream of batches to storage also has their entries of partition 0, so a store needs one stream per log. Where a
// chunk lacks them, the Joiner reads them like those of the other partitions.

const (
	// maxJoinedBytes is the size of unreduced entries after which a chunk takes no more.
	maxJoinedBytes = 2 * store.MaxChunkBytes
	// unjoinedBatchCount is the number of batches that are sent without entries after one that had too many. The
	// receiver opens a stream for those, which it should not do for every other batch.
	unjoinedBatchCount = 256
)

// Delivery is consecutive committed batches.
type Delivery struct {
	Batches []pb.Batch
	// entries is nil, or has their entries of partition 0, reduced for extents.
	entries *pb.Chunk
	extents topology.ExtentSet
}

// StorageReader reads the batches for paced storage. They are up to deliveryInterval late.
type StorageReader struct{ reader *Reader }

// NewStorageReader returns a reader of the batches after afterSequence. The caller closes it.
func (f *Feed) NewStorageReader(afterSequence uint64) *StorageReader {
	reader := f.NewBatchReader(afterSequence)
	reader.request.IsJoined, reader.pacer = true, f.newPacer()
	return &StorageReader{reader: reader}
}

// ReadDelivery is Reader.ReadBatches for the holder of extents.
func (s *StorageReader) ReadDelivery(ctx context.Context, extents topology.ExtentSet) (Delivery, error) {
	r := s.reader
	if !slices.Equal(extents, r.request.Extents) {
		r.Close()
		r.request.Extents = extents
	}
	chunk, err := r.readChunk(ctx)
	if err != nil {
		return Delivery{}, err
	}
	batches, err := parseBatches(chunk)
	return Delivery{Batches: batches, entries: chunk.Joined, extents: extents}, err
}

// Close ends the stream from a peer.
func (s *StorageReader) Close() { s.reader.Close() }

// joinedSource produces the chunks for a peer's StorageReader.
type joinedSource struct {
	local  *partition.Replica
	pacer  *pacer
	router entryRouter
	// unjoinedEnd is the position before which batches are sent without entries.
	unjoinedEnd uint64
}

// serveJoinedStream is ServeStream for a StorageReader. It returns once conn has closed.
func (f *Feed) serveJoinedStream(
	conn *wire.Conn, frame wire.Frame, request *clusterpb.StreamRequest, local *partition.Replica,
) {
	source := &joinedSource{local: local, pacer: f.newPacer(), router: entryRouter{feed: f, extents: request.Extents}}
	var sender sync.WaitGroup
	defer sender.Wait()
	defer conn.Close()
	sender.Go(func() { conn.Reply(frame, nil, f.sendChunks(conn, request, local, source.awaitChunk)) })
	// A store of protocol version 5 sends demands for batches, which are ignored.
	for {
		if _, err := conn.Receive(); err != nil {
			return
		}
	}
}

func (s *joinedSource) awaitChunk(ctx context.Context, position uint64) (*pb.Chunk, error) {
	chunk, err := s.pacer.awaitChunk(ctx, s.local, position)
	if chunk == nil || len(s.router.extents) == 0 || position < s.unjoinedEnd {
		return chunk, err
	}
	joined, batchCount, err := s.readEntries(ctx, chunk.Entries)
	if batchCount == 0 {
		s.unjoinedEnd = position + unjoinedBatchCount
	} else if chunk.Entries = chunk.Entries[:batchCount]; err == nil && len(joined.Entries) > 0 {
		chunk.Joined, err = joined, s.router.routeChunk(joined)
	}
	return chunk, err
}

// readEntries returns the entries of partition 0 of the first batchCount elements of batches. The next batch has more
// entries than fit, or some that the replica cannot read.
func (s *joinedSource) readEntries(
	ctx context.Context, batches [][]byte,
) (joined *pb.Chunk, batchCount int, err error) {
	joined = &pb.Chunk{}
	var buffered [][]byte
	byteCount := 0
	for ; batchCount < len(batches); batchCount++ {
		var batch pb.Batch
		if err := batch.UnmarshalVTUnsafe(batches[batchCount]); err != nil {
			return nil, 0, txn.ErrMalformed.Withf("batch is malformed: %w", err)
		}
		index := slices.IndexFunc(batch.Spans, func(span *pb.Span) bool { return span.Partition == 0 })
		if index < 0 {
			continue
		}
		// The fence has checked that each span continues the previous one.
		if buffered == nil {
			joined.Start = batch.Spans[index].Start
		}
		entryCount := len(joined.Entries) + int(batch.Spans[index].Count)
		for len(buffered) < entryCount {
			if byteCount >= maxJoinedBytes {
				return joined, batchCount, nil
			}
			next, _ := s.local.AwaitChunk(ctx, clusterpb.StreamRequest_KIND_ENTRIES, joined.Start+uint64(len(buffered)))
			if next == nil {
				return joined, batchCount, nil
			}
			buffered, byteCount = append(buffered, next.Entries...), byteCount+countBytes(next)
		}
		joined.Entries = buffered[:entryCount]
	}
	return joined, batchCount, nil
}
