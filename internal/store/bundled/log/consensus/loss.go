package consensus

import (
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// A forced recovery is recorded in the term, which a replica persists before it copies or commits anything. So every
// later leader knows of it, even if the operator's command and the replicas that ran it have died since.

// lossyTermIncrement replaces forcedTermIncrement if committed entries can be missing from every answering log.
const lossyTermIncrement = 1 << 40

// ErrLossRefused is the result of Log.ForceRecovery with Config.RefusesLoss if committed entries can be missing.
var ErrLossRefused = errors.New("the running replicas may lack committed entries")

// IsForcedBetween reports whether a recovery was forced after earlierTerm and before laterTerm.
func IsForcedBetween(earlierTerm, laterTerm uint64) bool {
	return laterTerm/forcedTermIncrement > earlierTerm/forcedTermIncrement
}

// IsLossyBetween is IsForcedBetween for the recoveries that can have lost committed entries.
func IsLossyBetween(earlierTerm, laterTerm uint64) bool {
	return laterTerm/lossyTermIncrement > earlierTerm/lossyTermIncrement
}

// membershipSource has the committed membership of a log whose last entry has lastTerm, followed by any later ones.
type membershipSource struct {
	lastTerm    uint64
	memberships []*logpb.Membership
}

// listSurvivingMemberships returns the memberships of each source, without those that a forced recovery before
// newestTerm can have discarded. Such a membership can have the highest index, and a replica that it lacks would count
// as removed. So a log that ends before that recovery only confirms a membership that a later log has too.
func listSurvivingMemberships(sources []membershipSource, newestTerm uint64) (lists [][]*logpb.Membership) {
	for _, source := range sources {
		if !IsForcedBetween(source.lastTerm, newestTerm) {
			lists = append(lists, source.memberships)
		}
	}
	surviving := slices.Concat(lists...)
	for _, source := range sources {
		if IsForcedBetween(source.lastTerm, newestTerm) && slices.ContainsFunc(surviving, source.memberships[0].EqualVT) {
			lists = append(lists, source.memberships[:1])
		}
	}
	return lists
}

// SetCopiesCurrent says for the following ForceRecovery whether the logs of the members with Config.IsCopy count as
// intact. With nil, the replica does not recover while that decides whether entries can be lost.
func (l *Log) SetCopiesCurrent(areCurrent *bool) {
	l.update(func(r *replica) { r.areCopiesCurrent = areCurrent })
}

// isUnconfirmedCopy returns Status.IsUnconfirmedCopy. Until a quorum has answered, any copy may be decisive.
func (r *replica) isUnconfirmedCopy() bool {
	return r.isCopy && r.recovery.local != nil && r.canLoseEntries(false) &&
		(r.recovery.getCoverage() == coverageNone || !r.canLoseEntries(true))
}

// needsCopyDecision reports whether the result of a forced recovery depends on areCopiesCurrent, which is nil.
func (r *replica) needsCopyDecision() bool {
	return r.areCopiesCurrent == nil && r.canLoseEntries(false) && !r.canLoseEntries(true)
}

// findOutdatedMember returns an answering member of an earlier release whose term follows a lossy recovery that no log
// has an entry of, or nil. As the leader it would continue the old history, so this replica stays in recovery, where it
// does not vote. It fences first, because the term is the only record of the loss once that member has copied a log.
func (r *replica) findOutdatedMember() *logpb.Member {
	state := r.recovery
	if state.local == nil || state.stage >= stageCopy {
		return nil
	}
	_, best := r.findBestLog()
	return findMember(state.memberships[0], func(member *logpb.Member) bool {
		reply := state.replies[member.Address]
		return reply.GetName() == member.Name && !reply.GetIsLossyTerm() && IsLossyBetween(best.term, reply.GetTerm())
	})
}

// canLoseEntries reports whether the voters that are silent, or have an empty, damaged or copied log, are a quorum.
// With areCopiesCurrent, a copied log is intact. It is also true if no answering log has the newest history.
func (r *replica) canLoseEntries(areCopiesCurrent bool) bool {
	state := r.recovery
	isLost := func(member *logpb.Member) bool {
		if state.isLocal(member) {
			return r.isIncomplete && (!r.isCopy || !areCopiesCurrent)
		}
		reply := state.replies[member.Address]
		return !state.hasAnswered(member) || reply.LastIndex == 0 ||
			(reply.IsIncomplete && (!reply.IsCopy || !areCopiesCurrent))
	}
	return r.lacksNewestLog() || slices.ContainsFunc(state.getCoveredMemberships(), func(membership *logpb.Membership) bool {
		return hasQuorum(membership, isLost)
	})
}
