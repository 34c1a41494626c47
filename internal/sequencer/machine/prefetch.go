package machine

import (
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// prefetchState is the progress of the reads of one batch.
type prefetchState uint8

const (
	prefetchDone prefetchState = iota
	prefetchPending
	prefetchFailed
)

// getPrefetchTimeout limits the time of all reads of one batch. An entry does not show the size of the values
// that it refers to, so only a timeout lets the holder decide every batch within its lease.
func (m *Machine) getPrefetchTimeout() time.Duration { return min(m.leaseDuration/2, txn.MaxQueueWait) }

func (m *Machine) startPrefetch(index int, requests []*pb.ReadRequest) {
	b := &m.batches[index]
	b.prefetch, b.stageStart = prefetchDone, m.now.Monotonic
	if requests != nil {
		b.prefetch = prefetchPending
		m.environment.Read(m.acknowledgedSequence+1+uint64(index), requests, m.getPrefetchTimeout()-b.prefetchDuration)
	}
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
	index := e.Sequence - m.acknowledgedSequence - 1
	if m.phase >= PhaseVacating || index >= uint64(len(m.batches)) || m.batches[index].prefetch != prefetchPending {
		return
	}
	b := &m.batches[index]
	prefetchSeconds.Observe((m.now.Monotonic - b.stageStart).Seconds())
	b.prefetchDuration += m.now.Monotonic - b.stageStart
	if slices.ContainsFunc(e.Results, func(result *pb.ReadResult) bool { return result.Error == nil }) {
		m.firstReadTimeout = 0
	}
	if err := m.resolver.Supply(b.Batch, e.Results); err != nil {
		b.prefetch, b.stageStart = prefetchFailed, m.now.Monotonic
		prefetchFailures.Inc()
		slog.Debug("prefetch failed", "sequence", e.Sequence, "error", err)
		return
	}
	m.continuePrefetch(int(index))
}
