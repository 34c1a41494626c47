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

// beginAtNextInterval returns the bounds of the next whole intervals that fit Options.EventDuration, and makes the
// first of them the trial's second.
func (t *trial) beginAtNextInterval() (start, end loadgen.Time) {
	origin := t.schedule.Start.Add(t.options.Warmup)
	elapsed := loadgen.Now().Sub(origin) + t.workerPool.GetLeadTime()
	start = origin.Add(elapsed.Truncate(loadgen.IntervalLength) + loadgen.IntervalLength)
	t.result.Second = int(start.Sub(origin) / loadgen.IntervalLength)
	return start, start.Add(t.options.EventDuration.Truncate(loadgen.IntervalLength))
}

// runOverload multiplies the rate for whole intervals.
func (t *trial) runOverload(ctx context.Context) error {
	start, end := t.beginAtNextInterval()
	schedule := t.schedule
	schedule.Burst = loadgen.Burst{Start: start, Length: end.Sub(start), Factor: t.options.OverloadFactor}
	if err := t.workerPool.SetSchedule(ctx, schedule); err != nil {
		return err
	}
	if err := loadgen.SleepUntil(ctx, start); err != nil {
		return err
	}
	t.beginPhase("overload")
	if err := loadgen.SleepUntil(ctx, end); err != nil {
		return err
	}
	return t.measureRecovery(ctx, end)
}

// measureRecovery finds the last slow interval after end.
func (t *trial) measureRecovery(ctx context.Context, end loadgen.Time) error {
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
