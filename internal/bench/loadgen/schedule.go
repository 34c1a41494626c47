// Package loadgen is an open-loop load generator that is independent of the system under test.
//
// A WorkerPool in the coordinator process starts worker processes. Each worker draws Poisson arrivals,
// runs them on reused goroutines and writes one Record per transaction into memory that it shares
// with the coordinator. The coordinator keeps all histograms, so a worker neither wakes up to
// report nor loses records when it is killed.
//
// Record, the ledger header and the control messages are read by workers of other releases during
// an upgrade event. Change them only compatibly, or raise protocolVersion.
package loadgen

import (
	"math"
	"math/rand/v2"
	"time"
)

// Time is Unix nanoseconds on a monotonic clock that was set from the wall clock at process start.
type Time int64

// Never is later than any other Time.
const Never Time = math.MaxInt64

var processStart = time.Now()

// Now returns the current Time.
func Now() Time { return Time(processStart.UnixNano()).Add(time.Since(processStart)) }

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t - other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t - other) }

// Schedule is a Poisson process with a piecewise constant rate. The zero Schedule has no arrivals.
type Schedule struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
	// Rate is in arrivals per second.
	Rate  float64 `json:"rate"`
	Burst Burst   `json:"burst"`
}

// Burst multiplies the rate by Factor for Length, from Start and then once per Period. A zero
// Length means no burst, and a zero Period one burst.
type Burst struct {
	Start  Time          `json:"start"`
	Length time.Duration `json:"length"`
	Period time.Duration `json:"period"`
	Factor float64       `json:"factor"`
}

// getFactor returns the factor at moment and the time at which it may next change.
func (b *Burst) getFactor(moment Time) (factor float64, until Time) {
	if b.Length == 0 {
		return 1, Never
	}
	if moment < b.Start {
		return 1, b.Start
	}
	start, nextStart := b.Start, Never
	if b.Period > 0 {
		start = start.Add(moment.Sub(start).Truncate(b.Period))
		nextStart = start.Add(b.Period)
	}
	if end := start.Add(b.Length); moment < end {
		return b.Factor, end
	}
	return 1, nextStart
}

// drawArrival returns the first arrival after previous, or Never.
func (s *Schedule) drawArrival(previous Time, random *rand.Rand) Time {
	// The next arrival is where the integral of the rate reaches an exponential variate.
	remaining := random.ExpFloat64()
	for moment := max(previous, s.Start); moment < s.End && s.Rate > 0; {
		factor, until := s.Burst.getFactor(moment)
		until = min(until, s.End)
		perNanosecond := s.Rate * factor / float64(time.Second)
		integral := float64(until-moment) * perNanosecond
		if remaining < integral {
			return moment + Time(remaining/perNanosecond)
		}
		remaining -= integral
		moment = until
	}
	return Never
}
