package postgres

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store/storetest"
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

// newSearchSession returns a session with silentCount silent hosts, and then serverCount hosts of one server.
func newSearchSession(t *testing.T, silentCount, serverCount int) *session {
	primary := pgtest.StartCluster(t).GetPrimary()
	addresses := primary.Address
	for range silentCount {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = silent.Close() })
		addresses = silent.Addr().String() + "," + addresses
	}
	hosts, err := parseURL(strings.Replace(primary.GetURL(), primary.Address, addresses, 1), "test")
	require.NoError(t, err)
	for range serverCount - 1 {
		hosts = append(hosts, hosts[silentCount].Copy())
	}
	s := (&database{hosts: hosts, schema: DefaultSchema}).newSession()
	t.Cleanup(s.close)
	return s
}

// interceptDial calls beforeDial once per attempt to connect to host. Its error fails that attempt.
func interceptDial(host *pgx.ConnConfig, beforeDial func() error) {
	dial := host.DialFunc
	host.TLSConfig, host.Fallbacks = nil, nil
	host.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := beforeDial(); err != nil {
			return nil, err
		}
		return dial(ctx, network, address)
	}
}

// waitForSearch repeats search until it succeeds, because a busy server can exceed connectTimeout.
func waitForSearch(t *testing.T, search func() bool) {
	for deadline := time.Now().Add(storetest.Timeout); !search(); {
		require.True(t, time.Now().Before(deadline), "no search had the expected result")
	}
}

func TestSilentHostsShareOneConnectTimeout(t *testing.T) {
	t.Parallel()
	s := newSearchSession(t, 2, 1)
	waitForSearch(t, func() bool {
		startTime := time.Now()
		err, elapsed := s.findPrimary(t.Context(), 0), time.Since(startTime)
		if err == nil {
			require.Less(t, elapsed, 2*connectTimeout, "a search has waited for each silent host")
		}
		return err == nil && elapsed <= 2500*time.Millisecond
	})
}

func TestSearchFindsHostPromotedDuringWaitForSilentHost(t *testing.T) {
	t.Parallel()
	s := newSearchSession(t, 1, 1)
	var promotionTime time.Time
	interceptDial(s.database.hosts[1], func() error {
		if time.Now().Before(promotionTime) {
			return errors.New("host is not promoted yet")
		}
		return nil
	})
	waitForSearch(t, func() bool {
		promotionTime = time.Now().Add(connectTimeout / 2)
		return s.findPrimary(t.Context(), 0) == nil
	})
}

// The host before firstIndex may be a deposed primary.
func TestSearchPrefersFirstHostToFasterOne(t *testing.T) {
	t.Parallel()
	s := newSearchSession(t, 0, 2)
	interceptDial(s.database.hosts[1], func() error {
		time.Sleep(connectTimeout / 4)
		return nil
	})
	waitForSearch(t, func() bool {
		startTime := time.Now()
		return s.findPrimary(t.Context(), 1) == nil && time.Since(startTime) < connectTimeout
	})
	require.Equal(t, 1, s.server.hostIndex)
}
