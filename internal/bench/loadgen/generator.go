package loadgen

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Executor draws one transaction and runs it to its end, retries included. It sets the executor's
// fields of record and returns the result, with the cause of a failure. One Executor runs one
// transaction at a time, so it may reuse buffers.
type Executor func(record *Record) (State, error)

// generator turns a Schedule into transactions. Its goroutine count is bounded by the ledger.
type generator struct {
	ledger      *ledger
	timer       *arrivalTimer
	random      *rand.Rand
	newExecutor func(random *rand.Rand) Executor

	// nextSchedule passes a new schedule to the dispatcher, which confirms it on accepted.
	nextSchedule atomic.Pointer[Schedule]
	accepted     chan struct{}
	stopping     atomic.Bool
	dispatched   chan struct{} // Closed when the dispatcher has returned.
	running      sync.WaitGroup
	errorLog     rate.Sometimes

	mutex sync.Mutex
	// idle is a stack, so that few goroutines run most transactions and their stacks stay in cache.
	idle        []chan *Record
	firstErrors map[string]string // By State name.
}

func startGenerator(ledger *ledger, seed uint64, newExecutor func(*rand.Rand) Executor) (*generator, error) {
	timer, err := newArrivalTimer()
	if err != nil {
		return nil, err
	}
	g := &generator{
		ledger:      ledger,
		timer:       timer,
		random:      rand.New(rand.NewPCG(seed, 0)),
		newExecutor: newExecutor,
		accepted:    make(chan struct{}, 1),
		dispatched:  make(chan struct{}),
		errorLog:    rate.Sometimes{Interval: time.Second},
		firstErrors: map[string]string{},
	}
	go g.dispatchArrivals()
	return g, nil
}

// setSchedule replaces the schedule from now on. When it returns, every earlier arrival is in the
// ledger.
func (g *generator) setSchedule(schedule Schedule) {
	g.nextSchedule.Store(&schedule)
	g.timer.interrupt()
	<-g.accepted
}

// stop ends the arrivals and waits for the transactions in flight.
func (g *generator) stop() {
	g.stopping.Store(true)
	g.timer.interrupt()
	<-g.dispatched
	g.running.Wait()
	g.timer.close()
	for _, records := range g.idle {
		close(records)
	}
}

func (g *generator) dispatchArrivals() {
	defer close(g.dispatched)
	schedule, arrival := &Schedule{}, Never
	for {
		// Arrivals that are overdue keep their intended start, so a late generator hides nothing.
		now := Now()
		for ; arrival <= now; arrival = schedule.drawArrival(arrival, g.random) {
			g.dispatch(arrival)
		}
		if g.stopping.Load() {
			return
		}
		if g.nextSchedule.Load() != nil {
			schedule = g.nextSchedule.Swap(nil)
			arrival = schedule.drawArrival(now, g.random)
			g.accepted <- struct{}{}
		}
		g.timer.waitUntil(arrival)
	}
}

func (g *generator) dispatch(arrival Time) {
	record := g.ledger.allocate(arrival)
	if record == nil {
		return
	}
	g.running.Add(1)
	var records chan *Record
	g.mutex.Lock()
	if last := len(g.idle) - 1; last >= 0 {
		records, g.idle = g.idle[last], g.idle[:last]
	}
	g.mutex.Unlock()
	if records == nil {
		records = make(chan *Record, 1)
		go g.execute(records, rand.New(rand.NewPCG(g.random.Uint64(), g.random.Uint64())))
	}
	records <- record
}

// maxIdleExecutors bounds the goroutines and buffers that remain after a stall.
const maxIdleExecutors = 1024

func (g *generator) execute(records chan *Record, random *rand.Rand) {
	executor := g.newExecutor(random)
	for record := range records {
		record.SetLateness()
		state, err := executor(record)
		record.End = Now()
		record.storeState(state)
		if err != nil {
			g.recordError(state, err)
		}
		g.mutex.Lock()
		isKept := len(g.idle) < maxIdleExecutors
		if isKept {
			g.idle = append(g.idle, records)
		}
		g.mutex.Unlock()
		g.running.Done()
		if !isKept {
			return
		}
	}
}

func (g *generator) recordError(state State, err error) {
	g.errorLog.Do(func() { slog.Warn("transaction failed", "state", state, "error", err) })
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, exists := g.firstErrors[state.String()]; !exists {
		g.firstErrors[state.String()] = err.Error()
	}
}

// takeErrors returns the first error of each state since the previous call.
func (g *generator) takeErrors() map[string]string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	errors := g.firstErrors
	g.firstErrors = map[string]string{}
	return errors
}
