package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestJobPauseTakesHalfOfTheTimeoutOfANetworkCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 250 * time.Millisecond
		n := Node{limiter: flow.NewLimiter(txn.RefusalDelay, func(time.Duration) flow.Delays {
			return flow.Delays{flow.JobPause: time.Minute}
		})}
		start := time.Now()
		n.pauseJob(txn.WithCallerTimeout(t.Context(), timeout), flow.Permit{Start: start}, 1024)
		require.Equal(t, timeout/2, time.Since(start))
	})
}
