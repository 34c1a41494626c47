package feed

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const deliveryInterval = topology.MinRoundInterval

// pacer delivers the batches of a local replica to one consumer.
type pacer struct {
	// origin aligns the intervals of all pacers of a process, so that they share a timer's wake-up.
	origin   time.Time
	interval time.Duration
	// nextTime is the end of the interval of the last chunk, and backlogEnd the end of the batches at that chunk.
	nextTime   time.Time
	backlogEnd uint64
}

func (f *Feed) newPacer() *pacer { return &pacer{origin: f.startTime, interval: deliveryInterval} }

// batchLog is the part of a partition.Replica that a pacer reads.
type batchLog interface {
	AwaitChunk(ctx context.Context, kind clusterpb.StreamRequest_Kind, position uint64) (*pb.Chunk, error)
	GetEnd(kind clusterpb.StreamRequest_Kind) uint64
}

// awaitChunk is local.AwaitChunk for batches, but first waits until the batch at position is due.
func (p *pacer) awaitChunk(ctx context.Context, local batchLog, position uint64) (*pb.Chunk, error) {
	if delay := time.Until(p.nextTime); position >= p.backlogEnd && delay > 0 {
		wakeup.Sleep(ctx, delay)
	}
	chunk, err := local.AwaitChunk(ctx, clusterpb.StreamRequest_KIND_BATCHES, position)
	if chunk != nil {
		p.nextTime = p.origin.Add(time.Since(p.origin).Truncate(p.interval) + p.interval)
		p.backlogEnd = local.GetEnd(clusterpb.StreamRequest_KIND_BATCHES)
	}
	return chunk, err
}
