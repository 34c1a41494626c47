package feed

import (
	"sort"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// retainedChunk is an immutable chunk whose Shards have all changes of its split batches within extents.
type retainedChunk struct {
	chunk     *pb.Chunk
	extents   topology.ExtentSet
	time      time.Time
	byteCount int
	// readCount is the number of streams to which a splitter has given it.
	readCount int
}

func (r *retainedChunk) getEnd() uint64 { return r.chunk.Start + uint64(len(r.chunk.Entries)) }

// selectChunk returns the part from position on for the holder of extents.
func (r *retainedChunk) selectChunk(position uint64, extents topology.ExtentSet) *pb.Chunk {
	return &pb.Chunk{
		Start: position, Entries: r.chunk.Entries[position-r.chunk.Start:], Shards: selectShards(r.chunk.Shards, extents),
		ShouldForward: r.chunk.ShouldForward,
	}
}

// chunkWindow is recent chunks in the order of their ends. It is not safe for concurrent use.
type chunkWindow struct {
	chunks    []*retainedChunk
	byteCount int
}

func (w *chunkWindow) clear() { *w = chunkWindow{} }

// getEnd returns the position after the last chunk, or zero if there is none.
func (w *chunkWindow) getEnd() uint64 {
	if len(w.chunks) == 0 {
		return 0
	}
	return w.chunks[len(w.chunks)-1].getEnd()
}

// add retains chunk, unless it ends at or before the last one.
func (w *chunkWindow) add(chunk *pb.Chunk, extents topology.ExtentSet) {
	retained := &retainedChunk{chunk: chunk, extents: extents, time: time.Now(), byteCount: chunk.SizeVT()}
	if retained.getEnd() > w.getEnd() {
		w.chunks, w.byteCount = append(w.chunks, retained), w.byteCount+retained.byteCount
	}
}

// trim drops the chunks older than maxAge, and all but the last while they exceed maxBytes.
func (w *chunkWindow) trim(maxAge time.Duration, maxBytes int) {
	for len(w.chunks) > 0 && (time.Since(w.chunks[0].time) > maxAge || (w.byteCount > maxBytes && len(w.chunks) > 1)) {
		w.byteCount -= w.chunks[0].byteCount
		w.chunks[0] = nil
		w.chunks = w.chunks[1:]
	}
}

// countReaders returns the highest readCount of the chunks that are younger than maxAge.
func (w *chunkWindow) countReaders(maxAge time.Duration) (readerCount int) {
	for index := len(w.chunks) - 1; index >= 0 && time.Since(w.chunks[index].time) < maxAge; index-- {
		readerCount = max(readerCount, w.chunks[index].readCount)
	}
	return readerCount
}

// find returns the chunk that has position, or nil.
func (w *chunkWindow) find(position uint64) *retainedChunk {
	index := sort.Search(len(w.chunks), func(index int) bool { return w.chunks[index].getEnd() > position })
	if index == len(w.chunks) || w.chunks[index].chunk.Start > position {
		return nil
	}
	return w.chunks[index]
}
