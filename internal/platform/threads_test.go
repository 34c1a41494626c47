package platform

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcsRiseAtOnceAndFallSlowly(t *testing.T) {
	governor := procsGovernor{minProcs: MinProcs, maxProcs: 32}
	observe := func(busyCores float64, sampleCount int) (procs int) {
		for range sampleCount {
			procs = governor.observe(busyCores)
		}
		return procs
	}
	require.Equal(t, 32, observe(0, usageSampleCount))
	require.Equal(t, MinProcs, observe(0, 1))
	procs, stepCount := MinProcs, 0
	for ; procs < 32; stepCount++ {
		procs = observe(float64(procs), 1)
	}
	require.LessOrEqual(t, stepCount, 7, "a saturated process must get every core")
	require.Equal(t, 32, observe(3, usageSampleCount-1))
	require.Equal(t, 5, observe(3, 1))
	require.Equal(t, 9, governor.observeAnnouncement())
	require.Equal(t, 9, observe(3, usageSampleCount-1))
	require.Equal(t, 2, (&procsGovernor{minProcs: MinProcs, maxProcs: 2, usage: make([]float64, usageSampleCount)}).observe(0))
}
