package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// minConcurrency and maxConcurrency bound the limit on transactions in progress on one node.
	minConcurrency = 32
	maxConcurrency = 16384
	// admissionInterval is the period over which latency and throughput are sampled.
	admissionInterval = 100 * time.Millisecond
	// congestedIntervals is the number of consecutive slow intervals that count as overload. The
	// backlog of a short stall drains sooner.
	congestedIntervals = 3
	// minTargetLatency is the lowest latency that counts as slow. On a slow network or disk the
	// threshold is a multiple of the base latency instead.
	minTargetLatency  = 20 * time.Millisecond
	baseLatencyFactor = 3
	// minQueueingConcurrency is the number of transactions in progress in the whole cluster below
	// which a node at minConcurrency does not attribute its latency to load.
	minQueueingConcurrency = 2048
	// minRateDuration is the shortest period over which the cluster's rate is measured. The views
	// that it comes from can be 750 ms old.
	minRateDuration = 2 * time.Second
	// A transaction over the limit waits if the queue is shorter than minQueueLength or than the
	// transactions that finish in maxExpectedWait. Otherwise it is refused at once.
	minQueueLength  = 64
	maxExpectedWait = 250 * time.Millisecond
	maxWait         = 2 * time.Second
)

type stage int

const (
	stageRead stage = iota
	stageCommit
	stageCount
)

// admissionController limits the transactions in progress on a node, so that overload is refused
// before it costs a read or an enqueue.
//
// If even the fastest request of an interval is slow, a queue is standing somewhere in the
// cluster. The limit then becomes the concurrency that the measured throughput needs at the target
// latency (Little's law). In other intervals it grows back to maxConcurrency. If halving the
// concurrency does not lower the latency, the cause is not load, and that latency becomes the base.
// So does a latency that persists at minConcurrency in a cluster with few transactions in progress.
type admissionController struct {
	// getConsumedCount returns the number of queue entries that the whole cluster has decided.
	getConsumedCount func() uint64

	mutex       sync.Mutex
	activeCount int
	// reduction is maxConcurrency minus the current limit, so that the limit starts at its maximum.
	reduction int
	queue     []chan struct{}

	intervalEnd   time.Time
	finishedCount int
	throughput    float64 // Transactions per second.
	// minLatency is per interval, and zero without samples. baseLatency is its long-term minimum.
	minLatency, baseLatency [stageCount]time.Duration
	congestion              congestion
}

// congestion describes the current run of slow intervals.
type congestion struct {
	intervalCount int
	// peakCount and peakLatency are the highest concurrency and interval latency of the run.
	peakCount   int
	peakLatency time.Duration
	// unrelieved is the time for which a low concurrency has not lowered the latency.
	unrelieved time.Duration
	// floorDuration is the time spent at minConcurrency since the cluster had consumed floorStartCount entries.
	floorDuration   time.Duration
	floorStartCount uint64
}

// observe records a slow interval and reports whether the latency is independent of the load.
func (c *congestion) observe(activeCount int, latency, elapsed time.Duration) bool {
	c.intervalCount++
	c.peakCount, c.peakLatency = max(c.peakCount, activeCount), max(c.peakLatency, latency)
	if c.unrelieved += elapsed; activeCount > c.peakCount/2 || latency < c.peakLatency*3/4 {
		c.unrelieved = 0
	}
	// Transactions admitted at the higher concurrency take one peak latency to leave.
	return c.unrelieved > 2*c.peakLatency+admissionInterval
}

// observeFloor records a slow interval and reports whether the latency persists although neither
// this node nor the cluster has enough transactions in progress to cause it. At minConcurrency the
// concurrency cannot be halved, so observe would never accept the latency.
func (c *congestion) observeFloor(activeCount int, latency, elapsed time.Duration, consumedCount uint64) bool {
	if activeCount > minConcurrency || c.floorStartCount == 0 {
		c.floorDuration, c.floorStartCount = 0, consumedCount
		return false
	}
	if c.floorDuration += elapsed; c.floorDuration < max(minRateDuration, 2*latency) {
		return false
	}
	clusterConcurrency := float64(consumedCount-c.floorStartCount) * latency.Seconds() / c.floorDuration.Seconds()
	c.floorDuration, c.floorStartCount = 0, consumedCount
	return clusterConcurrency < minQueueingConcurrency
}

