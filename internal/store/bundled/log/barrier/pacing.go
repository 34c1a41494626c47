package barrier

import (
	"cmp"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
)

// Every router asks the same replicas, whose cost is mostly per frame. So each measures the rate of all probes, and its
// replies name the interval that keeps it within maxProbeRate. That is the floor of each flow.Pacer for reads, which by
// itself would react only to a queue. See journal/recent-writes.md.

const (
	// maxProbeRate is in probes per second.
	maxProbeRate = 6000
	// minInterval is the shortest interval that a replica names.
	minInterval = 100 * time.Microsecond
	// maxInterval is the longest, which keeps 48 busy routers within maxProbeRate.
	maxInterval = 8 * time.Millisecond
	// PacedFrameCount is flow.Pacer.InFlightCount for the frames of reads.
	PacedFrameCount = 32
)

// intervalController sets the interval between the rounds of each router. The zero value is ready to use.
type intervalController struct {
	mutex       sync.Mutex
	windowStart time.Time
	probeCount  int64
	interval    time.Duration
}

// addProbe counts a probe, and returns the current interval.
func (c *intervalController) addProbe(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if elapsed := now.Sub(c.windowStart); elapsed >= timing.HeartbeatInterval {
		// Routers that always have a read send at a rate that is inverse to the interval, so one step is exact for them.
		scaled := time.Duration(float64(c.interval) * float64(c.probeCount) / elapsed.Seconds() / maxProbeRate)
		c.interval = min(max(scaled, minInterval), maxInterval)
		c.windowStart, c.probeCount = now, 0
	}
	c.probeCount++
	return c.interval
}

// GetMinInterval implements Barrier.
func (b *Quorum) GetMinInterval() time.Duration {
	// A replica of protocol version 5 names none.
	return cmp.Or(time.Duration(b.namedInterval.Load()), membership.MaxCoalescingInterval)
}
