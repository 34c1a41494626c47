package sequencer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/sequencer/machine"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxConcurrentReads limits the requests of one machine.Environment.Read that are in progress.
const maxConcurrentReads = 16

var busySeconds = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "seqkv_sequencer_busy_seconds_total",
	Help: "Time in the serial stage: resolve and replay. A rate near 1 means that the sequencer is saturated.",
})

// driver runs one machine.Machine. It implements machine.Environment.
type driver struct {
	config  Config
	log     Log
	machine *machine.Machine
	ctx     context.Context
	cancel  context.CancelFunc
	// requests counts the goroutines that are calling log.
	requests sync.WaitGroup
	// done is closed when the driver has made its last call to a function of config.
	done    chan struct{}
	hadSlot bool
	// queueDelay and jobPause are the last results of Machine.GetQueueDelay and Machine.GetJobPause.
	queueDelay, jobPause atomic.Int64

	commits, publications stage

	// mutex guards inbox. The requests of the Machine and its flow control bound the inbox.
	mutex  sync.Mutex
	inbox  []machine.Event
	wakeup chan struct{}
}

func newDriver(config Config) *driver {
	d := &driver{config: config, done: make(chan struct{}), wakeup: make(chan struct{}, 1)}
	d.commits, d.publications = newStage(), newStage()
	d.ctx, d.cancel = context.WithCancel(context.Background())
	return d
}

// post queues event for the next step. It does not block.
func (d *driver) post(event machine.Event) {
	d.mutex.Lock()
	d.inbox = append(d.inbox, event)
	d.mutex.Unlock()
	select {
	case d.wakeup <- struct{}{}:
	default:
	}
}

// takeEvents returns the inbox and replaces it with the memory of spare.
func (d *driver) takeEvents(spare []machine.Event) []machine.Event {
	clear(spare)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	events := d.inbox
	d.inbox = spare[:0]
	return events
}

func (d *driver) run(view *pb.View, handover *health.Handover) {
	// A successful claim makes every node connect, so the host adds its threads first.
	d.reportSequencing(true)
	defer d.reportSequencing(false)
	d.log = d.config.OpenLog()
	var stages sync.WaitGroup
	stages.Go(d.commits.runTasks)
	stages.Go(d.publications.runTasks)
	boot, start := platform.ReadBootClock(), time.Now()
	getTime := func() resolver.Time {
		reading := d.log.ReadClock()
		return resolver.Time{
			Monotonic: reading.Instant.Sub(start), Cluster: reading.Time, Steady: reading.Steady,
			Position: reading.Position,
		}
	}
	config := machine.Config{
		Candidate: d.config.Candidate, Limits: d.config.Limits, Depth: machine.DefaultDepth, Seed: rand.Uint64(),
		Handover: handover, Start: start, Boot: boot,
	}
	m := machine.New(config, d, view, getTime())
	d.machine = m
	timer := time.NewTimer(time.Hour)
	var events []machine.Event
	var timerDeadline time.Duration
	for d.ctx.Err() == nil {
		events = d.takeEvents(events)
		now := getTime()
		deadline := m.Step(now, events)
		if m.GetPhase() == machine.PhaseEnded {
			break
		}
		d.queueDelay.Store(int64(m.GetQueueDelay()))
		d.jobPause.Store(int64(m.GetJobPause()))
		elapsed := time.Since(start)
		busySeconds.Add((elapsed - now.Monotonic).Seconds())
		if deadline <= elapsed {
			continue
		}
		// An early step is harmless, so the timer is not moved for a later deadline.
		if timerDeadline == 0 || deadline < timerDeadline {
			timer.Reset(deadline - elapsed)
			timerDeadline = deadline
		}
		select {
		case <-d.wakeup:
		case <-timer.C:
			timerDeadline = 0
		case <-d.ctx.Done():
		}
	}
	timer.Stop()
	d.cancel()
	close(d.commits)
	close(d.publications)
	stages.Wait()
	d.log.Close()
	m.Close()
	d.requests.Wait()
}

func (d *driver) reportSequencing(isActive bool) {
	if d.config.OnSequencing != nil {
		d.config.OnSequencing(isActive)
	}
}

