package barrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/membership"
)

func TestIntervalFollowsRateOfAllRouters(t *testing.T) {
	var controller intervalController
	router, now := &Quorum{}, time.Unix(0, 0)
	require.Equal(t, membership.MaxCoalescingInterval, router.GetMinInterval())
	for _, phase := range []struct {
		routerCount, readsPerSecond int
		expected                    time.Duration
	}{
		{routerCount: 4, readsPerSecond: 750, expected: minInterval},
		{routerCount: 18, readsPerSecond: 3300, expected: 3 * time.Millisecond},
		{routerCount: 36, readsPerSecond: 5000, expected: 6 * time.Millisecond},
		{routerCount: 100, readsPerSecond: 5000, expected: maxInterval},
		{routerCount: 3, readsPerSecond: 20_000, expected: 500 * time.Microsecond},
		{routerCount: 200, readsPerSecond: 10, expected: minInterval},
	} {
		for end := now.Add(time.Second); now.Before(end); {
			period := max(router.GetMinInterval(), time.Second/time.Duration(phase.readsPerSecond))
			now = now.Add(period / time.Duration(phase.routerCount))
			router.namedInterval.Store(int64(controller.addProbe(now)))
		}
		require.InDelta(t, phase.expected, router.GetMinInterval(), float64(phase.expected/20), "%+v", phase)
	}
}
