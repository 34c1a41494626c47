package machine_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/seqkv/seqkv/internal/lease"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/machine"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	simulatedLease     = 2 * time.Second
	simulatedRetention = 30 * time.Second
)

type task struct {
	time  time.Duration
	order uint64
	run   func()
}

type taskHeap []task

func (h taskHeap) Len() int      { return len(h) }
func (h taskHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(x any)   { *h = append(*h, x.(task)) }

func (h taskHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || (h[i].time == h[j].time && h[i].order < h[j].order)
}

func (h *taskHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// simulation runs production machines and the production arbiter on one goroutine, with simulated
// time, network and store. Every choice comes from random.
type simulation struct {
	random    *rand.Rand
	now       time.Duration
	tasks     taskHeap
	taskCount uint64
	err       error

	// faultPercent is the probability of each fault of a single message.
	faultPercent     int
	maxDelay         time.Duration
	storePausedUntil time.Duration
	// keyReadDuration is the time that the store needs for a read of keys, and one with unreadableKey fails.
	keyReadDuration time.Duration
	unreadableKey   []byte
	// clockOffset is the sum of the jumps of cluster time.
	clockOffset   time.Duration
	lastClockJump time.Duration

	hasDeadlines, hasScripts bool
	config                   machine.Config
	nodes                    []*node
	lastOrigin               uint64
	arbiter                  lease.Arbiter
	store                    *sequencertest.Store
	partitionCount           int
	streams                  []*stream
	// sendTimes[i] is when the sequencer sent batch i+1.
	sendTimes []time.Duration

	// retryingClients has the client that waits for each ID.
	retryingClients map[txn.ID]*retryingClient

	entryCount, verdictCount int
	resendRequestIDs         []txn.ID
	maxQueueWait             time.Duration
}

func newSimulation(seed uint64) *simulation {
	random := sequencertest.NewRandom(seed)
	s := &simulation{
		random: random, partitionCount: 1 + random.IntN(3), maxDelay: 100 * time.Microsecond << random.IntN(5),
	}
	s.config = machine.Config{Limits: sequencertest.DrawLimits(random, false), Depth: 1 + random.IntN(4), Seed: seed}
	s.store = sequencertest.NewStore(s.partitionCount)
	s.store.PrefetchTimeout = simulatedLease / 2
	s.arbiter.Observe(0, s.getView())
	for range 3 + random.IntN(3) {
		n := &node{simulation: s, priority: 1 + uint32(random.IntN(5)/4)}
		s.nodes = append(s.nodes, n)
		n.start()
	}
	s.schedule(0, s.tickArbiter)
	return s
}

func (s *simulation) fail(err error) {
	if s.err == nil && err != nil {
		s.err = fmt.Errorf("at %s: %w", s.now, err)
	}
}

func (s *simulation) schedule(instant time.Duration, run func()) {
	s.taskCount++
	heap.Push(&s.tasks, task{time: max(instant, s.now), order: s.taskCount, run: run})
}

func (s *simulation) runUntil(end time.Duration) {
	for s.err == nil && s.tasks[0].time <= end {
		next := heap.Pop(&s.tasks).(task)
		s.now = next.time
		next.run()
	}
	s.now = end
}

// repeat calls run at random intervals of up to maxInterval until end.
func (s *simulation) repeat(maxInterval, end time.Duration, run func()) {
	if next := s.now + s.drawDuration(maxInterval); next < end {
		s.schedule(next, func() { run(); s.repeat(maxInterval, end, run) })
	}
}

func (s *simulation) close() {
	for _, n := range s.nodes {
		n.endSession(false)
	}
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) drawFault() bool { return s.random.IntN(100) < s.faultPercent }

func (s *simulation) getClusterTime() int64 {
	return sequencertest.StartTime + (s.now + s.clockOffset).Microseconds()
}

func (s *simulation) findHolder() *node {
	for _, n := range s.nodes {
		if n.session != nil && store.IsOccupiedBy(s.store.State.Holder, n.candidate.Origin) {
			return n
		}
	}
	return nil
}

// startLoad enqueues bursts of entries until end.
func (s *simulation) startLoad(end time.Duration) {
	generator := sequencertest.NewGenerator(s.random, s.store)
	generator.HasDeadlines, generator.HasScripts = s.hasDeadlines, s.hasScripts
	s.repeat(60*time.Millisecond, end, func() {
		for range 1 + s.random.IntN(5) {
			s.schedule(max(s.now, s.storePausedUntil)+s.drawDuration(4*s.maxDelay), func() {
				s.store.Enqueue(s.random.IntN(s.partitionCount), generator.DrawEntry(s.getClusterTime()),
					s.getClusterTime())
				s.entryCount++
				s.serveStreams()
			})
		}
	})
}

func (s *simulation) getView() *pb.View {
	return &pb.View{
		State: s.store.State.CloneVT(), LeaderAddresses: make([]string, s.partitionCount), IsSharded: true,
		LeaseDuration: simulatedLease.Microseconds(), OutcomeRetention: simulatedRetention.Microseconds(),
	}
}

func (s *simulation) tickArbiter() {
	s.schedule(max(s.now+timing.TickInterval, s.storePausedUntil), s.tickArbiter)
	updates, offer := s.arbiter.Tick(s.now)
	for _, update := range updates {
		s.schedule(s.now+s.drawDuration(s.maxDelay), func() { _, _ = s.applyUpdate(update) })
	}
	for _, n := range s.nodes {
		if n.candidate == offer {
			n.receive(nil, n.acceptOffer)
		}
	}
}

// applyUpdate sends a view to the nodes for each update but a renewal, in no particular order.
func (s *simulation) applyUpdate(update *pb.Update) (*pb.State, error) {
	state, err := s.store.Update(update)
	if err != nil {
		return state, err
	}
	view := s.getView()
	s.arbiter.Observe(s.now, view)
	for _, n := range s.nodes {
		if update.Kind != pb.Update_KIND_RENEW {
			n.receive(nil, func() { n.observeView(view) })
		}
	}
	return state, nil
}

// applyBatch commits batch, which was sent at sendTime by a sequencer whose conflict window
// started at the version floor.
func (s *simulation) applyBatch(batch *pb.Batch, sendTime time.Duration, floor uint64) error {
	previous := s.store.State.CloneVT()
	expiredCount := sort.Search(len(s.sendTimes), func(index int) bool {
		return sendTime-s.sendTimes[index] < txn.SnapshotAge
	})
	s.store.MaxFloor = max(floor, s.store.GetVersion(uint64(expiredCount)))
	refusal, violation := s.store.Commit(batch)
	s.fail(violation)
	switch {
	case refusal != nil:
		s.store.Coverage["fenced batch"]++
	case batch.Sequence <= previous.Sequence:
		s.store.Coverage["repeated batch"]++
		if s.store.Batches[batch.Sequence-1] != batch {
			s.fail(fmt.Errorf("epoch %d has two batches with sequence %d", batch.Epoch, batch.Sequence))
		}
	default:
		s.checkHorizon(batch, previous, sendTime)
		s.sendTimes = append(s.sendTimes, sendTime)
		for _, span := range batch.Spans {
			enqueueTime := s.store.GetChunk(span.Partition, span.Start, 1).Times[0]
			s.maxQueueWait = max(s.maxQueueWait, time.Duration(s.getClusterTime()-enqueueTime)*time.Microsecond)
		}
		s.serveStreams()
	}
	return refusal
}

func (s *simulation) checkHorizon(batch *pb.Batch, previous *pb.State, sendTime time.Duration) {
	// After a jump of cluster time, the horizon and the expiry clock both follow monotonic time, which they truncate to
	// microseconds from different origins.
	now := min(store.GetClusterTime(batch), batch.Time+1)
	if batch.Horizon > now-simulatedRetention.Microseconds() || batch.Horizon < previous.Horizon {
		s.fail(fmt.Errorf("batch %d at time %d moves the horizon from %d to %d", batch.Sequence, batch.Time,
			previous.Horizon, batch.Horizon))
	}
	if previous.Sequence > 0 &&
		batch.Horizon-previous.Horizon > (sendTime-s.sendTimes[previous.Sequence-1]).Microseconds()+1 {
		s.fail(fmt.Errorf("batch %d moves the horizon by %d microseconds, faster than monotonic time", batch.Sequence,
			batch.Horizon-previous.Horizon))
	}
}

func (s *simulation) serveStreams() {
	s.streams = slices.DeleteFunc(s.streams, func(stream *stream) bool { return stream.isStopped })
	for _, stream := range s.streams {
		stream.serve()
	}
}
