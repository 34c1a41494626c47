package wire

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

func TestConnIndexListsOpenConnectionsByPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var index connIndex
		var conns []*Conn
		for _, name := range []string{"a", "a", "b"} {
			conn := &Conn{Peer: &pb.Hello{Name: name}}
			conn.ctx, conn.cancel = context.WithCancelCause(t.Context())
			index.add(conn)
			conns = append(conns, conn)
		}
		require.Len(t, index.listConns(""), 3)
		require.Len(t, index.listConns("a"), 2)

		conns[0].cancel(nil)
		conns[2].cancel(nil)
		synctest.Wait()
		require.Len(t, index.byPeer, 1)
		require.Len(t, index.listConns("a"), 1)
		require.Same(t, conns[1], index.listConns("a")[0])
	})
}

func TestLinkMeterIgnoresGapsInBulkTransfers(t *testing.T) {
	getLossRate := func(sent, received segmentCounts, segmentBytes uint64) float64 {
		var meter LinkMeter
		meter.addSegments(socketCounters{}, socketCounters{
			segments: [2]segmentCounts{sent, received}, receivedBytes: uint64(received.total) * segmentBytes,
		})
		return meter.getLossRate()
	}
	clean, lossy := segmentCounts{total: 1000}, segmentCounts{total: 1000, lost: 20}
	require.Equal(t, 0.02, getLossRate(clean, lossy, 100))
	require.Zero(t, getLossRate(clean, lossy, 1448))
	require.Equal(t, 0.02, getLossRate(lossy, clean, 1448), "the sender knows which segments were lost")
}
