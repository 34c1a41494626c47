package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/sequencer/resolver"
)

// horizonRun is a horizonTracker that gets one batch per second.
type horizonRun struct {
	horizonTracker
	now resolver.Time
}

func startHorizonRun(retention time.Duration, clusterTime int64) *horizonRun {
	r := &horizonRun{now: resolver.Time{Cluster: clusterTime}}
	r.setRetention(retention, r.now)
	r.advance(r.now)
	return r
}

func (r *horizonRun) runFor(duration time.Duration) {
	for range duration / time.Second {
		r.now = resolver.Time{Monotonic: r.now.Monotonic + time.Second, Cluster: r.now.Cluster + 1e6}
		r.advance(r.now)
	}
}

func (r *horizonRun) getLag() time.Duration {
	return time.Duration(r.now.Cluster-r.value) * time.Microsecond
}

func TestLoweredRetentionTakesEffectAfterThatTime(t *testing.T) {
	r := startHorizonRun(72*time.Hour, 1.8e15)
	r.runFor(5 * time.Hour)
	r.setRetention(time.Hour, r.now)
	r.runFor(time.Hour - time.Second)
	require.Equal(t, 72*time.Hour, r.getLag())
	r.runFor(time.Second)
	require.Equal(t, time.Hour, r.getLag())
}

func TestClockJumpExpiresNothingEarlyAndLeavesNoLag(t *testing.T) {
	for _, clusterTime := range []int64{1e6, 1.8e15} {
		r := startHorizonRun(time.Hour, clusterTime)
		r.runFor(50 * time.Minute)
		idTime := r.now.Cluster
		r.now.Cluster += (365 * 24 * time.Hour).Microseconds()
		r.runFor(time.Hour - time.Second)
		require.Less(t, r.value, idTime)
		r.runFor(time.Hour)
		require.Equal(t, time.Hour, r.getLag())
	}
}
