package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerFollowsTheQueueAndForgetsAFormerPath(t *testing.T) {
	pacer := Pacer{MinInterval: 500 * time.Microsecond, MaxInterval: 8 * time.Millisecond, InFlightCount: 10}
	require.Equal(t, pacer.MinInterval, pacer.GetInterval())
	observe := func(count int, roundTrip time.Duration) float64 {
		for range count {
			pacer.ObserveRoundTrip(roundTrip)
		}
		return pacer.GetInterval().Seconds()
	}
	require.InEpsilon(t, 0.001, observe(100, 10*time.Millisecond), 0.01)
	require.InEpsilon(t, 0.005, observe(100, 25*time.Millisecond), 0.01)
	require.InEpsilon(t, 0.008, observe(100, time.Second), 0.01)
	require.InEpsilon(t, 0.001, observe(100, 10*time.Millisecond), 0.01)
	require.InEpsilon(t, 0.002, observe(2*minimumSampleCount, 20*time.Millisecond), 0.01)
}

func TestPacerAllowsABurstOnlyAfterUnusedIntervals(t *testing.T) {
	pacer, now := Pacer{MinInterval: time.Millisecond, MaxInterval: time.Millisecond, InFlightCount: 1}, time.Now()
	sendAfter := func(elapsed time.Duration) (count int) {
		for now = now.Add(elapsed); pacer.RequestSend(now) == 0; count++ {
			pacer.ObserveSend(now)
		}
		return count
	}
	require.Equal(t, burstCount, sendAfter(0))
	require.Equal(t, time.Millisecond, pacer.RequestSend(now))
	require.Zero(t, sendAfter(time.Millisecond/2))
	require.Equal(t, 1, sendAfter(3*time.Millisecond))

	// Messages that pass the pacer leave no debt.
	for range 100 {
		pacer.ObserveSend(now)
	}
	require.Equal(t, burstCount, sendAfter(time.Second))
}
