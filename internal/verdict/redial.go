package verdict

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// linkTimeout is the time after which an unanswered request closes a link.
	linkTimeout = 2 * time.Second
	// minRedialDelay and maxRedialDelay bound the backoff between connection attempts.
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
)

var unreachableLog = rate.Sometimes{Interval: 5 * time.Second}

// redial calls runLink, which returns nil after an established link has closed, until ctx ends. It
// passes a failure that persists to logFailure, with a rate limit.
func redial(ctx context.Context, runLink func() error, logFailure func(error)) {
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		if err := runLink(); err == nil {
			delay = minRedialDelay
		} else if delay == maxRedialDelay && ctx.Err() == nil {
			unreachableLog.Do(func() { logFailure(err) })
		}
		if !wakeup.Sleep(ctx, delay) {
			return
		}
	}
}
