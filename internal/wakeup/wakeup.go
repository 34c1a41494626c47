// Package wakeup has coalescing notifications and sleeps that end with a context.
package wakeup

import (
	"context"
	"time"
)

// Notify wakes the one receiver of channel, which has capacity 1. It never blocks: notifications
// that arrive while the receiver is busy are merged.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Wait returns after a notification on channel or after timeout. It returns false once ctx has ended.
func Wait(ctx context.Context, channel <-chan struct{}, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-channel:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// SleepUntilTick waits until the next multiple of interval on the wall clock, and returns false once ctx has ended.
// Loops that poll with it share one wake-up of their process.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	return WaitUntilTick(ctx, nil, interval)
}

// WaitUntilTick is SleepUntilTick, but also returns after a notification on channel.
func WaitUntilTick(ctx context.Context, channel <-chan struct{}, interval time.Duration) bool {
	return Wait(ctx, channel, GetTickDelay(interval))
}

// GetTickDelay returns the time until the next multiple of interval on the wall clock.
func GetTickDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// Sleep waits for duration. It returns false once ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool { return Wait(ctx, nil, duration) }
