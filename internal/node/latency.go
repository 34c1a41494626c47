package node

import "time"

const (
	// An answer is slow above minTargetLatency and above baseLatencyFactor times the base latency.
	minTargetLatency  = 50 * time.Millisecond
	baseLatencyFactor = 3
	// rebaseDelay is the time without a fast answer after which the base latency may rise. The rate of
	// the cluster is measured over it, from views that can be 750 ms old.
	rebaseDelay = 2 * time.Second
	// minQueueingCount is the number of commits in flight in the whole cluster from which they can be
	// the cause of their latency. Fewer fit into one batch.
	minQueueingCount = 2048
	// maxRebaseGrowth limits the factor by which a new base latency widens the window. A slow cluster looks
	// like a slow disk, and admitting the whole backlog at once would make its requests time out.
	maxRebaseGrowth = 8
)

type stage int

const (
	stageRead stage = iota
	stageCommit
	stageCount
)

// latencyTracker tells queueing from the latency of a slow disk or network.
type latencyTracker struct {
	// getConsumedCount returns the number of queue entries that the whole cluster has decided.
	getConsumedCount func() uint64
	stages           [stageCount]stageLatency
}

type stageLatency struct {
	// base is the latency without queueing.
	base time.Duration
	// The other fields are zero after a fast answer. Otherwise every answer since slowStart, when the
	// cluster had consumed startCount entries, took at least minLatency. The last one counts until slowEnd.
	slowStart, slowEnd time.Time
	startCount         uint64
	minLatency         time.Duration
}

// observe records an answer at now. growth is zero unless load was not the cause of the slow ones. It is
// then the factor by which all nodes can multiply their requests in flight without causing a queue.
func (t *latencyTracker) observe(observed stage, latency time.Duration, now time.Time) (isSlow bool, growth float64) {
	s := &t.stages[observed]
	if s.base == 0 || latency < s.base {
		s.base = latency
	}
	if latency <= max(minTargetLatency, baseLatencyFactor*s.base) {
		*s = stageLatency{base: s.base}
		return false, 0
	}
	elapsed := now.Sub(s.slowStart)
	if s.minLatency == 0 || elapsed >= rebaseDelay {
		// The window has been narrowing all this time. Unless other nodes keep a queue, load is not the cause.
		count := t.getConsumedCount()
		inFlightCount := float64(count-s.startCount) * s.minLatency.Seconds() / elapsed.Seconds()
		if s.minLatency > 0 && inFlightCount < minQueueingCount {
			*s = stageLatency{base: min(s.minLatency, latency)}
			return false, min(minQueueingCount/max(inFlightCount, 1), maxRebaseGrowth)
		}
		s.slowStart, s.startCount, s.minLatency = now, count, latency
	}
	s.minLatency, s.slowEnd = min(s.minLatency, latency), now.Add(latency)
	return true, 0
}

// isAnyStageSlow keeps fast reads from hiding slow commits, and the reverse.
func (t *latencyTracker) isAnyStageSlow(now time.Time) bool {
	return now.Before(t.stages[stageRead].slowEnd) || now.Before(t.stages[stageCommit].slowEnd)
}

func (n *Node) getConsumedCount() (count uint64) {
	for _, cursor := range n.store.GetView().State.GetCursors() {
		count += cursor
	}
	return count
}
