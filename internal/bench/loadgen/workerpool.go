package loadgen

import (
	"cmp"
	"context"
	"encoding/json"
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

	// The ledgers of a worker pool have about workerPoolRecordCount records in total. A worker drops arrivals
	// while its ledger is full.
	workerPoolRecordCount = 1 << 20
	minLedgerCapacity     = 1 << 12
	maxLedgerCapacity     = 1 << 15
)

// WorkerPoolOptions describes the worker processes.
type WorkerPoolOptions struct {
	// Command runs ServeWorker.
	Command []string
	// Environment has NAME=VALUE entries that are added to each worker's environment.
	Environment []string
	WorkerCount int
	// NodesPerWorker, if above 1, multiplies the limit of the transactions in flight in each worker.
	NodesPerWorker int
	// Workers are named Role-N, by default node-N, with N from FirstNumber. Pools with disjoint numbers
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

// WorkerPool is a set of worker processes that share an offered rate equally.
type WorkerPool struct {
	Workers []*Worker

	options        WorkerPoolOptions
	ledgerCapacity int
	stopCollecting context.CancelFunc

	mutex          sync.Mutex
	random         *rand.Rand
	workerSchedule Schedule
	parameters     json.RawMessage
	measurement    *Measurement // Nil between measurements.
}

// StartWorkerPool starts the workers and waits until all have connected. The caller must call Close.
func StartWorkerPool(ctx context.Context, options WorkerPoolOptions) (*WorkerPool, error) {
	collectContext, stopCollecting := context.WithCancel(context.Background())
	workerPool := &WorkerPool{
		options: options,
		ledgerCapacity: min(max(workerPoolRecordCount/options.WorkerCount, minLedgerCapacity),
			maxLedgerCapacity*max(options.NodesPerWorker, 1)),
		stopCollecting: stopCollecting,
		random:         rand.New(rand.NewPCG(options.Seed, uint64(options.FirstNumber))),
	}
	for index := range options.WorkerCount {
		name := devcluster.GetProcessName(cmp.Or(options.Role, devcluster.RoleNode), options.FirstNumber+index)
		worker := &Worker{Name: name, Command: slices.Clone(options.Command), workerPool: workerPool}
		options.Configure(worker)
		workerPool.Workers = append(workerPool.Workers, worker)
	}
	if err := workerPool.forEachWorker(ctx, (*Worker).Start); err != nil {
		workerPool.Close()
		return nil, err
	}
	go func() {
		for SleepUntil(collectContext, Now().Add(collectInterval)) == nil {
			workerPool.Collect()
		}
	}()
	return workerPool, nil
}

// Close kills the workers.
func (p *WorkerPool) Close() {
	p.stopCollecting()
	_ = p.forEachWorker(context.Background(), func(worker *Worker, _ context.Context) error {
		worker.Kill()
		return nil
	})
}

// FindWorker returns the worker with the given name, or nil.
func (p *WorkerPool) FindWorker(name string) *Worker {
	if index := slices.IndexFunc(p.Workers, func(worker *Worker) bool { return worker.Name == name }); index >= 0 {
		return p.Workers[index]
	}
	return nil
}

func (p *WorkerPool) forEachWorker(ctx context.Context, action func(*Worker, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for _, worker := range p.Workers {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return action(worker, ctx)
		})
	}
	return group.Wait()
}

func (p *WorkerPool) broadcast(ctx context.Context, request Request) error {
	return p.forEachWorker(ctx, func(worker *Worker, ctx context.Context) error { return worker.Call(ctx, request) })
}

// Collect reads the workers' finished records, which also happens periodically. It returns the
// number of transactions in flight.
func (p *WorkerPool) Collect() (pendingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, worker := range p.Workers {
		pendingCount += worker.collect(false)
	}
	return pendingCount
}

// GetOldestPendingStart returns the earliest intended start of a transaction in flight that is not
// excluded, or Never.
func (p *WorkerPool) GetOldestPendingStart() Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	oldest := Never
	for _, worker := range p.Workers {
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
func (p *WorkerPool) addReport(reply *Reply, previousCounters map[string]float64) {
	p.Update(func(measurement *Measurement) {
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
func (p *WorkerPool) Update(update func(*Measurement)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.measurement != nil {
		update(p.measurement)
	}
}

// SetSchedule replaces the schedule, whose rate is that of the whole worker pool.
func (p *WorkerPool) SetSchedule(ctx context.Context, schedule Schedule) error {
	schedule.Rate /= float64(len(p.Workers))
	p.mutex.Lock()
	p.workerSchedule = schedule
	p.mutex.Unlock()
	return p.broadcast(ctx, Request{Schedule: &schedule})
}

// SetParameters sends parameters as Request.Parameters to every worker, now and after each restart.
func (p *WorkerPool) SetParameters(ctx context.Context, parameters any) error {
	encoded, err := json.Marshal(parameters)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	p.parameters = encoded
	p.mutex.Unlock()
	return p.broadcast(ctx, Request{Parameters: encoded})
}

// GetLeadTime returns how far ahead a schedule must start for every worker to receive it in time.
func (p *WorkerPool) GetLeadTime() time.Duration {
	return 100*time.Millisecond + time.Duration(len(p.Workers))*time.Millisecond
}

// Begin starts schedule and a measurement of the arrivals from the end of warmup.
func (p *WorkerPool) Begin(ctx context.Context, schedule Schedule, warmup time.Duration) error {
	// This report sets the base of the counters.
	if err := p.broadcast(ctx, Request{Report: true}); err != nil {
		return err
	}
	p.mutex.Lock()
	p.measurement = newMeasurement(schedule.Rate, schedule.Start.Add(warmup), schedule.End)
	p.measurement.burst = schedule.Burst
	p.mutex.Unlock()
	return p.SetSchedule(ctx, schedule)
}

// Finish ends the arrivals, waits for the transactions in flight and returns the measurement.
func (p *WorkerPool) Finish(ctx context.Context) (*Measurement, error) {
	p.Update(func(measurement *Measurement) { measurement.End = min(measurement.End, Now()) })
	if err := p.SetSchedule(ctx, Schedule{}); err != nil {
		return nil, err
	}
	deadline := Now().Add(finishTimeout)
	for pendingCount := p.Collect(); pendingCount > 0; pendingCount = p.Collect() {
		if Now() > deadline {
			return nil, fmt.Errorf("%d transactions have no result %s after the last arrival",
				pendingCount, finishTimeout)
		}
		if err := SleepUntil(ctx, Now().Add(collectInterval)); err != nil {
			return nil, err
		}
	}
	if err := p.broadcast(ctx, Request{Report: true}); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	measurement := p.measurement
	p.measurement = nil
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
