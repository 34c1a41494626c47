package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// State.Replication says which cluster of a pair takes commits. Only a primary has lease slots, so every other role
// decides nothing and expires nothing. See journal/standby.md.

// Limits of State.Replication, which is part of every view.
const (
	MaxPeerAddresses = 16
	MaxFailureBytes  = 512
	// maxUnfenced former primaries are remembered, the last ones first.
	maxUnfenced  = 4
	maxPeerBytes = (maxUnfenced + 1) * 8 << 10
)

// IsPrimary reports whether the cluster with state, which may be nil, takes commits.
func IsPrimary(state *pb.State) bool {
	return state.GetReplication().GetRole() == pb.Replication_ROLE_PRIMARY
}

// GetRoleGeneration returns a number that grows whenever the cluster with state becomes the primary or stops being it.
// It is even while the cluster is the primary, and zero until its first change of role.
func GetRoleGeneration(state *pb.State) uint64 {
	generation := 2 * (state.GetReplication().GetTerm() + state.GetReplication().GetCancelCount())
	if IsPrimary(state) {
		return generation
	}
	return generation + 1
}

// NewStandbyError returns the txn.ErrStandby of the cluster with state, which may predate its change of role.
func NewStandbyError(state *pb.State) error {
	peer := state.GetReplication().GetPeer()
	description := "is a standby"
	switch state.GetReplication().GetRole() {
	case pb.Replication_ROLE_PRIMARY, pb.Replication_ROLE_FENCED:
		description = "has been fenced for a switch"
	case pb.Replication_ROLE_DEPOSED:
		description = "has been replaced by a promotion"
	}
	return txn.ErrStandby.Withf("this cluster %s, and takes no commits or fresh reads; the primary is cluster %q at %s",
		description, peer.GetClusterId(), strings.Join(peer.GetAddresses(), ","))
}

// FindPeerSequence returns the last batch of the cluster with state that its standby or its promoted successor is known to
// have. The later ones are needed to catch up, or to list the lost commits.
func FindPeerSequence(state *pb.State) (sequence uint64, isFound bool) {
	switch replication := state.GetReplication(); {
	case replication.GetPeer() == nil || replication.Role == pb.Replication_ROLE_STANDBY:
		return 0, false
	case replication.Role == pb.Replication_ROLE_DEPOSED:
		return replication.Succession.GetPredecessorSequence(), true
	default:
		return replication.Position.GetSequence(), true
	}
}

// CheckNoPeer returns an error unless the cluster with state is a primary without a standby.
func CheckNoPeer(state *pb.State, operation string) error {
	if !IsPrimary(state) {
		return txn.ErrIncompatible.Withf("%s is refused: %v", operation, NewStandbyError(state))
	} else if peer := state.Replication.GetPeer(); peer != nil {
		return txn.ErrIncompatible.Withf("%s bypasses the change feed, so the standby cluster %q would lack its rows; "+
			"write them in transactions, or run 'seqkv standby remove' first", operation, peer.ClusterId)
	}
	return nil
}

// applyReplicationUpdate applies an update of KIND_REPLICATION. The repetition of an action that has been applied is
// accepted and changes nothing, except for ACTION_ACQUIRE.
func applyReplicationUpdate(state *pb.State, update *pb.Update) error {
	request := update.GetReplication()
	switch {
	case state.ClusterVersion < wire.ClusterVersion6:
		return txn.ErrIncompatible.Withf("a standby requires cluster version %d, but the cluster has version %d; "+
			"run 'seqkv upgrade finalize'", wire.ClusterVersion6, state.ClusterVersion)
	case request.GetAction() == pb.ReplicationUpdate_ACTION_READ:
		return nil
	case request.Peer.GetClusterId() == "" || len(request.Peer.Addresses) == 0 ||
		len(request.Peer.Addresses) > MaxPeerAddresses || request.SizeVT() > maxPeerBytes:
		return txn.ErrMalformed.Withf("%s has %d bytes and a peer with the ID %.64q and %d addresses", request.Action,
			request.SizeVT(), request.Peer.GetClusterId(), len(request.Peer.GetAddresses()))
	}
	// update may alias the log, and earlier copies of state may share its Replication.
	change := roleChange{state: state, next: state.Replication.CloneVT(), request: request.CloneVT(), epoch: update.Epoch}
	if change.next == nil {
		change.next = &pb.Replication{}
	}
	if !change.apply() {
		return txn.ErrFenced.Withf("%s in term %d for cluster %q does not apply to a cluster with %s, term %d, epoch %d, "+
			"version %d, restoring=%t and the peer %q", request.Action, request.Term, request.Peer.ClusterId, change.next.Role,
			change.next.Term, state.Epoch, state.Version, state.Restoring, change.next.Peer.GetClusterId())
	}
	change.next.CancelCount = max(change.next.CancelCount, state.Replication.GetCancelCount())
	change.next.LineageId = cmp.Or(state.Replication.GetLineageId(), change.request.LineageId)
	state.Replication = change.next
	return nil
}