func (d *driver) Update(update *pb.Update) {
	if update.Kind == pb.Update_KIND_VACATE {
		// The nodes look up the verdicts that they have not received when the holder changes.
		d.publications.waitForTasks()
	}
	var lossRate float64
	if d.config.MeasureLossRate != nil {
		lossRate = d.config.MeasureLossRate(time.Now())
	}
	start := time.Now()
	d.requests.Go(func() {
		state, err := d.log.Update(d.ctx, update)
		d.post(machine.UpdateEvent{
			Update: update, State: state, Err: err, RoundTrip: time.Since(start), LossRate: lossRate,
		})
	})
}

func (d *driver) Read(sequence uint64, requests []*pb.ReadRequest, timeout time.Duration) {
	d.requests.Go(func() {
		d.post(machine.ReadEvent{Sequence: sequence, Results: d.readConcurrently(requests, timeout)})
	})
}

// readConcurrently returns at the timeout even if requests are in progress, because a read of local storage
// cannot be interrupted.
func (d *driver) readConcurrently(requests []*pb.ReadRequest, timeout time.Duration) []*pb.ReadResult {
	ctx, cancel := context.WithTimeout(d.ctx, timeout)
	defer cancel()
	type answer struct {
		index  int
		result *pb.ReadResult
	}
	answers, results := make(chan answer, len(requests)), make([]*pb.ReadResult, len(requests))
	for startedCount, finishedCount := 0, 0; finishedCount < len(requests) && ctx.Err() == nil; finishedCount++ {
		for ; startedCount < min(len(requests), finishedCount+maxConcurrentReads); startedCount++ {
			index := startedCount
			d.requests.Go(func() { answers <- answer{index, d.log.Read(ctx, requests[index:index+1])[0]} })
		}
		select {
		case finished := <-answers:
			results[finished.index] = finished.result
		case <-ctx.Done():
		}
	}
	for index := range results {
		if results[index] == nil {
			results[index] = store.NewFailedResult(txn.AsError(ctx.Err()))
		}
	}
	return results
}

func (d *driver) Commit(batch *pb.Batch) {
	d.commits <- func() {
		d.log.Commit(batch, func(err error) { d.post(machine.CommitEvent{Sequence: batch.Sequence, Err: err}) })
	}
}

func (d *driver) Publish(verdicts []store.Verdict) {
	verdicts = cloneVerdicts(verdicts)
	d.publications <- func() { d.config.Publish(verdicts) }
}

func (d *driver) ReportPhase(phase machine.Phase, epoch uint64, cause error) {
	attributes := []any{"node", d.config.Candidate.Name, "phase", phase.String(), "epoch", epoch}
	switch {
	case cause != nil:
		slog.Warn("sequencer phase", append(attributes, "cause", cause)...)
	case phase == machine.PhaseStandby || phase == machine.PhaseHolding || (phase == machine.PhaseEnded && d.hadSlot):
		slog.Info("sequencer phase", attributes...)
	default:
		slog.Debug("sequencer phase", attributes...)
	}
	d.hadSlot = d.hadSlot || phase == machine.PhaseStandby
}

func (d *driver) Drain(request *pb.DrainRequest) machine.Stream {
	return d.startStream(func(s *stream) error {
		return d.log.Drain(s.ctx, request, func(chunk *pb.Chunk) error {
			return d.machine.DeliverChunk(s, chunk, s.deliver)
		})
	})
}

func (d *driver) Follow(request *pb.FollowRequest) machine.Stream {
	return d.startStream(func(s *stream) error {
		return d.log.Follow(s.ctx, request, func(batch *pb.Batch) error {
			return machine.DeliverBatch(s, batch, s.deliver)
		})
	})
}

func (d *driver) startStream(receive func(*stream) error) *stream {
	s := &stream{driver: d, credit: semaphore.NewWeighted(machine.MaxStreamBytes)}
	s.ctx, s.cancel = context.WithCancel(d.ctx)
	d.requests.Go(func() { d.post(machine.StreamErrorEvent{Stream: s, Err: receive(s)}) })
	return s
}

// stream implements machine.Stream.
type stream struct {
	driver *driver
	ctx    context.Context
	cancel context.CancelFunc
	credit *semaphore.Weighted
}

// deliver posts event once the buffer of the stream has room for size bytes.
func (s *stream) deliver(event machine.Event, size int) error {
	if err := s.credit.Acquire(s.ctx, int64(size)); err != nil {
		return err
	}
	s.driver.post(event)
	return nil
}

func (s *stream) Release(size int) { s.credit.Release(int64(size)) }
func (s *stream) Stop()            { s.cancel() }
