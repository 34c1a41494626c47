package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPenaltyFollowsOnlyALastingDifference(t *testing.T) {
	p, now := &penalty{}, time.Now()
	runFor := func(duration, local, cluster time.Duration) float64 {
		for end := now.Add(duration); now.Before(end); now = now.Add(TickInterval) {
			p.update(now, getLatencyExcess(local, cluster))
		}
		return p.value
	}
	require.Zero(t, runFor(time.Minute, 60*time.Millisecond, 55*time.Millisecond), "all machines are slow")
	require.Zero(t, runFor(time.Minute, 900*time.Microsecond, 100*time.Microsecond), "the difference is negligible")
	require.Less(t, runFor(500*time.Millisecond, 50*time.Millisecond, time.Millisecond), 0.25)
	require.Equal(t, 1.0, runFor(penaltyRiseTime, 50*time.Millisecond, time.Millisecond))
	require.Greater(t, runFor(penaltyFallTime/4, time.Millisecond, time.Millisecond), 0.5)
	require.Zero(t, runFor(penaltyFallTime, time.Millisecond, time.Millisecond))
}
