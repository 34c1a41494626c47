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
	// sustainedWindow is the period of CPUShares.Sustained. Steal time comes in bursts of several seconds.
	sustainedWindow = 20 * time.Second
	// minBusyCores is the work that a machine must have for its steal time to count against a holder.
	minBusyCores = 1

	// FullCPUShare is the CPU share of a process that runs whenever it has work.
	FullCPUShare = 100
	// A process is throttled if CPUShares.Recent is below throttledRatio times another's, and disadvantaged if
	// CPUShares.Sustained is.
	throttledRatio = 0.6
)

// CPUShares has percentages of the time in which a process could run when it had work, from 1 to FullCPUShare. Zero is
// unknown, and neither less nor more than another share. See journal/cpu-share.md.
type CPUShares struct {
	// Recent covers the last sampleWindow, and omits the suspensions that steal time explains.
	Recent uint32
	// Sustained covers the last sustainedWindow, with steal time. In a holder it is at least that of the last
	// sampleWindow, so that a shortage that has ended moves nothing. For maxBackoff after the process has given up its
	// role, it is at most the last one in that role.
	Sustained uint32
}

func (s CPUShares) isThrottledAgainst(other CPUShares) bool {
	return s.Recent > 0 && float64(s.Recent) < throttledRatio*float64(other.Recent)
}

// IsDisadvantagedAgainst reports whether s.Sustained is far below that of other.
func (s CPUShares) IsDisadvantagedAgainst(other CPUShares) bool {
	return s.Sustained > 0 && float64(s.Sustained) < throttledRatio*float64(other.Sustained)
}

// Probe is one wake-up of a process. Its durations are counters, which are zero where the system does not have them.
type Probe struct {
	Time time.Time
	// ProcessTime is the CPU time of the process.
	ProcessTime time.Duration
	// BusyTime is the time in which the process's CPUs ran any work, and StealTime that in which they had work and the
	// hypervisor did not run them.
	BusyTime, StealTime time.Duration
	// IsHolder says that the process has the role.
	IsHolder bool
}

type recordedProbe struct {
	Probe
	// suspendedTime is a counter.
	suspendedTime time.Duration
}

// CPUShareMeter measures CPUShares. Unlike a round trip, they do not fall with the process's own load, and unlike the
// shortest round trip they show a fault that comes and goes many times per second. The zero value has no probes.
type CPUShareMeter struct {
	// probes has those of the last sustainedWindow, and the one before them.
	probes []recordedProbe
	// usualProcessTime is the CPU time between the last two probes of which the second was not late.
	usualProcessTime time.Duration
	// holderShare was CPUShares.Sustained at holderTime, when the process last had the role.
	holderShare uint32
	holderTime  time.Time
}

// AddProbe records probe, which was due ProbeInterval after the previous one, and returns the shares as of then. A late
// probe shows that the process was suspended, except for the time in which it has done more work than usual instead.
func (m *CPUShareMeter) AddProbe(probe Probe) (shares CPUShares) {
	next := recordedProbe{Probe: probe}
	if len(m.probes) > 0 {
		last := m.probes[len(m.probes)-1]
		lateness, processTime := probe.Time.Sub(last.Time)-ProbeInterval, probe.ProcessTime-last.ProcessTime
		if next.suspendedTime = last.suspendedTime; lateness < minSuspension {
			m.usualProcessTime = processTime
		} else {
			// One long pause is for the timeouts to judge.
			next.suspendedTime += min(max(lateness-max(processTime-m.usualProcessTime, 0), 0), sampleWindow)
		}
	}
	m.probes = append(m.probes, next)
	var minSustained float64
	if index := m.findProbe(sampleWindow); index >= 0 {
		running, scheduled := m.measureSince(index)
		if probe.IsHolder {
			minSustained = min(running, scheduled)
		}
		shares.Recent = convertToPercent(running / scheduled)
	}
	if index := m.findProbe(sustainedWindow); index >= 0 {
		running, scheduled := m.measureSince(index)
		shares.Sustained = convertToPercent(max(min(running, scheduled), minSustained))
		m.probes = m.probes[index:]
	}
	if probe.IsHolder {
		m.holderShare, m.holderTime = shares.Sustained, probe.Time
	} else if m.holderShare > 0 && probe.Time.Sub(m.holderTime) < maxBackoff {
		shares.Sustained = min(shares.Sustained, m.holderShare)
	}
	return shares
}

// findProbe returns the index of the latest probe that precedes the last one by at least age, or -1.
func (m *CPUShareMeter) findProbe(age time.Duration) int {
	index, isExact := slices.BinarySearchFunc(m.probes, m.probes[len(m.probes)-1].Time.Add(-age),
		func(probe recordedProbe, start time.Time) int { return probe.Time.Compare(start) })
	if isExact {
		return index
	}
	return index - 1
}

// measureSince returns the share of the time since the probe at index in which the process was not suspended, and the
// positive share of their demand that its CPUs got. The steal time of a machine that is almost idle is mostly the cost
// of waking it, which says little about a busy one. So it can prevent a move, but start none.
func (m *CPUShareMeter) measureSince(index int) (running, scheduled float64) {
	first, last := m.probes[index], m.probes[len(m.probes)-1]
	elapsed := last.Time.Sub(first.Time).Seconds()
	running, scheduled = 1-(last.suspendedTime-first.suspendedTime).Seconds()/elapsed, 1
	busy, steal := (last.BusyTime - first.BusyTime).Seconds(), (last.StealTime - first.StealTime).Seconds()
	if busy > 0 && steal > 0 && (busy >= minBusyCores*elapsed || !last.IsHolder) {
		scheduled = busy / (busy + steal)
	}
	return running, scheduled
}

func convertToPercent(share float64) uint32 {
	return uint32(min(max(share*FullCPUShare, 1), FullCPUShare))
}
