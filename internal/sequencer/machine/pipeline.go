package machine

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxDepth bounds the batches between cut and acknowledgement.
	maxDepth = 8
	// An entry behind Config.Depth batches waits for an interval between these, which follows the log's queueing delay.
	minCutInterval = time.Millisecond
	maxCutInterval = 2 * time.Millisecond
)

// GetBufferBytes returns the heap that a backlog in one partition takes as drained entries and as batches in flight.
// With the spare capacity of their slabs, decoded entries take up to 5/3 of the bytes that they count for.
func GetBufferBytes(limits resolver.Limits) int64 {
	return int64(MaxStreamBytes+maxDepth*limits.BatchBytes) * 5 / 3
}

// pendingBatch is a batch that is cut and not acknowledged.
type pendingBatch struct {
	*resolver.Batch
	spans []*pb.Span
	guard *pb.Guard
	// enqueueTime is that of the oldest entry, on the monotonic clock.
	enqueueTime time.Duration
	// unsent is the write of a resolved batch until it is passed to Commit, and previousReads the progress toward that.
	unsent        *pb.Batch
	previousReads prefetchProgress
	// releaseVerdicts is set once the batch is sent.
	releaseVerdicts func()
	prefetchProgress
	// waitingCount and readyCount are the last result of Resolver.CountWaiting.
	waitingCount, readyCount int
}

// pipeline is the part of a Machine that cuts, resolves, commits and publishes batches.
type pipeline struct {
	backgroundReader
	detachedReader
	jobMeter
	recordingSelection
	// batches[i] has sequence acknowledgedSequence+1+i. The first resolvedCount are in flight.
	batches              []pendingBatch
	resolvedCount        int
	acknowledgedSequence uint64
	// lastProgress is the time of the last acknowledgement or of the last cut into an empty pipeline.
	lastProgress time.Duration
	// lastPreviousReadTime is when the oldest batch last received previous values.
	lastPreviousReadTime time.Duration
	lastCut              time.Duration
	pacer                flow.Pacer
	// isBacklogged says that the last cut left entries in the queue.
	isBacklogged bool
	queueMeter   flow.QueueMeter
	// firstReadTimeout is the time of the first prefetch timeout since a prefetch had any result, or zero.
	firstReadTimeout time.Duration
}

func (m *Machine) startPipeline(cause error) {
	m.acknowledgedSequence = m.acquiredState.Sequence
	m.horizon.continueFrom(m.acquiredState.Horizon, m.now)
	m.expiryClock.continueFromState(m.acquiredState, m.acquiredState.Epoch-1, m.now)
	m.lastCut = m.now.Monotonic
	m.pacer = flow.Pacer{MinInterval: minCutInterval, MaxInterval: maxCutInterval, InFlightCount: maxDepth - 1}
	m.queue.drainEarly(m.environment)
	m.setPhase(PhaseHolding, cause)
	m.resolver.SetClusterVersion(m.state.GetClusterVersion())
	m.publish(m.resolver.TakeResendRequests())
}

// GetQueueDelay returns the standing wait of entries for a batch.
func (m *Machine) GetQueueDelay() time.Duration { return m.queueMeter.GetDelay() }

func (m *Machine) publish(verdicts []store.Verdict) {
	if len(verdicts) > 0 {
		m.environment.Publish(verdicts)
	}
}

// isStuck reports whether work has waited for a lease duration without any batch committing or receiving previous values.
func (m *Machine) isStuck() bool {
	return len(m.batches) > 0 && m.now.Monotonic-max(m.lastProgress, m.lastPreviousReadTime) > m.leaseDuration
}

func (m *Machine) advancePipeline() {
	m.now.Lag = m.expiryClock.advance(m.now, m.resolver.MayHaveDeadlines(), m.state.GetClockAdvanceCount())
	if m.phase == PhaseHolding {
		m.advanceExpiry()
		m.advanceProbe()
		m.advanceBackgroundRead()
	}
	m.selectRecordedKeys()
	m.resolver.ObserveTime(m.now)
	m.sendBatches()
	if m.phase == PhaseHolding && !m.cutBulkStep() && m.shouldCut() {
		m.cutBatch()
		m.requestStep()
	}
	for index := m.resolvedCount; index < len(m.batches); index++ {
		if m.isRetryDue(&m.batches[index].prefetchProgress) {
			m.continuePrefetch(index)
		}
	}
	m.advanceDetachedReads()
	if m.phase == PhaseHolding && m.resolvedCount < len(m.batches) && m.batches[m.resolvedCount].prefetch != prefetchDone {
		m.detachReads()
	}
	if m.resolvedCount < len(m.batches) && m.batches[m.resolvedCount].prefetch == prefetchDone {
		m.resolveBatch()
		m.requestStep()
	}
	// A batch that is not resolved has had no effect, and the successor drains its entries again.
	if m.phase == PhaseFinishing && (m.resolvedCount == 0 || m.hasReached(m.lastProgress+m.leaseDuration)) {
		if m.resolvedCount == 0 {
			m.publish(m.resolver.TakeWithheldVerdicts())
		}
		m.vacate(nil)
	}
	queueDepth.Set(float64(m.queue.entryCount))
}

