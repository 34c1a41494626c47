package bundled

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	placementInterval = 250 * time.Millisecond
	// minFreeDiskBytes is the free space below which the disk counts as full. It lets storage
	// make a checkpoint, after which the log can be truncated.
	minFreeDiskBytes = 256 << 20
	// membershipTimeout limits one attempt to change a Raft group.
	membershipTimeout = 5 * time.Second
	// leaderReturnDelay is how long the first member of a partition must be ready before it gets
	// the leadership back.
	leaderReturnDelay = 5 * time.Second
)

// offerTopology retains topology, which may be nil, if it is newer than the known one. It returns
// false if topology is invalid or belongs to another cluster.
func (b *Backend) offerTopology(topology *clusterpb.Topology) bool {
	if topology == nil {
		return true
	}
	for {
		known := b.offeredTopology.Load()
		if validateTopology(topology) != nil || (known != nil && known.ClusterId != topology.ClusterId) {
			return false
		}
		if topology.Version <= known.GetVersion() {
			return true
		}
		if b.offeredTopology.CompareAndSwap(known, topology.CloneVT()) {
			b.config.Endpoint.SetClusterID(topology.ClusterId)
			wakeup.Notify(b.placementSignal)
			return true
		}
	}
}

// runPlacement does the disk work that follows from a new topology. The topology is durable before
// anything acts on it, so that the replay of an old log cannot delete what a newer one assigned.
func (b *Backend) runPlacement() {
	for wakeup.Wait(b.ctx, b.placementSignal, placementInterval) {
		if usage, err := b.config.FS.GetDiskUsage(b.config.Dir); err == nil {
			b.isDiskFull.Store(usage.AvailBytes < minFreeDiskBytes)
		}
		if offered := b.offeredTopology.Load(); offered.GetVersion() > b.topology.Load().GetVersion() {
			if err := b.writeIdentity(offered); err != nil {
				slog.Warn("cannot write identity file", "error", err)
				continue
			}
			b.topology.Store(offered)
			wakeup.Notify(b.monitorSignal)
			slog.Info("adopted topology", "cluster_id", offered.ClusterId, "version", offered.Version)
		}
		if err := b.placeReplicas(); err != nil {
			b.fail("%w", err)
		}
	}
}

// placeReplicas opens the replicas that the topology assigns to this process and deletes the
// others. Without a topology, the process may become a member of partition 0.
func (b *Backend) placeReplicas() error {
	topology := b.topology.Load()
	for index := range max(len(topology.GetPartitions()), 1) {
		partition, local := uint32(index), b.getReplica(uint32(index))
		isAssigned := topology == nil || isHolder(topology.Partitions[index].Placement, b.name)
		// A replica that its group removed can join again only from an empty directory.
		isObsolete := local != nil && topology != nil &&
			(!isAssigned || (local.log.GetStatus().Role == consensus.RoleRemoved && isMember(topology.Partitions[index].Placement, b.name)))
		if isObsolete {
			b.replicas[index].Store(nil)
			wakeup.Notify(b.monitorSignal)
			if err := errors.Join(local.close(), b.removeDirectory(b.getLogPath(partition))); err != nil {
				return fmt.Errorf("delete replica of partition %d: %w", partition, err)
			}
			local = nil
		}
		if isAssigned && local == nil {
			if err := b.openReplica(partition, topology); err != nil {
				return fmt.Errorf("open replica of partition %d: %w", partition, err)
			}
		}
	}
	return nil
}

func (b *Backend) openReplica(partition uint32, topology *clusterpb.Topology) (err error) {
	seeds, replicaCount := b.config.Peers, 1
	if topology != nil {
		replicaCount = len(slices.DeleteFunc(getPartitionPlacements(topology), func(placement *clusterpb.Placement) bool { return !isHolder(placement, b.name) }))
		seeds = getAddresses(topology, getHolders(topology.Partitions[partition].Placement))
	}
	local := &replica{backend: b, partition: partition}
	local.log, err = consensus.Open(consensus.Config{
		Group: partition, Name: b.name, Address: b.config.Address, Dir: b.getLogPath(partition), FS: b.config.FS,
		Endpoint: b.config.Endpoint, Seeds: seeds, StateMachine: local, CacheBytes: b.config.getLogCacheBytes(replicaCount),
	})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(b.ctx)
	local.stop = stop
	b.replicas[partition].Store(local)
	wakeup.Notify(b.monitorSignal)
	b.tasks.Go(func() { local.manageGroup(ctx) })
	return nil
}

