package membership

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplicaLagsOnlyRelativeToItsGroup(t *testing.T) {
	var meter lagMeter
	now := time.Now()
	// The log gains one entry per millisecond.
	runFor := func(duration, firstLag, secondLag time.Duration) (lagging []string) {
		for end := now.Add(duration); now.Before(end); now = now.Add(TickInterval) {
			applied := map[string]indexSample{}
			for name, lag := range map[string]time.Duration{"leader": 0, "first": firstLag, "second": secondLag} {
				applied[name] = indexSample{time: now, index: uint64(now.Add(-lag).UnixMilli())}
			}
			lagging = slices.Sorted(maps.Keys(meter.findLagging(now, applied)))
		}
		return lagging
	}
	require.Empty(t, runFor(time.Minute, maxReplicaLag/2, 0))
	require.Equal(t, []string{"first"}, runFor(time.Minute, time.Second, 0))
	require.Equal(t, []string{"first"}, runFor(lagHoldDuration/2, 0, 0), "a slow disk catches up at each sync")
	require.Empty(t, runFor(lagHoldDuration, 0, 0))
	require.Empty(t, runFor(time.Minute, time.Second, 2*time.Second), "both followers are busy")
	require.LessOrEqual(t, len(meter.samples), int(maxMeasuredLag/TickInterval)+2)
}
