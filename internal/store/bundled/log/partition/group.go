package partition

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// manageGroup makes the Raft group follow the topology until ctx ends.
func (r *Replica) manageGroup(ctx context.Context) {
	stop := context.AfterFunc(r.Log.Context(), func() {
		if ctx.Err() == nil && r.Log.GetStatus().Role != consensus.RoleRemoved {
			r.config.OnFailure(fmt.Errorf("replica of partition %d stopped: %w", r.partition,
				context.Cause(r.Log.Context())))
		}
	})
	defer stop()
	policy := newLeaderPolicy(r.partition, time.Now())
	for wakeup.SleepUntilTick(ctx, membership.TickInterval) {
		view := r.config.Cluster.GetView()
		group := topology.FindPartition(view.Topology, r.partition)
		if group == nil || topology.IsRemoved(group) || r.config.Cluster.IsStopping() {
			continue
		}
		// Storage needs the entries that batches have consumed, even if this partition has no leader.
		if records := r.config.Cluster.GetState().GetCommittedRecords(); int(r.partition) < len(records) {
			r.Log.ObserveCommitted(records[r.partition].Index, records[r.partition].Term)
		}
		firstMember, status := group.Placement.Members[0], r.Log.GetStatus()
		decision := policy.selectSuccessor(view, isSettled(status, group.Placement), time.Now())
		if decision.Successor == "" && decision.Reason != "" {
			slog.Warn("keeping leadership", "partition", r.partition, "reason", decision.Reason)
		}
		attemptCtx, cancel := context.WithTimeout(ctx, timing.CallTimeout)
		var err error
		switch {
		case !group.IsCreated && firstMember == r.config.Endpoint.Name && status.Role == consensus.RoleUninitialized:
			err = r.Log.Bootstrap(
				attemptCtx,
				topology.GetAddresses(view.Topology, group.Placement.Members),
				codec.Encode(&clusterpb.Snapshot{}),
			)
		case status.Role != consensus.RoleLeader:
		case !isSettled(status, group.Placement):
			err = r.changeMembership(attemptCtx, view, status)
		case decision.Successor != "":
			slog.Info("transferring leadership", "partition", r.partition, "successor", decision.Successor,
				"reason", decision.Reason)
			err = policy.transferLeadership(attemptCtx, r.Log, decision.Successor)
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			slog.Info("cannot change Raft group yet", "partition", r.partition, "error", err)
			wakeup.Sleep(ctx, timing.MaxRetryDelay)
		}
	}
}

// isVoter also accepts a demoted member, which the log promotes by itself.
func isVoter(status consensus.Status, name string) bool {
	return slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool {
		return member.Name == name && (!member.IsLearner || member.IsDemoted)
	})
}

// isSettled reports whether the group consists of exactly the members of placement, as voters.
func isSettled(status consensus.Status, placement *clusterpb.Placement) bool {
	return len(status.Members) == len(placement.Members) &&
		!slices.ContainsFunc(placement.Members, func(name string) bool { return !isVoter(status, name) })
}

// changeMembership takes one step toward the placement. Additions come first, unless a former member is in their way.
func (r *Replica) changeMembership(ctx context.Context, view *membership.View, status consensus.Status) error {
	placement := view.Topology.Partitions[r.partition].Placement
	former := slices.DeleteFunc(slices.Clone(status.Members), func(member consensus.MemberStatus) bool {
		return topology.IsMember(placement, member.Name) || member.Name == r.config.Endpoint.Name
	})
	for _, name := range placement.Members {
		if isVoter(status, name) {
			continue
		}
		if topology.FindReplicaReport(view.Reports[name], r.partition) == nil {
			return nil
		}
		address := topology.FindProcess(view.Topology, name).Address
		hasAddress := func(member consensus.MemberStatus) bool { return member.Address == address }
		if index := slices.IndexFunc(former, hasAddress); index >= 0 {
			return r.Log.RemoveMember(ctx, former[index].Name)
		}
		if !status.IsFull() || slices.ContainsFunc(status.Members, hasAddress) {
			return r.Log.AddMember(ctx, name, address)
		}
		break
	}
	if len(former) == 0 {
		return r.Log.TransferLeadership(ctx, "")
	}
	// The quorum may need a working former member until the faulty ones have left.
	isFaulty := func(member consensus.MemberStatus) bool { return !member.IsActive || member.IsUnusable }
	return r.Log.RemoveMember(ctx, former[max(slices.IndexFunc(former, isFaulty), 0)].Name)
}