// roleChange is one ReplicationUpdate. Each method reports whether it applies, and changes nothing otherwise.
type roleChange struct {
	state   *pb.State
	next    *pb.Replication
	request *pb.ReplicationUpdate
	epoch   uint64
}

func (c *roleChange) apply() bool {
	next, request := c.next, c.request
	switch request.Action {
	case pb.ReplicationUpdate_ACTION_ATTACH:
		return c.attach()
	case pb.ReplicationUpdate_ACTION_BEGIN_COPY:
		return c.beginCopy()
	case pb.ReplicationUpdate_ACTION_DISCARD_FALLBACK:
		if !c.hasRole(pb.Replication_ROLE_STANDBY) {
			return false
		}
		next.Peer, next.Fallback = request.Peer, nil
	case pb.ReplicationUpdate_ACTION_TAKE_OVER:
		return c.takeOver()
	case pb.ReplicationUpdate_ACTION_YIELD:
		return c.yield()
	case pb.ReplicationUpdate_ACTION_END_SUCCESSION:
		if next.Term == request.Term && next.Role == pb.Replication_ROLE_PRIMARY {
			c.forgetPredecessors(func(predecessor *pb.PeerCluster) bool { return predecessor.ClusterId == request.Peer.ClusterId })
		}
	case pb.ReplicationUpdate_ACTION_DETACH:
		if !c.hasRole(pb.Replication_ROLE_PRIMARY) {
			return next.Role == pb.Replication_ROLE_PRIMARY && next.Peer == nil
		}
		c.next = &pb.Replication{Term: next.Term, Succession: next.Succession, Inherited: next.Inherited, Promotion: next.Promotion}
	case pb.ReplicationUpdate_ACTION_REPORT:
		if !c.hasRole(pb.Replication_ROLE_PRIMARY, pb.Replication_ROLE_FENCED) {
			return false
		}
		next.Peer, next.Position, next.Failure = request.Peer, cmp.Or(request.Position, next.Position), request.Failure
		next.StandbySequence, next.IsStandbyCopying = request.StandbySequence, request.IsStandbyCopying
	case pb.ReplicationUpdate_ACTION_ACQUIRE:
		if c.epoch != c.state.Epoch || !c.hasRole(pb.Replication_ROLE_STANDBY, pb.Replication_ROLE_FENCED) {
			return false
		}
		c.raiseEpoch()
	case pb.ReplicationUpdate_ACTION_RENEW:
		if c.epoch != c.state.Epoch || !c.hasRole(pb.Replication_ROLE_STANDBY) {
			return false
		}
		next.Peer, next.Failure, next.Renewal = request.Peer, request.Failure, c.state.UpdateCount+1
		next.Inherited = request.Inherited
	case pb.ReplicationUpdate_ACTION_FENCE:
		if !c.hasRole(pb.Replication_ROLE_PRIMARY) || c.state.Restoring {
			return c.hasRole(pb.Replication_ROLE_FENCED)
		}
		next.Role = pb.Replication_ROLE_FENCED
		c.raiseEpoch()
	case pb.ReplicationUpdate_ACTION_RELEASE:
		if !c.hasRole(pb.Replication_ROLE_FENCED) || c.state.Sequence != request.Position.GetSequence() {
			return false
		}
		next.IsReleased = true
	case pb.ReplicationUpdate_ACTION_CANCEL_SWITCH:
		if !c.hasRole(pb.Replication_ROLE_FENCED) || next.IsReleased {
			return c.hasRole(pb.Replication_ROLE_PRIMARY)
		}
		next.Role, next.CancelCount = pb.Replication_ROLE_PRIMARY, next.CancelCount+1
		c.raiseEpoch()
	default:
		return false
	}
	return true
}

// hasRole reports whether the cluster has one of roles, and the term and the peer of the request.
func (c *roleChange) hasRole(roles ...pb.Replication_Role) bool {
	return slices.Contains(roles, c.next.Role) && c.next.Term == c.request.Term &&
		c.next.Peer.GetClusterId() == c.request.Peer.ClusterId
}

// raiseEpoch fences the sequencer or the follower.
func (c *roleChange) raiseEpoch() {
	c.state.Epoch, c.state.Holder, c.state.Standby = c.state.Epoch+1, nil, nil
	c.next.Renewal = c.state.UpdateCount + 1
}

