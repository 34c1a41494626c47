package verdict

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

var unreachableLog = rate.Sometimes{Interval: timing.LogInterval}

// redial calls runLink, which returns nil after an established link has closed, until ctx ends. It
// passes a failure that persists to logFailure, with a rate limit.
func redial(ctx context.Context, runLink func() error, logFailure func(error)) {
	for delay := timing.MinRetryDelay; ; delay = timing.DoubleRetryDelay(delay) {
		if err := runLink(); err == nil {
			delay = timing.MinRetryDelay
		} else if delay == timing.MaxRetryDelay && ctx.Err() == nil {
			unreachableLog.Do(func() { logFailure(err) })
		}
		if !wakeup.Sleep(ctx, delay) {
			return
		}
	}
}
