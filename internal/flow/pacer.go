package flow

import "time"

const (
	// smoothingSampleCount is the number of round trips over which a Pacer averages.
	smoothingSampleCount = 8
	// minimumSampleCount is the number of round trips after which a Pacer forgets half of those that define the idle path.
	minimumSampleCount = 4096
	// queueingDivisor is the ratio of the queueing delay of a path to the interval between its messages.
	queueingDivisor = 3
	// burstCount is the number of messages that a sender which has left its intervals unused may send without a delay.
	burstCount = 4
)

// Pacer spaces the messages of one sender, which collects its work meanwhile. The cost of a path is mostly per message,
// so a queue on it is a reason to send fewer, and its mere length is not. A sender well below one message per interval
// is rarely delayed. Set the exported fields before use. A Pacer is not safe for concurrent use. See
// journal/commit-pacing.md.
type Pacer struct {
	MinInterval, MaxInterval time.Duration
	// InFlightCount is the number of intervals that a round trip has at most, unless MaxInterval applies.
	InFlightCount int

	smoothed time.Duration
	// minimums are the shortest round trips of the current and the previous minimumSampleCount samples.
	minimums    [2]time.Duration
	sampleCount int

	dueTime time.Time
	// isDelaying says that the next message has had to wait.
	isDelaying bool
}

// RequestSend returns the time for which the next message must still wait, or zero.
func (p *Pacer) RequestSend(now time.Time) time.Duration {
	delay := max(p.dueTime.Sub(now), 0)
	p.isDelaying = p.isDelaying || delay > 0
	return delay
}

// ObserveSend takes the time of each message, also of one that the sender did not hold back until it was due.
func (p *Pacer) ObserveSend(now time.Time) {
	interval := p.GetInterval()
	if earliest := now.Add(-(burstCount - 1) * interval); p.isDelaying || p.dueTime.After(now) {
		// A timer that fires late earns no burst.
		p.dueTime = now
	} else if p.dueTime.Before(earliest) {
		p.dueTime = earliest
	}
	p.dueTime, p.isDelaying = p.dueTime.Add(interval), false
}

// ObserveRoundTrip takes the time from sending a message to its acknowledgement.
func (p *Pacer) ObserveRoundTrip(roundTrip time.Duration) {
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

// GetInterval returns the current time between the messages of a busy sender.
func (p *Pacer) GetInterval() time.Duration {
	queueing := p.smoothed - min(p.minimums[0], p.minimums[1])
	return min(max(p.smoothed/time.Duration(p.InFlightCount), queueing/queueingDivisor, p.MinInterval), p.MaxInterval)
}
