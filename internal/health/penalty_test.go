package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPenaltyFollowsOnlyALastingDifference(t *testing.T) {
	p, now := &Penalty{}, time.Now()
	runFor := func(duration, local, cluster time.Duration) (penalty int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(tickInterval) {
			penalty = int(p.Update(now, []Store{{Delay: local}, {Delay: cluster}, {Delay: cluster}, {}}))
		}
		return penalty
	}
	require.Zero(t, runFor(time.Minute, 60*time.Millisecond, 55*time.Millisecond), "all machines are slow")
	require.Zero(t, runFor(time.Minute, 900*time.Microsecond, 100*time.Microsecond), "the difference is negligible")
	require.Less(t, runFor(500*time.Millisecond, slowDelay, time.Millisecond), MaxPenalty/4)
	require.Equal(t, MaxPenalty, runFor(penaltyRiseTime, slowDelay, time.Millisecond))
	require.Greater(t, runFor(penaltyFallTime/4, time.Millisecond, time.Millisecond), SlowPenalty)
	require.Zero(t, runFor(penaltyFallTime, time.Millisecond, time.Millisecond))
}

func TestPenaltyFollowsReadDelay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// update changes the reports at the given time. The highest penalty of the first store is in [low, high].
	for name, test := range map[string]struct {
		update    func(stores []Store, elapsed time.Duration)
		low, high uint32
	}{
		"lagging storage": {func(stores []Store, _ time.Duration) { stores[0].Lag = 50 * time.Millisecond }, 100, 100},
		"slow reads": {func(stores []Store, _ time.Duration) {
			stores[0].ReadLatency = 30 * time.Millisecond
		}, 100, 100},
		"idle peers": {func(stores []Store, _ time.Duration) {
			stores[0].ReadLatency, stores[1].ReadLatency, stores[2].ReadLatency = 30*time.Millisecond, 0, 0
		}, 100, 100},
		"one pause": {func(stores []Store, elapsed time.Duration) {
			if elapsed > time.Second && elapsed < 1500*time.Millisecond {
				stores[0].Lag = 900 * time.Millisecond
			}
		}, 0, 20},
		"all lag at random times": {func(stores []Store, _ time.Duration) {
			for index := range stores {
				stores[index].Lag = 50 * time.Millisecond * time.Duration(random.IntN(5))
			}
		}, 0, 5},
		"follower on a slow network": {func(stores []Store, _ time.Duration) {
			for index := range stores {
				stores[index].ReadLatency = 30 * time.Millisecond
			}
			stores[0].ReadLatency *= 2
		}, 0, 0},
		"replay after a restart": {func(stores []Store, _ time.Duration) {
			stores[0].Lag, stores[0].ServesReads = time.Minute, false
		}, 0, 0},
	} {
		var p Penalty
		var highest uint32
		for start, elapsed := time.Now(), time.Duration(0); elapsed < 10*time.Second; elapsed += tickInterval {
			var stores []Store
			for _, name := range []string{"local", "second", "third"} {
				stores = append(stores, Store{Name: name, Delay: fastDelay, ReadLatency: time.Millisecond, ServesReads: true})
			}
			test.update(stores, elapsed)
			highest = max(highest, p.Update(start.Add(elapsed), stores))
		}
		require.True(t, test.low <= highest && highest <= test.high, "%s: highest penalty is %d", name, highest)
	}
}
