package store

import "github.com/seqkv/seqkv/internal/pb"

// LeaderTracker notices when the process of a lease slot loses the leadership of the commit log. The replicas
// have then found that process silent or slow, and timing it again would add to the stall. The zero value is
// ready to use.
type LeaderTracker struct{ address string }

// IsDeposedBy is called with each view. It reports whether view replaces the process of slot, which may be
// nil, as the leader.
func (t *LeaderTracker) IsDeposedBy(view *pb.View, slot *pb.Slot) bool {
	addresses, previous := view.GetLeaderAddresses(), t.address
	if len(addresses) == 0 || addresses[0] == "" || addresses[0] == previous {
		return false
	}
	t.address = addresses[0]
	if candidate := slot.GetCandidate(); previous == "" &&
		candidate.GetPlacement() == pb.Candidate_PLACEMENT_LOG_LEADER {
		// The change preceded the first view, as it does for a new leader that displaces the standby.
		return candidate.Address != t.address
	}
	return previous != "" && slot.GetCandidate().GetAddress() == previous
}

// IsLeaderOf reports whether the process of slot, which may be nil, leads the commit log in view.
func IsLeaderOf(view *pb.View, slot *pb.Slot) bool {
	addresses := view.GetLeaderAddresses()
	return len(addresses) > 0 && addresses[0] != "" && addresses[0] == slot.GetCandidate().GetAddress()
}
