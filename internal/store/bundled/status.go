package bundled

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxWarnings limits the warnings of a status.
	maxWarnings          = 16
	shutdownPollInterval = 10 * time.Millisecond
)

// GetStatus implements store.Backend. It answers from the latest reports.
func (b *Backend) GetStatus(context.Context) *pb.StoreStatus {
	routing := b.routing.Load()
	status := &pb.StoreStatus{
		Backend: "bundled", ClusterId: routing.topology.GetClusterId(), Leader: routing.getLeader(0).name,
		State: b.views.getState(), QueueDepth: routing.queueDepth,
	}
	if routing.topology == nil {
		status.Members = []*pb.Member{routing.describeMember(b.name, b.config.Address)}
		return status
	}
	if local := b.getReplica(0); local != nil && local.wasCurrentWithin(electionGrace) {
		if status.State, _ = local.getState(); len(routing.leaders) == 1 {
			status.QueueDepth, _ = local.measureQueue(store.GetCursor(status.State, 0))
		}
	}
	for _, process := range routing.topology.Processes {
		status.Members = append(status.Members, routing.describeMember(process.Name, process.Address))
	}
	if routing.transactionRefusal != nil {
		status.Warnings = append(status.Warnings, "refusing transactions: "+routing.transactionRefusal.Error())
	}
	for _, leader := range routing.leaders {
		if !routing.isLive(leader.name) {
			status.Warnings = append(status.Warnings, fmt.Sprintf("partition %d has no reachable leader", leader.partition))
		}
	}
	for _, shard := range routing.topology.Shards {
		if count := len(routing.findCopies(getHolders(shard.Placement), shard.Extent)); count < int(routing.topology.ReplicaCount) {
			status.Warnings = append(status.Warnings, fmt.Sprintf("shard %.64q has %d of %d copies", shard.Extent.Start, count, routing.topology.ReplicaCount))
		}
	}
	status.Warnings = status.Warnings[:min(len(status.Warnings), maxWarnings)]
	return status
}

func (r *routing) describeMember(name, address string) *pb.Member {
	member := &pb.Member{Name: name, Address: address, Role: "storage", Health: "unreachable"}
	if r.topology != nil && isHolder(r.topology.Partitions[0].Placement, name) {
		member.Role = "follower"
	}
	report := r.reports[name]
	if name == r.local.Name {
		report = r.local
	}
	if report != nil {
		member.Health, member.Sequence, member.Build, member.MaxVersion = report.Health, report.AppliedSequence, report.Build, report.MaxVersion
	}
	if replica := findReplicaReport(report, 0); replica != nil {
		member.Role = replica.Role
	}
	return member
}

// IsAvoided reports whether nodes should prefer another process. Unlike CheckReady, it does not
// depend on the recovery of peers, during which this process is the one to use.
func (b *Backend) IsAvoided() bool {
	local := b.routing.Load().local
	return local.Health != HealthReady || local.Lag > maxReadLag.Microseconds()
}

// CheckReady implements store.Backend.
func (b *Backend) CheckReady() error {
	if b.ctx.Err() != nil {
		return txn.AsError(context.Cause(b.ctx))
	}
	if health := b.routing.Load().local.Health; health != HealthReady {
		return txn.ErrUnavailable.Withf("%s", health)
	}
	for _, local := range b.getReplicas() {
		if err := local.log.CheckPeers(); err != nil {
			return err
		}
	}
	return nil
}

// PrepareShutdown implements store.Backend.
func (b *Backend) PrepareShutdown(ctx context.Context) error {
	for b.routing.Load().isNeededForRebuild() && wakeup.Sleep(ctx, shutdownPollInterval) {
	}
	b.isStopping.Store(true)
	wakeup.Notify(b.monitorSignal)
	replicas := b.getReplicas()
	errs := make([]error, len(replicas))
	var handoffs sync.WaitGroup
	for index, local := range replicas {
		handoffs.Go(func() { errs[index] = local.log.PrepareShutdown(ctx) })
	}
	handoffs.Wait()
	return errors.Join(errs...)
}

// isNeededForRebuild reports whether this process has the only usable copy of a shard while a live
// member is still building its own.
func (r *routing) isNeededForRebuild() bool {
	for _, shard := range r.topology.GetShards() {
		isBuilding := false
		isUsable := func(name string) bool {
			report := r.reports[name]
			if report == nil || report.IsStopping || report == r.local {
				return false
			}
			isComplete := findExtent(report.Extents, shard.Extent) != nil && report.Lag != lagReplaying
			isBuilding = isBuilding || (!isComplete && isMember(shard.Placement, name))
			return isComplete
		}
		if findExtent(r.local.Extents, shard.Extent) != nil && r.local.Lag != lagReplaying && !slices.ContainsFunc(getHolders(shard.Placement), isUsable) && isBuilding {
			return true
		}
	}
	return false
}

// Checkpoint makes the applied batches durable in storage, which shortens the next start.
func (b *Backend) Checkpoint(ctx context.Context) error {
	data := b.data.Load()
	if data == nil {
		return nil
	}
	_, err := data.engine.Checkpoint(ctx)
	return err
}
