package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxMembers limits the voters and learners of a group.
	maxMembers = 9
	// minVoters keeps every committed entry on two disks.
	minVoters = 2
	// maxPromotionLagBytes is how far a learner may trail the leader when it becomes a voter.
	maxPromotionLagBytes = 8 << 20
)

var errMembershipBusy = txn.ErrUnavailable.Withf("an earlier membership change is not committed yet")

// IsFull reports whether a member must leave the group before another can join.
func (s *Status) IsFull() bool { return len(s.Members) >= maxMembers }

func findMember(membership *logpb.Membership, isMatch func(*logpb.Member) bool) *logpb.Member {
	if offset := slices.IndexFunc(membership.Members, isMatch); offset >= 0 {
		return membership.Members[offset]
	}
	return nil
}

func findMemberByID(membership *logpb.Membership, id uint64) *logpb.Member {
	return findMember(membership, func(member *logpb.Member) bool { return member.Id == id })
}

func findMemberByName(membership *logpb.Membership, name string) *logpb.Member {
	return findMember(membership, func(member *logpb.Member) bool { return member.Name == name })
}

func findMemberByAddress(membership *logpb.Membership, address string) *logpb.Member {
	return findMember(membership, func(member *logpb.Member) bool { return member.Address == address })
}

func countVoters(membership *logpb.Membership, isMatch func(*logpb.Member) bool) int {
	count := 0
	for _, member := range membership.Members {
		if !member.IsLearner && isMatch(member) {
			count++
		}
	}
	return count
}

func getVoters(membership *logpb.Membership) []*logpb.Member {
	return slices.DeleteFunc(slices.Clone(membership.Members), (*logpb.Member).GetIsLearner)
}

// hasQuorum reports whether the voters that match are a majority.
func hasQuorum(membership *logpb.Membership, isMatch func(*logpb.Member) bool) bool {
	return 2*countVoters(membership, isMatch) > countVoters(membership, func(*logpb.Member) bool { return true })
}

func exportMember(member *logpb.Member) Member {
	return Member{
		ID: member.GetId(), Name: member.GetName(), Address: member.GetAddress(),
		IsLearner: member.GetIsLearner(), IsDemoted: member.GetIsDemoted(),
	}
}

func newConfState(membership *logpb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.Id)
		} else {
			state.Voters = append(state.Voters, member.Id)
		}
	}
	return state
}

func newMembershipChange(changeType raftpb.ConfChangeType, id uint64, next *logpb.Membership) *raftpb.ConfChange {
	// Marshalling fails only for proto2 required fields, which no message has.
	context, _ := next.MarshalVT()
	return &raftpb.ConfChange{Type: &changeType, NodeId: &id, Context: context}
}

func decodeMembershipChange(data []byte) (*raftpb.ConfChange, *logpb.Membership, error) {
	change, membership := &raftpb.ConfChange{}, &logpb.Membership{}
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, nil, err
	}
	return change, membership, membership.UnmarshalVT(change.Context)
}

// getMembership returns the committed membership.
func (r *replica) getMembership() *logpb.Membership { return r.log.getMembership(r.commit) }

// getMembershipEntry returns the position of the committed membership. Raft uses a membership from when it is
// committed, so the peers that a failed leader has not told could need the vote of a member that has left.
func (r *replica) getMembershipEntry() *logpb.Position {
	index := r.getMembership().Index
	return &logpb.Position{Index: index, Term: r.log.getTerm(index)}
}

// applyMembershipChange passes a committed membership entry to Raft.
func (r *replica) applyMembershipChange(entry *raftpb.Entry) {
	// appendEntries has decoded the entry before.
	change, membership, _ := decodeMembershipChange(entry.Data)
	r.raft.ApplyConfChange(change)
	r.trackMembers(membership)
	// Syncing the commit index keeps a later recovery from awaiting a removed member.
	r.open.isDirty = true
	r.logger.Info("membership changed", "index", entry.GetIndex(), "change", change.GetType().String(), "member_id",
		change.GetNodeId())
	if change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == r.id {
		r.needsRecovery = true
	}
}

// checkMembershipChange returns nil if this replica may change the members now.
func (r *replica) checkMembershipChange() error {
	err := r.checkMembershipEntry()
	if err == nil && len(r.getMembership().PreviousVoters) > 0 {
		return errMembershipBusy
	}
	return err
}

