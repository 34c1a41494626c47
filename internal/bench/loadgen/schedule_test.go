package loadgen

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArrivalsFollowRateAndBursts(t *testing.T) {
	const rate, seconds = 10_000, 20
	start := Now()
	schedule := Schedule{
		Start: start, End: start.Add(seconds * time.Second), Rate: rate,
		Burst: Burst{Start: start.Add(4 * time.Second), Length: time.Second, Period: 10 * time.Second, Factor: 3},
	}
	var counts [seconds]float64
	random := rand.New(rand.NewPCG(1, 2))
	for arrival := schedule.drawArrival(0, random); arrival != Never; arrival = schedule.drawArrival(arrival, random) {
		counts[arrival.Sub(start)/time.Second]++
	}
	for second, actual := range counts {
		expected := float64(rate)
		if second%10 == 4 {
			expected *= 3
		}
		require.InDelta(t, expected, actual, 4*math.Sqrt(expected), "second %d", second)
	}
}

func TestGapsAreExponential(t *testing.T) {
	const count = 100_000
	schedule, random := Schedule{End: Never, Rate: 1000}, rand.New(rand.NewPCG(3, 4))
	longCount, previous := 0, Now()
	for range count {
		arrival := schedule.drawArrival(previous, random)
		if arrival.Sub(previous) > 2*time.Millisecond {
			longCount++
		}
		previous = arrival
	}
	require.InDelta(t, math.Exp(-2), float64(longCount)/count, 0.005)
}

func TestZeroScheduleHasNoArrivals(t *testing.T) {
	require.Equal(t, Never, (&Schedule{}).drawArrival(Now(), rand.New(rand.NewPCG(5, 6))))
}

func TestSearchFindsHighestSustainedRate(t *testing.T) {
	for name, test := range map[string]struct{ initial, capacity, disturbed float64 }{
		"from below":         {initial: 1000, capacity: 47_000},
		"from above":         {initial: 300_000, capacity: 47_000},
		"one disturbed step": {initial: 1000, capacity: 47_000, disturbed: 1500},
		"nothing sustained":  {initial: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			best, seen := 0.0, map[float64]bool{}
			require.NoError(t, SearchRate(test.initial, func(rate float64) (*Result, error) {
				require.False(t, seen[rate], "rate %g was tried twice", rate)
				seen[rate] = true
				result := &Result{
					IsSustained:        rate <= test.capacity && rate != test.disturbed,
					CommittedPerSecond: min(rate, test.capacity),
				}
				if result.IsSustained {
					best = max(best, rate)
				}
				return result, nil
			}))
			require.GreaterOrEqual(t, best, test.capacity/searchPrecision)
		})
	}
}
