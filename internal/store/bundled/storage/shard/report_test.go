package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/timing"
)

func TestCatchUpEndsAtASteadyLag(t *testing.T) {
	const steadyLag = 200 * time.Millisecond
	d, start := &Store{}, time.Now()
	require.False(t, d.isCatchUpComplete(start, steadyLag))
	backlogTime := start.Add(steadyLagDuration)
	require.False(t, d.isCatchUpComplete(backlogTime, 2*timing.WarningDelay))
	require.False(t, d.isCatchUpComplete(backlogTime.Add(steadyLagDuration/2), steadyLag))
	require.True(t, d.isCatchUpComplete(backlogTime.Add(steadyLagDuration), steadyLag))
	d.startSequence = 1
	require.False(t, d.isCatchUpComplete(backlogTime.Add(steadyLagDuration), steadyLag), "the replay has not ended")
}
