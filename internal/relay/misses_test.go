package relay

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/wire"
)

// slowDiskBackend has the key "cold" and all outcomes on a disk that answers once diskReady is closed.
type slowDiskBackend struct {
	store.Backend
	diskReady chan struct{}
}

func (slowDiskBackend) Watch(_ context.Context, emit func(*pb.View)) {
	emit(&pb.View{State: &pb.State{ClusterVersion: wire.MaxVersion}})
}
func (slowDiskBackend) MeasureQueues() flow.Delays     { return flow.Delays{} }
func (slowDiskBackend) CheckReady() error              { return nil }
func (slowDiskBackend) Now() int64                     { return 1 }
func (slowDiskBackend) ReadClock() clustertime.Reading { return clustertime.Reading{} }

func (b slowDiskBackend) Read(ctx context.Context, requests []*pb.ReadRequest) (results []*pb.ReadResult) {
	for _, request := range requests {
		result := &pb.ReadResult{}
		if isCold := len(request.Keys) > 0 && string(request.Keys[0]) == "cold"; isCold && request.IsMemoryOnly {
			result = store.NewFailedResult(store.ErrCacheMiss)
		} else if isCold || len(request.OutcomeIds) > 0 {
			select {
			case <-b.diskReady:
			case <-ctx.Done():
			}
		}
		results = append(results, result)
	}
	return results
}

func dialSlowDiskServer(t *testing.T) (*wire.Conn, slowDiskBackend) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint, backend := &wire.Endpoint{}, slowDiskBackend{diskReady: make(chan struct{})}
	server := New(endpoint, backend)
	server.view.Store(&pb.View{State: &pb.State{ClusterVersion: wire.MaxVersion}})
	go server.Run(t.Context())
	go endpoint.Serve(t.Context(), listener)
	conn, err := new(wire.Endpoint).Dial(t.Context(), listener.Addr().String(), store.Service)
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return conn, backend
}

func TestLookupsOfClientsDoNotDelayReads(t *testing.T) {
	conn, _ := dialSlowDiskServer(t)
	const lookupCount = 1000
	for index := range uint64(lookupCount) {
		conn.Write(wire.Frame{Type: store.TypeRead, RequestID: index + 2},
			&pb.ReadRequest{OutcomeIds: [][]byte{make([]byte, 16)}, MaxBytes: lane.MaxSmallBytes})
	}
	conn.Write(wire.Frame{Type: store.TypeRead, RequestID: 1},
		&pb.ReadRequest{Keys: [][]byte{[]byte("warm")}, MaxBytes: lane.MaxSmallBytes})
	conn.Flush()
	frame, err := conn.ReceiveWithin(20 * time.Second)
	require.NoError(t, err)
	require.Equal(t, uint64(1), frame.RequestID)
}

func TestHitsAreAnsweredBeforeTheMissOfTheirGroup(t *testing.T) {
	conn, backend := dialSlowDiskServer(t)
	for index, key := range []string{"cold", "warm", "warm"} {
		conn.Write(wire.Frame{Type: store.TypeRead, RequestID: uint64(index + 1)},
			&pb.ReadRequest{Keys: [][]byte{[]byte(key)}, MaxBytes: lane.MaxSmallBytes})
	}
	conn.Flush()
	receiveReply := func() uint64 {
		frame, err := conn.ReceiveWithin(time.Minute)
		require.NoError(t, err)
		var result pb.ReadResult
		require.NoError(t, conn.Parse(frame, &result))
		require.Nil(t, result.Error)
		return frame.RequestID
	}
	require.ElementsMatch(t, []uint64{2, 3}, []uint64{receiveReply(), receiveReply()})
	close(backend.diskReady)
	require.Equal(t, uint64(1), receiveReply())
}
