package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// probeStep is the growth of each counter of a Probe.
type probeStep struct{ elapsed, process, busy, steal time.Duration }

const ms = time.Millisecond

var (
	usualStep  = probeStep{elapsed: ProbeInterval, process: 80 * ms, busy: 80 * ms}
	stolenStep = probeStep{elapsed: ProbeInterval, busy: 40 * ms, steal: 40 * ms}
)

type probedProcess struct {
	CPUShareMeter
	Probe
}

// runFor repeats cycle, and returns the last shares.
func (p *probedProcess) runFor(duration time.Duration, cycle ...probeStep) (shares CPUShares) {
	for end := p.Time.Add(duration); p.Time.Before(end); {
		for _, step := range cycle {
			p.Probe = Probe{
				p.Time.Add(step.elapsed), p.ProcessTime + step.process, p.BusyTime + step.busy, p.StealTime + step.steal,
				p.IsHolder,
			}
			shares = p.AddProbe(p.Probe)
		}
	}
	return shares
}

func TestCPUSharesCountSuspensionsAndStealTimeButNotLoad(t *testing.T) {
	for name, test := range map[string]struct {
		cycle    []probeStep
		expected CPUShares
	}{
		"steady":             {[]probeStep{usualStep}, CPUShares{100, 100}},
		"short waits":        {[]probeStep{{elapsed: ProbeInterval + minSuspension - 1}}, CPUShares{100, 100}},
		"CPU quota":          {[]probeStep{usualStep, {elapsed: 80 * ms, process: 40 * ms}}, CPUShares{40, 40}},
		"own run queue":      {[]probeStep{usualStep, {elapsed: 80 * ms, process: 320 * ms}}, CPUShares{100, 100}},
		"steal time":         {[]probeStep{stolenStep}, CPUShares{100, 50}},
		"suspended machine":  {[]probeStep{usualStep, {elapsed: 80 * ms, busy: 40 * ms, steal: 180 * ms}}, CPUShares{100, 40}},
		"steal time if idle": {[]probeStep{{elapsed: ProbeInterval, busy: 10 * ms, steal: 80 * ms}}, CPUShares{100, 100}},
	} {
		p := probedProcess{Probe: Probe{IsHolder: true}}
		require.Zero(t, p.runFor(sampleWindow/2, test.cycle...), name)
		actual := p.runFor(2*sustainedWindow, test.cycle...)
		require.InDelta(t, test.expected.Recent, actual.Recent, 1, name)
		require.InDelta(t, test.expected.Sustained, actual.Sustained, 1, name)
	}
}

func TestBurstOfStealTimeOrOnePauseIsNoDisadvantage(t *testing.T) {
	for _, burst := range []probeStep{stolenStep, {elapsed: 10 * time.Second}} {
		p := probedProcess{Probe: Probe{IsHolder: true}}
		healthy := p.runFor(2*sustainedWindow, usualStep)
		require.False(t, p.runFor(5*time.Second, burst).IsDisadvantagedAgainst(healthy))
		require.False(t, p.runFor(sampleWindow, usualStep).isThrottledAgainst(healthy))
	}
}

func TestShortageThatHasEndedIsNoDisadvantage(t *testing.T) {
	p := probedProcess{Probe: Probe{IsHolder: true}}
	healthy := p.runFor(2*sustainedWindow, usualStep)
	require.True(t, p.runFor(sustainedWindow, stolenStep).IsDisadvantagedAgainst(healthy))
	require.False(t, p.runFor(sampleWindow, usualStep).IsDisadvantagedAgainst(healthy))
}

func TestFormerHolderReportsItsShareInTheRole(t *testing.T) {
	p := probedProcess{Probe: Probe{IsHolder: true}}
	p.runFor(2*sustainedWindow, stolenStep)
	p.IsHolder = false
	require.EqualValues(t, 50, p.runFor(maxBackoff-time.Second, usualStep).Sustained)
	require.EqualValues(t, FullCPUShare, p.runFor(time.Second, usualStep).Sustained)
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
