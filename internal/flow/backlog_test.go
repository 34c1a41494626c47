package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// observeLoad records admitted arrivals from start, with one per period, and returns their end.
func observeLoad(b *backlog, start, duration, period time.Duration) time.Duration {
	for now := start; now < start+duration; now += period {
		b.observeArrival(now, true)
	}
	return start + duration
}

func TestUsualRateExcludesTheTimeBeforeTheFirstArrival(t *testing.T) {
	var b backlog
	observeLoad(&b, time.Minute, time.Second, millisecond)
	require.InEpsilon(t, 1000, b.usualAdmissionRate, 0.05)
}

func TestOnlyLongBurstIsSurge(t *testing.T) {
	for burstCount, isSurge := range map[int]bool{500: false, 1000: true} {
		var b backlog
		now := observeLoad(&b, time.Second, 10*time.Second, millisecond/5)
		for range burstCount {
			b.observeArrival(now, false)
		}
		b.updateRates(now + Interval)
		require.Equal(t, isSurge, b.isSurging, "%d arrivals at once, after 5,000 per second", burstCount)
	}
}
