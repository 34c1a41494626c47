package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
)

func TestRelayIsCutOffOnlyFromSequencerThatAdvances(t *testing.T) {
	var detector verdictLossDetector
	now, state := time.Now(), &pb.State{Epoch: 1, Holder: &pb.Slot{}}
	isCutOffAfter := func(duration time.Duration, isLinked bool, batchesPerTick uint64) bool {
		for range duration / timing.TickInterval {
			now, state.Sequence = now.Add(timing.TickInterval), state.Sequence+batchesPerTick
			detector.update(now, state, isLinked)
		}
		return detector.isCutOff.Load()
	}
	require.False(t, isCutOffAfter(time.Minute, true, 1))
	require.False(t, isCutOffAfter(verdictLossTimeout/2, false, 1), "late reports of the last batches")
	require.False(t, isCutOffAfter(time.Minute, false, 0), "the holder has stopped")
	state.Epoch++
	require.False(t, isCutOffAfter(verdictLossTimeout/2, false, 1), "the new holder has no link yet")
	now = now.Add(time.Minute)
	require.False(t, isCutOffAfter(timing.TickInterval, false, 1), "this process was paused")
	require.True(t, isCutOffAfter(verdictLossTimeout/2, false, 1))
	require.True(t, isCutOffAfter(time.Minute, false, 0))
	require.False(t, isCutOffAfter(timing.TickInterval, true, 1))

	require.False(t, isCutOffAfter(time.Minute, false, 0))
	state.Holder.Renewal++
	require.True(t, isCutOffAfter(timing.TickInterval, false, 0), "an idle holder renews")
	state.Holder = nil
	require.False(t, isCutOffAfter(time.Minute, false, 1), "a standby cluster has batches and no holder")
}

func TestSetMaxPenaltyAcceptsViewWithoutPenalties(t *testing.T) {
	view := &pb.View{StoreAddresses: []string{"a", "b", "c"}}
	setMaxPenalty(view, "")
	require.Empty(t, view.StorePenalties)
	setMaxPenalty(view, "b")
	setMaxPenalty(view, "c")
	require.Equal(t, []uint32{0, health.MaxPenalty, health.MaxPenalty}, view.StorePenalties)
}
