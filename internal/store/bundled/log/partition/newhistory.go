package partition

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// A commit log that can have lost records starts a new history. While its leader reports an obstacle, every store
// stops its storage and reports the durable position. The leader then appends one recordRecovery: a batch that follows
// the last one that the log or the storage has, and moves the version as a restore does. See journal/forced-recovery.md.

// counterMargin exceeds the epochs, lease updates and topologies that a lost history can have had.
const counterMargin = 1 << 32

// adviceAfterFence is part of an obstacle. A replica whose log has records that the recovered one lacks cannot rejoin.
const adviceAfterFence = "the missing replicas of the commit log are now excluded, so keep their directories " +
	"unchanged; start any other stopped store that has the data"

// verifyCommitLog appends the first record of term, unless it sets r.obstacle.
func (r *Replica) verifyCommitLog(ctx context.Context, view *membership.View, term uint64) error {
	r.mutex.Lock()
	end := r.newTruncationPoint(r.lastApplied).snapshot
	r.mutex.Unlock()
	known := r.config.Cluster.GetState()
	if r.obstacle.Load() == nil && !consensus.IsLossyBetween(end.RecordTerm, term) && !isBehindStores(end, view, known) {
		// The repetition of a topology changes nothing, and every release can read it.
		return r.commitFirstRecord(ctx, newMessageRecord(recordTopology, end.Topology), term)
	}
	var logEnd, position *clusterpb.StoredPosition
	logVersion := end.State.Version
	err := r.excludeIncompleteBatches(end.State, view)
	if err == nil {
		logEnd, err = r.readLogEnd(end.State)
	}
	if err == nil {
		position, err = selectLastPosition(r.GetStart(clusterpb.StreamRequest_KIND_BATCHES), logEnd, end.State, view)
	}
	if err != nil {
		if previous := r.obstacle.Swap(new(err.Error())); previous == nil || *previous != err.Error() {
			slog.Warn("forced recovery: the commit log may have lost commits", "obstacle", err)
		}
		return nil
	}
	batch := newRecoveryBatch(end, position, position != logEnd, view, known, r.config.Clock.Now())
	slog.Warn("forced recovery: starting a new history", "log_version", logVersion,
		"last_kept_version", position.Version, "base_version", batch.LastVersion)
	return r.commitFirstRecord(ctx, newMessageRecord(recordRecovery, batch), term)
}

