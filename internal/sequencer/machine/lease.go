package machine

import (
	"errors"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	renewalsPerLease = 8
	// standbyAppearanceTimeout and timing.AttemptTimeout bound the wait of a holder that is shutting
	// down, while the standby slot is vacant and while its occupant is not ready.
	standbyAppearanceTimeout = 150 * time.Millisecond
)

// lease is the part of a Machine that takes, keeps and gives up a slot.
type lease struct {
	// state is the newest lease record seen.
	state *pb.State
	// epoch is the epoch that this Machine acquired, or 0.
	epoch uint64
	// claimedSequence was the last batch when this Machine became the standby.
	claimedSequence uint64
	claimTime       time.Duration

	isRenewing     bool
	lastRenewal    time.Duration
	reportedReady  bool
	nextAcquire    time.Duration
	isShuttingDown bool
	// handoffStart is the time of the shutdown request.
	handoffStart time.Duration
	// lastStandbyTime is the last time at which the standby slot was occupied.
	lastStandbyTime time.Duration
	// phaseDeadline ends PhaseClaiming, PhaseCatchingUp and PhaseVacating.
	phaseDeadline time.Duration
}

func (m *Machine) isOwnSlot(slot *pb.Slot) bool {
	return store.IsOccupiedBy(slot, m.config.Candidate.Origin)
}

func (m *Machine) observeState(state *pb.State) {
	if state != nil && (m.state == nil || state.UpdateCount >= m.state.UpdateCount) {
		m.state = state
	}
}

func (m *Machine) sendUpdate(update *pb.Update) {
	update.Candidate = m.config.Candidate
	m.environment.Update(update)
}

func (m *Machine) claim() {
	m.claimTime, m.phaseDeadline = m.now.Monotonic, m.now.Monotonic+m.leaseDuration
	m.sendUpdate(&pb.Update{Kind: pb.Update_KIND_CLAIM_STANDBY})
}

// vacate discards all batches in flight and gives up the slot.
func (m *Machine) vacate(cause error) {
	if m.phase >= PhaseVacating {
		return
	}
	m.sendUpdate(&pb.Update{Kind: pb.Update_KIND_VACATE})
	// Closing the connection has the same effect, so the wait for the answer is limited.
	m.phaseDeadline = m.now.Monotonic + timing.StallTimeout
	m.setPhase(PhaseVacating, cause)
}

func (ShutdownEvent) applyTo(m *Machine) {
	if !m.isShuttingDown {
		m.isShuttingDown, m.handoffStart, m.lastStandbyTime = true, m.now.Monotonic, m.now.Monotonic
	}
}

func (e CandidateEvent) applyTo(m *Machine) {
	// The next renewal is due at once, and puts the new rank in the slot.
	m.config.Candidate, m.lastRenewal = e.Candidate, m.now.Monotonic-m.leaseDuration
}

func (e UpdateEvent) applyTo(m *Machine) {
	m.observeState(e.State)
	if e.Err == nil {
		m.updateMeter.AddSample(m.getInstant(), e.RoundTrip, e.LossRate)
	}
	switch e.Update.Kind {
	case pb.Update_KIND_CLAIM_STANDBY:
		m.handleClaim(e)
	case pb.Update_KIND_ACQUIRE:
		m.handleAcquisition(e)
	case pb.Update_KIND_RENEW:
		m.isRenewing = false
		if e.Err == nil {
			m.confirmedRenewal = m.lastRenewal
		}
		if e.Err == nil && m.phase == PhaseStandby {
			m.ensureFollowing(e.State)
			m.observeProbe(e.State)
		}
	case pb.Update_KIND_VACATE:
		m.setPhase(PhaseEnded, nil)
	}
}

func (m *Machine) handleClaim(e UpdateEvent) {
	switch {
	case errors.Is(e.Err, txn.ErrFenced):
		m.setPhase(PhaseEnded, nil)
	case e.Err != nil:
		m.vacate(e.Err)
	case m.phase == PhaseClaiming:
		m.lastRenewal, m.claimedSequence = m.now.Monotonic, e.State.Sequence
		m.setPhase(PhaseStandby, nil)
		m.ensureFollowing(e.State)
	}
}

func (m *Machine) handleAcquisition(e UpdateEvent) {
	if m.phase != PhaseAcquiring {
		return
	}
	// A retransmitted acquisition is refused, but its state shows that the first copy succeeded.
	isDefinite := e.Err == nil || errors.Is(e.Err, txn.ErrFenced)
	if !isDefinite || e.State.GetEpoch() != e.Update.Epoch+1 || !m.isOwnSlot(e.State.Holder) {
		m.nextAcquire = m.now.Monotonic + timing.TickInterval
		m.setPhase(PhaseStandby, e.Err)
		return
	}
	m.epoch, m.acquiredState = e.State.Epoch, e.State
	// Starting with an empty window after this deadline only makes the queued transactions conflict.
	m.phaseDeadline = m.now.Monotonic + timing.ResponseTimeout
	m.setPhase(PhaseCatchingUp, nil)
	if e.State.Sequence == m.claimedSequence && e.State.Sequence > 0 {
		m.startRewind(maxRewoundBatches)
	}
}