// Ticket is the permission to run one transaction.
type Ticket struct{ controller *admissionController }

// Admit returns a ticket, after a short wait if necessary, or txn.ErrOverloaded.
func (n *Node) Admit(ctx context.Context) (Ticket, error) {
	if n.isClosing.Load() {
		return Ticket{}, client.ErrClosed
	}
	return n.admission.admit(ctx)
}

func (n *Node) getConsumedCount() (count uint64) {
	for _, cursor := range n.store.GetView().State.GetCursors() {
		count += cursor
	}
	return count
}

func (c *admissionController) admit(ctx context.Context) (Ticket, error) {
	c.mutex.Lock()
	limit := maxConcurrency - c.reduction
	if c.activeCount < limit {
		c.activeCount++
		c.mutex.Unlock()
		return Ticket{c}, nil
	}
	if len(c.queue) >= max(minQueueLength, min(maxConcurrency, int(c.throughput*maxExpectedWait.Seconds()))) {
		c.mutex.Unlock()
		admissionRefusals.Inc()
		return Ticket{}, txn.ErrOverloaded
	}
	granted := make(chan struct{})
	c.queue = append(c.queue, granted)
	c.mutex.Unlock()
	select {
	case <-granted:
		return Ticket{c}, nil
	case <-ctx.Done():
	case <-time.After(maxWait):
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(c.queue, granted)
	if index < 0 {
		return Ticket{c}, nil
	}
	c.queue = slices.Delete(c.queue, index, index+1)
	if ctx.Err() != nil {
		return Ticket{}, txn.AsError(ctx.Err())
	}
	admissionRefusals.Inc()
	return Ticket{}, txn.ErrOverloaded
}

// Release ends the transaction. Call it exactly once.
func (t Ticket) Release() {
	c := t.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.activeCount--
	c.finishedCount++
	c.grantQueued()
}

func (c *admissionController) grantQueued() {
	for len(c.queue) > 0 && c.activeCount < maxConcurrency-c.reduction {
		close(c.queue[0])
		c.queue = c.queue[1:]
		c.activeCount++
	}
}

func (c *admissionController) observeLatency(observed stage, latency time.Duration) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.After(c.intervalEnd) {
		c.adjustLimit(now.Sub(c.intervalEnd) + admissionInterval)
		c.intervalEnd, c.finishedCount, c.minLatency = now.Add(admissionInterval), 0, [stageCount]time.Duration{}
	}
	if c.minLatency[observed] == 0 || latency < c.minLatency[observed] {
		c.minLatency[observed] = latency
	}
}

func (c *admissionController) adjustLimit(elapsed time.Duration) {
	c.throughput += (float64(c.finishedCount)/elapsed.Seconds() - c.throughput) / 2
	var targetSum time.Duration
	isCongested := false
	for index, latency := range c.minLatency {
		base := &c.baseLatency[index]
		target := max(minTargetLatency, baseLatencyFactor**base)
		targetSum += target
		if latency > 0 {
			isCongested = isCongested || latency > target
			// The base follows a lower latency at once, and a higher one by 0.1% per interval.
			if *base == 0 {
				*base = latency
			}
			*base = min(latency, *base+*base/1000)
		}
	}
	limit, slowestLatency := maxConcurrency-c.reduction, slices.Max(c.minLatency[:])
	switch {
	case !isCongested:
		c.congestion, limit = congestion{}, limit+limit/4+1
	case c.congestion.observe(c.activeCount, slowestLatency, elapsed),
		c.congestion.observeFloor(c.activeCount, slowestLatency, elapsed, c.getConsumedCount()):
		for index, latency := range c.minLatency {
			c.baseLatency[index] = max(c.baseLatency[index], latency)
		}
		c.congestion, limit = congestion{}, max(limit, c.congestion.peakCount)
	case c.congestion.intervalCount >= congestedIntervals:
		limit = min(limit, int(c.throughput*targetSum.Seconds()))
	}
	c.reduction = maxConcurrency - min(max(limit, minConcurrency), maxConcurrency)
	c.grantQueued()
}
