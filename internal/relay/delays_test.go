package relay

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

type queuedBackend struct {
	cutOffBackend
	logDelay atomic.Int64
}

func (b *queuedBackend) MeasureQueues() flow.Delays {
	return flow.Delays{flow.Log: time.Duration(b.logDelay.Load())}
}

func (*queuedBackend) GetStatus(context.Context) *pb.StoreStatus { return &pb.StoreStatus{} }

func TestQueueDelaysReachNodesAndStatus(t *testing.T) {
	require.EqualValues(t, 41, store.TypeQueueDelays, "docs/internals/protocol.md")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint, backend := &wire.Endpoint{}, &queuedBackend{}
	go New(endpoint, backend).Run(t.Context())
	go endpoint.Serve(t.Context(), listener)
	conn, err := new(wire.Endpoint).Dial(t.Context(), listener.Addr().String(), store.Service)
	require.NoError(t, err)
	defer conn.Close()
	var reportedDelay atomic.Int64
	caller := wire.NewCaller(conn, func(frame wire.Frame) {
		if delays, err := flow.DecodeReport(frame.Body); frame.Type == store.TypeQueueDelays && err == nil {
			reportedDelay.Store(int64(delays[flow.Log]))
		}
	})
	caller.Send(wire.Frame{Type: store.TypeRegister}, &pb.Candidate{})

	for _, step := range []struct {
		delay    time.Duration
		warnings []string
	}{
		{80 * time.Millisecond, []string{"admission is limited by log: queueing delay is 80ms, target is 40ms"}},
		{0, nil},
	} {
		backend.logDelay.Store(int64(step.delay))
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			status := &pb.StoreStatus{}
			require.NoError(collect, caller.Call(t.Context(), store.TypeStatus, nil, status))
			require.Equal(collect, step.warnings, status.Warnings)
			require.EqualValues(collect, step.delay, reportedDelay.Load())
		}, time.Minute, flow.Interval)
	}
}
