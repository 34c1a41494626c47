package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// startMember returns the address of a store of clusterID whose status lists memberAddresses.
func startMember(t *testing.T, clusterID string, memberAddresses ...string) string {
	status := &pb.StoreStatus{ClusterId: clusterID}
	for _, address := range memberAddresses {
		status.Members = append(status.Members, &pb.Member{Address: address})
	}
	return serveStatus(t, status)
}

// serveStatus returns the address of a store that reports status.
func serveStatus(t *testing.T, status *pb.StoreStatus) string {
	endpoint := &wire.Endpoint{Name: "store", Address: "advertised:1"}
	endpoint.SetClusterID(status.ClusterId)
	endpoint.Handle(store.Service, func(conn *wire.Conn) {
		replies := map[wire.Type]wire.Message{
			store.TypeStatus: status, store.TypeHeartbeat: &pb.View{State: &pb.State{}}, store.TypePages: &pb.Dump{Last: true},
		}
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			if frame.RequestID != 0 {
				conn.Reply(frame, replies[frame.Type], nil)
			}
		}
	})
	return serveEndpoint(t, endpoint)
}

// startUnavailableStore returns an address at which every handshake fails.
func startUnavailableStore(t *testing.T) string {
	return serveEndpoint(t, &wire.Endpoint{Name: "store"})
}

func TestClientUsesClusterOfMostAddresses(t *testing.T) {
	down, foreign := startUnavailableStore(t), startMember(t, "other")
	first, second := startMember(t, "own", down), startMember(t, "own", down)
	for name, addresses := range map[string][]string{
		"OneForeign": {foreign, first, second}, "OneForeignAndOneDown": {foreign, down, first},
		"OneOfTwoRemoved": {startUnavailableStore(t), first},
	} {
		t.Run(name, func(t *testing.T) {
			// Each client orders the addresses at random.
			for range 30 {
				client, err := Open(t.Context(), Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: addresses})
				require.NoError(t, err)
				client.Close()
				require.Equal(t, "own", client.GetEndpoint().GetClusterID())
			}
		})
	}
}

func TestClientIgnoresEmptyStoresIfMostMembersAnswer(t *testing.T) {
	addresses := []string{startMember(t, "own", "a:1", "b:1", "c:1"), startMember(t, "own", "a:1", "b:1", "c:1")}
	for range 6 {
		addresses = append(addresses, startMember(t, ""))
	}
	ctx, cancel := context.WithTimeout(t.Context(), timing.CallTimeout)
	defer cancel()
	client, err := Open(ctx, Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: addresses})
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, "own", client.GetEndpoint().GetClusterID())
}

func TestClientUsesLastRunningGateway(t *testing.T) {
	stopped := []string{startUnavailableStore(t), startUnavailableStore(t)}
	running := serveStatus(t, &pb.StoreStatus{ClusterId: "own", GatewayAddresses: stopped})
	ctx, cancel := context.WithTimeout(t.Context(), timing.CallTimeout)
	defer cancel()
	client, err := Open(ctx, Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: append(stopped, running)})
	require.NoError(t, err)
	defer client.Close()
	require.Equal(t, "own", client.GetEndpoint().GetClusterID())
}

func TestClientRefusesClusterOfFewAddresses(t *testing.T) {
	foreign := startMember(t, "other")
	for name, addresses := range map[string][]string{
		"Tie":             {foreign, startMember(t, "own")},
		"OwnClusterEmpty": {startMember(t, "other", "a:1", "b:1", "c:1"), startMember(t, ""), startMember(t, "")},
		"OwnClusterDown":  {foreign, startUnavailableStore(t), startUnavailableStore(t)},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timing.StallTimeout)
			defer cancel()
			_, err := Open(ctx, Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: addresses})
			require.ErrorIs(t, err, txn.ErrUnavailable)
		})
	}
}

func TestAddressOfOtherClusterIsNoFinalError(t *testing.T) {
	client, err := Open(t.Context(),
		Config{Endpoint: &wire.Endpoint{Name: "archiver"}, Addresses: []string{startMember(t, "own")}})
	require.NoError(t, err)
	defer client.Close()
	err = client.receiveDumps(t.Context(), startMember(t, "other"), store.TypePages, nil, nil)
	require.ErrorIs(t, err, txn.ErrUnavailable)
	require.NotErrorIs(t, err, txn.ErrIncompatible)
}

func TestDialStoreRefusesAnotherStoreOfCluster(t *testing.T) {
	address := startMember(t, "own")
	client, err := Open(t.Context(), Config{Endpoint: &wire.Endpoint{Name: "eraser"}, Addresses: []string{address}})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.DialStore(t.Context(), address)
	require.ErrorContains(t, err, "advertised:1")
}
