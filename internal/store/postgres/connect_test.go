package postgres

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
)

// heldConn reads nothing until released is closed, like a connection in the accept queue of a slow server.
type heldConn struct {
	net.Conn
	released <-chan struct{}
}

func (c heldConn) Read(buffer []byte) (int, error) {
	select {
	case <-c.released:
	case <-time.After(maxAttemptDuration):
	}
	return c.Conn.Read(buffer)
}

func TestSessionKeepsItsConnectionToSlowServer(t *testing.T) {
	t.Parallel()
	hosts, err := parseURL(pgtest.StartCluster(t).GetURL(), "test")
	require.NoError(t, err)
	shared := &database{hosts: hosts, schema: "public"}
	s := shared.newSession()
	defer s.close()
	require.Eventually(t, func() bool { return s.findPrimary(t.Context(), 0) == nil }, time.Minute, time.Millisecond)
	shared.setPrimary(s.server)
	s.close()

	var dialCount atomic.Int32
	host, released := hosts[s.server.hostIndex], make(chan struct{})
	dial := host.DialFunc
	// With sslmode=prefer, each attempt would dial twice.
	host.TLSConfig, host.Fallbacks = nil, nil
	host.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		conn, err := dial(ctx, network, address)
		return heldConn{Conn: conn, released: released}, err
	}
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		require.ErrorIs(t, s.followPrimary(ctx), context.DeadlineExceeded)
		cancel()
	}
	close(released)
	require.Eventually(t, func() bool { return s.followPrimary(t.Context()) == nil }, time.Minute, time.Millisecond)
	require.EqualValues(t, 1, dialCount.Load())
}