// manageGroup makes the Raft group follow the topology until ctx ends.
func (r *replica) manageGroup(ctx context.Context) {
	b := r.backend
	stop := context.AfterFunc(r.log.Context(), func() {
		if ctx.Err() == nil && r.log.GetStatus().Role != consensus.RoleRemoved {
			b.fail("replica of partition %d stopped: %w", r.partition, context.Cause(r.log.Context()))
		}
	})
	defer stop()
	firstMemberDownAt := time.Now()
	for wakeup.Sleep(ctx, tickInterval) {
		routing := b.routing.Load()
		if int(r.partition) >= len(routing.topology.GetPartitions()) || b.isStopping.Load() {
			continue
		}
		partition := routing.topology.Partitions[r.partition]
		firstMember := partition.Placement.Members[0]
		if report := routing.reports[firstMember]; report.GetHealth() != HealthReady || !r.log.GetLeader().IsLocal {
			firstMemberDownAt = time.Now()
		}
		attemptCtx, cancel := context.WithTimeout(ctx, membershipTimeout)
		var err error
		switch status := r.log.GetStatus(); {
		case !partition.IsCreated && firstMember == b.name && status.Role == consensus.RoleUninitialized:
			err = r.log.Bootstrap(attemptCtx, getAddresses(routing.topology, partition.Placement.Members), encodeStored(&clusterpb.Snapshot{}))
		case status.Role != consensus.RoleLeader:
		case !isSettled(status, partition.Placement):
			err = r.changeMembership(attemptCtx, routing, status)
		case r.partition != 0 && firstMember != b.name && time.Since(firstMemberDownAt) > leaderReturnDelay:
			// The first members are spread over the processes, and a leader carries the most bytes.
			firstMemberDownAt = time.Now()
			err = r.log.TransferLeadership(attemptCtx, firstMember)
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			slog.Info("cannot change Raft group yet", "partition", r.partition, "error", err)
			wakeup.Sleep(ctx, placementInterval)
		}
	}
}

func isVoter(status consensus.Status, name string) bool {
	return slices.ContainsFunc(status.Members, func(member consensus.MemberStatus) bool { return member.Name == name && !member.IsLearner })
}

// isSettled reports whether the group consists of exactly the members of placement, as voters.
func isSettled(status consensus.Status, placement *clusterpb.Placement) bool {
	return len(status.Members) == len(placement.Members) &&
		!slices.ContainsFunc(placement.Members, func(name string) bool { return !isVoter(status, name) })
}

// changeMembership takes one step toward the placement. Additions come first.
func (r *replica) changeMembership(ctx context.Context, routing *routing, status consensus.Status) error {
	placement := routing.topology.Partitions[r.partition].Placement
	for _, name := range placement.Members {
		if isVoter(status, name) {
			continue
		}
		if findReplicaReport(routing.reports[name], r.partition) == nil {
			return nil
		}
		return r.log.AddMember(ctx, name, findProcess(routing.topology, name).Address)
	}
	for _, member := range status.Members {
		if !isMember(placement, member.Name) && member.Name != r.backend.name {
			return r.log.RemoveMember(ctx, member.Name)
		}
	}
	return r.log.TransferLeadership(ctx, "")
}

// forceRecovery ends the wait of every local replica for peers that do not answer.
func (b *Backend) forceRecovery() error {
	ctx, cancel := context.WithTimeout(b.ctx, membershipTimeout)
	defer cancel()
	var err error
	for _, local := range b.getReplicas() {
		if local.log.GetStatus().Role == consensus.RoleRecovering {
			err = errors.Join(err, local.log.ForceRecovery(ctx))
		}
	}
	return err
}
