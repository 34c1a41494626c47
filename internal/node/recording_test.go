package node_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/relay"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// recordingBackend has a pending range until isRemoved is closed. It refuses each request for a range, which shows that
// the node has sent one.
type recordingBackend struct {
	refusingBackend
	address   string
	isRemoved chan struct{}
}

func (b *recordingBackend) Watch(ctx context.Context, emit func(*pb.View)) {
	pending := &pb.RecordedRange{Owner: "mailer", ExpireTime: b.Now() + time.Hour.Microseconds(), PendingUpdateCount: 1}
	addresses := []string{b.address}
	emit(&pb.View{LeaderAddresses: addresses, State: &pb.State{
		ClusterVersion: wire.ClusterVersion7, UpdateCount: 1, RecordedRanges: []*pb.RecordedRange{pending},
	}})
	select {
	case <-b.isRemoved:
		emit(&pb.View{LeaderAddresses: addresses, State: &pb.State{ClusterVersion: wire.ClusterVersion7, UpdateCount: 2}})
	case <-ctx.Done():
	}
}

func (*recordingBackend) Update(_ context.Context, update *pb.Update) (*pb.State, error) {
	if update.Kind == pb.Update_KIND_RECORD {
		return nil, txn.ErrInvalidArgument.Withf("request for %s", update.RecordedRange.Owner)
	}
	return nil, txn.ErrUnavailable
}

func TestRecordingIsRequestedWhenItsPendingRangeDisappears(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	backend, endpoint := &recordingBackend{address: listener.Addr().String(), isRemoved: make(chan struct{})}, &wire.Endpoint{}
	endpoint.SetClusterID("cluster")
	server := relay.New(endpoint, backend)
	go endpoint.Serve(t.Context(), listener)
	go server.Run(t.Context())
	n, err := node.Open(t.Context(), node.Config{StoreAddresses: []string{backend.address}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	// A call that starts after the removal has the same result.
	time.AfterFunc(100*time.Millisecond, func() { close(backend.isRemoved) })
	require.ErrorContains(t, n.RecordPreviousValues(t.Context(), "mailer", txn.Range{}, time.Hour), "request for mailer")
}