func (c *roleChange) attach() bool {
	next, peer := c.next, c.request.Peer
	if next.Role != pb.Replication_ROLE_PRIMARY || next.Term != c.request.Term || next.Peer != nil || c.state.Restoring ||
		IsBulkLoadOpen(c.state.BulkLoad) {
		return c.hasRole(pb.Replication_ROLE_PRIMARY)
	}
	next.Peer, next.IsStandbyCopying = peer, true
	next.Position = &pb.ReplicationPosition{Sequence: c.state.Sequence, Version: c.state.Version}
	// The new cluster has replaced the predecessor, which can then no longer be told.
	c.forgetPredecessors(func(predecessor *pb.PeerCluster) bool {
		return slices.ContainsFunc(predecessor.Addresses, func(address string) bool { return slices.Contains(peer.Addresses, address) })
	})
	return true
}

func (c *roleChange) forgetPredecessors(isSelected func(*pb.PeerCluster) bool) {
	isForgotten := func(succession *pb.Succession) bool {
		return succession.GetPredecessor() != nil && isSelected(succession.Predecessor)
	}
	if c.next.Inherited = slices.DeleteFunc(c.next.Inherited, isForgotten); isForgotten(c.next.Succession) {
		c.next.Succession = nil
	}
}

func (c *roleChange) beginCopy() bool {
	if !IsUnused(c.state) {
		if !c.hasRole(pb.Replication_ROLE_STANDBY) {
			return false
		}
		// The stores of the primary may have moved.
		c.next.Peer = c.request.Peer
		return true
	}
	c.next = &pb.Replication{
		Role: pb.Replication_ROLE_STANDBY, Term: c.request.Term, Peer: c.request.Peer,
		Copy: &pb.CopyProgress{}, MinBulkBytes: c.request.MinBulkBytes,
	}
	c.state.Restoring = true
	c.raiseEpoch()
	return true
}

// IsUnused reports whether the cluster with state has no outcome, no version and no peer, so that it can become a standby.
func IsUnused(state *pb.State) bool {
	return state.Version == 0 && state.MaxIdTime == 0 && !state.Restoring && GetRoleGeneration(state) == 0 &&
		state.Replication.GetPeer() == nil && !IsBulkLoadOpen(state.BulkLoad)
}

func (c *roleChange) takeOver() bool {
	next, end := c.next, c.request.Position
	if !c.hasRole(pb.Replication_ROLE_STANDBY) || c.state.Restoring || next.Position.GetSequence() != end.GetSequence() ||
		c.state.Version != end.GetVersion() {
		return next.Role == pb.Replication_ROLE_PRIMARY && next.Term == c.request.Term+1 &&
			next.Peer.GetClusterId() == c.request.Peer.ClusterId
	}
	c.next = &pb.Replication{
		Term: next.Term + 1, Peer: next.Peer, Inherited: c.request.Inherited,
		Position: &pb.ReplicationPosition{
			Sequence: c.state.Sequence, Version: c.state.Version, Time: next.Position.GetTime() + next.Position.GetClockLead(),
		},
		Succession: &pb.Succession{
			Predecessor: next.Peer, Version: c.state.Version, PredecessorSequence: end.GetSequence(),
			SuccessorSequence: c.state.Sequence,
		},
		StandbySequence: end.GetSequence(),
	}
	c.raiseEpoch()
	return true
}

// yield makes a fenced primary the standby of its successor. Any other cluster of an earlier term is deposed, because
// it may have commits that the successor lacks.
func (c *roleChange) yield() bool {
	next, request, succession := c.next, c.request, c.request.Succession
	if next.Term >= request.Term || next.Peer.GetClusterId() != cmp.Or(succession.GetSuccessorId(), request.Peer.ClusterId) {
		// A standby that has been removed has no claim on this cluster.
		return true
	} else if succession == nil {
		return false
	}
	c.next = &pb.Replication{Role: pb.Replication_ROLE_DEPOSED, Term: request.Term, Peer: request.Peer, Succession: succession}
	if next.Role == pb.Replication_ROLE_FENCED && next.Term+1 == request.Term && !succession.IsPromotion &&
		c.state.Version == succession.Version {
		c.next.Role, c.next.Succession = pb.Replication_ROLE_STANDBY, nil
		c.next.Position = &pb.ReplicationPosition{
			Sequence: succession.SuccessorSequence, Version: succession.Version, Time: next.Position.GetTime(),
		}
	}
	c.raiseEpoch()
	return true
}
