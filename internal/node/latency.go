package node

import "time"

// An answer is slow if it exceeds minTargetLatency, baseLatencyFactor times the base latency, and the time in
// which the cluster decides minQueueingCount entries. See journal/congestion.md.
const (
	minTargetLatency  = 50 * time.Millisecond
	baseLatencyFactor = 3
	// minQueueingCount is the number of commits in flight in the whole cluster from which they can be
	// the cause of their latency. Fewer fit into one batch.
	minQueueingCount = 2048
	// rateInterval is the period over which the rate of the cluster is measured, from views that can be 750 ms old.
	rateInterval = 2 * time.Second
	// After rebaseDelay without an answer within the base's target, the base latency may rise to at most
	// maxRebasedLatency. It falls only with the latency, so a higher one could keep the queue that it measured.
	rebaseDelay       = 2 * time.Second
	maxRebasedLatency = 100 * time.Millisecond
)

// maxQueueingLatencies limit the latency of each stage that a low rate of the cluster excuses.
var maxQueueingLatencies = [stageCount]time.Duration{
	stageRead: 250 * time.Millisecond, stageCommit: 1500 * time.Millisecond,
}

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
	// clusterRate is in entries per second, up to sampleTime, when the cluster had consumed sampleCount.
	clusterRate float64
	sampleTime  time.Time
	sampleCount uint64
}

type stageLatency struct {
	// base is the latency without queueing.
	base time.Duration
	// The other fields are zero after an answer within the base's target. Otherwise every answer since
	// slowStart took at least minLatency. The last slow one counts until slowEnd.
	slowStart, slowEnd time.Time
	minLatency         time.Duration
}

// observe records an answer at now, and reports whether it is a sign of congestion.
func (t *latencyTracker) observe(observed stage, latency time.Duration, now time.Time) (isSlow bool) {
	s := &t.stages[observed]
	if s.base == 0 || latency < s.base {
		s.base = latency
	}
	t.updateClusterRate(now)
	if latency <= max(minTargetLatency, baseLatencyFactor*s.base) {
		*s = stageLatency{base: s.base}
		return false
	}
	queueingLatency := time.Duration(minQueueingCount / max(t.clusterRate, 1) * float64(time.Second))
	if s.minLatency == 0 || now.Sub(s.slowStart) >= rebaseDelay {
		// Unless the nodes keep a queue, load is not the cause of this latency.
		if s.minLatency > 0 && s.minLatency < queueingLatency {
			s.base = max(s.base, min(s.minLatency, maxRebasedLatency))
		}
		s.slowStart, s.minLatency = now, latency
	}
	s.minLatency = min(s.minLatency, latency)
	if latency <= min(queueingLatency, maxQueueingLatencies[observed]) {
		return false
	}
	s.slowEnd = now.Add(latency)
	return true
}

func (t *latencyTracker) updateClusterRate(now time.Time) {
	if elapsed := now.Sub(t.sampleTime); elapsed >= rateInterval {
		count := t.getConsumedCount()
		t.clusterRate = float64(count-min(t.sampleCount, count)) / elapsed.Seconds()
		t.sampleTime, t.sampleCount = now, count
	}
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
