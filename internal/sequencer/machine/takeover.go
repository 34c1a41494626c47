package machine

import (
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
)

const (
	// minSilentProbes is the number of renewals that the standby must commit while the holder commits
	// nothing. It scales the timeout with the latency of a slow network or store, and it keeps an
	// outage of the store or a pause of the standby from counting against the holder.
	minSilentProbes = 5
	// minTakeoverTimeout is the lower bound of getTakeoverTimeout.
	minTakeoverTimeout = 300 * time.Millisecond
)

// takeover is the part of a standby that detects a silent holder before its lease expires. The
// fence makes a wrong suspicion safe. See journal/restarts.md.
type takeover struct {
	// isWorkWaiting says that since waitStart the queue has had entries and no batch has arrived.
	isWorkWaiting bool
	waitStart     time.Duration
	// silentState is the first of silentProbeCount consecutive probe results that show no record of
	// the holder. silenceDuration is the time from silenceStart, when it arrived, to the last one.
	silentState                   *pb.State
	silentProbeCount              int
	silenceStart, silenceDuration time.Duration
}

// getTakeoverTimeout exceeds the renewal interval, so that a holder that has not seen the waiting
// entries renews within it too.
func (m *Machine) getTakeoverTimeout() time.Duration {
	return max(m.leaseDuration/renewalsPerLease+timing.CommitHeartbeatInterval, minTakeoverTimeout)
}

// trackWaitingWork is called after the replay of each Step.
func (m *Machine) trackWaitingWork(hasReplayed bool) {
	isWorkWaiting := m.queue.entryCount > 0 && len(m.followed) == 0
	if hasReplayed || isWorkWaiting != m.isWorkWaiting {
		m.takeover = takeover{isWorkWaiting: isWorkWaiting, waitStart: m.now.Monotonic}
	}
	// This schedules the Step of the first probe.
	if !m.isRenewing && m.isWorkDelayed() && m.hasReached(m.lastRenewal+timing.CommitHeartbeatInterval) {
		m.requestStep()
	}
}

// isWorkDelayed reports whether work has waited for timing.CommitHeartbeatInterval without any batch committing.
// Both slots are then renewed at that interval: the holder shows that it is running, and the standby probes it.
func (m *Machine) isWorkDelayed() bool {
	if m.phase == PhaseStandby {
		return m.isWorkWaiting && m.hasReached(m.waitStart+timing.CommitHeartbeatInterval)
	}
	return len(m.batches) > 0 && m.hasReached(m.lastProgress+timing.CommitHeartbeatInterval)
}

// observeProbe records the state that a renewal of the standby slot returned.
func (m *Machine) observeProbe(state *pb.State) {
	if !m.isWorkWaiting {
		return
	}
	if m.silentState == nil || !isHolderUnchanged(m.silentState, state) {
		m.silentState, m.silentProbeCount, m.silenceStart = state, 0, m.now.Monotonic
	}
	m.silentProbeCount++
	m.silenceDuration = m.now.Monotonic - m.silenceStart
}

func isHolderUnchanged(before, after *pb.State) bool {
	return before.Sequence == after.Sequence && before.Holder.GetRenewal() == after.Holder.GetRenewal()
}

// isHolderSilent reports whether the standby has replayed every batch, and the holder has committed
// neither a batch nor a renewal for the takeover timeout while work waited.
func (m *Machine) isHolderSilent() bool {
	return m.silentProbeCount >= minSilentProbes && m.silenceDuration >= m.getTakeoverTimeout() &&
		isHolderUnchanged(m.silentState, m.state) && m.resolver != nil && m.resolver.GetSequence() == m.state.Sequence
}

// logLeader is the part of a standby that notices when the holder's process has lost the commit log.
type logLeader struct {
	leader store.LeaderTracker
	// deposedRenewal is the renewal of the holder's slot at that time, or zero.
	deposedRenewal uint64
}

func (m *Machine) observeLogLeader(view *pb.View) {
	if holder := m.state.GetHolder(); m.leader.IsDeposedBy(view, holder) {
		m.deposedRenewal = holder.Renewal
	} else if store.IsLeaderOf(view, holder) {
		// The previous view was stale, as is the first one of a former leader after a pause.
		m.deposedRenewal = 0
	}
}

// isHolderDeposed reports whether the holder has not renewed since its process lost the commit log.
func (m *Machine) isHolderDeposed() bool {
	return m.deposedRenewal != 0 && m.deposedRenewal == m.state.Holder.GetRenewal()
}
