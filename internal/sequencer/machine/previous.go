package machine

import (
	"log/slog"
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// previousSequenceFlag is set in the sequence of a read of the previous values of that batch.
const previousSequenceFlag = 1 << 61

var omittedPreviousValues = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "seqkv_sequencer_omitted_previous_values_total",
	Help: "Keys whose previous value was requested, but did not fit into its batch.",
})

// recordingSelection is the part of a pipeline that knows when the recorded keys change.
type recordingSelection struct {
	// They are those of recordedState until the cluster time recordingEndTime.
	recordedState    *pb.State
	recordingEndTime int64
}

// selectRecordedKeys passes the unexpired ranges of m.state to the resolver.
func (m *Machine) selectRecordedKeys() {
	if m.state == m.recordedState && m.now.Cluster < m.recordingEndTime {
		return
	}
	m.recordingSelection = recordingSelection{recordedState: m.state, recordingEndTime: math.MaxInt64}
	var ranges []txn.Range
	for _, recorded := range m.state.GetRecordedRanges() {
		if recorded.ExpireTime > m.now.Cluster {
			ranges, m.recordingEndTime = append(ranges, store.GetRecordedKeys(recorded)), min(m.recordingEndTime, recorded.ExpireTime)
		}
	}
	m.resolver.SetRecordedKeys(txn.NewRangeSet(ranges...))
}

// sendBatches commits the resolved batches in order, each once it has its previous values. Their reads are repeated,
// because a batch without them would be final. If none succeeds for a lease duration, the holder loses its lease.
func (m *Machine) sendBatches() {
	canSend := true
	for index := range m.batches[:m.resolvedCount] {
		b := &m.batches[index]
		if b.unsent == nil {
			continue
		}
		if p := &b.previousReads; b.Previous != nil && (p.prefetch == prefetchDone || m.isRetryDue(p)) {
			p.prefetch = prefetchDone
			if requests := b.Previous.PlanReads(b.unsent); requests != nil {
				p.prefetch = prefetchPending
				m.environment.Read(b.unsent.Sequence|previousSequenceFlag, requests, m.getPrefetchTimeout())
			} else {
				omittedPreviousValues.Add(float64(b.Previous.OmittedCount))
				b.Previous = nil
			}
		}
		if canSend = canSend && b.Previous == nil; canSend {
			m.sendBatch(b, b.unsent)
		}
	}
}

func (m *Machine) sendBatch(b *pendingBatch, write *pb.Batch) {
	b.stageStart, b.unsent = m.now.Monotonic, nil
	b.releaseVerdicts = m.holdVerdicts(write, b.Verdicts)
	m.environment.Commit(write)
}

func (m *Machine) supplyPreviousValues(e ReadEvent) {
	index := e.Sequence&^previousSequenceFlag - m.acknowledgedSequence - 1
	if m.phase >= PhaseVacating || index >= uint64(m.resolvedCount) {
		return
	}
	b := &m.batches[index]
	b.previousReads.prefetch = prefetchDone
	if index == 0 && slices.ContainsFunc(e.Results, func(result *pb.ReadResult) bool { return result.Error == nil }) {
		m.lastPreviousReadTime = m.now.Monotonic
	}
	if err := b.Previous.SupplyReads(e.Results); err != nil {
		b.previousReads = prefetchProgress{prefetch: prefetchFailed, stageStart: m.now.Monotonic}
		slog.Debug("read of previous values failed", "sequence", b.unsent.Sequence, "error", err)
	}
}
