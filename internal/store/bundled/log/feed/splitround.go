package feed

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxRoundEntryBytes is the size of entries after which a round takes no more. A round of a backlog has the lower
	// limit, because its receiver is slower than the stream and so retains many.
	maxRoundEntryBytes   = 6 * store.MaxChunkBytes
	maxBacklogEntryBytes = 2 * store.MaxChunkBytes
	// maxRoundMemoryBytes is the result of store.Changes.GetMemoryBytes after which a round takes no further batch. A
	// batch with more than maxSplitMemoryBytes, or with range deletes of more than maxRangeParts parts, is sent whole.
	maxRoundMemoryBytes = 16 << 20
	maxSplitMemoryBytes = 4 << 20
	maxRangeParts       = 1024
	// minPooledBytes is the memory that an encoder may keep however small the last round was.
	minPooledBytes = 1 << 20
)

var shardEncoders = sync.Pool{New: func() any { return new(shardEncoder) }}

// round is consecutive batches whose changes are split by shard.
type round struct {
	batches []pb.Batch
	// encoded has the elements of batches as they are sent.
	encoded [][]byte
	// entries are those of partition 0.
	entries *pb.Chunk
}

// splitChunk replaces the batches of chunk, which local has, by those of a leading part without their results, and sets
// chunk.Shards to their changes in the shards of layout that overlap extents. It returns the size of those before
// compression. A batch stays whole if it exceeds maxEntryBytes or has entries of another partition.
func splitChunk(
	ctx context.Context, local batchLog, chunk *pb.Chunk, layout *clusterpb.Topology, extents topology.ExtentSet,
	maxEntryBytes int,
) (byteCount int, err error) {
	r := round{encoded: chunk.Entries}
	if r.batches, err = parseBatches(chunk); err != nil {
		return 0, err
	}
	var batchCount int
	if r.entries, batchCount = readEntries(ctx, local, r.batches, maxEntryBytes); batchCount == 0 {
		chunk.Entries = chunk.Entries[:1]
		return 0, nil
	}
	shards, isNeeded := make(topology.ExtentSet, len(layout.Shards)), make([]bool, len(layout.Shards))
	for index, shard := range layout.Shards {
		shards[index], isNeeded[index] = shard.Extent, overlapsExtents(shard.Extent, extents)
	}
	workerCount := max(min(len(r.entries.Entries)/minEntriesPerExpander, batchCount, maxExpanders, runtime.GOMAXPROCS(0)), 1)
	encoders, ends := make([]*shardEncoder, workerCount), make([]int, workerCount)
	getStart := func(worker int) int { return batchCount * worker / workerCount }
	runWorkers(workerCount, func(worker int) {
		encoders[worker] = shardEncoders.Get().(*shardEncoder)
		encoders[worker].reset(shards, isNeeded, chunk.Start+1)
		ends[worker] = r.splitBatches(encoders[worker], getStart(worker), getStart(worker+1), maxRoundMemoryBytes/workerCount)
	})
	usedCount := 1
	for usedCount < workerCount && ends[usedCount-1] == getStart(usedCount) {
		usedCount++
	}
	changes := make([]*pb.ShardChanges, len(shards))
	runWorkers(workerCount, func(worker int) {
		for index := worker; index < len(shards); index += workerCount {
			changes[index] = joinItems(encoders[:usedCount], index)
		}
	})
	for index, element := range changes {
		if element != nil {
			chunk.Shards, byteCount = append(chunk.Shards, element), byteCount+len(encoders[0].items[index])
		}
	}
	chunk.Entries = chunk.Entries[:ends[usedCount-1]]
	for _, encoder := range encoders {
		// The memory for a burst would otherwise stay in use.
		if encoder.getMemoryBytes() <= minPooledBytes+4*byteCount {
			shardEncoders.Put(encoder)
		}
	}
	return byteCount, nil
}

// runWorkers calls work with each index below workerCount, in parallel.
func runWorkers(workerCount int, work func(worker int)) {
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { work(worker) })
	}
	work(0)
	workers.Wait()
}

// splitBatches adds the batches with indexes in [start, end) to encoder, until their changes take maxMemoryBytes. It
// returns the index of the first that it has not processed.
func (r *round) splitBatches(encoder *shardEncoder, start, end, maxMemoryBytes int) int {
	var entries []txn.Entry
	for memoryBytes := 0; start < end && memoryBytes < maxMemoryBytes; start++ {
		batch := &r.batches[start]
		if !canSplit(batch) {
			continue
		}
		entries = entries[:0]
		for _, span := range batch.Spans {
			for _, entry := range r.entries.Entries[span.Start-r.entries.Start:][:span.Count] {
				entries = append(entries, entry)
			}
		}
		// The receivers of a whole batch get the same error, and report it.
		err := encoder.changes.Expand(batch, entries)
		batchBytes := encoder.changes.GetMemoryBytes()
		if memoryBytes += batchBytes; err != nil || batchBytes > maxSplitMemoryBytes ||
			encoder.countRangeParts() > maxRangeParts {
			encoder.changes = store.Changes{}
			continue
		}
		encoder.addChanges()
		markSplit(batch)
		r.encoded[start] = codec.AppendMessage(nil, batch)
	}
	return start
}

func (e *shardEncoder) getMemoryBytes() (byteCount int) {
	for _, items := range e.items[:cap(e.items)] {
		byteCount += cap(items)
	}
	return byteCount + cap(e.changes.Writes)*writeMemoryBytes
}

// readEntries returns the entries of partition 0 of the first batchCount elements of batches. The next batch has
// entries beyond maxBytes, or some that local cannot read.
func readEntries(
	ctx context.Context, local batchLog, batches []pb.Batch, maxBytes int,
) (joined *pb.Chunk, batchCount int) {
	joined = &pb.Chunk{}
	var buffered [][]byte
	byteCount := 0
	for ; batchCount < len(batches); batchCount++ {
		spans := batches[batchCount].Spans
		index := slices.IndexFunc(spans, func(span *pb.Span) bool { return span.Partition == 0 })
		if index < 0 {
			continue
		}
		// The fence has checked that each span continues the previous one.
		if buffered == nil {
			joined.Start = spans[index].Start
		}
		entryCount := len(joined.Entries) + int(spans[index].Count)
		for len(buffered) < entryCount {
			if byteCount >= maxBytes {
				return joined, batchCount
			}
			next, _ := local.AwaitChunk(ctx, clusterpb.StreamRequest_KIND_ENTRIES, joined.Start+uint64(len(buffered)))
			if next == nil {
				return joined, batchCount
			}
			buffered, byteCount = append(buffered, next.Entries...), byteCount+countBytes(next)
		}
		joined.Entries = buffered[:entryCount]
	}
	return joined, batchCount
}
