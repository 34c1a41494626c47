package machine

import (
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// prefetchState is the progress of the reads of one batch.
type prefetchState uint8

const (
	prefetchDone prefetchState = iota
	prefetchPending
	prefetchFailed
)

// prefetchProgress belongs to a batch or to a detached read.
type prefetchProgress struct {
	prefetch prefetchState
	// prefetchDuration is the time that the reads have taken.
	prefetchDuration time.Duration
	// stageStart is when the prefetch was sent or failed, or when the commit was sent.
	stageStart time.Duration
}

// getPrefetchTimeout limits the time of all reads of one batch. An entry does not show the size of the values
// that it refers to, so only a timeout lets the holder decide every batch within its lease.
func (m *Machine) getPrefetchTimeout() time.Duration { return min(m.leaseDuration/2, txn.MaxQueueWait) }

func (m *Machine) startPrefetch(index int, requests []*pb.ReadRequest) {
	b := &m.batches[index]
	m.startRead(&b.prefetchProgress, m.acknowledgedSequence+1+uint64(index), requests)
	b.waitingCount, b.readyCount = m.resolver.CountWaiting(b.Batch)
}

func (m *Machine) startRead(p *prefetchProgress, sequence uint64, requests []*pb.ReadRequest) {
	p.prefetch, p.stageStart = prefetchDone, m.now.Monotonic
	if requests != nil {
		p.prefetch = prefetchPending
		m.environment.Read(sequence, requests, m.getPrefetchTimeout()-p.prefetchDuration)
	}
}

// finishRead records e, for which the resolver has returned err, and reports whether it has succeeded.
func (m *Machine) finishRead(p *prefetchProgress, e ReadEvent, err error) bool {
	duration := m.now.Monotonic - p.stageStart
	prefetchSeconds.Observe(duration.Seconds())
	updateMean(&m.meanReadDuration, duration)
	p.prefetchDuration += duration
	if slices.ContainsFunc(e.Results, func(result *pb.ReadResult) bool { return result.Error == nil }) {
		m.firstReadTimeout = 0
	}
	if err != nil {
		p.prefetch, p.stageStart = prefetchFailed, m.now.Monotonic
		prefetchFailures.Inc()
		slog.Debug("prefetch failed", "sequence", e.Sequence, "error", err)
	}
	return err == nil
}

// isRetryDue reports whether the read of p has failed and its pause has ended, which it then adds to the duration.
func (m *Machine) isRetryDue(p *prefetchProgress) bool {
	if p.prefetch != prefetchFailed || !m.hasReached(p.stageStart+timing.TickInterval) {
		return false
	}
	p.prefetchDuration += m.now.Monotonic - p.stageStart
	return true
}

// continuePrefetch starts the next reads of m.batches[index], if it needs any and has time left.
func (m *Machine) continuePrefetch(index int) {
	b := &m.batches[index]
	if b.prefetchDuration < m.getPrefetchTimeout() {
		if b.prefetchDuration >= largeEntryTimeout {
			m.resolver.DeferLargeEntries(b.Batch)
		}
		m.startPrefetch(index, m.resolver.PlanPrefetch(b.Batch))
		return
	}
	b.prefetch = prefetchDone
	if !m.resolver.IsStale(b.Batch) {
		return
	}
	m.resolver.AbandonPrefetch(b.Batch)
	prefetchTimeouts.Inc()
	slog.Warn("prefetch timed out; entries whose reads are missing are deferred or aborted",
		"sequence", m.acknowledgedSequence+1+uint64(index), "duration", b.prefetchDuration)
	m.recordReadTimeout()
}

func (m *Machine) recordReadTimeout() {
	if m.firstReadTimeout == 0 {
		m.firstReadTimeout = m.now.Monotonic
	}
	// The cause may be this node's own disk or link.
	if elapsed := m.now.Monotonic - m.firstReadTimeout; elapsed >= m.leaseDuration && m.phase == PhaseHolding &&
		m.state.Standby.GetReady() {
		m.setPhase(PhaseFinishing, txn.ErrUnavailable.Withf("no prefetch has had a result for %s", elapsed))
	}
}

func (e ReadEvent) applyTo(m *Machine) {
	switch e.Sequence {
	case deadlineSequence:
		m.supplyDeadlines(e)
		return
	case backgroundSequence:
		m.supplyBackgroundRead(e)
		return
	case probeSequence:
		m.supplyProbe(e)
		return
	}
	if e.Sequence&previousSequenceFlag != 0 {
		m.supplyPreviousValues(e)
		return
	}
	index := e.Sequence - m.acknowledgedSequence - 1
	if m.phase >= PhaseVacating || m.supplyDetachedRead(e) || index >= uint64(len(m.batches)) ||
		m.batches[index].prefetch != prefetchPending {
		return
	}
	if b := &m.batches[index]; m.finishRead(&b.prefetchProgress, e, m.resolver.Supply(b.Batch, e.Results)) {
		m.continuePrefetch(int(index))
	}
}
