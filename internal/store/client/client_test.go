package client

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// startEmptyStore returns the address of a store that joins the cluster "new" just after its first
// handshake, and answers every request with a view.
func startEmptyStore(t *testing.T) string {
	endpoint := &wire.Endpoint{Name: "store"}
	endpoint.Handle(store.Service, func(conn *wire.Conn) {
		endpoint.SetClusterID("new")
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			if frame.RequestID != 0 {
				conn.Reply(frame, &pb.View{State: &pb.State{}}, nil)
			}
		}
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { endpoint.Serve(ctx, listener) })
	t.Cleanup(func() {
		cancel()
		tasks.Wait()
	})
	return listener.Addr().String()
}

func TestClientStartedBeforeInitLearnsClusterID(t *testing.T) {
	endpoint := &wire.Endpoint{Name: "node"}
	client, err := Open(t.Context(), Config{Endpoint: endpoint, Addresses: []string{startEmptyStore(t)}})
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, "new", endpoint.GetClusterID())
}

func TestClientRefusesStoreThatJoinsAnotherClusterAfterHandshake(t *testing.T) {
	endpoint := &wire.Endpoint{Name: "node"}
	endpoint.SetClusterID("old")
	_, err := Open(t.Context(), Config{Endpoint: endpoint, Addresses: []string{startEmptyStore(t)}})
	require.ErrorIs(t, err, txn.ErrIncompatible)
}
