package feed

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
)

// growingLog has a new batch whenever one is awaited, and returns one batch per chunk.
type growingLog struct{ end uint64 }

func (l *growingLog) GetEnd(clusterpb.StreamRequest_Kind) uint64 { return l.end }

func (l *growingLog) AwaitChunk(_ context.Context, _ clusterpb.StreamRequest_Kind, position uint64) (*pb.Chunk, error) {
	l.end = max(l.end, position+1)
	return &pb.Chunk{Start: position, Entries: make([][]byte, 1)}, nil
}

func TestPacerDelaysOnlyBatchesThatNobodyAwaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		demand, log, position := New(t.Context(), nil, nil, nil).NewDemand(), &growingLog{end: 3}, uint64(0)
		measureDelay := func(batchCount uint64) time.Duration {
			start := time.Now()
			for end := position + batchCount; position < end; position++ {
				_, err := demand.pacer.awaitChunk(t.Context(), log, position)
				require.NoError(t, err)
				demand.deliveredSequence.Store(position + 1)
			}
			return time.Since(start)
		}
		require.Zero(t, measureDelay(3), "backlog")
		require.Equal(t, 2*timing.TickInterval, measureDelay(2))

		time.AfterFunc(time.Millisecond, func() { demand.Request(6) })
		require.Equal(t, time.Millisecond, measureDelay(1+demandedBatchCount))
		require.Equal(t, timing.TickInterval-time.Millisecond, measureDelay(1), "end of the demand")

		time.Sleep(timing.TickInterval)
		require.Zero(t, measureDelay(1), "first batch after an idle interval")

		demand.Request(math.MaxUint64)
		require.Zero(t, measureDelay(maxDemandLead+demandedBatchCount))
		require.Positive(t, measureDelay(1), "demand for a distant batch")
	})
}
