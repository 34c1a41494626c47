package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacingFollowsTheQueueAndForgetsAFormerPath(t *testing.T) {
	var pacing Pacing
	require.Zero(t, pacing.GetInterval(10))
	observe := func(count int, roundTrip time.Duration) float64 {
		for range count {
			pacing.ObserveRoundTrip(roundTrip)
		}
		return pacing.GetInterval(10).Seconds()
	}
	require.InEpsilon(t, 0.001, observe(100, 10*time.Millisecond), 0.01)
	require.InEpsilon(t, 0.005, observe(100, 25*time.Millisecond), 0.01)
	require.InEpsilon(t, 0.001, observe(100, 10*time.Millisecond), 0.01)
	require.InEpsilon(t, 0.002, observe(2*minimumSampleCount, 20*time.Millisecond), 0.01)
}
