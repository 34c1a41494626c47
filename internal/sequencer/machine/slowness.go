package machine

import (
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

// The holder and the standby each write into their slot how long their renewals take. Both go through the
// same store, so a difference is due to a node's own CPU or network, and a slow store or a load that slows
// every machine makes none. A node that is much slower than the other neither keeps the lease nor gets it.
// A candidate in a store process is never judged, because it follows the leader of the commit log, which
// has its own rule. See journal/slow-roles.md.

const (
	// latencySamples is the number of renewals over which the latency is averaged.
	latencySamples = 4
	// maxLatencySample keeps one pause from counting as a slow machine for long.
	maxLatencySample = 100 * time.Millisecond
	// A node is slow if its latency exceeds slowLatencyRatio times the other's by slowLatencyMargin.
	slowLatencyRatio  = 2
	slowLatencyMargin = 5 * time.Millisecond
	// slowHandoffDelay is how long the holder must be slow before it hands over.
	slowHandoffDelay = 2 * time.Second
	// A node that has handed over reports maxLatencySample for at least minPenaltyRenewals renewals, because
	// it may be slow only while it is the holder. Each repetition doubles that, up to maxPenaltyRenewals.
	minPenaltyRenewals = 120
	maxPenaltyRenewals = 32 * minPenaltyRenewals
)

// Penalty is what a node remembers between its Machines of having been slow. The zero value is no penalty.
type Penalty struct{ renewalCount, remainingCount int }

// IsActive reports whether the node would report itself as slow in the standby slot.
func (p *Penalty) IsActive() bool { return p.remainingCount > 0 }

// slowness is the part of a Machine that compares its latency with that of the other slot.
type slowness struct {
	// renewalStart is when the renewal in flight was sent.
	renewalStart time.Duration
	// roundTrip is zero before the first renewal.
	roundTrip, lossDelay time.Duration
	// lastFastTime is when the holder last was not slow.
	lastFastTime time.Duration
}

func (m *Machine) observeRenewalLatency(lossDelay time.Duration) {
	sample := min(max(m.now.Monotonic-m.renewalStart, time.Microsecond), maxLatencySample)
	if m.roundTrip == 0 {
		m.roundTrip = sample
	}
	m.roundTrip, m.lossDelay = m.roundTrip+(sample-m.roundTrip)/latencySamples, lossDelay
	m.config.Penalty.remainingCount = max(m.config.Penalty.remainingCount-1, 0)
}

// getReportedLatency returns pb.Update.Latency.
func (m *Machine) getReportedLatency() int64 {
	switch {
	case m.state.ClusterVersion < wire.ClusterVersion4:
		return 0
	case m.phase == PhaseStandby && m.config.Penalty.IsActive():
		return maxLatencySample.Microseconds()
	default:
		return (m.roundTrip + m.lossDelay).Microseconds()
	}
}

// isSlower accepts nil. A slot without a latency is neither slower nor faster than any other.
func isSlower(slot, other *pb.Slot) bool {
	return slot.GetCandidate().GetPlacement() == pb.Candidate_PLACEMENT_UNSPECIFIED && other.GetLatency() > 0 &&
		slot.GetLatency() > slowLatencyRatio*other.Latency+slowLatencyMargin.Microseconds()
}

// isSlowHandoffDue is called in every Step of the holder, and starts the penalty when it returns true.
func (m *Machine) isSlowHandoffDue() bool {
	if !m.state.Standby.GetReady() || !isSlower(m.state.Holder, m.state.Standby) {
		m.lastFastTime = m.now.Monotonic
	}
	if m.now.Monotonic-m.lastFastTime < slowHandoffDelay {
		return false
	}
	penalty := m.config.Penalty
	penalty.renewalCount = min(max(2*penalty.renewalCount, minPenaltyRenewals), maxPenaltyRenewals)
	penalty.remainingCount = penalty.renewalCount
	return true
}
