package machine

import (
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The holder and the standby each write the delay of their lease updates into their slot. Both go through the
// same log, so a difference is due to a node's own CPU or network. A node that is slower than the other neither
// keeps the lease nor gets it. See journal/health.md.

// handoff is the part of a Machine that gives the lease to a healthier node.
type handoff struct {
	updateMeter health.Meter
	// confirmedRenewal is when the last renewal that has committed was sent.
	confirmedRenewal time.Duration
}

func (m *Machine) getInstant() time.Time { return m.config.Start.Add(m.now.Monotonic) }

// getReportedDelay returns pb.Update.Latency.
func (m *Machine) getReportedDelay() int64 {
	if m.phase == PhaseStandby && m.config.Handover.Backoff.IsActive(m.getInstant()) {
		return health.BackoffDelay.Microseconds()
	}
	return m.updateMeter.GetDelay().Microseconds()
}

// getDelay accepts nil.
func getDelay(slot *pb.Slot) time.Duration {
	return time.Duration(slot.GetLatency()) * time.Microsecond
}

// getJudgedDelay is getDelay for the slot that may be the slower one. The measured delay of the leader of the commit
// log does not count, because the stores compare that with all their peers, and the lease follows the leadership.
func getJudgedDelay(slot *pb.Slot) time.Duration {
	if delay := getDelay(slot); slot.GetCandidate().GetPlacement() != pb.Candidate_PLACEMENT_LOG_LEADER ||
		delay == health.BackoffDelay {
		return delay
	}
	return 0
}

func (m *Machine) isStandbySlower() bool {
	// A holder that has not renewed yet has no delay in its slot.
	return health.IsSlower(getJudgedDelay(m.state.Standby), max(getDelay(m.state.Holder), m.updateMeter.GetDelay()))
}

func (m *Machine) observeHolderDelay() {
	m.config.Handover.ObserveHolder(m.getInstant(), health.Candidate{Delay: getJudgedDelay(m.state.Holder)},
		health.Candidate{Delay: m.updateMeter.GetDelay()})
}

// handOffIfSlow is called in each Step of PhaseHolding.
func (m *Machine) handOffIfSlow() {
	now, slot := m.getInstant(), m.state.Standby
	standby := health.Candidate{Name: slot.GetCandidate().GetName(), Delay: getDelay(slot)}
	if !slot.GetReady() {
		standby.Obstacle = "the standby is not ready"
	}
	holder := health.Candidate{Name: m.config.Candidate.Name, Delay: getJudgedDelay(m.state.Holder)}
	switch decision := m.config.Handover.Decide(now, holder, []health.Candidate{standby}); {
	case decision.Successor != "":
		m.config.Handover.Backoff.Start(now)
		m.setPhase(PhaseFinishing, txn.ErrUnavailable.Withf("handing over the lease: %s", decision.Reason))
	case decision.Reason != "":
		m.environment.ReportPhase(m.phase, m.epoch, txn.ErrUnavailable.Withf("keeping the lease: %s", decision.Reason))
	}
}

// areBatchesLost reports whether the holder is stuck on a batch although renewals that it sent much later have
// committed. No delay shows that fault, so only a backoff keeps the node's rank from bringing the lease back.
func (m *Machine) areBatchesLost() bool {
	return m.isStuck() && m.resolvedCount > 0 && m.confirmedRenewal > m.batches[0].stageStart+m.leaseDuration/2
}
