package client

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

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
	return serveEndpoint(t, endpoint)
}

// startStore returns the address of a store that answers every request after latency.
func startStore(t *testing.T, latency time.Duration, isAvoided bool) string {
	endpoint := &wire.Endpoint{Name: "store"}
	endpoint.SetClusterID("cluster")
	endpoint.Handle(store.Service, func(conn *wire.Conn) {
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			if frame.RequestID != 0 {
				time.Sleep(latency)
				conn.Reply(frame, &pb.View{State: &pb.State{}, IsAvoided: isAvoided}, nil)
			}
		}
	})
	return serveEndpoint(t, endpoint)
}

func serveEndpoint(t *testing.T, endpoint *wire.Endpoint) string {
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

func TestCongestedStoreIsPreferredToAvoidedStore(t *testing.T) {
	congested := startStore(t, 2*CheckInterval, false)
	client, err := Open(t.Context(), Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{startStore(t, 0, true), congested}})
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, congested, client.home.Load().address)
}

// slowConn sends about 4 MiB/s.
type slowConn struct{ net.Conn }

func (c slowConn) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 16<<10) {
		time.Sleep(3 * time.Millisecond)
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// startSlowStore returns the address of a store of the given protocol version that answers each read
// with replyBytes.
func startSlowStore(t *testing.T, version uint8, replyBytes int) string {
	serve := func(conn *wire.Conn) {
		defer conn.Close()
		conn.Version = version
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			switch {
			case frame.Type == wire.TypeHello:
				conn.Send(wire.Frame{Type: wire.TypeHello}, &pb.Hello{ClusterId: "cluster", MaxVersion: uint32(version)})
			case frame.Type == store.TypeRead:
				reply := wire.Frame{Type: wire.TypeReply, RequestID: frame.RequestID}
				go conn.SendLarge(reply, &pb.ReadResult{Values: make([]byte, replyBytes)})
			case frame.RequestID != 0:
				conn.Reply(frame, &pb.View{State: &pb.State{}}, nil)
			}
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(wire.Adopt(slowConn{conn}, store.Service, "node"))
		}
	}()
	return listener.Addr().String()
}

func TestLargeReplyOnSlowLinkIsNotTakenForFailure(t *testing.T) {
	const replyBytes = 6 << 20
	for version := uint8(wire.MinVersion); version <= wire.MaxVersion; version++ {
		addresses := []string{startSlowStore(t, version, replyBytes), startSlowStore(t, version, replyBytes)}
		client, err := Open(t.Context(), Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: addresses})
		require.NoError(t, err)
		defer client.Close()
		result, err := client.Read(t.Context(), &pb.ReadRequest{})
		require.NoError(t, err, "protocol version %d", version)
		require.Len(t, result.Values, replyBytes)
	}
}

func TestCommitRouteTriesEveryAddress(t *testing.T) {
	addresses := []string{startStore(t, 0, false), startStore(t, 0, false), startStore(t, 0, false)}
	client, err := Open(t.Context(), Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: addresses})
	require.NoError(t, err)
	defer client.Close()
	var tried []string
	for attempt := range addresses {
		// Each attempt belongs to another tenure, and takes a commit timeout.
		tried = append(tried, (&route{client: client, failures: client.commitFailures}).selectAddress())
		client.commitFailures.byAddress.Store(tried[attempt], time.Now().Add(-time.Duration(len(addresses)-attempt)*commitTimeout))
	}
	require.ElementsMatch(t, addresses, tried)
}
