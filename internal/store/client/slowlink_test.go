package client

import (
	"context"
	"fmt"
	"net"
	"slices"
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

const (
	slowReplyBytes = 6 << 20
	stallInterval  = 500 * time.Millisecond
)

// slowStores are store processes that answer each read with slowReplyBytes, on links of 4 MiB/s.
type slowStores struct {
	version uint8
	// heartbeatLatency delays the replies to heartbeats on a connection that has had a read.
	heartbeatLatency time.Duration
	// stallDuration is how long a connection sends nothing after each stallInterval.
	stallDuration time.Duration
	readCount     atomic.Int32
}

type slowConn struct {
	net.Conn
	stallDuration time.Duration
	lastStall     time.Time
}

func (c *slowConn) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 16<<10) {
		if time.Since(c.lastStall) > stallInterval {
			time.Sleep(c.stallDuration)
			c.lastStall = time.Now()
		}
		time.Sleep(time.Duration(len(part)) * time.Second / (4 << 20))
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *slowStores) dial(_ context.Context, address, service string) (*wire.Conn, error) {
	nodeEnd, storeEnd := net.Pipe()
	go s.serve(wire.Adopt(&slowConn{storeEnd, s.stallDuration, time.Now()}, service, "node"))
	conn := wire.Adopt(nodeEnd, service, address)
	conn.Version, conn.Peer.ClusterId = s.version, "cluster"
	return conn, nil
}

func (s *slowStores) serve(conn *wire.Conn) {
	defer conn.Close()
	conn.Version = s.version
	var latency time.Duration
	for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
		switch {
		case frame.Type == store.TypeRead:
			s.readCount.Add(1)
			latency = s.heartbeatLatency
			reply := wire.Frame{Type: wire.TypeReply, RequestID: frame.RequestID}
			go conn.SendLarge(reply, &pb.ReadResult{Values: make([]byte, slowReplyBytes)})
		case frame.RequestID != 0:
			time.AfterFunc(latency, func() { conn.Reply(frame, &pb.View{State: &pb.State{}}, nil) })
		}
	}
}

func TestLargeReplyOnSlowLinkIsNotTakenForFailure(t *testing.T) {
	for version := uint8(wire.MinVersion); version <= wire.MaxVersion; version++ {
		for _, test := range []struct {
			name                            string
			heartbeatLatency, stallDuration time.Duration
		}{
			{name: "steady"},
			{name: "late heartbeats", heartbeatLatency: 10 * timing.MinResponseTimeout},
			{name: "stalls", stallDuration: 5 * timing.MinResponseTimeout},
		} {
			t.Run(fmt.Sprintf("protocol version %d, %s", version, test.name), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					// The clock stops when this function returns, so the stores must have ended by then.
					defer time.Sleep(time.Minute)
					stores := &slowStores{
						version: version, heartbeatLatency: test.heartbeatLatency, stallDuration: test.stallDuration,
					}
					client, err := Open(t.Context(), Config{
						Endpoint: &wire.Endpoint{Name: "node"}, Addresses: []string{"a", "b"}, dial: stores.dial,
					})
					require.NoError(t, err)
					defer client.Close()
					result, err := client.Read(t.Context(), &pb.ReadRequest{})
					require.NoError(t, err)
					require.Len(t, result.Values, slowReplyBytes)
					require.EqualValues(t, 1, stores.readCount.Load())
				})
			})
		}
	}
}

func TestStoreThatStallsWithinLargeReplyIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		paused, healthy := &slowStores{version: wire.MaxVersion, stallDuration: time.Minute},
			&slowStores{version: wire.MaxVersion}
		var dialCount atomic.Int32
		// With a cluster ID, the first connection is the primary link.
		endpoint := &wire.Endpoint{Name: "node"}
		endpoint.SetClusterID("cluster")
		client, err := Open(t.Context(), Config{
			Endpoint: endpoint, Addresses: []string{"a", "b"},
			dial: func(ctx context.Context, address, service string) (*wire.Conn, error) {
				if dialCount.Add(1) == 1 {
					return paused.dial(ctx, address, service)
				}
				return healthy.dial(ctx, address, service)
			},
		})
		require.NoError(t, err)
		defer client.Close()
		start := time.Now()
		go func() { _, _ = client.Read(t.Context(), &pb.ReadRequest{}) }()
		for healthy.readCount.Load() == 0 && time.Since(start) < timing.CallTimeout {
			time.Sleep(time.Millisecond)
		}
		require.EqualValues(t, 1, paused.readCount.Load())
		require.Less(t, time.Since(start), stallInterval+2*timing.StallTimeout)
	})
}
