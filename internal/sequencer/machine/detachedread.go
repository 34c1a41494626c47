package machine

import (
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
)

// A deferral costs each entry that waits for a read about one more commit. Waiting in the batch costs each of the other
// entries that wait. So a batch waits until both sums are equal, within these bounds. See journal/detached-reads.md.
const (
	// minReadWait covers a read from the memory of a store on the same machine.
	minReadWait = 500 * time.Microsecond
	maxReadWait = 100 * time.Millisecond
	// durationSampleCount is the number of samples over which the durations of reads and commits are averaged.
	durationSampleCount = 16
)

var detachedEntries = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "seqkv_sequencer_detached_entries_total",
	Help: "Entries that left their batch to wait for a read from storage, and were resent after it.",
})

// detachedRead is the reads of the batch with sequence, after it was resolved.
type detachedRead struct {
	*resolver.DetachedRead
	sequence uint64
	prefetchProgress
}

// detachedReader is the part of a Machine that continues the reads for which no batch waits.
type detachedReader struct {
	detachedReads []detachedRead
	// meanReadDuration and meanCommitDuration are moving averages of round trips.
	meanReadDuration, meanCommitDuration time.Duration
}

func updateMean(mean *time.Duration, sample time.Duration) {
	// One stall must not hide the usual duration.
	*mean += (min(sample, 4**mean+time.Millisecond) - *mean) / durationSampleCount
}

// getReadWait returns the time for which the oldest unresolved batch waits for its reads.
func (m *Machine) getReadWait() time.Duration {
	var waitingCount, readyCount int
	for index := range m.batches[m.resolvedCount:] {
		b := &m.batches[m.resolvedCount+index]
		waitingCount, readyCount = waitingCount+b.waitingCount, readyCount+b.readyCount
	}
	if readyCount == 0 {
		return maxReadWait
	}
	wait := min(max(m.meanCommitDuration*time.Duration(waitingCount)/time.Duration(readyCount), minReadWait), maxReadWait)
	if m.meanReadDuration > wait {
		// The wait would usually end in a deferral anyway.
		return 0
	}
	return wait
}

// detachReads lets the oldest unresolved batch, which lacks reads, go on without them once it has waited for long enough.
func (m *Machine) detachReads() {
	b := &m.batches[m.resolvedCount]
	delaysOthers := b.readyCount > 0 || m.resolvedCount+1 < len(m.batches) || m.queue.entryCount > 0
	if !delaysOthers || !m.hasReached(b.stageStart-b.prefetchDuration+m.getReadWait()) {
		return
	}
	if read := m.resolver.Detach(b.Batch); read != nil {
		sequence := m.acknowledgedSequence + 1 + uint64(m.resolvedCount)
		m.detachedReads = append(m.detachedReads, detachedRead{read, sequence, b.prefetchProgress})
		b.prefetch = prefetchDone
		detachedEntries.Add(float64(b.waitingCount))
	}
}

// advanceDetachedReads repeats the failed reads, and publishes the verdicts of the finished ones.
func (m *Machine) advanceDetachedReads() {
	for index := range m.detachedReads {
		if read := &m.detachedReads[index]; m.isRetryDue(&read.prefetchProgress) {
			m.continueDetachedRead(read)
		}
	}
	m.detachedReads = slices.DeleteFunc(m.detachedReads, func(read detachedRead) bool {
		return read.prefetch == prefetchDone
	})
	m.publish(m.resolver.TakeDetachedVerdicts())
}

func (m *Machine) continueDetachedRead(read *detachedRead) {
	if read.prefetchDuration < m.getPrefetchTimeout() {
		m.startRead(&read.prefetchProgress, read.sequence, m.resolver.PlanDetached(read.DetachedRead))
		return
	}
	m.resolver.FinishDetached(read.DetachedRead)
	if read.prefetch == prefetchFailed {
		prefetchTimeouts.Inc()
		slog.Debug("detached read timed out", "sequence", read.sequence, "duration", read.prefetchDuration)
		m.recordReadTimeout()
	}
	read.prefetch = prefetchDone
}

// supplyDetachedRead reports whether e belongs to a detached read.
func (m *Machine) supplyDetachedRead(e ReadEvent) bool {
	index := slices.IndexFunc(m.detachedReads, func(read detachedRead) bool { return read.sequence == e.Sequence })
	if index < 0 {
		return false
	}
	read := &m.detachedReads[index]
	if m.finishRead(&read.prefetchProgress, e, m.resolver.SupplyDetached(read.DetachedRead, e.Results)) {
		m.continueDetachedRead(read)
	}
	return true
}
