package health

import (
	"time"

	"github.com/seqkv/seqkv/internal/timing"
)

const maxBackoff = 32 * timing.Cooldown

// Backoff keeps a role from returning to a process that has failed in it, and that may look healthy without it.
// It lasts timing.Cooldown, and twice as long after each failure within maxBackoff of its end. The zero value is
// inactive.
type Backoff struct {
	duration time.Duration
	end      time.Time
}

// Start records a failure. While b is active, that only restarts the current duration.
func (b *Backoff) Start(now time.Time) {
	switch {
	case b.IsActive(now):
	case now.Sub(b.end) < maxBackoff:
		b.duration = min(max(2*b.duration, timing.Cooldown), maxBackoff)
	default:
		b.duration = timing.Cooldown
	}
	b.end = now.Add(b.duration)
}

// IsActive reports whether the role should stay away from the process.
func (b *Backoff) IsActive(now time.Time) bool { return now.Before(b.end) }
