package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// dialLateStore returns a link to a store process that answers every request after getLatency().
func dialLateStore(getLatency func() time.Duration, address, service string) *wire.Conn {
	nodeEnd, storeEnd := net.Pipe()
	go func() {
		conn := wire.Adopt(storeEnd, service, "node")
		defer conn.Close()
		for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
			if frame.Type == store.TypeUpdate {
				conn.Reply(frame, &pb.UpdateResult{}, nil)
			} else if frame.RequestID != 0 {
				time.AfterFunc(getLatency(), func() { conn.Reply(frame, &pb.View{State: &pb.State{}}, nil) })
			}
		}
	}()
	conn := wire.Adopt(nodeEnd, service, address)
	conn.Peer.ClusterId = "cluster"
	return conn
}

func TestNodeConnectsAndKeepsItsLinkWhileEveryStoreIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The clock stops when this function returns, so the stores must have ended by then.
		defer time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		client, err := Open(ctx, Config{
			Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{"a", "b", "c"},
			dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
				return dialLateStore(func() time.Duration { return 3 * timing.StallTimeout }, address, service), nil
			},
		})
		require.NoError(t, err)
		defer client.Close()
		primary := client.primary.Load()
		for range 10 {
			require.Nil(t, client.RefreshClock(t.Context()))
			require.NoError(t, client.CheckConnected())
		}
		require.Same(t, primary, client.primary.Load())
	})
}

func TestIdleSequencerSoonLeavesPausedStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		var paused atomic.Value
		client, err := Open(t.Context(), Config{
			Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{"a", "b"},
			dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
				return dialLateStore(func() time.Duration {
					if paused.Load() == address {
						return timing.CallTimeout
					}
					return 0
				}, address, service), nil
			},
		})
		require.NoError(t, err)
		defer client.Close()
		_, err = client.OpenLog().Update(t.Context(), &pb.Update{Kind: pb.Update_KIND_CLAIM_STANDBY})
		require.NoError(t, err)
		paused.Store(client.primary.Load().address)
		time.Sleep(timing.CommitHeartbeatInterval + 2*timing.MinResponseTimeout)
		require.NotEqual(t, paused.Load(), client.primary.Load().address)
	})
}

// The store answers pings, which its connection does by itself, but its heartbeats wait for the log.
func TestNodeLeavesRunningStoreOnlyIfItIsLaterThanAnElectionExplains(t *testing.T) {
	for latency, isKept := range map[time.Duration]bool{timing.ResponseTimeout / 2: true, 2 * timing.ResponseTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			var late atomic.Value
			client, err := Open(t.Context(), Config{
				Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{"a", "b"},
				dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
					return dialLateStore(func() time.Duration {
						if late.Load() == address {
							return latency
						}
						return time.Millisecond
					}, address, service), nil
				},
			})
			require.NoError(t, err)
			defer client.Close()
			primary := client.primary.Load()
			late.Store(primary.address)
			require.Nil(t, client.RefreshClock(t.Context()))
			require.Equal(t, isKept, primary == client.primary.Load())
		})
	}
}

func TestNodeDialsOnlyOneStoreAfterItsLinkHasClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		var dialCount atomic.Int32
		client, err := Open(t.Context(), Config{
			Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{"a", "b", "c"},
			dial: func(_ context.Context, address, service string) (*wire.Conn, error) {
				dialCount.Add(1)
				return dialLateStore(func() time.Duration { return time.Millisecond }, address, service), nil
			},
		})
		require.NoError(t, err)
		defer client.Close()
		dialCount.Store(0)
		closed := client.primary.Load()
		closed.Close()
		time.Sleep(timing.ResponseTimeout)
		require.NotEqual(t, closed.address, client.primary.Load().address)
		require.EqualValues(t, 1, dialCount.Load())
	})
}