// commitFirstRecord appends data to the unverified log in term, and waits for its result.
func (r *Replica) commitFirstRecord(ctx context.Context, data record, term uint64) error {
	data.setTime(r.config.Clock.Now())
	result := make(chan error, 1)
	propose := func(data []byte) (uint64, uint64, error) {
		if r.Log.GetLeader().Term != term {
			return 0, 0, errLeadershipLost
		}
		return r.Log.ProposeControl(data)
	}
	if _, err := r.appendRecord(data, data, nil, propose, func(_ *pb.State, err error) { result <- err }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isBehindStores reports whether a running store or one of its clients has seen a record after end, as happens if a
// disk is an old snapshot.
func isBehindStores(end *clusterpb.Snapshot, view *membership.View, known *pb.State) bool {
	for _, report := range view.Reports {
		if report.ClientVersion > end.State.Version {
			return true
		}
		stored := report.StoredPosition
		if store.IsDiscarded(end.State.Recovery, stored.GetSequence(), stored.GetVersion()) {
			continue
		}
		if max(report.AppliedSequence, stored.GetSequence()) > end.State.Sequence ||
			report.TopologyVersion > end.Topology.Version {
			return true
		}
	}
	return known.GetSequence() > end.State.Sequence || known.GetUpdateCount() > end.State.UpdateCount
}

// readLogEnd returns the position of the batch at which state ends. Its epoch is an upper bound if that is truncated.
func (r *Replica) readLogEnd(state *pb.State) (*clusterpb.StoredPosition, error) {
	end := &clusterpb.StoredPosition{Sequence: state.Sequence, Version: state.Version, Horizon: state.Horizon, Epoch: state.Epoch}
	if state.Sequence <= r.GetStart(clusterpb.StreamRequest_KIND_BATCHES) {
		return end, nil
	}
	chunk, err := r.readChunk(&r.batches, state.Sequence-1)
	if chunk == nil {
		return end, err
	}
	batch := &pb.Batch{}
	err = batch.UnmarshalVTUnsafe(chunk.Entries[0])
	end.Epoch = batch.Epoch
	return end, err
}

// selectLastPosition returns the last batch that the new history keeps, if the log has those after logStart through
// logEnd, at which state ends. It returns an error, for the operator, instead of a position that discards a batch that a
// running store has.
func selectLastPosition(
	logStart uint64, logEnd *clusterpb.StoredPosition, state *pb.State, view *membership.View,
) (*clusterpb.StoredPosition, error) {
	positions, err := collectPositions(logStart, state, view)
	if err != nil {
		return nil, err
	}
	findShardWithout := func(isMatch func(*clusterpb.StoredPosition) bool, shards []*clusterpb.Shard) int {
		return slices.IndexFunc(shards, func(shard *clusterpb.Shard) bool {
			return !slices.ContainsFunc(topology.GetHolders(shard.Placement), func(name string) bool {
				return topology.FindExtent(positions[name].GetExtents(), shard.Extent) != nil && isMatch(positions[name])
			})
		})
	}
	// The copies that are not running could all be ahead of the log.
	incomplete := slices.DeleteFunc(slices.Clone(view.Topology.Shards), func(shard *clusterpb.Shard) bool {
		return len(slices.DeleteFunc(topology.GetHolders(shard.Placement), view.IsLive)) == 0
	})
	if index := findShardWithout(func(*clusterpb.StoredPosition) bool { return true }, incomplete); index >= 0 {
		return nil, fmt.Errorf("no running store has a copy of the shard on stores %q; start them, "+
			"and any that is lost with an empty --data-dir", topology.GetHolders(incomplete[index].Placement))
	}
	// Without the log, a batch is complete only if every shard has a copy that ends with it.
	selected, names := logEnd, slices.Sorted(maps.Keys(positions))
	// The log lacks every batch of a later epoch. If it has as many, its last ones were never committed.
	hasLaterEpoch := func(position *clusterpb.StoredPosition) bool {
		return selected == logEnd && position.Epoch > logEnd.Epoch
	}
	for _, name := range names {
		candidate := positions[name]
		isEqual := func(other *clusterpb.StoredPosition) bool {
			return other.Sequence == candidate.Sequence && other.Version == candidate.Version
		}
		// Storage does not record whether a restore has ended.
		mayBePartial := state.Restoring || (state.Version == 0 && candidate.RestoreTime != 0)
		isLater := (candidate.Sequence > selected.Sequence && candidate.Version >= selected.Version) || hasLaterEpoch(candidate)
		if isLater && !mayBePartial && findShardWithout(isEqual, view.Topology.Shards) < 0 {
			selected = candidate
		}
	}
	ahead := slices.DeleteFunc(names, func(name string) bool {
		position := positions[name]
		// Storage follows the log even without a copy.
		return (position.Sequence <= selected.Sequence && position.Version <= selected.Version && !hasLaterEpoch(position)) ||
			!topology.MayHaveRows(view.Topology, name, position)
	})
	if len(ahead) == 0 {
		return selected, nil
	}
	remedy := "stop these stores and empty their directories, which discards those commits"
	isKept := func(position *clusterpb.StoredPosition) bool {
		return position.Sequence <= selected.Sequence && !hasLaterEpoch(position)
	}
	if findShardWithout(isKept, view.Topology.Shards) >= 0 {
		remedy = "restore a backup"
	}
	return nil, fmt.Errorf("stores %q have commits after version %d that the commit log and some shards lack; "+
		"%s, or else %s", ahead, selected.Version, adviceAfterFence, remedy)
}

// collectPositions returns the positions of the running stores by name, except those before logStart and those that an
// earlier recovery has discarded.
func collectPositions(
	logStart uint64, state *pb.State, view *membership.View,
) (map[string]*clusterpb.StoredPosition, error) {
	positions := make(map[string]*clusterpb.StoredPosition)
	var awaited []string
	for name, report := range view.Reports {
		if position := report.StoredPosition; position == nil || report.TopologyVersion > view.Topology.Version {
			awaited = append(awaited, name)
		} else if position.Sequence >= logStart && !store.IsDiscarded(state.Recovery, position.Sequence, position.Version) &&
			!store.IsDiscardedEpoch(state.Recovery, position.Epoch, position.Version) {
			positions[name] = position
		}
	}
	if slices.Sort(awaited); len(awaited) > 0 {
		return nil, fmt.Errorf("stores %q have not reported a checkpoint of their storage, "+
			"for which they need this release and disk space", awaited)
	}
	return positions, nil
}

// newRecoveryBatch returns the batch that follows position in a log that ends at end. known may be nil.
func newRecoveryBatch(
	end *clusterpb.Snapshot, position *clusterpb.StoredPosition, isFromStorage bool, view *membership.View,
	known *pb.State, now int64,
) *pb.Batch {
	layout := slices.MaxFunc([]*clusterpb.Topology{end.Topology, view.Topology}, func(left, right *clusterpb.Topology) int {
		return cmp.Compare(left.Version, right.Version)
	}).CloneVT()
	layout.Version += counterMargin
	state := end.State.CloneVT()
	state.Epoch = max(state.Epoch, known.GetEpoch()) + counterMargin
	state.UpdateCount = max(state.UpdateCount, known.GetUpdateCount()) + counterMargin
	state.ClusterVersion = max(state.ClusterVersion, known.GetClusterVersion())
	state.Holder, state.Standby, state.Restoring = nil, nil, true
	state.Cursors = skipQueuedEntries(state, layout, view)
	logEpoch := position.Epoch
	if isFromStorage {
		// Batches of the log that are now discarded may have expired keys.
		logEpoch, state.ExpiredThrough = 0, 0
		state.Sequence, state.Version, state.Horizon = position.Sequence, position.Version, position.Horizon
		state.Cursors[0], state.BulkLoad = end.EntryCount, position.BulkLoad
		// Storage does not record these bounds, nor the expiry clock.
		state.MaxIdTime, state.MaxExpireTime = max(state.MaxIdTime, now+txn.MaxIDLead.Microseconds()), txn.MaxExpireTime
		state.CommitClock = &pb.CommitClock{Time: now - cmp.Or(known, state).CommitClock.GetLag()}
	}
	batch := store.NewRestartBatch(state, max(state.Version, known.GetVersion()), end.Time, now)
	batch.Restore.Last = !end.State.Restoring
	previous := state.Recovery
	// position can follow a recovery whose record the log has lost.
	if base := known.GetRecovery().GetBaseVersion(); base > previous.GetBaseVersion() && base <= state.Version {
		previous = known.Recovery
	}
	state.Recovery = &pb.Recovery{
		Sequence: state.Sequence, Version: state.Version, BaseVersion: batch.LastVersion, Previous: previous,
		LogEpoch: logEpoch, IsFromStorage: isFromStorage,
	}
	batch.RecoverySnapshot = codec.Encode(&clusterpb.Snapshot{State: state, Topology: layout})
	return batch
}

// skipQueuedEntries returns the cursors of state, moved to the end of each partition above 0. Lost batches may have
// consumed those entries, and the partition may then have truncated them.
func skipQueuedEntries(state *pb.State, layout *clusterpb.Topology, view *membership.View) []uint64 {
	cursors := make([]uint64, len(layout.Partitions))
	copy(cursors, state.Cursors)
	for index := 1; index < len(cursors); index++ {
		cursors[index] = max(cursors[index], findMaxEntryCount(view, uint32(index)))
		if group := layout.Partitions[index]; topology.IsRemoved(group) {
			cursors[index] = group.GetEndPosition()
		}
	}
	return cursors
}

// startHistory replaces the state with the one that batch, the message of a recordRecovery, follows. It requires r.mutex.
func (r *Replica) startHistory(batch *pb.Batch) error {
	snapshot := &clusterpb.Snapshot{}
	if err := codec.Decode("snapshot of a recovery", batch.RecoverySnapshot, snapshot); err != nil {
		return err
	}
	if snapshot.State.Recovery.GetIsFromStorage() {
		r.batches.reset(snapshot.State.Sequence)
	} else if snapshot.State.Sequence != r.state.Sequence {
		r.batches.setEnd(snapshot.State.Sequence)
	}
	r.state, r.topology = snapshot.State, snapshot.Topology
	return nil
}
