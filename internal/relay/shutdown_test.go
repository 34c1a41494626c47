package relay

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestNodesAreMovedInTurnAndServedMeanwhile(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := &wire.Endpoint{}
	server := New(endpoint, slowDiskBackend{})
	server.view.Store(&pb.View{State: &pb.State{ClusterVersion: wire.MaxVersion}})
	go server.Run(t.Context())
	go endpoint.Serve(t.Context(), listener)

	const nodeCount = 10
	notices := make(chan *wire.Conn, nodeCount+1)
	dial := func() *wire.Caller {
		conn, err := new(wire.Endpoint).Dial(t.Context(), listener.Addr().String(), store.Service)
		require.NoError(t, err)
		t.Cleanup(conn.Close)
		return wire.NewCaller(conn, func(frame wire.Frame) {
			if frame.Type == store.TypeGoAway {
				notices <- conn
			}
		})
	}
	sendHeartbeat := func(caller *wire.Caller) (*pb.View, error) {
		view := &pb.View{}
		return view, caller.Call(t.Context(), store.TypeHeartbeat, nil, view)
	}
	var nodes []*wire.Caller
	for range nodeCount {
		node := dial()
		node.Send(wire.Frame{Type: store.TypeRegister}, &pb.Candidate{})
		_, err := sendHeartbeat(node)
		require.NoError(t, err)
		nodes = append(nodes, node)
	}

	start := time.Now()
	server.MoveNodes(t.Context())
	require.GreaterOrEqual(t, time.Since(start), nodeCount*timing.PollInterval)
	for _, node := range nodes {
		_, err := sendHeartbeat(node)
		require.ErrorIs(t, err, txn.ErrUnavailable)
		require.NoError(t, node.Call(t.Context(), store.TypeRead, &pb.ReadRequest{}, &pb.ReadResult{}))
	}
	require.Len(t, notices, nodeCount)
	view, err := sendHeartbeat(dial())
	require.NoError(t, err, "a sequencer must still reach this store")
	require.True(t, view.IsAvoided, "no node may return")
}
