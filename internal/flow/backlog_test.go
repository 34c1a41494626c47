package flow

import (
	"testing"
	"testing/synctest"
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

func TestCPUDelayThatLoadDoesNotCauseRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster()
		cluster.offerLoad(t.Context(), 5000, time.Second).callers.Wait()
		for stage := range stageCount {
			cluster.serve[stage] = func() {
				receiveTime := time.Now()
				time.Sleep(25 * millisecond)
				cluster.Wakeups.ObserveWakeup(receiveTime)
			}
		}
		result := cluster.offerLoad(t.Context(), 5000, 5*time.Second)
		result.callers.Wait()
		require.Zero(t, result.refusalCount.Load())
		require.Less(t, result.lastLatency, 300*millisecond)
	})
}
