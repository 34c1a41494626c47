package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// sampleWindow is the period of which a Meter keeps the round trips.
	sampleWindow = time.Second
	// maxRoundTrip caps a sample. Longer ones differ by the queues that they met, such as that of a slow disk.
	maxRoundTrip = 100 * time.Millisecond
	// totalLossDelay converts a loss rate to a delay. A commit needs about ten segments in a row, and each
	// that is lost can cost TCP's least retransmission timeout of 200 ms.
	totalLossDelay = 10 * 200 * time.Millisecond
	maxLossRate    = 0.05
	// BackoffDelay is what a process reports to be refused a role. IsSlower holds between it and any measured delay.
	BackoffDelay = time.Second

	// A delay is slower than another if it exceeds slowRatio times that by slowMargin. The ratio covers a role's
	// second hop, and the margin the queues of the paced lanes.
	slowRatio  = 2
	slowMargin = 10 * time.Millisecond
)

// IsSlower reports whether delay is clearly longer than other. Zero is unknown, and neither slower nor faster.
func IsSlower(delay, other time.Duration) bool {
	return other > 0 && delay > slowRatio*other+slowMargin
}

type sample struct {
	time      time.Time
	roundTrip time.Duration
}

// Meter measures the delay of one path. The zero value has no samples.
type Meter struct {
	// samples has those of the last sampleWindow, from the shortest round trip to the longest.
	samples   []sample
	lossDelay time.Duration
}

// AddSample records a round trip that ended at now, and the share of the path's recent packets that were lost.
func (m *Meter) AddSample(now time.Time, roundTrip time.Duration, lossRate float64) {
	roundTrip = min(max(roundTrip, time.Microsecond), maxRoundTrip)
	m.samples = slices.DeleteFunc(m.samples, func(old sample) bool { return now.Sub(old.time) >= sampleWindow })
	m.samples = append(m.samples, sample{time: now, roundTrip: roundTrip})
	slices.SortFunc(m.samples, func(left, right sample) int { return cmp.Compare(left.roundTrip, right.roundTrip) })
	m.lossDelay = time.Duration(min(lossRate, maxLossRate) * float64(totalLossDelay))
}

// GetDelay returns the delay as of the last sample, or zero before the first.
func (m *Meter) GetDelay() time.Duration { return m.getDelayAt(0) }

// GetMedianDelay is GetDelay for the median round trip, so it includes lasting queues. A candidate that is
// compared by it does not look faster than the holder because one of its round trips passed between two stalls.
func (m *Meter) GetMedianDelay() time.Duration { return m.getDelayAt((len(m.samples) - 1) / 2) }

func (m *Meter) getDelayAt(index int) time.Duration {
	if len(m.samples) == 0 {
		return 0
	}
	return m.samples[index].roundTrip + m.lossDelay
}

// GetLowerMedian sorts delays, and returns the median of those that are not zero, or zero. Of two it returns the
// lower, so that one slow peer does not count.
func GetLowerMedian(delays []time.Duration) time.Duration {
	delays = slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay == 0 })
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// stopwatch measures the time between updates.
type stopwatch struct{ lastUpdate time.Time }

// measureElapsed returns at most half a sampleWindow, so that a pause of this process is not taken for a lasting delay.
func (s *stopwatch) measureElapsed(now time.Time) time.Duration {
	elapsed := min(now.Sub(s.lastUpdate), sampleWindow/2)
	s.lastUpdate = now
	return elapsed
}
