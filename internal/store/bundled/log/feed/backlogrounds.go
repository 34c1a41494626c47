package feed

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// maxSharedBacklog is the distance, in batches before the end of the shared rounds, within which a backlog is shared.
const maxSharedBacklog = 8 * maxSkippedBatches

// canShareBacklog reports whether the rounds lack position only because they have started after it. They start at the
// first stream that arrives when the stores change their source, and the others are then up to a few rounds behind. It
// requires s.mutex.
func (s *splitter) canShareBacklog(position uint64) bool {
	return position < s.end && s.end-position <= maxSharedBacklog && time.Since(s.startTime) < splitRetention &&
		s.rounds.byteCount <= s.feed.limits.RoundBytes/2
}

// shareBacklog returns the round at position, which is before s.end, and retains it for other streams. It requires
// s.mutex, and unlocks it.
func (s *splitter) shareBacklog(position uint64, extents topology.ExtentSet) (*pb.Chunk, error) {
	local, history, end := s.local, s.history, s.rounds.findNextStart(position, s.end)
	s.pendingBacklog = make(chan struct{})
	defer close(s.pendingBacklog)
	s.mutex.Unlock()
	// The end of this stream must not leave a round of whole batches to the others.
	chunk, err := s.splitBacklog(s.feed.ctx, local, position, end, allExtents)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingBacklog = nil; chunk == nil || err != nil {
		return nil, err
	}
	retained := &retainedChunk{chunk: chunk, extents: allExtents, time: time.Now(), byteCount: chunk.SizeVT()}
	if local == s.local && history == s.history && s.rounds.find(position) == nil &&
		retained.getEnd() <= s.rounds.findNextStart(position, s.end) {
		s.rounds.insert(retained)
	}
	return retained.selectChunk(position, extents), nil
}

// findNextIndex returns the index of the first chunk that starts after position.
func (w *chunkWindow) findNextIndex(position uint64) int {
	return sort.Search(len(w.chunks), func(index int) bool { return w.chunks[index].chunk.Start > position })
}

// findNextStart returns the start of the first chunk after position, or end if there is none.
func (w *chunkWindow) findNextStart(position, end uint64) uint64 {
	if index := w.findNextIndex(position); index < len(w.chunks) {
		return w.chunks[index].chunk.Start
	}
	return end
}

// insert adds retained, which overlaps no other chunk.
func (w *chunkWindow) insert(retained *retainedChunk) {
	w.chunks = slices.Insert(w.chunks, w.findNextIndex(retained.chunk.Start), retained)
	w.byteCount += retained.byteCount
}

// splitBacklog returns a round from position up to at most end, outside the order of the shared ones. Batches with entries
// of other partitions stay whole, so that those partitions' replicas reduce the entries, and this one does not receive
// them again.
func (s *splitter) splitBacklog(
	ctx context.Context, local historyLog, position, end uint64, extents topology.ExtentSet,
) (*pb.Chunk, error) {
	chunk, err := local.AwaitChunk(ctx, clusterpb.StreamRequest_KIND_BATCHES, position)
	if chunk == nil {
		return nil, err
	}
	backlogRounds.Inc()
	chunk.Entries = chunk.Entries[:min(uint64(len(chunk.Entries)), end-position)]
	batches, err := parseBatches(chunk)
	if err == nil && !hasOtherPartitions(batches) {
		splitChunk(chunk, batches, newLocalSource(ctx, local), s.feed.cluster.GetTopology(), extents, maxBacklogEntryBytes)
	}
	return chunk, err
}