func (m *Machine) advanceLease() {
	switch m.phase {
	case PhaseClaiming:
		if m.hasReached(m.phaseDeadline) {
			m.vacate(txn.ErrDeadlineExceeded.Withf("claim of the standby slot had no answer within %s",
				m.leaseDuration))
		}
	case PhaseStandby:
		m.advanceStandby()
	case PhaseCatchingUp, PhaseHolding, PhaseFinishing:
		m.advanceHolder()
	}
	switch m.phase {
	case PhaseClaiming, PhaseEnded:
	case PhaseVacating:
		if m.hasReached(m.phaseDeadline) {
			m.setPhase(PhaseEnded, nil)
		}
	default:
		m.renewIfDue()
	}
}

func (m *Machine) advanceStandby() {
	m.observeHolderDelay()
	// The holder slot can be this node's through a delayed acquisition of an earlier Machine.
	hasHolderSlot := m.isOwnSlot(m.state.Holder)
	switch {
	case !hasHolderSlot && !m.isOwnSlot(m.state.Standby):
		m.setPhase(PhaseEnded, nil)
	case m.isShuttingDown:
		m.vacate(nil)
	case m.isWaitingForMeasurement():
	case (m.state.Holder == nil || hasHolderSlot) && !m.state.Restoring && m.hasReached(m.nextAcquire):
		m.sendUpdate(&pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: m.state.Epoch})
		m.setPhase(PhaseAcquiring, nil)
	case m.isHolderDeposed() && !m.state.Restoring && m.hasReached(m.nextAcquire):
		m.sendUpdate(&pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: m.state.Epoch})
		m.setPhase(PhaseAcquiring, txn.ErrUnavailable.Withf("holder %q no longer leads the commit log",
			m.state.Holder.GetCandidate().GetName()))
	case m.isHolderSilent() && m.hasReached(m.nextAcquire):
		m.sendUpdate(&pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: m.state.Epoch})
		m.setPhase(PhaseAcquiring, txn.ErrUnavailable.Withf(
			"holder %q has committed nothing for %s while entries were queued",
			m.state.Holder.GetCandidate().GetName(), m.silenceDuration.Round(time.Millisecond)))
	}
}

func (m *Machine) advanceHolder() {
	if m.areBatchesLost() {
		m.config.Handover.Backoff.Start(m.getInstant())
	}
	switch {
	case m.state.Epoch != m.epoch || !m.isOwnSlot(m.state.Holder):
		m.setPhase(PhaseEnded, txn.ErrFenced.Withf("lease of epoch %d was revoked", m.epoch))
	case m.phase == PhaseHolding && m.isHandoffDue():
		m.setPhase(PhaseFinishing, nil)
	case m.phase == PhaseHolding:
		m.handOffIfSlow()
	}
}

func (m *Machine) isHandoffDue() bool {
	standby := m.state.Standby
	if !m.isShuttingDown {
		return standby.GetReady() && store.GetRank(standby.Candidate) > store.GetRank(m.config.Candidate) &&
			!m.isStandbySlower()
	}
	if standby != nil {
		m.lastStandbyTime = m.now.Monotonic
	}
	return standby.GetReady() || m.hasReached(m.handoffStart+timing.AttemptTimeout) ||
		m.hasReached(m.lastStandbyTime+standbyAppearanceTimeout)
}

func (m *Machine) renewIfDue() {
	if m.isRenewing || m.isStuck() {
		return
	}
	isReady := m.epoch != 0 || m.isWarm()
	interval := m.leaseDuration / renewalsPerLease
	if m.isShuttingDown {
		interval = min(interval, timing.MinResponseTimeout)
	} else if m.isWorkDelayed() {
		interval = min(interval, timing.CommitHeartbeatInterval)
	}
	if (m.phase == PhaseStandby && isReady != m.reportedReady) || m.hasReached(m.lastRenewal+interval) {
		m.isRenewing, m.lastRenewal, m.reportedReady = true, m.now.Monotonic, isReady
		slot := m.state.GetStandby()
		if m.isOwnSlot(m.state.GetHolder()) {
			slot = m.state.Holder
		}
		m.sendUpdate(&pb.Update{
			Kind: pb.Update_KIND_RENEW, Renewal: slot.GetRenewal(), Ready: isReady, Latency: m.getReportedDelay(),
		})
	}
}
