package client

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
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
	congested := startStore(t, 2*timing.MinResponseTimeout, false)
	client, err := Open(t.Context(),
		Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{startStore(t, 0, true), congested}})
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, congested, client.primary.Load().address)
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
		client.commitFailures.byAddress.Store(tried[attempt],
			time.Now().Add(-time.Duration(len(addresses)-attempt)*timing.AttemptTimeout))
	}
	require.ElementsMatch(t, addresses, tried)
}
