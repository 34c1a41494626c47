package consensus

import (
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/consensus/logpb"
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

// ConfirmCopy records the operator's statement that the files of Config.IsCopy are current.
func (l *Log) ConfirmCopy() error {
	return l.call(func(r *replica) error {
		r.isIncomplete, r.isCopy = r.isIncomplete && !r.isCopy, false
		return nil
	})
}

// isUnconfirmedCopy returns Status.IsUnconfirmedCopy. Until a quorum has answered, any copy may be decisive.
func (r *replica) isUnconfirmedCopy() bool {
	return r.isCopy && r.recovery.local != nil && r.canLoseEntries(true) &&
		(r.recovery.getCoverage() == coverageNone || !r.canLoseEntries(false))
}

// canLoseEntries reports whether the voters that are silent, or have an empty or damaged log, are a quorum. A log that
// may be intact, such as a copy, counts only with includesDoubtful.
func (r *replica) canLoseEntries(includesDoubtful bool) bool {
	state := r.recovery
	isLost := func(member *logpb.Member) bool {
		if state.isLocal(member) {
			return r.hasLoss || (includesDoubtful && r.isIncomplete)
		}
		reply := state.replies[member.Address]
		return !state.hasAnswered(member) || reply.HasLoss || (includesDoubtful && reply.IsIncomplete) || reply.LastIndex == 0
	}
	return slices.ContainsFunc(state.getCoveredMemberships(), func(membership *logpb.Membership) bool {
		return hasQuorum(membership, isLost)
	})
}
