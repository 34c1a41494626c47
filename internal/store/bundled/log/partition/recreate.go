package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// If every replica of the commit log is empty, no log lists them as members, so none can recover. A forced recovery then
// creates the group again, in a term that marks a loss and with a snapshot that precedes all storage. Its leader continues
// from storage, as after any recovery whose log is behind. See journal/bugs/recovery-without-any-log.md.

const (
	// recreationTimeout and forcedRecoveryTimeout together are below the timeout of the operator's request.
	recreationTimeout = 4 * timing.AttemptTimeout
	// maxFencesPerHistory exceeds the lossy fences, completed or not, between two new histories.
	maxFencesPerHistory = 1024
)

// RecreateCommitLog returns nil once the local replica of the commit log, if any, is not one of a group whose running
// replicas are all empty. fetchState returns the newest state that a running store knows, or nil.
func (s *Set) RecreateCommitLog(ctx context.Context, fetchState func(context.Context) *pb.State) error {
	ctx, cancel := context.WithTimeout(ctx, recreationTimeout)
	defer cancel()
	for obstacle := error(nil); ; {
		local, view := s.GetReplica(0), s.config.Cluster.GetView()
		if local == nil || view.Topology == nil || local.Log.GetStatus().Role != consensus.RoleUninitialized ||
			!view.GetAvailability().AreLogReplicasEmpty() {
			return nil
		}
		// The reports of stores that have just started may still remove the obstacle.
		if err := local.recreateGroup(ctx, view, fetchState); err == nil {
			return nil
		} else if obstacle == nil || ctx.Err() == nil {
			obstacle = err
		}
		if !wakeup.Sleep(ctx, timing.MaxRetryDelay) {
			return txn.ErrUnavailable.Withf("this store has not forced the recovery: every running replica of the commit log "+
				"is empty, and %v", obstacle)
		}
	}
}

// recreateGroup returns the reason, for the operator, why this replica has not created its group again.
func (r *Replica) recreateGroup(ctx context.Context, view *membership.View, fetchState func(context.Context) *pb.State) error {
	if err := checkRecreation(view); err != nil {
		return err
	}
	addresses := topology.GetAddresses(view.Topology, view.Topology.Partitions[0].Placement.Members)
	known := fetchState(ctx)
	if known == nil {
		return errors.New("no running store remembers its state, because all have restarted since the loss; " +
			"bring back the directory of a replica, or restore a backup")
	} else if first := slices.Min(addresses); first != r.config.Address {
		return fmt.Errorf("the store at %s has not created it again; repeat the command with that address in --stores", first)
	}
	snapshot := codec.Encode(&clusterpb.Snapshot{State: newStateBeforeStorage(known), Topology: view.Topology})
	// Each new history has raised the version of the topology by counterMargin.
	lossCount := (view.Topology.Version/counterMargin + 1) * maxFencesPerHistory
	return r.Log.BootstrapAfterLoss(ctx, addresses, snapshot, lossCount)
}

// checkRecreation returns an error unless all members of the commit log run, and every shard has a running copy at the
// last batch that any copy has.
func checkRecreation(view *membership.View) error {
	for _, name := range view.Topology.Partitions[0].Placement.Members {
		if !view.IsLive(name) {
			return fmt.Errorf("store %q is not running; start it, and if it is lost, with an empty --data-dir", name)
		} else if view.Reports[name].MaxVersion < wire.ClusterVersion6 {
			return fmt.Errorf("store %q runs an earlier release; upgrade it", name)
		}
	}
	sequences := collectShardSequences(view, nil)
	if len(sequences) < len(view.Topology.Shards) {
		return fmt.Errorf("%d shards have no running copy; start their stores, or restore a backup",
			len(view.Topology.Shards)-len(sequences))
	} else if slices.Min(sequences) != slices.Max(sequences) {
		return fmt.Errorf("the shards end at different batches, from %d to %d; bring back the directory of a replica, "+
			"stop the stores that are ahead, which gives up their last commits, or restore a backup",
			slices.Min(sequences), slices.Max(sequences))
	}
	return nil
}

// newStateBeforeStorage returns known at a position that precedes that of every copy. Its sequence is not zero, so that
// no empty storage counts as a copy, and its version is zero only if the cluster had no commit.
func newStateBeforeStorage(known *pb.State) *pb.State {
	state := known.CloneVT()
	state.Sequence, state.Version, state.Holder, state.Standby = 1, min(known.Version, 1), nil, nil
	if len(state.Cursors) > 0 {
		state.Cursors[0] = 0
	}
	if len(state.CommittedRecords) > 0 {
		state.CommittedRecords[0] = &pb.Guard{}
	}
	return state
}
