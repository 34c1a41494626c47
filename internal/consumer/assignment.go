package consumer

import (
	"slices"
	"strings"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// A member gives up partitions only in its own call, when it has finished with the previous changes, so even effects
// outside the cluster keep the order of each key. Only an expired lease lets another member take them.

// assignment is the result of planAssignment.
type assignment struct {
	// own is the record of the caller after writes.
	own *record
	// writes are empty if the assignment is stored already.
	writes []txn.Checkpoint
	// isIncomplete says that other members have yet to give up partitions for the caller.
	isIncomplete bool
}

func (r *record) renewLease(now int64, lease time.Duration) {
	r.RenewTime, r.ExpireTime = now, now+lease.Microseconds()
}

// planAssignment removes the members whose lease has ended, and moves partitions between the caller and the definition
// toward an equal share. It changes s accordingly.
func (s *state) planAssignment(request *txn.ConsumeRequest) (plan assignment, err error) {
	free := &s.definition.partitions
	s.members = slices.DeleteFunc(s.members, func(member *record) bool {
		isRemoved := member.ExpireTime <= s.head.Time
		if member.member == request.Member {
			plan.own, isRemoved = member, request.Leave
		}
		if isRemoved {
			*free |= member.partitions
			plan.writes = append(plan.writes, txn.Checkpoint{Key: member.key, Version: member.version})
		}
		return isRemoved
	})
	if !request.Leave {
		if plan.own == nil {
			if len(s.members) >= txn.MaxConsumerMembers {
				return plan, txn.ErrOverloaded.Withf("consumer %q has its limit of %d members", s.name, txn.MaxConsumerMembers)
			}
			plan.own = &record{key: s.getMemberKey(request.Member), member: request.Member}
			s.members = append(s.members, plan.own)
		}
		own, share := plan.own, s.getShare(plan.own)
		partitions := own.partitions.selectFirst(share)
		partitions |= free.selectFirst(share - partitions.countPartitions())
		plan.isIncomplete = partitions.countPartitions() < share
		if partitions != own.partitions || own.version == 0 {
			*free, own.partitions, own.IsIdle = (*free|own.partitions)&^partitions, partitions, false
			own.renewLease(s.head.Time, request.Lease)
			plan.writes = append(plan.writes, own.newCheckpoint(&s.positions))
		}
	}
	if len(plan.writes) > 0 {
		plan.writes = append(plan.writes, s.definition.newCheckpoint(&s.positions))
	}
	return plan, nil
}

// getShare returns the number of partitions that member should have.
func (s *state) getShare(member *record) int {
	slices.SortFunc(s.members, func(a, b *record) int { return strings.Compare(a.member, b.member) })
	share := partitionCount / len(s.members)
	if slices.Index(s.members, member) < partitionCount%len(s.members) {
		share++
	}
	return share
}
