package partition

import (
	"context"
	"math"
	"sort"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxChunkReadDuration ends a chunk whose records come from a slow disk, so that its reader does not time out.
const maxChunkReadDuration = 100 * time.Millisecond

func (r *Replica) getIndex(kind clusterpb.StreamRequest_Kind) *recordIndex {
	if kind == clusterpb.StreamRequest_KIND_BATCHES {
		return &r.batches
	}
	return &r.entries
}

// GetStart returns the first position of kind that is not truncated.
func (r *Replica) GetStart(kind clusterpb.StreamRequest_Kind) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getIndex(kind).start
}

// GetEnd returns the position after the last applied element of kind.
func (r *Replica) GetEnd(kind clusterpb.StreamRequest_Kind) uint64 {
	return r.getIndex(kind).published.GetValue()
}

// AwaitChunk is readChunk, but waits up to timing.CommitHeartbeatInterval for the element at position.
func (r *Replica) AwaitChunk(ctx context.Context, kind clusterpb.StreamRequest_Kind, position uint64) (*pb.Chunk, error) {
	return r.AwaitChunkBefore(ctx, kind, position, math.MaxUint64)
}

// AwaitChunkBefore is AwaitChunk, but reads no record that starts at or after end, which must be above position.
func (r *Replica) AwaitChunkBefore(ctx context.Context, kind clusterpb.StreamRequest_Kind, position, end uint64) (*pb.Chunk, error) {
	index := r.getIndex(kind)
	if err := index.published.WaitFor(ctx, position+1, timing.CommitHeartbeatInterval); err != nil {
		if waitlist.IsTimeout(err) {
			return nil, nil
		}
		return nil, err
	}
	if kind == clusterpb.StreamRequest_KIND_BATCHES {
		if err := r.checkBatchesVerified(); err != nil {
			return nil, err
		}
	}
	return r.readChunkBefore(index, position, end)
}

// readRecords returns the records that hold one chunk of index from position and start before end, or none if there are none yet.
func (r *Replica) readRecords(index *recordIndex, position, end uint64) ([]recordRef, []consensus.Entry, error) {
	r.mutex.Lock()
	start, refs, err := index.start, index.findChunk(position), r.checkHistory()
	r.mutex.Unlock()
	if err != nil {
		return nil, nil, err
	}
	if position < start {
		return nil, nil, txn.ErrTruncated.Withf(
			"position %d of partition %d was truncated, the first is %d",
			position,
			r.partition,
			start,
		)
	}
	refs = refs[:sort.Search(len(refs), func(offset int) bool { return refs[offset].start >= end })]
	if len(refs) == 0 {
		return nil, nil, nil
	}
	logIndexes := make([]uint64, 0, 8)
	for _, ref := range refs {
		logIndexes = append(logIndexes, ref.logIndex)
	}
	entries, err := r.Log.ReadLeadingEntries(logIndexes, maxChunkReadDuration)
	if err != nil {
		return nil, nil, err
	}
	return refs[:len(entries)], entries, nil
}

// readChunk returns the elements of index from position, which alias the log, or nil if there are
// none yet.
func (r *Replica) readChunk(index *recordIndex, position uint64) (*pb.Chunk, error) {
	return r.readChunkBefore(index, position, math.MaxUint64)
}

func (r *Replica) readChunkBefore(index *recordIndex, position, end uint64) (*pb.Chunk, error) {
	refs, entries, err := r.readRecords(index, position, end)
	if len(refs) == 0 {
		return nil, err
	}
	builder := r.newChunkBuilder(position, refs[len(refs)-1].end)
	for offset, ref := range refs {
		data, err := r.expandRecord(ref.logIndex, entries[offset].Data)
		if err != nil {
			return nil, err
		}
		builder.addRecord(data, ref.start, ref.time)
	}
	if r.partition != 0 {
		lastRead := entries[len(entries)-1]
		builder.chunk.Committed = &pb.Guard{Index: lastRead.Index, Term: lastRead.Term}
	}
	return builder.chunk, nil
}

// chunkBuilder collects the elements of consecutive records, up to the limits of a chunk.
type chunkBuilder struct {
	chunk     *pb.Chunk
	byteCount int
}

func (r *Replica) newChunkBuilder(position, end uint64) chunkBuilder {
	capacity := min(end-position, store.MaxChunkEntries)
	return chunkBuilder{
		chunk: &pb.Chunk{
			Partition: r.partition,
			Start:     position,
			Entries:   make([][]byte, 0, capacity),
			Times:     make([]int64, 0, capacity),
		},
	}
}

func (b *chunkBuilder) isFull() bool {
	return len(b.chunk.Entries) >= store.MaxChunkEntries || b.byteCount >= store.MaxChunkBytes
}

// addRecord adds the elements of data, whose first has position start, that belong to the chunk.
func (b *chunkBuilder) addRecord(data record, start uint64, clusterTime int64) {
	chunk, elements := b.chunk, data.getElements()
	for next := start; next < start+uint64(data.getCount()) && !b.isFull(); next++ {
		if element := elements.ReadBytes(); next >= chunk.Start {
			chunk.Entries, chunk.Times = append(chunk.Entries, element), append(chunk.Times, clusterTime)
			b.byteCount += len(element)
		}
	}
}
