package router

import (
	"sync/atomic"
	"time"
)

const (
	// A small read of a copy over a network is late once it has taken longer than latePercent of them, and lateFactor
	// times their median.
	latePercent = 96
	lateFactor  = 2
	// Each sample moves an estimate by up to 1/quantileStepDivisor of it.
	quantileStepDivisor = 16
)

// quantileEstimate follows one percentile of a stream of durations. Concurrent calls may lose a sample. Its zero value
// is ready to use.
type quantileEstimate struct{ nanoseconds atomic.Int64 }

func (q *quantileEstimate) get() time.Duration { return time.Duration(q.nanoseconds.Load()) }

// observe takes the same percent in each call. The steps up and down cancel at that percentile.
func (q *quantileEstimate) observe(sample time.Duration, percent time.Duration) {
	switch estimate := q.get(); {
	case estimate < time.Microsecond:
		q.nanoseconds.Store(int64(sample))
	case sample > estimate:
		q.nanoseconds.Store(int64(estimate + estimate*percent/100/quantileStepDivisor))
	default:
		q.nanoseconds.Store(int64(estimate - estimate*(100-percent)/100/quantileStepDivisor))
	}
}

// tailMeter measures the small reads of all copies. With many stores, some are always short of CPU, and their reads are
// the tail of the transactions. See journal/partitions-at-the-target.md.
type tailMeter struct{ median, tail quantileEstimate }

func (m *tailMeter) observe(latency time.Duration) {
	m.median.observe(latency, 50)
	m.tail.observe(latency, latePercent)
}

// getLateDelay returns the age at which a read is late, or zero if there has been none over a network.
func (m *tailMeter) getLateDelay() time.Duration { return max(m.tail.get(), lateFactor*m.median.get()) }
