//go:build unix

package postgres

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestHistoryNeedsNoFurtherConnection(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary := servers.GetPrimary()
	config := createRole(t, primary, newConfig(servers))
	execute(t, primary, "GRANT pg_read_all_stats TO game")
	config.timing, config.FeedRetention = fastTiming, store.DefaultFeedRetention
	gateway := openGateway(t, config, "gateway")
	d := storetest.NewDriver(t, []store.Backend{gateway})
	d.Apply(d.NewWinner(storetest.Put("key", "value")))
	waitForFlush(t, d)
	// The fetchers take turns, and each connects on its first job.
	for range 10 * fetchSessionCount {
		_, err := gateway.fetch(t.Context(), &lookup{})
		require.NoError(t, err)
	}
	execute(t, primary, "ALTER ROLE game CONNECTION LIMIT 0")
	events, _, err := d.ReadChanges(gateway, 0)
	require.NoError(t, err)
	require.Len(t, events, 1)
}

func TestOutcomeExpiryDoesNotRevisitRowsOfOldSnapshot(t *testing.T) {
	t.Parallel()
	const expiredCount = 3 * maxDeleteRows
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	config.timing = fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	execute(t, primary, "INSERT INTO %s.outcomes SELECT i / 3, '' FROM generate_series(1, %d) AS i",
		config.Schema, expiredCount)
	defer holdTransaction(t, primary, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")()
	d.State.Horizon = expiredCount
	for index := range 6 {
		d.Apply(d.NewWinner(storetest.Add("counter", 1)))
		waitForFlush(t, d)
		if index == 1 {
			// The next owner inherits a backlog, and revisits the rows of one flush.
			require.NoError(t, d.Backends[0].Close())
			d.Backends = openGateways(t, config, 1)
			waitForReady(t, d.Backends[0])
		}
	}
	require.NoError(t, d.Backends[0].Close())
	// A session reports its statistics when it ends.
	waitForCondition(t, primary, "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name LIKE 'seqkv %')")
	var readCount, remainingCount int
	require.NoError(t, primary.Query(t.Context(),
		"SELECT idx_tup_read FROM pg_stat_user_indexes WHERE relname = 'outcomes'", &readCount))
	require.GreaterOrEqual(t, readCount, expiredCount)
	require.Less(t, readCount, 2*expiredCount)
	require.NoError(t, primary.Query(t.Context(),
		fmt.Sprintf("SELECT count(*) FROM %s.outcomes WHERE id_time < %d", config.Schema, expiredCount), &remainingCount))
	require.Zero(t, remainingCount)
}

type delayedWriter struct {
	io.Writer
	delay *atomic.Int64
}

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(w.delay.Load()))
	return w.Writer.Write(data)
}

// startDelayingProxy returns the address of a proxy to target that delays each response by delay nanoseconds.
func startDelayingProxy(t *testing.T, target string, delay *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				defer client.Close()
				server, err := net.Dial("tcp", target)
				if err != nil {
					return
				}
				go func() {
					defer server.Close()
					_, _ = io.Copy(server, client)
				}()
				_, _ = io.Copy(delayedWriter{client, delay}, server)
			}()
		}
	}()
	return listener.Addr().String()
}

func TestFlushLeavesGatewayWithSlowLink(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	config.timing = fastTiming
	var delay atomic.Int64
	slowConfig := config
	slowConfig.URL = strings.Replace(primary.GetURL(), primary.Address, startDelayingProxy(t, primary.Address, &delay), 1)
	waitForReady(t, openGateway(t, slowConfig, "slow"))
	fast := openGateway(t, config, "fast")
	d := storetest.NewDriver(t, []store.Backend{fast})
	require.Equal(t, "slow", fast.membership.Load().checkpoint.owner)

	delay.Store(int64(300 * time.Millisecond))
	require.Eventually(t, func() bool {
		d.Apply(d.NewWinner(storetest.Add("counter", 1)))
		return fast.membership.Load().checkpoint.owner == "fast"
	}, storetest.Timeout, retryDelay)
	waitForFlush(t, d)
	d.CheckContent()
}

func TestSharedSlownessDoesNotMoveTheFlush(t *testing.T) {
	isOwnerSlower := func(ownerLatency, otherLatency time.Duration) bool {
		known := &membership{checkpoint: checkpoint{owner: "owner"}, members: []*pb.Member{
			{Name: "owner", HeartbeatLatency: ownerLatency.Microseconds()},
			{Name: "other", HeartbeatLatency: otherLatency.Microseconds()},
		}}
		return known.isOwnerSlowerThan("other")
	}
	require.True(t, isOwnerSlower(400*time.Millisecond, 10*time.Millisecond))
	require.False(t, isOwnerSlower(400*time.Millisecond, 200*time.Millisecond))
	require.False(t, isOwnerSlower(10*time.Millisecond, time.Millisecond))
	require.False(t, isOwnerSlower(400*time.Millisecond, 0), "the other latency is unknown")
}
