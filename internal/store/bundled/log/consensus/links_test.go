package consensus

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestLinkBacksOffFromPeerThatClosesAtOnce(t *testing.T) {
	t.Parallel()
	const linkCount, attemptCount = 2, 12
	c := startCluster(t, 2, nil)
	var acceptCount atomic.Int32
	closed := c.replicas[1]
	require.NoError(t, closed.Close())
	start := time.Now()
	closed.Log.config.Endpoint.Handle(getServiceName(closed.config.Group), func(*wire.Conn) { acceptCount.Add(1) })
	require.Eventually(t, func() bool {
		return acceptCount.Load() >= linkCount*attemptCount
	}, testTimeout, timing.MinRetryDelay)
	// One link has made attemptCount attempts, of which the last six each follow timing.MaxRetryDelay.
	require.Greater(t, time.Since(start), 3*timing.MaxRetryDelay)
}