// checkMembershipEntry returns nil if Raft would accept a membership entry.
func (r *replica) checkMembershipEntry() error {
	if !r.isAcceptingProposals() {
		return ErrNotLeader
	}
	if !r.hasCommittedInTerm() || r.log.getMembership(r.log.getLastIndex()) != r.getMembership() {
		return errMembershipBusy
	}
	return nil
}

func (r *replica) proposeMembership(changeType raftpb.ConfChangeType, id uint64, next *logpb.Membership) {
	next.PreviousVoters = nil
	if voters := getVoters(r.getMembership()); len(voters) != len(getVoters(next)) {
		next.PreviousVoters = voters
	}
	// checkMembershipEntry has excluded every reason for Raft to drop the proposal.
	_ = r.raft.ProposeConfChange(newMembershipChange(changeType, id, next))
	r.advance()
}

// stepAddMember takes the next possible step towards making the replica a voter. It returns nil
// once it is one, and txn.ErrUnavailable while the call has to be repeated.
func (r *replica) stepAddMember(name, address string) error {
	if err := r.checkMembershipChange(); err != nil {
		return err
	}
	next := r.getMembership().CloneVT()
	member := findMember(next, func(member *logpb.Member) bool {
		return member.Name == name || member.Address == address
	})
	switch {
	case member == nil && len(next.Members) >= maxMembers:
		return txn.ErrInvalidArgument.Withf("group has %d members, limit is %d", len(next.Members), maxMembers)
	case member == nil:
		next.LastId++
		next.Members = append(next.Members,
			&logpb.Member{Id: next.LastId, Name: name, Address: address, IsLearner: true})
		r.proposeMembership(raftpb.ConfChangeAddLearnerNode, next.LastId, next)
		return errMembershipBusy
	case member.Name != name || member.Address != address:
		return txn.ErrInvalidArgument.Withf("cannot add %q at %q: member %q has address %q; remove it first",
			name, address, member.Name, member.Address)
	case !member.IsLearner || member.IsDemoted:
		return nil
	case !r.isActive(member) || r.getHealth(member)&(healthCatchingUp|healthDiskFull|healthDiskStalled) != 0 ||
		r.log.getWeightAfter(r.getMatchIndex(member.Id)) > maxPromotionLagBytes:
		return txn.ErrUnavailable.Withf("learner %q at %q has synced index %d of %d",
			name, address, r.getMatchIndex(member.Id), r.log.getLastIndex())
	default:
		member.IsLearner = false
		r.proposeMembership(raftpb.ConfChangeAddNode, member.Id, next)
		return errMembershipBusy
	}
}

// stepRemoveMember is the counterpart of stepAddMember.
func (r *replica) stepRemoveMember(name string) error {
	if err := r.checkMembershipChange(); err != nil {
		return err
	}
	next := r.getMembership().CloneVT()
	removed := findMemberByName(next, name)
	if removed == nil {
		return nil
	}
	if removed.Id == r.id {
		return txn.ErrInvalidArgument.Withf("member %q is the leader; transfer leadership first", name)
	}
	next.Members = slices.DeleteFunc(next.Members, func(member *logpb.Member) bool { return member == removed })
	if len(getVoters(next)) < minVoters {
		return txn.ErrInvalidArgument.Withf("cannot remove %q: a group needs %d voters", name, minVoters)
	}
	if !hasQuorum(next, r.isActive) {
		return txn.ErrInvalidArgument.Withf("cannot remove %q: the %d active voters that would remain are no quorum",
			name, countVoters(next, r.isActive))
	}
	if !removed.IsLearner && !hasQuorum(next, r.canTakeOver) {
		return txn.ErrUnavailable.Withf("cannot remove %q: only %d of the voters that would remain write their logs",
			name, countVoters(next, r.canTakeOver))
	}
	r.proposeMembership(raftpb.ConfChangeRemoveNode, removed.Id, next)
	return errMembershipBusy
}

// canTakeOver reports whether this leader could rely on the voter member instead of another.
func (r *replica) canTakeOver(member *logpb.Member) bool {
	return r.isActive(member) && !r.isUnusable(member) && r.getHealth(member)&healthDiskStalled == 0
}
