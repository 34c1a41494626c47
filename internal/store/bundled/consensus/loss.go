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

// canLoseEntries reports whether the voters that are silent, or have an empty or damaged log, are a quorum.
func (r *replica) canLoseEntries() bool {
	state := r.recovery
	isLost := func(member *logpb.Member) bool {
		if state.isLocal(member) {
			return r.isIncomplete
		}
		reply := state.replies[member.Address]
		return !state.hasAnswered(member) || reply.IsIncomplete || reply.LastIndex == 0
	}
	return slices.ContainsFunc(state.getCoveredMemberships(), func(membership *logpb.Membership) bool {
		return hasQuorum(membership, isLost)
	})
}
