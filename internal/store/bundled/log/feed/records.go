package feed

import (
	"context"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wire"
)

// canPrefetch reports whether the process should take the entries of partition from its prefetcher.
func (f *Feed) canPrefetch(partition uint32) bool {
	return partition != 0 && f.endpoint.GetClusterVersion() >= wire.ClusterVersion7 && f.replicas.GetReplica(0) != nil
}

// getHistory is GetHistory of the local replica of the commit log.
func (f *Feed) getHistory() (uint64, error) {
	commitLog, err := f.replicas.RequireReplica(0)
	if err != nil {
		return 0, err
	}
	return commitLog.GetHistory()
}

// getWindowBytes returns the limit of the entries of an entryWindow. Up to half of them are not requested yet.
func (f *Feed) getWindowBytes() int {
	if layout := f.cluster.GetTopology(); layout != nil {
		return f.limits.PrefetchBytes / max(topology.CountOpenPartitions(layout)-1, 1)
	}
	return 0
}

// readRecords emits the whole entries of partition from position, with their times, until an error or the end of ctx.
func (f *Feed) readRecords(ctx context.Context, partition uint32, position uint64, emit func(*pb.Chunk)) error {
	// Like a sequencer, the index and the splitter can continue without truncated entries.
	reader := f.newReader(&clusterpb.StreamRequest{
		Kind: clusterpb.StreamRequest_KIND_RECORDS, Partition: partition, Start: position,
	}, policySequencer)
	defer reader.Close()
	for {
		chunk, err := reader.readChunk(ctx)
		if err != nil {
			return err
		}
		emit(chunk)
	}
}

// readSummaries is readChunk for a reader of summaries. A replica of the commit log makes them from the entries that it
// prefetches, so that each entry crosses its link once.
func (r *Reader) readSummaries(ctx context.Context) (*pb.Chunk, error) {
	f, request := r.feed, r.request
	if !f.canPrefetch(request.Partition) || f.replicas.GetReplica(request.Partition) != nil {
		return r.readChunk(ctx)
	}
	chunk, err := f.prefetcher.awaitEntries(ctx, request.Partition, request.Start, consumerDrain)
	if err != nil {
		// The stream of summaries reports the error if it lasts.
		return r.readChunk(ctx)
	}
	r.Close()
	entryCount := min(len(chunk.Entries), store.MaxChunkEntries)
	chunk.Entries, chunk.Times = slices.Clone(chunk.Entries[:entryCount]), chunk.Times[:entryCount]
	request.Start += uint64(entryCount)
	r.missingAt, r.failureCount, r.failedSources = nil, 0, nil
	return chunk, summarizeChunk(request.Kind, chunk)
}
