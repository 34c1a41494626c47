package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
)

const (
	tickInterval = 50 * time.Millisecond
	fastDelay    = 200 * time.Microsecond
	slowDelay    = 50 * time.Millisecond
)

func TestMeterExcludesQueueing(t *testing.T) {
	var meter Meter
	require.Zero(t, meter.GetDelay())
	now := time.Now()
	addSamples := func(count int, roundTrip time.Duration, lossRate float64) time.Duration {
		for range count {
			now = now.Add(sampleWindow / 10)
			meter.AddSample(now, roundTrip, lossRate)
		}
		return meter.GetDelay()
	}
	for range 5 {
		addSamples(1, fastDelay, 0)
		require.Equal(t, fastDelay, addSamples(9, 80*time.Millisecond, 0), "one round trip in ten meets no queue")
		require.Equal(t, 80*time.Millisecond, meter.GetMedianDelay())
	}
	require.Equal(t, slowDelay, addSamples(10, slowDelay, 0))
	require.Equal(t, maxRoundTrip, addSamples(10, time.Minute, 0))
	require.False(t, IsSlower(addSamples(1, fastDelay, 0.002), fastDelay))
	require.True(t, IsSlower(addSamples(1, fastDelay, 0.02), fastDelay))
	require.True(t, IsSlower(BackoffDelay, addSamples(10, time.Minute, 1)))
}

func TestBackoffDoublesUntilFailuresEnd(t *testing.T) {
	var backoff Backoff
	now := time.Now()
	measureBackoff := func() time.Duration {
		start := now
		backoff.Start(now)
		for backoff.Start(now); backoff.IsActive(now); {
			now = now.Add(time.Second)
		}
		return now.Sub(start)
	}
	for _, factor := range []time.Duration{1, 2, 4, 8, 16, 32, 32} {
		require.Equal(t, factor*timing.Cooldown, measureBackoff())
	}
	now = now.Add(maxBackoff)
	require.Equal(t, timing.Cooldown, measureBackoff())
}
