package sequencer_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lease"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const leaseDuration = 2 * time.Second

// cluster runs Members against a store in memory and the production arbiter, in a synctest bubble.
type cluster struct {
	t     *testing.T
	start time.Time

	mutex   sync.Mutex
	changed *sync.Cond
	store   *sequencertest.Store
	arbiter lease.Arbiter
	nodes   []*node
	// commitLatency is the time that the store spends on each batch, one batch after another.
	commitLatency     time.Duration
	readLatencyPerKey time.Duration
	fencedCount       int
	readKeyCount      int
	// A read of the outcome of unreadableID fails after unreadableLatency.
	unreadableID      txn.ID
	unreadableLatency time.Duration
	// A drain takes chunkLatency for each chunk, which has up to chunkEntries unless that is zero.
	chunkLatency time.Duration
	chunkEntries int
	// clockOffset is added to cluster time.
	clockOffset atomic.Int64
	// summarizedBytesPerKey is the size that a read reports for each value.
	summarizedBytesPerKey uint64
	// cpuTimePerKey is the cost of a read on one CPU, which activeReadCount reads share.
	cpuTimePerKey   time.Duration
	activeReadCount atomic.Int64
}

// node is a Member with its connections. The mutex of the cluster guards its fields.
type node struct {
	*cluster
	member       *sequencer.Member
	candidate    *pb.Candidate
	verdicts     []txn.Record
	isSequencing bool
	// isPaused holds every message from and to the node, and areCommitsHeld only its commits.
	isPaused, areCommitsHeld bool
	renewalLatency           time.Duration
	areReadsHeld             bool
}

func startCluster(t *testing.T, partitionCount int) *cluster {
	c := &cluster{
		t: t, start: time.Now(), store: sequencertest.NewStore(partitionCount), commitLatency: time.Millisecond,
	}
	c.store.PrefetchTimeout = leaseDuration / 2
	c.changed = sync.NewCond(&c.mutex)
	go func() {
		for t.Context().Err() == nil {
			c.change(func() { c.tick(partitionCount) })
			time.Sleep(timing.TickInterval)
		}
	}()
	t.Cleanup(func() {
		for _, n := range c.nodes {
			n.member.Shutdown(t.Context())
		}
		time.Sleep(time.Minute)
	})
	return c
}

// change runs modify under the mutex and wakes the waiting requests.
func (c *cluster) change(modify func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	modify()
	c.changed.Broadcast()
}

// waitFor runs action under the mutex once condition holds, unless ctx ends first.
func (c *cluster) waitFor(ctx context.Context, condition func() bool, action func()) error {
	defer context.AfterFunc(ctx, func() { c.change(func() {}) })()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ctx.Err() == nil {
		if condition() {
			action()
			c.changed.Broadcast()
			return nil
		}
		c.changed.Wait()
	}
	return txn.AsError(ctx.Err())
}

// waitUntil fails the test unless condition holds within timeout.
func (c *cluster) waitUntil(timeout time.Duration, condition func() bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	require.NoError(c.t, c.waitFor(ctx, condition, func() {}))
}

func (c *cluster) tick(partitionCount int) {
	view := &pb.View{
		State: c.store.State.CloneVT(), LeaderAddresses: make([]string, partitionCount),
		LeaseDuration: leaseDuration.Microseconds(),
	}
	c.arbiter.Observe(time.Since(c.start), view)
	updates, offer := c.arbiter.Tick(time.Since(c.start))
	for _, update := range updates {
		_, _ = c.store.Update(update)
	}
	for _, n := range c.nodes {
		if n.isPaused {
			continue
		}
		n.member.ObserveView(view)
		if n.candidate == offer {
			n.member.AcceptOffer()
		}
	}
}

func (c *cluster) Now() int64 {
	return sequencertest.StartTime + time.Since(c.start).Microseconds() + c.clockOffset.Load()
}

func (c *cluster) ReadClock() clustertime.Reading {
	return clustertime.Reading{Instant: time.Now(), Time: c.Now(), Steady: time.Since(c.start)}
}

func (c *cluster) getState() (state *pb.State) {
	c.change(func() { state = c.store.State.CloneVT() })
	return state
}

// enqueue gives t a new ID and appends it to partition.
func (c *cluster) enqueue(partition int, t txn.Transaction) {
	t.ID = txn.NewID(c.Now())
	c.change(func() { c.store.Enqueue(partition, txn.EncodeEntry(&t, 1), c.Now()) })
}

// startNode returns once the new node is the holder or a ready standby.
func (c *cluster) startNode(priority uint32) *node {
	n := c.addNode(priority)
	c.waitUntil(time.Second, func() bool { return n.isHolder() || n.isReadyStandby() })
	return n
}

func (c *cluster) addNode(priority uint32) *node {
	n := &node{cluster: c}
	c.change(func() {
		n.candidate = &pb.Candidate{
			Origin: uint64(len(c.nodes) + 1), Name: fmt.Sprint("node", len(c.nodes)), Priority: priority,
		}
		n.member = sequencer.New(sequencer.Config{
			Candidate: n.candidate, OpenLog: n.openLog, Publish: n.publish,
			OnSequencing: func(active bool) { c.change(func() { n.isSequencing = active }) },
		})
		c.nodes = append(c.nodes, n)
		c.arbiter.AddCandidate(n.candidate)
	})
	return n
}

func (n *node) isHolder() bool { return store.IsOccupiedBy(n.store.State.Holder, n.candidate.Origin) }

