package relay

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// cutOffBackend has no new entries and fails every freshness barrier.
type cutOffBackend struct{ store.Backend }

func (cutOffBackend) MeasureQueues() flow.Delays { return flow.Delays{} }

func (cutOffBackend) Watch(context.Context, func(*pb.View)) {}
func (cutOffBackend) CheckReady() error                     { return txn.ErrUnavailable }

func (cutOffBackend) Read(context.Context, []*pb.ReadRequest) []*pb.ReadResult {
	return []*pb.ReadResult{store.NewFailedResult(txn.ErrUnavailable)}
}

func (cutOffBackend) Drain(ctx context.Context, _ *pb.DrainRequest, _ func(*pb.Chunk) error) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestStreamOfCutOffProcessFallsSilent(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := &wire.Endpoint{}
	go New(endpoint, cutOffBackend{}).Run(t.Context())
	go endpoint.Serve(t.Context(), listener)
	conn, err := new(wire.Endpoint).Dial(t.Context(), listener.Addr().String(), store.Service)
	require.NoError(t, err)
	defer conn.Close()
	conn.Send(wire.Frame{Type: store.TypeDrain, RequestID: 1}, &pb.DrainRequest{})
	const maxKeepalives = 100
	for count := 0; count < maxKeepalives && err == nil; count++ {
		conn.SetReadDeadline(time.Now().Add(5 * timing.HeartbeatInterval))
		_, err = conn.Receive()
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
