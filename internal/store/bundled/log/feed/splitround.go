package feed

import (
	"runtime"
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
	// pooledFactor is the multiple of the last round that it may keep. Each shard keeps room for its own largest part.
	pooledFactor = 16
)

var shardEncoders = sync.Pool{New: func() any { return new(shardEncoder) }}

// round is consecutive batches whose changes are split by shard.
type round struct {
	batches []pb.Batch
	// encoded has the elements of batches as they are sent.
	encoded [][]byte
	// entries has those of a leading part of batches, in order. The entries of a batch start at its element of offsets.
	entries []txn.Entry
	offsets []int
}

// entrySource returns the entries of a partition from position, or nil if it cannot.
type entrySource func(partition uint32, position uint64) *pb.Chunk

// splitChunk replaces the batches of chunk by those of a leading part without their results, and sets
// chunk.Shards to their changes in the shards of layout that overlap extents. It returns the size of those before
// compression. A batch stays whole if it exceeds maxEntryBytes, or if source lacks one of its entries.
func splitChunk(
	chunk *pb.Chunk, batches []pb.Batch, source entrySource, layout *clusterpb.Topology, extents topology.ExtentSet,
	maxEntryBytes int,
) (byteCount int) {
	r := round{batches: batches, encoded: chunk.Entries}
	batchCount := r.readEntries(source, maxEntryBytes)
	if batchCount == 0 {
		chunk.Entries = chunk.Entries[:1]
		return 0
	}
	shards, isNeeded := make(topology.ExtentSet, len(layout.Shards)), make([]bool, len(layout.Shards))
	for index, shard := range layout.Shards {
		shards[index], isNeeded[index] = shard.Extent, overlapsExtents(shard.Extent, extents)
	}
	shardIndex := topology.NewShardIndex(shards)
	workerCount := max(min(len(r.entries)/minEntriesPerExpander, batchCount, maxExpanders, runtime.GOMAXPROCS(0)), 1)
	encoders, ends := make([]*shardEncoder, workerCount), make([]int, workerCount)
	getStart := func(worker int) int { return batchCount * worker / workerCount }
	runWorkers(workerCount, func(worker int) {
		encoders[worker] = shardEncoders.Get().(*shardEncoder)
		encoders[worker].reset(shards, &shardIndex, isNeeded, chunk.Start+1)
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
		if encoder.getMemoryBytes() <= minPooledBytes+pooledFactor*byteCount {
			shardEncoders.Put(encoder)
		}
	}
	return byteCount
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
	for memoryBytes := 0; start < end && memoryBytes < maxMemoryBytes; start++ {
		batch := &r.batches[start]
		if !canSplit(batch) {
			continue
		}
		// The receivers of a whole batch get the same error, and report it.
		err := encoder.changes.Expand(batch, r.entries[r.offsets[start]:r.offsets[start+1]])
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

// readEntries sets r.entries and r.offsets for the first batchCount batches. The next batch has entries beyond maxBytes,
// or some that source lacks.
func (r *round) readEntries(source entrySource, maxBytes int) (batchCount int) {
	// The fence has checked that each span continues the previous one of its partition.
	var buffered [store.MaxPartitions][][]byte
	byteCount := 0
	for r.offsets = []int{0}; batchCount < len(r.batches); batchCount++ {
		for _, span := range r.batches[batchCount].Spans {
			remaining := &buffered[span.Partition]
			for offset := range uint64(span.Count) {
				if len(*remaining) == 0 && byteCount < maxBytes {
					*remaining = source(span.Partition, span.Start+offset).GetEntries()
				}
				if len(*remaining) == 0 {
					return batchCount
				}
				entry := (*remaining)[0]
				r.entries, *remaining, byteCount = append(r.entries, entry), (*remaining)[1:], byteCount+len(entry)
			}
		}
		r.offsets = append(r.offsets, len(r.entries))
	}
	return batchCount
}
