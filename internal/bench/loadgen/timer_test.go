package loadgen

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInterruptBeforeWaitIsNotLost(t *testing.T) {
	timer, err := newArrivalTimer()
	require.NoError(t, err)
	defer timer.close()
	timer.interrupt()
	deadline := Now().Add(time.Minute)
	timer.waitUntil(deadline)
	require.Less(t, Now(), deadline)
}

// BenchmarkTimerLateness compares arrivalTimer with the runtime's timers, at the arrival rate of one
// of 400 nodes under 60,000 transactions per second.
func BenchmarkTimerLateness(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	timer, err := newArrivalTimer()
	require.NoError(b, err)
	defer timer.close()
	waits := map[string]func(Time){"arrival": timer.waitUntil, "runtime": func(deadline Time) {
		time.Sleep(deadline.Sub(Now()))
	}}
	for name, wait := range waits {
		b.Run(name, func(b *testing.B) {
			lateness, schedule, random := newHistogram(fineDigits), Schedule{
				End: Never, Rate: 150,
			}, rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				deadline := schedule.drawArrival(Now(), random)
				wait(deadline)
				lateness.add(Now().Sub(deadline))
			}
			b.ReportMetric(float64(lateness.getQuantile(0.5).Microseconds()), "p50-µs")
			b.ReportMetric(float64(lateness.getQuantile(0.99).Microseconds()), "p99-µs")
		})
	}
}
