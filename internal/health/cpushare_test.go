package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// probeStep is the growth of each field of a Probe.
type probeStep struct{ elapsed, process, busy, steal time.Duration }

func TestCPUShareCountsSuspensionsAndStealTimeButNotLoad(t *testing.T) {
	const ms = time.Millisecond
	usual := probeStep{elapsed: ProbeInterval, process: 80 * ms, busy: 80 * ms}
	for name, test := range map[string]struct {
		cycle                             []probeStep
		expectedHolder, expectedCandidate uint32
	}{
		"steady":             {[]probeStep{usual}, 100, 100},
		"short waits":        {[]probeStep{{elapsed: ProbeInterval + minSuspension - 1}}, 100, 100},
		"CPU quota":          {[]probeStep{usual, {elapsed: 80 * ms, process: 40 * ms}}, 40, 40},
		"own run queue":      {[]probeStep{usual, {elapsed: 80 * ms, process: 320 * ms}}, 100, 100},
		"steal time":         {[]probeStep{{elapsed: ProbeInterval, busy: 60 * ms, steal: 20 * ms}}, 75, 75},
		"steal time if idle": {[]probeStep{{elapsed: ProbeInterval, busy: ms, steal: ms}}, 100, 50},
	} {
		meter, probe := CPUShareMeter{}, Probe{Time: time.Now()}
		meter.AddProbe(probe)
		require.Zero(t, meter.GetShare(false), name)
		for range 100 {
			for _, step := range test.cycle {
				probe = Probe{
					probe.Time.Add(step.elapsed), probe.ProcessTime + step.process, probe.BusyTime + step.busy,
					probe.StealTime + step.steal,
				}
				meter.AddProbe(probe)
			}
		}
		require.InDelta(t, test.expectedHolder, meter.GetShare(false), 1, name)
		require.InDelta(t, test.expectedCandidate, meter.GetShare(true), 1, name)
	}
}

func TestOnePauseLowersCPUShareForOneWindow(t *testing.T) {
	meter, now := CPUShareMeter{}, time.Now()
	meter.AddProbe(Probe{Time: now})
	for elapsed := time.Duration(0); elapsed <= sampleWindow; elapsed += ProbeInterval {
		meter.AddProbe(Probe{Time: now.Add(time.Minute + elapsed)})
		require.Equal(t, elapsed == sampleWindow, meter.GetShare(false) == FullCPUShare, "after %s", elapsed)
	}
}

func TestPenaltyFollowsOnlyACPUShareFarBelowTheOthers(t *testing.T) {
	for expected, shares := range map[uint32][][]uint32{
		MaxPenalty: {{30, 100, 100}, {30, 30, 100, 100, 0, 0, 0}},
		0:          {{30, 30, 30}, {70, 100, 100}, {30, 0, 0}, {0, 100, 100}},
	} {
		for _, cluster := range shares {
			stores := make([]Store, len(cluster))
			for index, share := range cluster {
				stores[index].CPUShare = share
			}
			var penalty Penalty
			var actual uint32
			for now, end := time.Now(), time.Now().Add(2*penaltyRiseTime); now.Before(end); now = now.Add(tickInterval) {
				actual = penalty.Update(now, stores)
			}
			require.Equal(t, expected, actual, "shares %d", cluster)
		}
	}
}
