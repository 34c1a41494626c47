package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
)

const lastCommitTime = 1_800_000_000_000_000

// newReading returns the clocks at monotonic, when cluster time is sinceLastCommit after lastCommitTime.
func newReading(monotonic, sinceLastCommit, steady time.Duration) resolver.Time {
	return resolver.Time{Monotonic: monotonic, Cluster: lastCommitTime + sinceLastCommit.Microseconds(), Steady: steady}
}

func requireLag(t *testing.T, expected time.Duration, actual int64) {
	t.Helper()
	require.InDelta(t, expected.Microseconds(), actual, float64(20*time.Millisecond.Microseconds()))
}

func TestExpiryClockOfHolder(t *testing.T) {
	var clock expiryClock
	clock.continueFrom(nil, newReading(0, 0, 0))
	advance := func(monotonic, cluster time.Duration, mayHaveDeadlines bool, advanceCount uint64) int64 {
		return clock.advance(newReading(monotonic, cluster, 0), mayHaveDeadlines, advanceCount)
	}
	require.Zero(t, advance(time.Second, 1200*time.Millisecond, true, 0), "error of the estimate")
	// Cluster time makes up for lost time at 10%, in steps that are each within the error.
	var lag int64
	for elapsed := 2 * time.Second; elapsed <= 20*time.Second; elapsed += time.Second {
		lag = advance(elapsed, elapsed*11/10, true, 0)
	}
	requireLag(t, 2*time.Second, lag)
	requireLag(t, time.Hour, advance(21*time.Second, time.Hour+21*time.Second, true, 0))
	// Cluster time that is slowed returns to the expiry clock.
	requireLag(t, time.Hour-time.Second, advance(31*time.Second, time.Hour+30*time.Second, true, 0))
	require.Zero(t, advance(32*time.Second, 2*time.Hour, true, 1), "advance by an operator")
	requireLag(t, time.Hour, advance(33*time.Second, 3*time.Hour+time.Second, true, 1))
	require.Zero(t, advance(34*time.Second, 4*time.Hour, false, 1), "no deadlines")
}

func TestExpiryClockOfSuccessor(t *testing.T) {
	sameBoot := platform.BootClock{ID: 7, Uptime: time.Hour + time.Minute}
	otherBoot := platform.BootClock{ID: 8, Uptime: 9 * time.Hour}
	for name, test := range map[string]struct {
		boot                           platform.BootClock
		lastLag, gap, steady, expected time.Duration
	}{
		"failover":                    {boot: otherBoot, gap: time.Second, steady: time.Hour},
		"failover with a lag":         {otherBoot, time.Hour, time.Hour + time.Second, time.Minute, time.Hour},
		"outage seen by a node":       {boot: otherBoot, gap: time.Hour, steady: 2 * time.Hour},
		"outage without a reboot":     {boot: sameBoot, gap: time.Minute},
		"fast clock without a reboot": {boot: sameBoot, gap: time.Hour, expected: 59 * time.Minute},
		"fast clock or outage": {
			boot: otherBoot, gap: time.Hour, steady: time.Minute, expected: 59 * time.Minute,
		},
		"fast clock without a boot clock": {gap: time.Hour, expected: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			clock, now := expiryClock{boot: test.boot}, newReading(0, test.gap, test.steady)
			clock.continueFrom(&pb.CommitClock{
				Time: lastCommitTime, Lag: test.lastLag.Microseconds(), BootId: 7, Uptime: time.Hour.Microseconds(),
			}, now)
			requireLag(t, test.expected, clock.advance(now, true, 0))
		})
	}
}
