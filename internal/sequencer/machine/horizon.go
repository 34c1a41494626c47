package machine

import (
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/resolver"
)

// minHorizon is the horizon while cluster time is below the retention, as on a clock that starts in 1970.
const minHorizon = 1

// horizonTracker moves the retention horizon toward cluster time minus the retention.
//
// Cluster time can jump, so the horizon follows it no faster than monotonic time. By that rule alone
// it would stay behind for good after a jump, an outage or a lowered retention. So it may also move to
// a cluster time that was read one whole retention of monotonic time ago. Either way an outcome is kept
// for the retention. See journal/cluster-time.md.
type horizonTracker struct {
	retention time.Duration
	// value was the horizon at the monotonic time valueTime.
	value     int64
	valueTime time.Duration
	// sample was read while retention was in force.
	sample resolver.Time
}

func (h *horizonTracker) setRetention(retention time.Duration, now resolver.Time) {
	if retention != h.retention {
		h.retention, h.sample = retention, now
	}
}

// continueFrom adopts the stored horizon, which is zero before the first batch of a cluster.
func (h *horizonTracker) continueFrom(stored int64, now resolver.Time) {
	h.value, h.valueTime = stored, now.Monotonic
}

// advance returns the horizon of a batch that is resolved at now.
func (h *horizonTracker) advance(now resolver.Time) int64 {
	elapsed := (now.Monotonic - h.valueTime).Truncate(time.Microsecond)
	limit := h.value
	if h.value != minHorizon {
		limit += elapsed.Microseconds()
	}
	if now.Monotonic-h.sample.Monotonic >= h.retention {
		limit, h.sample = max(limit, h.sample.Cluster), now
	}
	target := max(now.Cluster-h.retention.Microseconds(), minHorizon)
	if h.value != 0 {
		target = min(target, limit)
	}
	h.value, h.valueTime = max(h.value, target), h.valueTime+elapsed
	return h.value
}
