package wire

import (
	"cmp"
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Redialer keeps a link between two processes open. Its zero value backs off from timing.MinRetryDelay to
// timing.MaxRetryDelay.
type Redialer struct {
	// MinDelay and MaxDelay limit the wait between two attempts. runLink may change them.
	MinDelay, MaxDelay time.Duration
	// Wake, which may be nil, ends that wait, because the peer has just been seen.
	Wake <-chan struct{}

	delay time.Duration
}

// Run repeats runLink until ctx ends. That dials, uses the link until it closes, and reports whether it was open.
func (r *Redialer) Run(ctx context.Context, runLink func() (wasOpen bool)) {
	for ctx.Err() == nil {
		start := time.Now()
		// A peer that is closing accepts a link and ends it at once.
		if runLink() && time.Since(start) > timing.MaxRetryDelay {
			r.delay = 0
		}
		r.delay = min(max(2*r.delay, cmp.Or(r.MinDelay, timing.MinRetryDelay)), cmp.Or(r.MaxDelay, timing.MaxRetryDelay))
		wakeup.Wait(ctx, r.Wake, r.delay)
	}
}

// IsFailing reports to runLink whether the backoff has reached MaxDelay.
func (r *Redialer) IsFailing() bool { return r.delay >= cmp.Or(r.MaxDelay, timing.MaxRetryDelay) }
