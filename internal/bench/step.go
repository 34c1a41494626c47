package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// progressInterval is the time between progress lines. A line describes the second that ended
// progressLag earlier, whose transactions have normally finished.
const (
	progressInterval = 5 * time.Second
	progressLag      = time.Second
)

// runStep offers one rate, which is the total over all parts.
func (r *runner) runStep(ctx context.Context, rate float64) (*loadgen.Result, error) {
	before, err := r.waitUntilStable(ctx)
	if err != nil {
		return nil, err
	}
	options := &r.options
	first, end := r.getNodeRange()
	schedule := loadgen.Schedule{Start: r.getStepStart(), Rate: rate * float64(end-first) / float64(options.NodeCount)}
	if lateness := loadgen.Now().Sub(schedule.Start); lateness > options.Warmup {
		return nil, fmt.Errorf("step %d is ready %s after its start; choose a later --start-at",
			len(r.recording.Steps)+1, lateness.Round(time.Millisecond))
	}
	start := schedule.Start.Add(options.Warmup)
	steadyEnd := start.Add(options.Duration)
	schedule.End, schedule.Burst = steadyEnd, options.Workload.GetBurst(start)
	if len(options.Events) > 0 {
		schedule.End = loadgen.Never
	}
	r.logf("%s at %.0f/s: %s of warm-up, %s measured", options.Workload.Name, rate, options.Warmup, options.Duration)
	if err := r.addLoginStorms(ctx, start, options.LoginStormTimes...); err != nil {
		return nil, err
	}
	if err := r.workerPool.Begin(ctx, schedule, options.Warmup); err != nil {
		return nil, err
	}

	var steady *loadgen.Phase
	r.workerPool.Update(func(measurement *loadgen.Measurement) { steady = measurement.BeginPhase(start) })
	step := &Step{}
	monitorContext, stopMonitor := context.WithCancel(ctx)
	defer stopMonitor()
	group, groupContext := errgroup.WithContext(monitorContext)
	group.Go(func() error { return r.monitor(groupContext, start) })
	if options.Soak {
		group.Go(func() error { r.runSoakClient(groupContext, schedule.Start); return nil })
	}
	if options.Flood.Kind != "" {
		group.Go(func() (err error) {
			step.Flood, err = r.runFlood(ctx, start, steadyEnd)
			return err
		})
	}
	group.Go(func() (err error) {
		measured, measuredContext := errgroup.WithContext(groupContext)
		measured.Go(func() error { return r.runTimedRestarts(measuredContext, start) })
		measured.Go(func() (err error) {
			step.Usage, err = r.measureUsage(measuredContext, rate, start, steadyEnd)
			return err
		})
		sources := r.listMachineSources()
		step.Machines = make([]*Machine, len(sources))
		for index, source := range sources {
			measured.Go(func() error {
				// A process that does not answer, as in an overload, is left out of the table.
				step.Machines[index], _ = source.measure(measuredContext, start, steadyEnd)
				return nil
			})
		}
		if err = measured.Wait(); err != nil {
			return err
		}
		if len(options.Events) > 0 {
			if err = r.runEvents(groupContext, schedule, steady, step); err != nil {
				return err
			}
		}
		if step.Measurement, err = r.workerPool.Finish(groupContext); err == nil {
			stopMonitor()
		}
		return err
	})
	if err := group.Wait(); err != nil {
		// The logs of a failed run are kept, and need the timeline most.
		r.workerPool.Update(func(measurement *loadgen.Measurement) { _ = measurement.WriteTimeline(r.timeline) })
		return nil, err
	}
	if err := step.Measurement.WriteTimeline(r.timeline); err != nil {
		return nil, err
	}
	if host := step.Machines[0]; host != nil {
		host.addNodePhases(step.Measurement, options.Warmup)
	}
	step.Machines = slices.DeleteFunc(step.Machines, func(machine *Machine) bool { return machine == nil })
	after, err := r.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	if step.EpochChangeCount = after.GetEpoch() - before.GetEpoch(); step.Flood != nil {
		step.Flood.EpochChangeCount = step.EpochChangeCount
	}
	r.auditor.describeWrongAnswer(step.Measurement.Errors[loadgen.StateWrongAnswer.String()])
	r.recording.Steps = append(r.recording.Steps, step)
	result := step.Measurement.GetResult()
	r.logf("%s", result.GetSummary())
	return &result, r.auditor.resolveUndecided(ctx)
}

// monitor writes progress lines until ctx ends, and fails when a process exits unexpectedly.
func (r *runner) monitor(ctx context.Context, start loadgen.Time) error {
	for second := 1; loadgen.SleepUntil(ctx, loadgen.Now().Add(time.Second)) == nil; second++ {
		if err := r.checkProcessesUnlessInjecting(); err != nil {
			return err
		}
		moment := loadgen.Now().Add(-progressLag - loadgen.IntervalLength)
		if moment < start || time.Duration(second)*time.Second%progressInterval != 0 {
			continue
		}
		r.workerPool.Update(func(measurement *loadgen.Measurement) {
			if moment < measurement.End {
				result := measurement.GetInterval(moment).GetResult(int(moment.Sub(start) / loadgen.IntervalLength))
				r.logf("  second %d: committed %d, p50 %s, p99 %s, failed %d, refused %d", result.Second,
					result.Committed, loadgen.FormatLatency(result.P50), loadgen.FormatLatency(result.P99),
					result.FailedCount, result.RefusedCount)
			}
		})
	}
	return nil
}

func (r *runner) checkProcessesUnlessInjecting() error {
	if !r.injection.TryLock() {
		return nil
	}
	defer r.injection.Unlock()
	return r.checkProcesses()
}
