package membership

import (
	"sync/atomic"
	"time"
)

// Clock is cluster time: the local monotonic clock plus an offset that only grows. Every process
// observes the time in its peers' reports, so all follow the clock that is furthest ahead, to
// within the network delay. The wall clock sets the offset only when no process has one.
type Clock struct {
	start  time.Time
	offset atomic.Int64 // Microseconds. Zero while the clock is not running.
}

// NewClock returns a clock that is not running.
func NewClock() *Clock { return &Clock{start: time.Now()} }

func (c *Clock) IsRunning() bool { return c.offset.Load() != 0 }

// Now returns zero while the clock is not running.
func (c *Clock) Now() int64 {
	offset := c.offset.Load()
	if offset == 0 {
		return 0
	}
	return offset + time.Since(c.start).Microseconds()
}

// Observe starts the clock at clusterTime or advances it to there. It ignores zero.
func (c *Clock) Observe(clusterTime int64) {
	observed := clusterTime - time.Since(c.start).Microseconds()
	for {
		offset := c.offset.Load()
		if observed <= offset || c.offset.CompareAndSwap(offset, observed) {
			return
		}
	}
}
