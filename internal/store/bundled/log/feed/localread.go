package feed

import (
	"context"
	"errors"
	"math"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
)

// maxHistoryReads limits the calls of readLocalHistory in progress, and so the threads that a hung disk blocks.
const maxHistoryReads = 64

var errLocalReadTimeout = errors.New("the read of the local log has not returned")

// readLocalHistory reads the next chunk, which local has. It abandons the read after historyTimeout, because a read
// of a file cannot be canceled.
func (r *Reader) readLocalHistory(ctx context.Context, local *partition.Replica) (*pb.Chunk, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, historyTimeout, errLocalReadTimeout)
	defer cancel()
	slots, kind, position, end := r.feed.historyReadSlots, r.request.Kind, r.request.Start, uint64(math.MaxUint64)
	if r.neededEnd > position {
		end = r.neededEnd
	}
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	results := make(chan chunkResult, 1)
	go func() {
		defer func() { <-slots }()
		chunk, err := local.AwaitChunkBefore(ctx, kind, position, end)
		results <- chunkResult{chunk: chunk, err: err}
	}()
	select {
	case result := <-results:
		return result.chunk, result.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
