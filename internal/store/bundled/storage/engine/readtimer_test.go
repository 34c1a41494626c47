package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTableReadLatencyMustLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowLatency = readWindow / 2
		var timer readTimer
		readFor := func(duration, readDuration time.Duration) (latency time.Duration) {
			for start := time.Now(); time.Since(start) < duration; {
				timer.timeRead(func() { time.Sleep(readDuration) })
				latency = timer.measureLatency(time.Now())
			}
			return latency
		}
		require.Equal(t, time.Millisecond, readFor(2*time.Second, time.Millisecond))
		require.Less(t, readFor(readWindow, slowLatency), 2*time.Millisecond)
		require.Equal(t, slowLatency, readFor(2*time.Second, slowLatency))
		for range 2 {
			time.Sleep(readIdleTimeout)
			timer.measureLatency(time.Now())
		}
		require.Zero(t, timer.measureLatency(time.Now()))
	})
}