// shouldCut never waits for a batch to fill. Entries accumulate only while Config.Depth batches are
// in flight, and then until m.pacer allows a cut, so the batch size follows the load. A batch of a sharded layout
// costs every store some work, so there the pacer always applies. See journal/commit-pacing.md.
func (m *Machine) shouldCut() bool {
	switch {
	case m.queue.entryCount == 0:
		expiryTime := m.convertExpiryTime(m.resolver.GetExpiryTime())
		return len(m.batches) == 0 &&
			m.hasReached(min(m.lastCut+txn.ProgressInterval, m.resolver.GetRetryDeadline(), expiryTime))
	case m.isBacklogged || m.queue.entryCount >= m.config.Limits.BatchEntries:
		return len(m.batches) < max(maxDepth, m.config.Depth)
	case m.shouldKeepLosers():
		return false
	}
	if !m.isSharded && m.resolvedCount < m.config.Depth && len(m.batches)-m.resolvedCount < m.config.Depth {
		return true
	}
	return len(m.batches) < maxDepth && m.hasReached(m.now.Monotonic+m.pacer.RequestSend(time.Time{}.Add(m.now.Monotonic)))
}

func (m *Machine) cutBatch() {
	if len(m.batches) == 0 {
		m.lastProgress = m.now.Monotonic
	}
	m.lastCut = m.now.Monotonic
	m.pacer.ObserveSend(time.Time{}.Add(m.now.Monotonic))
	b := m.resolver.NewBatch()
	spans, oldestTime := m.queue.fill(b, m.config.Limits.BatchEntries, m.now.Cluster)
	m.isBacklogged = m.queue.entryCount > 0
	// A full batch or a large chunk also shows a backlog in the drain, which has not reached m.queue.
	hasBacklog := m.isBacklogged || b.IsFull() || m.queue.isDrainBehind
	queueDelay := time.Duration(m.now.Cluster-oldestTime) * time.Microsecond
	m.queueMeter.ObserveDeparture(time.Time{}.Add(m.now.Monotonic), queueDelay, hasBacklog)
	m.batches = append(m.batches, pendingBatch{Batch: b, spans: spans, enqueueTime: m.now.Monotonic - max(queueDelay, 0)})
	m.startPrefetch(len(m.batches)-1, m.resolver.Prepare(b))
	if b.Len() > 0 {
		batchEntries.Observe(float64(b.Len()))
		queueSeconds.Observe(float64(m.now.Cluster-oldestTime) / 1e6)
	}
	if b.MalformedCount > 0 {
		malformedEntries.Add(float64(b.MalformedCount))
		slog.Error("queue entries cannot be decoded and have no effect", "count", b.MalformedCount, "epoch", m.epoch)
	}
}

func (m *Machine) resolveBatch() {
	b := &m.batches[m.resolvedCount]
	if m.resolver.IsStale(b.Batch) {
		m.continuePrefetch(m.resolvedCount)
		return
	}
	m.resolver.SetClusterVersion(m.state.GetClusterVersion())
	write := m.resolver.Resolve(m.now, m.horizon.advance(m.now))
	b.guard = m.queue.guard
	write.Epoch, write.Spans, write.Guard = m.epoch, b.spans, b.guard
	if m.resolver.MayHaveDeadlines() || m.now.Lag != 0 {
		write.CommitClock = m.expiryClock.describe(m.now)
	}
	b.unsent = write
	m.resolvedCount++
	m.sendBatches()
	m.observeJobs(b.Batch, write)
	windowBytes.Set(float64(m.resolver.GetWindowBytes()))
}

func (e CommitEvent) applyTo(m *Machine) {
	if m.phase >= PhaseVacating || e.Sequence <= m.acknowledgedSequence {
		return
	}
	if e.Err != nil {
		m.vacate(fmt.Errorf("commit of batch %d: %w", e.Sequence, e.Err))
		return
	}
	// The store applies batches in order, so the earlier ones are durable too.
	for m.acknowledgedSequence < e.Sequence {
		b := m.batches[0]
		b.releaseVerdicts()
		countEntries(b.Batch)
		if b.Len() > 0 {
			m.pacer.ObserveRoundTrip(m.now.Monotonic - b.stageStart)
			updateMean(&m.meanCommitDuration, m.now.Monotonic-b.stageStart)
			commitSeconds.Observe((m.now.Monotonic - b.stageStart).Seconds())
			CommitLatencies.Observe(m.now.Monotonic-b.enqueueTime, b.Counts[txn.StatusCommitted])
		}
		if m.queue.guard == b.guard {
			m.queue.guard = nil
		}
		m.resolver.Acknowledge()
		m.batches = slices.Delete(m.batches, 0, 1)
		m.resolvedCount--
		m.acknowledgedSequence++
	}
	m.lastProgress = m.now.Monotonic
}
