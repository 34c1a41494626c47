package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestReadsBeyondTheLimitsOfAConnectionWaitOrAreRefused(t *testing.T) {
	for _, joinsLoop := range []bool{false, true} {
		conn, backend := dialSlowDiskServer(t)
		if joinsLoop {
			conn.Write(wire.Frame{Type: store.TypeRegister}, &pb.Candidate{})
		}
		const acceptedCount = maxAdmittedCost/minReadCost + maxQueuedReads
		for index := range uint64(acceptedCount + 1) {
			conn.Write(wire.Frame{Type: store.TypeRead, RequestID: index + 1},
				&pb.ReadRequest{Keys: [][]byte{[]byte("cold")}, MaxBytes: lane.MaxSmallBytes})
		}
		conn.Flush()
		receiveReply := func() wire.Frame {
			for {
				frame, err := conn.ReceiveWithin(time.Minute)
				if require.NoError(t, err); frame.RequestID != 0 {
					return frame
				}
			}
		}
		refusal := receiveReply()
		require.Equal(t, uint64(acceptedCount+1), refusal.RequestID)
		require.ErrorIs(t, refusal.GetError(), txn.ErrOverloaded)
		close(backend.diskReady)
		answered := map[uint64]bool{}
		for range acceptedCount {
			frame := receiveReply()
			require.NoError(t, frame.GetError())
			answered[frame.RequestID] = true
		}
		require.Len(t, answered, acceptedCount)
	}
}