func (n *node) isReadyStandby() bool {
	return store.IsOccupiedBy(n.store.State.Standby, n.candidate.Origin) && n.store.State.Standby.Ready
}

func (n *node) publish(verdicts []store.Verdict) {
	n.change(func() {
		for _, verdict := range verdicts {
			assert.NoError(n.t, n.store.CheckVerdict(verdict.Record))
			n.verdicts = append(n.verdicts, bytes.Clone(verdict.Record))
		}
	})
}

// connection implements sequencer.Log.
type connection struct {
	*node
	ctx    context.Context
	cancel context.CancelFunc
	// lastCommit is closed when the last call of Commit has finished.
	lastCommit chan struct{}
}

func (n *node) openLog() sequencer.Log {
	c := &connection{node: n, lastCommit: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	close(c.lastCommit)
	return c
}

func (c *connection) isRunning() bool { return !c.isPaused }

func (c *connection) Close() { c.cancel() }

func (c *connection) Update(ctx context.Context, update *pb.Update) (state *pb.State, err error) {
	var latency time.Duration
	if c.change(func() { latency = c.renewalLatency }); latency > 0 && update.Kind == pb.Update_KIND_RENEW {
		time.Sleep(latency)
	}
	if waitErr := c.waitFor(ctx, c.isRunning, func() { state, err = c.store.Update(update) }); waitErr != nil {
		return nil, waitErr
	}
	return state, err
}

// emitAll emits each message that next returns. next runs under the mutex and returns nil to wait.
func emitAll[T any](ctx context.Context, c *connection, next func() *T, emit func(*T) error) error {
	for {
		var message *T
		if err := c.waitFor(ctx, func() bool {
			message = next()
			return c.isRunning() && message != nil
		}, func() {}); err != nil {
			return err
		}
		if err := emit(message); err != nil {
			return err
		}
	}
}

func (c *connection) Drain(ctx context.Context, request *pb.DrainRequest, emit func(*pb.Chunk) error) error {
	position := request.Start
	var latency time.Duration
	next := func() *pb.Chunk {
		latency = c.chunkLatency
		return c.store.GetChunk(request.Partition, position, cmp.Or(c.chunkEntries, store.MaxChunkEntries))
	}
	return emitAll(ctx, c, next, func(chunk *pb.Chunk) error {
		if latency > 0 {
			wakeup.Sleep(ctx, latency)
		}
		position += uint64(len(chunk.Entries))
		return emit(chunk)
	})
}

func (c *connection) Follow(ctx context.Context, request *pb.FollowRequest, emit func(*pb.Batch) error) error {
	sequence := request.AfterSequence
	next := func() *pb.Batch {
		if sequence == c.store.State.Sequence {
			return nil
		}
		return c.store.Batches[sequence]
	}
	return emitAll(ctx, c, next, func(batch *pb.Batch) error {
		sequence++
		return emit(batch)
	})
}

// Commit delivers batch even after Close, as a network may.
func (c *connection) Commit(batch *pb.Batch, done func(error)) {
	previous, finished := c.lastCommit, make(chan struct{})
	c.lastCommit = finished
	go func() {
		defer close(finished)
		<-previous
		var latency time.Duration
		if err := c.waitFor(c.t.Context(), func() bool { return c.isRunning() && !c.areCommitsHeld }, func() {
			latency = c.commitLatency
		}); err != nil {
			done(err)
			return
		}
		time.Sleep(latency)
		c.change(func() {
			refusal, violation := c.store.Commit(batch)
			assert.NoError(c.t, violation)
			if refusal != nil {
				c.fencedCount++
			}
			done(refusal)
		})
	}()
}

func (c *cluster) consumeCPUTime(ctx context.Context, cpuTime time.Duration) {
	const timeSlice = 5 * time.Millisecond
	c.activeReadCount.Add(1)
	defer c.activeReadCount.Add(-1)
	for cpuTime > 0 && ctx.Err() == nil {
		wakeup.Sleep(ctx, timeSlice)
		cpuTime -= timeSlice / time.Duration(c.activeReadCount.Load())
	}
}

func (c *connection) Read(ctx context.Context, requests []*pb.ReadRequest) (results []*pb.ReadResult) {
	for _, request := range requests {
		var latency, cpuTime time.Duration
		var isUnreadable bool
		c.change(func() {
			latency = c.readLatencyPerKey * time.Duration(len(request.Keys))
			cpuTime = c.cpuTimePerKey * time.Duration(len(request.Keys))
			c.readKeyCount += len(request.Keys)
			isUnreadable = slices.ContainsFunc(request.OutcomeIds, func(id []byte) bool {
				return txn.ID(id) == c.unreadableID
			})
			if isUnreadable {
				latency = c.unreadableLatency
			}
		})
		wakeup.Sleep(ctx, latency)
		c.consumeCPUTime(ctx, cpuTime)
		if isUnreadable {
			c.change(func() { results = append(results, c.store.FailRead(request, txn.ErrUnavailable)) })
		} else if err := c.waitFor(ctx, func() bool { return c.isRunning() && !c.areReadsHeld }, func() {
			result := c.store.Read(request, *request.MinSequence)
			result.SummarizedBytes = c.summarizedBytesPerKey * uint64(len(request.Keys))
			results = append(results, result)
		}); err != nil {
			results = append(results, store.NewFailedResult(err))
		}
	}
	return results
}
