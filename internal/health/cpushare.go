package health

import (
	"slices"
	"time"
)

const (
	// ProbeInterval is the time for which the caller of CPUShareMeter.AddProbe sleeps between two calls.
	ProbeInterval = 20 * time.Millisecond
	// minSuspension is the lateness of a probe below which it counts as a wait for the scheduler.
	minSuspension = 10 * time.Millisecond
	// minDemand is the number of cores that a machine must request for its steal time to count against a holder.
	minDemand = 0.5

	// FullCPUShare is the CPU share of a process that runs whenever it has work.
	FullCPUShare = 100
	// A process is throttled if its CPU share is below throttledRatio times another's, and disadvantaged below
	// disadvantagedRatio.
	throttledRatio     = 0.6
	disadvantagedRatio = 0.8
)

// hasLessCPU reports whether share is below ratio times other. Zero is unknown, and neither less nor more.
func hasLessCPU(share, other uint32, ratio float64) bool {
	return share > 0 && float64(share) < ratio*float64(other)
}

// Probe is one wake-up of a process. Its durations are counters, which are zero where the system does not have them.
type Probe struct {
	Time time.Time
	// ProcessTime is the CPU time of the process.
	ProcessTime time.Duration
	// BusyTime is the time in which the process's CPUs ran any work, and StealTime that in which they had work and the
	// hypervisor did not run them.
	BusyTime, StealTime time.Duration
}

type recordedProbe struct {
	Probe
	// suspendedTime is a counter.
	suspendedTime time.Duration
}

// CPUShareMeter measures the percentage of the time in which a process can run when it has work. Unlike a round trip,
// that does not fall with the process's own load, and unlike the shortest round trip it shows a fault that comes and
// goes many times per second. The zero value has no probes.
type CPUShareMeter struct {
	// probes has those of the last sampleWindow, and the one before them.
	probes []recordedProbe
	// usualProcessTime is the CPU time between the last two probes of which the second was not late.
	usualProcessTime time.Duration
}

// AddProbe records probe, which was due ProbeInterval after the previous one. A late probe shows that the process was
// suspended, except for the time in which it has done more work than usual instead.
func (m *CPUShareMeter) AddProbe(probe Probe) {
	next := recordedProbe{Probe: probe}
	if len(m.probes) > 0 {
		last := m.probes[len(m.probes)-1]
		lateness, processTime := probe.Time.Sub(last.Time)-ProbeInterval, probe.ProcessTime-last.ProcessTime
		if next.suspendedTime = last.suspendedTime; lateness < minSuspension {
			m.usualProcessTime = processTime
		} else {
			next.suspendedTime += max(lateness-max(processTime-m.usualProcessTime, 0), 0)
		}
	}
	m.probes = append(m.probes, next)
	firstRecent := slices.IndexFunc(m.probes, func(old recordedProbe) bool { return probe.Time.Sub(old.Time) < sampleWindow })
	m.probes = slices.Delete(m.probes, 0, max(firstRecent-1, 0))
}

// GetShare returns the CPU share of the last sampleWindow, from 1 to FullCPUShare, or zero until the probes cover that.
// The steal time of a machine that is almost idle is mostly the cost of waking it, which says little about a busy one.
// It counts only if isCandidate, so that it starts no move but can prevent one.
func (m *CPUShareMeter) GetShare(isCandidate bool) uint32 {
	if len(m.probes) == 0 {
		return 0
	}
	first, last := m.probes[0], m.probes[len(m.probes)-1]
	elapsed := last.Time.Sub(first.Time).Seconds()
	if elapsed < sampleWindow.Seconds() {
		return 0
	}
	withheld := (last.suspendedTime - first.suspendedTime).Seconds() / elapsed
	steal := (last.StealTime - first.StealTime).Seconds()
	if demand := steal + (last.BusyTime - first.BusyTime).Seconds(); demand >= minDemand*elapsed || (isCandidate && steal > 0) {
		withheld = max(withheld, steal/demand)
	}
	return uint32(max((1-withheld)*FullCPUShare, 1))
}
