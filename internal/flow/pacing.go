package flow

import "time"

const (
	// smoothingSampleCount is the number of round trips over which Pacing averages.
	smoothingSampleCount = 8
	// minimumSampleCount is the number of round trips after which Pacing forgets half of those that define the idle path.
	minimumSampleCount = 4096
	// queueingDivisor is the ratio of the queueing delay of a path to the interval between its messages.
	queueingDivisor = 3
)

// Pacing derives the interval between the messages of one sender from their round trips. The cost of a path is mostly
// per message, so a queue on it is a reason to send fewer, and its mere length is not. The zero value is ready to use.
// It is not safe for concurrent use. See journal/commit-pacing.md.
type Pacing struct {
	smoothed time.Duration
	// minimums are the shortest round trips of the current and the previous minimumSampleCount samples.
	minimums    [2]time.Duration
	sampleCount int
}

// ObserveRoundTrip takes the time from sending a message to its acknowledgement.
func (p *Pacing) ObserveRoundTrip(roundTrip time.Duration) {
	if p.sampleCount == 0 {
		p.smoothed, p.minimums[0] = roundTrip, roundTrip
	}
	if p.sampleCount%minimumSampleCount == 0 {
		p.minimums = [2]time.Duration{roundTrip, p.minimums[0]}
	}
	p.sampleCount++
	p.smoothed += (roundTrip - p.smoothed) / smoothingSampleCount
	p.minimums[0] = min(p.minimums[0], roundTrip)
}

// GetInterval returns an interval at which at most about inFlightCount messages are in flight.
func (p *Pacing) GetInterval(inFlightCount int) time.Duration {
	queueing := p.smoothed - min(p.minimums[0], p.minimums[1])
	return max(p.smoothed/time.Duration(inFlightCount), queueing/queueingDivisor)
}
