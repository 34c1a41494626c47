package bench

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

const (
	// DefaultOverloadFactor is the default of Options.OverloadFactor.
	DefaultOverloadFactor = 3
	maxOverloadFactor     = 100
	// recoveryIntervalCount is the number of seconds observed after an overload.
	recoveryIntervalCount = 6
)

// runOverload multiplies the rate for whole intervals, and then finds the last slow interval.
func (t *trial) runOverload(ctx context.Context) error {
	origin := t.schedule.Start.Add(t.options.Warmup)
	elapsed := loadgen.Now().Sub(origin) + t.workerPool.GetLeadTime()
	burst := loadgen.Burst{
		Start:  origin.Add(elapsed.Truncate(loadgen.IntervalLength) + loadgen.IntervalLength),
		Length: t.options.EventDuration.Truncate(loadgen.IntervalLength),
		Factor: t.options.OverloadFactor,
	}
	schedule := t.schedule
	schedule.Burst = burst
	if err := t.workerPool.SetSchedule(ctx, schedule); err != nil {
		return err
	}
	if err := loadgen.SleepUntil(ctx, burst.Start); err != nil {
		return err
	}
	t.beginPhase("overload")
	end := burst.Start.Add(burst.Length)
	if err := loadgen.SleepUntil(ctx, end); err != nil {
		return err
	}
	t.beginPhase("recovery")
	if err := t.waitUntilRecovered(ctx, recoveryIntervalCount*loadgen.IntervalLength+recoveredAge); err != nil {
		return err
	}
	seconds := 0
	t.workerPool.Update(func(measurement *loadgen.Measurement) {
		for index := range recoveryIntervalCount {
			interval := measurement.GetInterval(end.Add(time.Duration(index) * loadgen.IntervalLength))
			if interval.Latencies.GetQuantile(0.99) >= loadgen.LatencyLimit {
				seconds = index + 1
			}
		}
	})
	t.result.RecoverySeconds = &seconds
	return nil
}
