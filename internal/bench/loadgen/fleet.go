package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/devcluster"
)

const (
	collectInterval = 50 * time.Millisecond
	// finishTimeout bounds the wait for the transactions in flight at the end of a measurement.
	finishTimeout = 60 * time.Second

	// The ledgers of a fleet have about fleetRecordCount records in total. A worker drops arrivals
	// while its ledger is full.
	fleetRecordCount  = 1 << 20
	minLedgerCapacity = 1 << 12
	maxLedgerCapacity = 1 << 15
)

// FleetOptions describes the worker processes.
type FleetOptions struct {
	// Command runs ServeWorker.
	Command []string
	// Environment has NAME=VALUE entries that are added to each worker's environment.
	Environment []string
	WorkerCount int
	// Workers are named Role-N, by default node-N, with N from FirstNumber. Fleets with disjoint numbers
	// and the same Seed draw independent transactions.
	Role         devcluster.Role
	FirstNumber  int
	LogDirectory string
	Seed         uint64
	// Configure sets the Config, and optionally the Launcher, of each worker before its first start.
	Configure func(*Worker)
	// Observe, if set, is called once with every record, one call at a time. It must not keep it.
	Observe func(*Record)
}

// Fleet is a set of worker processes that share an offered rate equally.
type Fleet struct {
	Workers []*Worker

	options        FleetOptions
	ledgerCapacity int
	stopCollecting context.CancelFunc

	mutex          sync.Mutex
	random         *rand.Rand
	workerSchedule Schedule
	measurement    *Measurement // Nil between measurements.
}

// StartFleet starts the workers and waits until all have connected. The caller must call Close.
func StartFleet(ctx context.Context, options FleetOptions) (*Fleet, error) {
	collectContext, stopCollecting := context.WithCancel(context.Background())
	fleet := &Fleet{
		options:        options,
		ledgerCapacity: min(max(fleetRecordCount/options.WorkerCount, minLedgerCapacity), maxLedgerCapacity),
		stopCollecting: stopCollecting,
		random:         rand.New(rand.NewPCG(options.Seed, uint64(options.FirstNumber))),
	}
	for index := range options.WorkerCount {
		name := devcluster.GetProcessName(cmp.Or(options.Role, devcluster.RoleNode), options.FirstNumber+index)
		worker := &Worker{Name: name, Command: slices.Clone(options.Command), fleet: fleet}
		options.Configure(worker)
		fleet.Workers = append(fleet.Workers, worker)
	}
	if err := fleet.forEachWorker(ctx, (*Worker).Start); err != nil {
		fleet.Close()
		return nil, err
	}
	go func() {
		for SleepUntil(collectContext, Now().Add(collectInterval)) == nil {
			fleet.Collect()
		}
	}()
	return fleet, nil
}

// Close kills the workers.
func (f *Fleet) Close() {
	f.stopCollecting()
	_ = f.forEachWorker(context.Background(), func(worker *Worker, _ context.Context) error {
		worker.Kill()
		return nil
	})
}

// FindWorker returns the worker with the given name, or nil.
func (f *Fleet) FindWorker(name string) *Worker {
	if index := slices.IndexFunc(f.Workers, func(worker *Worker) bool { return worker.Name == name }); index >= 0 {
		return f.Workers[index]
	}
	return nil
}

func (f *Fleet) forEachWorker(ctx context.Context, action func(*Worker, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for _, worker := range f.Workers {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return action(worker, ctx)
		})
	}
	return group.Wait()
}

func (f *Fleet) broadcast(ctx context.Context, request Request) error {
	return f.forEachWorker(ctx, func(worker *Worker, ctx context.Context) error { return worker.Call(ctx, request) })
}

// Collect reads the workers' finished records, which also happens periodically. It returns the
// number of transactions in flight.
func (f *Fleet) Collect() (pendingCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, worker := range f.Workers {
		pendingCount += worker.collect(false)
	}
	return pendingCount
}

// GetOldestPendingStart returns the earliest intended start of a transaction in flight that is not
// excluded, or Never.
func (f *Fleet) GetOldestPendingStart() Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	oldest := Never
	for _, worker := range f.Workers {
		if worker.collect(false) == 0 {
			continue
		}
		for _, record := range worker.run.ledger.pending {
			if record.Start >= worker.excludeUntil {
				oldest = min(oldest, record.Start)
			}
		}
	}
	return oldest
}

// addReport adds the growth of a worker's counters, and its errors, to the measurement.
func (f *Fleet) addReport(reply *Reply, previousCounters map[string]float64) {
	f.Update(func(measurement *Measurement) {
		for name, value := range reply.Counters {
			if growth := value - previousCounters[name]; growth != 0 {
				measurement.Counters[name] += growth
			}
		}
		for state, message := range reply.Errors {
			measurement.Errors[state] = message
		}
	})
}

// Update calls update with the current measurement, if there is one, while no record is added.
func (f *Fleet) Update(update func(*Measurement)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.measurement != nil {
		update(f.measurement)
	}
}

// SetSchedule replaces the schedule, whose rate is that of the whole fleet.
func (f *Fleet) SetSchedule(ctx context.Context, schedule Schedule) error {
	schedule.Rate /= float64(len(f.Workers))
	f.mutex.Lock()
	f.workerSchedule = schedule
	f.mutex.Unlock()
	return f.broadcast(ctx, Request{Schedule: &schedule})
}

// GetLeadTime returns how far ahead a schedule must start for every worker to receive it in time.
func (f *Fleet) GetLeadTime() time.Duration {
	return 100*time.Millisecond + time.Duration(len(f.Workers))*time.Millisecond
}

// Begin starts schedule and a measurement of the arrivals from the end of warmup.
func (f *Fleet) Begin(ctx context.Context, schedule Schedule, warmup time.Duration) error {
	// This report sets the base of the counters.
	if err := f.broadcast(ctx, Request{Report: true}); err != nil {
		return err
	}
	f.mutex.Lock()
	f.measurement = newMeasurement(schedule.Rate, schedule.Start.Add(warmup), schedule.End)
	f.mutex.Unlock()
	return f.SetSchedule(ctx, schedule)
}

// Finish ends the arrivals, waits for the transactions in flight and returns the measurement.
func (f *Fleet) Finish(ctx context.Context) (*Measurement, error) {
	f.Update(func(measurement *Measurement) { measurement.End = min(measurement.End, Now()) })
	if err := f.SetSchedule(ctx, Schedule{}); err != nil {
		return nil, err
	}
	deadline := Now().Add(finishTimeout)
	for pendingCount := f.Collect(); pendingCount > 0; pendingCount = f.Collect() {
		if Now() > deadline {
			return nil, fmt.Errorf("%d transactions have no result %s after the last arrival", pendingCount, finishTimeout)
		}
		if err := SleepUntil(ctx, Now().Add(collectInterval)); err != nil {
			return nil, err
		}
	}
	if err := f.broadcast(ctx, Request{Report: true}); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	measurement := f.measurement
	f.measurement = nil
	return measurement, nil
}

// SleepUntil returns nil at deadline, or the cause of ctx if it ends first.
func SleepUntil(ctx context.Context, deadline Time) error {
	select {
	case <-time.After(deadline.Sub(Now())):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
