package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

func TestQueueOfSharedRangesIsLimitedByBytes(t *testing.T) {
	d := &Store{config: &Config{MemoryBytes: 256 << 20}, receivedRanges: make(chan *clusterpb.SharedRanges, maxReceivedFrames)}
	shared := &clusterpb.SharedRanges{Ranges: []*clusterpb.SharedRange{{Rows: []*pb.Row{{Value: make([]byte, 1<<20)}}}}}
	for range maxReceivedFrames {
		d.queueSharedRanges(shared)
	}
	require.Len(t, d.receivedRanges, 4)
}
