// Package lease times the sequencer lease and chooses the nodes that are offered it.
package lease

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
)

// takeoverTimeout is how long the candidate of a new leader leaves the slot to a ready standby, which has the conflict
// window that this candidate would have to rebuild.
const takeoverTimeout = timing.HeartbeatInterval

// logReplicaTimeout is how long a vacant standby slot is left to the stores of the commit log, if those outrank a
// candidate. That would be displaced at once, after it has connected to the log and allocated a conflict window.
const logReplicaTimeout = timing.HeartbeatInterval

// Arbiter is the lease timer of one store process, as a deterministic state machine. All times
// are readings of that process's monotonic clock.
//
// Arbiters need no coordination. Each of their actions is conditional on the replicated state, so
// an arbiter that was paused or cut off changes nothing. The zero Arbiter is ready to use.
type Arbiter struct {
	state         *pb.State
	leaseDuration time.Duration

	holderRenewed, standbyRenewed time.Duration
	// vacancyStart is when the current standby could first have seen the lease vacant.
	vacancyStart                time.Duration
	nextVacate, nextOffer       time.Duration
	holderLeader, standbyLeader store.LeaderTracker
	// takeoverEnd is the time until which a ready standby may replace a deposed holder before it is displaced.
	takeoverEnd time.Duration
	// standbyVacancyStart is when the standby slot was last vacated.
	standbyVacancyStart time.Duration
	// deposedRenewal is that of the standby slot when its process lost the commit log, or zero.
	deposedRenewal uint64
	// candidates is in order of registration.
	candidates []registration
}

type registration struct {
	candidate *pb.Candidate
	nextOffer time.Duration
}

// Observe records a view from the backend. It ignores a view older than the last one.
func (a *Arbiter) Observe(now time.Duration, view *pb.View) {
	previous, state := a.state, view.State
	if state == nil || state.UpdateCount < previous.GetUpdateCount() {
		return
	}
	if state.Holder.GetRenewal() != previous.GetHolder().GetRenewal() {
		a.holderRenewed = now
	}
	if state.Standby.GetRenewal() != previous.GetStandby().GetRenewal() {
		a.standbyRenewed = now
	}
	hasSameStandby := store.IsOccupiedBy(previous.GetStandby(), state.Standby.GetCandidate().GetOrigin())
	if previous.GetHolder() != nil || previous.GetRestoring() || !hasSameStandby {
		a.vacancyStart = now
	}
	if previous.GetStandby() != nil && state.Standby == nil {
		a.standbyVacancyStart = now
	}
	if a.standbyLeader.IsDeposedBy(view, state.Standby) {
		a.deposedRenewal = state.Standby.Renewal
	}
	if a.holderLeader.IsDeposedBy(view, state.Holder) && state.Standby.GetReady() {
		a.takeoverEnd = now + takeoverTimeout
	} else if state.Epoch != previous.GetEpoch() {
		a.takeoverEnd = 0
	}
	a.state, a.leaseDuration = state, time.Duration(view.LeaseDuration)*time.Microsecond
}

// AddCandidate registers a node that is connected to this process.
func (a *Arbiter) AddCandidate(candidate *pb.Candidate) {
	if candidate.Priority > 0 {
		a.candidates = append(a.candidates, registration{candidate: candidate})
	}
}

// RemoveCandidate removes the registration made with the same pointer.
func (a *Arbiter) RemoveCandidate(candidate *pb.Candidate) {
	a.candidates = slices.DeleteFunc(a.candidates, func(r registration) bool { return r.candidate == candidate })
}

// Tick returns the updates to apply and the candidate, if any, to offer the standby slot.
func (a *Arbiter) Tick(now time.Duration) (updates []*pb.Update, offer *pb.Candidate) {
	if a.state == nil {
		return nil, nil
	}
	return a.expireSlots(now), a.selectCandidate(now)
}

// NewVacateUpdate returns the update that vacates slot unless it has been renewed since.
func NewVacateUpdate(slot *pb.Slot) *pb.Update {
	return &pb.Update{Kind: pb.Update_KIND_VACATE, Candidate: slot.Candidate, Renewal: slot.Renewal}
}

func (a *Arbiter) expireSlots(now time.Duration) (updates []*pb.Update) {
	if now < a.nextVacate {
		return nil
	}
	holder, standby := a.state.Holder, a.state.Standby
	if holder != nil && (now-a.holderRenewed >= a.leaseDuration || a.hasRestarted(holder)) {
		updates = append(updates, NewVacateUpdate(holder))
	}
	isAcquireLate := holder == nil && !a.state.Restoring && now-a.vacancyStart >= timing.ResponseTimeout
	// A deposed standby has the rank of the new leader's candidate, and would keep that out until it expires.
	if standby != nil && (isAcquireLate || standby.Renewal == a.deposedRenewal || a.hasRestarted(standby) ||
		now-a.standbyRenewed >= a.leaseDuration/2) {
		updates = append(updates, NewVacateUpdate(standby))
	}
	if len(updates) > 0 {
		a.nextVacate = now + timing.SlowPollInterval
	}
	return updates
}

// hasRestarted reports whether slot belongs to an earlier process of the store that runs this arbiter.
func (a *Arbiter) hasRestarted(slot *pb.Slot) bool {
	owner := slot.Candidate
	return owner.GetPlacement() != pb.Candidate_PLACEMENT_UNSPECIFIED && owner.Address != "" &&
		slices.ContainsFunc(a.candidates, func(r registration) bool {
			return r.candidate.Address == owner.Address && r.candidate.Origin != owner.Origin
		})
}

// selectCandidate prefers the highest rank and then the latest registration: in a rolling
// restart that node has been restarted already.
func (a *Arbiter) selectCandidate(now time.Duration) *pb.Candidate {
	if now < max(a.nextOffer, a.takeoverEnd) || !store.IsPrimary(a.state) {
		return nil
	}
	var selected *registration
	minRank := store.GetRank(a.state.Standby.GetCandidate()) + 1
	if holder := a.state.Holder.GetCandidate(); a.state.Standby == nil && now < a.standbyVacancyStart+logReplicaTimeout &&
		holder.GetPlacement() >= pb.Candidate_PLACEMENT_LOG_REPLICA {
		minRank = store.GetRank(&pb.Candidate{Priority: holder.Priority, Placement: pb.Candidate_PLACEMENT_LOG_REPLICA})
	}
	for index := range a.candidates {
		r := &a.candidates[index]
		rank := store.GetRank(r.candidate)
		if rank >= minRank && now >= r.nextOffer && !store.IsOccupiedBy(a.state.Holder, r.candidate.Origin) {
			selected, minRank = r, rank
		}
	}
	if selected == nil {
		return nil
	}
	// A candidate that ignores an offer must not get every later one.
	selected.nextOffer, a.nextOffer = now+timing.StallTimeout, now+timing.MinResponseTimeout
	return selected.candidate
}
