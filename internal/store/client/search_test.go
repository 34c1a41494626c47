package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// dialScriptedStore returns a link to a store process that passes each request to handle, until that returns false.
func dialScriptedStore(address, service string, handle func(*wire.Conn, wire.Frame) bool) *wire.Conn {
	nodeEnd, storeEnd := net.Pipe()
	go func() {
		conn, isStalled := wire.Adopt(storeEnd, service, "node"), false
		defer conn.Close()
		for frame, err := conn.ReceiveLimited(wire.MaxFrameBytes); err == nil; frame, err = conn.ReceiveLimited(wire.MaxFrameBytes) {
			isStalled = isStalled || (frame.RequestID != 0 && !handle(conn, frame))
		}
	}()
	conn := wire.Adopt(nodeEnd, service, address)
	conn.Peer.ClusterId = "cluster"
	return conn
}

func newClusterEndpoint() *wire.Endpoint {
	endpoint := &wire.Endpoint{Name: "node"}
	endpoint.SetClusterID("cluster")
	return endpoint
}

// The paths to the other stores pass heartbeats, and stall at the first read.
func TestNodeFindsTheOnlyStoreWhoseLinkDoesNotStall(t *testing.T) {
	addresses := []string{"a", "b", "c", "d"}
	for _, healthy := range addresses {
		synctest.Test(t, func(t *testing.T) {
			// The clock stops when this function returns, so the stores must have ended by then.
			defer time.Sleep(time.Minute)
			client := New(Config{
				Endpoint: newClusterEndpoint(), Addresses: addresses,
				dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
					return dialScriptedStore(address, service, func(conn *wire.Conn, frame wire.Frame) bool {
						if frame.Type == store.TypeHeartbeat {
							conn.Reply(frame, &pb.View{State: &pb.State{}, StoreAddresses: addresses}, nil)
						} else if frame.Type != store.TypeRead || address == healthy {
							conn.Reply(frame, nil, nil)
						}
						return frame.Type != store.TypeRead || address == healthy
					}), nil
				},
			})
			client.preference = 1
			require.NoError(t, client.Start(t.Context()))
			defer client.Close()
			for range 100 {
				_, err := client.Read(t.Context(), &pb.ReadRequest{})
				require.NoError(t, err, "the healthy store is %q", healthy)
				time.Sleep(timing.StallTimeout)
			}
		})
	}
}

func TestNodeFollowsTheReplacementOfTheRelaysThatItWasSentTo(t *testing.T) {
	for _, deadRelays := range [][]string{{"dead"}, {"dead", "also dead"}} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			var relays atomic.Pointer[[]string]
			relays.Store(&deadRelays)
			time.AfterFunc(time.Minute, func() { relays.Store(&[]string{"replacement"}) })
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute+timing.CallTimeout)
			defer cancel()
			var dialCount atomic.Int32
			client, err := Open(ctx, Config{
				Endpoint: newClusterEndpoint(), Addresses: []string{"storage"},
				dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
					if dialCount.Add(1); slices.Contains(deadRelays, address) {
						return nil, errors.New("connection refused")
					}
					return dialScriptedStore(address, service, func(conn *wire.Conn, frame wire.Frame) bool {
						conn.Reply(frame, &pb.View{
							State: &pb.State{}, StoreAddresses: *relays.Load(), IsStorageOnly: address == "storage",
						}, nil)
						return true
					}), nil
				},
			})
			require.NoError(t, err)
			defer client.Close()
			require.Equal(t, "replacement", client.primary.Load().address)
			require.Less(t, dialCount.Load(), int32(3*proberCount*time.Minute/timing.MaxRetryDelay))
		})
	}
}

// A store that is cut off from its peers gives them the highest penalty too, so the node's order of the stores stays.
func TestNodeLeavesPreferredStoreOnlyIfThatShedsItsNodes(t *testing.T) {
	addresses := orderAddresses([]string{"a", "b", "c", "d"}, nil, 1)
	for name, test := range map[string]struct {
		penalty      uint32
		avoidedCount int
		expected     string
	}{
		"cut off":                {penalty: health.MaxPenalty, avoidedCount: 3, expected: addresses[3]},
		"all stores are cut off": {penalty: health.MaxPenalty, avoidedCount: 4, expected: addresses[0]},
		"all stores are slow":    {penalty: health.MaxPenalty, expected: addresses[0]},
		"behind the log":         {avoidedCount: 1, expected: addresses[0]},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			var hasFault atomic.Bool
			client := New(Config{
				Endpoint: newClusterEndpoint(), Addresses: addresses,
				dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
					return dialScriptedStore(address, service, func(conn *wire.Conn, frame wire.Frame) bool {
						view := &pb.View{State: &pb.State{}, StoreAddresses: addresses}
						if hasFault.Load() {
							view.IsAvoided = slices.Contains(addresses[:test.avoidedCount], address)
							view.StorePenalties = slices.Repeat([]uint32{test.penalty}, len(addresses))
						}
						conn.Reply(frame, view, nil)
						return true
					}), nil
				},
			})
			client.preference = 1
			require.NoError(t, client.Start(t.Context()))
			defer client.Close()
			require.Equal(t, addresses[0], client.primary.Load().address)
			hasFault.Store(true)
			time.Sleep((rebalanceHeartbeats + 1) * heartbeatInterval)
			primary := client.primary.Load()
			require.Equal(t, test.expected, primary.address, name)
			time.Sleep(time.Minute)
			require.Same(t, primary, client.primary.Load(), name)
		})
	}
}

// A replica of a dedicated log takes nodes only while no other store can, so it has no penalty in the view.
func TestNodeLeavesLogReplicaThatReachesNoStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		logAddresses := []string{"log-1", "log-2", "log-3"}
		var hasFault atomic.Bool
		client := New(Config{
			Endpoint: newClusterEndpoint(), Addresses: logAddresses[:1],
			dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
				if !slices.Contains(logAddresses, address) {
					return nil, errors.New("the store passes no barrier")
				}
				return dialScriptedStore(address, service, func(conn *wire.Conn, frame wire.Frame) bool {
					conn.Reply(frame, &pb.View{
						State: &pb.State{}, StoreAddresses: []string{"storage"}, LogAddresses: logAddresses,
						IsAvoided: hasFault.Load() && address != "log-3",
					}, nil)
					return true
				}), nil
			},
		})
		require.NoError(t, client.Start(t.Context()))
		defer client.Close()
		require.Equal(t, "log-1", client.primary.Load().address)
		hasFault.Store(true)
		time.Sleep((rebalanceHeartbeats + 1) * heartbeatInterval)
		require.Equal(t, "log-3", client.primary.Load().address)
	})
}
