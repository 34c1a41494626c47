package feed

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// growingLog has a new batch whenever one is awaited, and returns one batch per chunk.
type growingLog struct{ end uint64 }

func (l *growingLog) GetEnd(clusterpb.StreamRequest_Kind) uint64 { return l.end }

func (l *growingLog) AwaitChunk(_ context.Context, _ clusterpb.StreamRequest_Kind, position uint64) (*pb.Chunk, error) {
	l.end = max(l.end, position+1)
	return &pb.Chunk{Start: position, Entries: make([][]byte, 1)}, nil
}

func TestPacerDeliversOneChunkPerIntervalAfterBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paced, log, position := New(t.Context(), nil, nil, nil, Limits{}).newPacer(), &growingLog{end: 3}, uint64(0)
		measureDelay := func(batchCount uint64) time.Duration {
			start := time.Now()
			for end := position + batchCount; position < end; position++ {
				_, err := paced.awaitChunk(t.Context(), log, position)
				require.NoError(t, err)
			}
			return time.Since(start)
		}
		require.Zero(t, measureDelay(3), "backlog")
		require.Equal(t, 2*deliveryInterval, measureDelay(2))

		time.Sleep(deliveryInterval)
		require.Zero(t, measureDelay(1), "first batch after an idle interval")
	})
}
