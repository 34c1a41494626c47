package feed

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// forwardRetention limits the age of the chunks that a store keeps for the other copies of its shards. A copy that is
// further behind reads from the log.
const forwardRetention = time.Second

// forwarder passes the changes that this store has received from the log on to other copies, without decoding them.
type forwarder struct {
	maxBytes int

	mutex  sync.Mutex
	chunks chunkWindow
	// added, if not nil, is closed by the next call of addChunk.
	added chan struct{}
}

// appendBatchMark appends the element of a forwarded chunk for batch, which is split. It differs between histories.
func appendBatchMark(buffer []byte, batch *pb.Batch) []byte {
	return binary.AppendUvarint(buffer, batch.LastVersion)
}

// addChunk offers chunk, which has batches and was requested for extents.
func (f *forwarder) addChunk(chunk *pb.Chunk, batches []pb.Batch, extents topology.ExtentSet) {
	forwarded := &pb.Chunk{Start: chunk.Start, Entries: make([][]byte, len(batches)), Shards: chunk.Shards}
	marks := make([]byte, 0, len(batches)*binary.MaxVarintLen64)
	for index := range batches {
		if isSplit(&batches[index]) {
			start := len(marks)
			marks = appendBatchMark(marks, &batches[index])
			forwarded.Entries[index] = marks[start:]
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.chunks.trim(forwardRetention, f.maxBytes)
	f.chunks.add(forwarded, extents)
	if f.added != nil {
		close(f.added)
		f.added = nil
	}
}

// awaitChunk returns the batches from position for the holder of extents, once there are any.
func (f *forwarder) awaitChunk(ctx context.Context, position uint64, extents topology.ExtentSet) (*pb.Chunk, error) {
	for {
		f.mutex.Lock()
		retained, end := f.chunks.find(position), f.chunks.getEnd()
		if f.added == nil {
			f.added = make(chan struct{})
		}
		added := f.added
		f.mutex.Unlock()
		if position < end {
			if retained == nil || slices.ContainsFunc(extents, func(extent *clusterpb.Extent) bool {
				return topology.FindExtent(retained.extents, extent) == nil
			}) {
				return nil, txn.ErrUnavailable.Withf("store does not have batch %d of all requested shards", position+1)
			}
			return retained.selectChunk(position, extents), nil
		}
		select {
		case <-added:
		case <-ctx.Done():
			return nil, txn.AsError(ctx.Err())
		}
	}
}

// sendChunks serves request, and returns the error that ends the stream.
func (f *forwarder) sendChunks(conn *wire.Conn, request *clusterpb.StreamRequest) error {
	for position := request.Start; ; {
		chunk, err := f.awaitChunk(conn.Context(), position, request.Extents)
		if err != nil {
			return err
		}
		position += uint64(len(chunk.Entries))
		forwardedBytes.Add(float64(chunk.SizeVT()))
		conn.Send(wire.Frame{Type: wire.TypeReply}, chunk)
		if err := conn.WaitWritable(conn.Context()); err != nil {
			return err
		}
	}
}
