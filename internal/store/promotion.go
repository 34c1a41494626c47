package store

import (
	"cmp"
	"strings"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/clustertime"
)

// HasPromotableRows reports whether the rows of the cluster with state are those of one version, and a promotion may keep
// them. A standby may still lack earlier outcomes, which only a switch needs.
func HasPromotableRows(state *pb.State) bool {
	return !state.Restoring || isCopyPromotable(state.Replication.GetCopy(), state.Replication.GetPosition())
}

// isCopyPromotable requires that a promotion at position makes each ID without its outcome expired. A resend would otherwise
// apply its transaction again.
func isCopyPromotable(progress *pb.CopyProgress, position *pb.ReplicationPosition) bool {
	return progress.GetHasAllRows() && position.GetTime() >= progress.MaxIdTime
}

// CanPromote reports whether the cluster with state is a fenced primary, or a standby with promotable rows or a fallback.
func CanPromote(state *pb.State) bool {
	role := state.Replication.GetRole()
	return (role == pb.Replication_ROLE_STANDBY || role == pb.Replication_ROLE_FENCED) &&
		(HasPromotableRows(state) || state.Replication.Fallback != nil)
}

// ListUnfenced returns the promotions, oldest first, whose predecessors may still take commits.
func ListUnfenced(replication *pb.Replication) []*pb.Succession {
	unfenced := replication.GetInherited()
	if replication.GetSuccession().GetIsPromotion() && replication.Role != pb.Replication_ROLE_DEPOSED {
		unfenced = append(unfenced[:len(unfenced):len(unfenced)], replication.Succession)
	}
	return unfenced[max(len(unfenced)-maxUnfenced, 0):]
}

func newFallback(state *pb.State) *pb.Fallback {
	return &pb.Fallback{
		Sequence: state.Sequence, Position: state.Replication.Position, ExpiredThrough: state.ExpiredThrough,
		ExpiryTime: state.CommitClock.GetTime(), ExpiryLag: state.CommitClock.GetLag(),
	}
}

// GetPeerTime returns the cluster time of the other cluster of replication at the time now of this one.
func GetPeerTime(replication *pb.Replication, now int64) int64 {
	position := replication.GetPosition()
	if replication.GetRole() != pb.Replication_ROLE_STANDBY {
		return now + position.GetClockLead()
	}
	return max(now-position.GetClockLead(), position.GetTime())
}

// NewPromotionBatch returns the batch that makes the cluster with state and clusterID the primary of a new history. Unknown
// IDs that are dated up to lossTime are expired in it.
func NewPromotionBatch(state *pb.State, clusterID string, clock clustertime.Reading, lossTime int64) *pb.Batch {
	replication := state.Replication
	// The expiry clock advances as at a failover: by the outage, as far as a monotonic clock has measured that.
	last, continued := cmp.Or(replication.Fallback, newFallback(state)), state.CloneVT()
	if continued.CommitClock = nil; last.ExpiryTime != 0 {
		end, steadyStart := min(clock.Time, lossTime), clock.Time-clock.Steady.Microseconds()
		outage := max(end-max(last.ExpiryTime+last.ExpiryLag, steadyStart), 0)
		continued.CommitClock = &pb.CommitClock{Time: last.ExpiryTime + outage}
	}
	batch := NewRestartBatch(continued, state.Version, 0, lossTime)
	batch.Replicated = &pb.ReplicatedChanges{IsPromotion: true, FallbackSequence: replication.Fallback.GetSequence(), ClusterId: clusterID}
	if load := state.BulkLoad; IsBulkLoadOpen(load) && replication.Fallback != nil {
		abandoned := &pb.BulkLoad{Number: load.Number, Start: load.Start, End: load.End, RequestedPhase: pb.BulkLoad_PHASE_ABANDONED}
		batch.BulkLoad = PlanBulkStep(load, abandoned, batch.Sequence, batch.LastVersion)
	}
	return batch
}

// applyPromotion is applyReplicated for a result of NewPromotionBatch.
func applyPromotion(state *pb.State, batch *pb.Batch) {
	current := state.Replication
	next := &pb.Replication{
		LineageId: current.LineageId, CancelCount: current.CancelCount, Term: current.Term + 1, Inherited: ListUnfenced(current),
		Promotion: &pb.Promotion{BaseVersion: batch.LastVersion},
	}
	position := current.Position
	if fallback := current.Fallback; fallback != nil {
		position, state.ExpiredThrough, next.Promotion.ReturnSequence = fallback.Position, fallback.ExpiredThrough, batch.Sequence
	} else if current.Role == pb.Replication_ROLE_FENCED {
		// The peer may have taken over, in the next term.
		position, next.Term = &pb.ReplicationPosition{Sequence: current.StandbySequence, Version: state.Version}, next.Term+1
	}
	// The batch may alias the log.
	next.Succession = &pb.Succession{
		Predecessor: current.Peer, Version: position.GetVersion(), PredecessorSequence: position.GetSequence(),
		SuccessorSequence: state.Sequence, IsPromotion: true, SuccessorId: strings.Clone(batch.Replicated.ClusterId),
		RestoreTime: batch.Restore.GetRestoreTime(),
	}
	next.Promotion.LastVersion, state.Replication = position.GetVersion(), next
	// Views follow the updates.
	state.UpdateCount++
}
