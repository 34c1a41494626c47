package lane

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

// simulatedPath is a queue that drains at a fixed rate, followed by a delay.
type simulatedPath struct {
	bytesPerSecond float64
	// getDelay returns the delay at a time since the start.
	getDelay func(time.Duration) time.Duration
}

// run keeps a window full for 10 s. It returns the utilization and the longest queue of the last 5 s.
func (p simulatedPath) run(t *testing.T) (utilization float64, longestQueue time.Duration) {
	var window Window
	start := time.Now()
	idleTime, byteCount := start, 0
	for time.Since(start) < 10*time.Second {
		size := window.GetFragmentBytes()
		fragment, err := window.Reserve(t.Context(), size, new(Activity))
		require.NoError(t, err)
		queue := max(time.Until(idleTime), 0) + time.Duration(float64(size)/p.bytesPerSecond*float64(time.Second))
		idleTime = time.Now().Add(queue)
		time.AfterFunc(queue+p.getDelay(time.Since(start)), func() { window.Acknowledge(fragment) })
		if time.Since(start) > 5*time.Second {
			byteCount, longestQueue = byteCount+size, max(longestQueue, queue)
		}
	}
	time.Sleep(time.Second)
	return float64(byteCount) / 5 / p.bytesPerSecond, longestQueue
}

func TestWindowFillsThePathWithAShortQueue(t *testing.T) {
	fixDelay := func(delay time.Duration) func(time.Duration) time.Duration {
		return func(time.Duration) time.Duration { return delay }
	}
	for name, path := range map[string]simulatedPath{
		"slow link": {300e6 / 8, fixDelay(200 * time.Microsecond)},
		"fast link": {10e9 / 8, fixDelay(200 * time.Microsecond)},
		"long link": {1e9 / 8, fixDelay(20 * time.Millisecond)},
		"delay rises": {300e6 / 8, func(age time.Duration) time.Duration {
			return 15 * time.Millisecond * min(age/time.Second, 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				utilization, longestQueue := path.run(t)
				t.Logf("utilization %.2f, longest queue %s", utilization, longestQueue)
				require.Greater(t, utilization, 0.85)
				require.Less(t, longestQueue, 15*time.Millisecond)
			})
		})
	}
}

func TestGateAdmitsEachClassSeparately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		acquire := func(byteCount int) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return gate.Acquire(ctx, byteCount)
		}
		var release func()
		for range largeSlotCount {
			release, _ = acquire(MaxMediumBytes + 1)
		}
		_, err := acquire(MaxMediumBytes)
		require.NoError(t, err)

		// The second call must not free another slot.
		release()
		release()
		_, err = acquire(MaxMediumBytes + 1)
		require.NoError(t, err)
		_, err = acquire(MaxMediumBytes + 1)
		require.ErrorIs(t, err, txn.ErrOverloaded)
	})
}
