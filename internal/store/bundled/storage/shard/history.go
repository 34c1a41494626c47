package shard

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// A Store follows one history. When a forced recovery starts another, the Store makes a checkpoint and ends, which
// drops the batches and entries that it has read ahead. The next one checks that the new history continues
// its position.

// errNewHistory ends a Store whose engine is opened again unchanged.
var errNewHistory = errors.New("a forced recovery starts a new history")

// joinHistory reports the position of the engine until it has a fresh head, which it returns. It fails if a forced
// recovery has discarded that position.
func (d *Store) joinHistory() (partition.Head, error) {
	cluster, position := d.config.Cluster, d.engine.GetApplied()
	stored := &clusterpb.StoredPosition{
		Sequence: position.Sequence, Version: position.Version, Horizon: position.Horizon, RestoreTime: position.RestoreTime,
		BulkLoad: position.Bulk.GetLoad(), Epoch: position.Epoch,
	}
	if copies, loss := d.loadCopies(); loss == nil {
		stored.Extents = copies.served
	}
	defer d.publishPosition(stored)()
	head, err := d.awaitHead()
	if err != nil {
		return head, err
	}
	// An older state could lack the recovery that head follows.
	if err := d.awaitStateVersion(head.Version); err != nil {
		return head, err
	}
	if d.recovery = cluster.GetState().Recovery; isDiscarded(d.recovery, position) {
		if d.loss.Load() == nil && !topology.MayHaveRows(cluster.GetTopology(), d.config.Name, stored) {
			return head, txn.ErrTruncated.Withf("a forced recovery has discarded batch %d", position.Sequence)
		}
		return head, d.newDivergenceError(position)
	}
	if partial := d.partialCopy; partial != nil && d.recovery != nil && position.Sequence <= d.recovery.Sequence {
		// The source of the import may have had discarded batches.
		d.partialCopy = nil
		err = d.dropCopies(d.GetExtents(), topology.ExtentSet{partial.Extent})
	}
	return head, err
}

// publishPosition reports stored until withdraw is called. A forced recovery relies on the report, so batches from a
// dump of the cache get a checkpoint first. An ordinary start has its head before that begins.
func (d *Store) publishPosition(stored *clusterpb.StoredPosition) (withdraw func()) {
	ctx, cancel := context.WithCancel(d.ctx)
	var task sync.WaitGroup
	if d.engine.GetDurable().Sequence == stored.Sequence {
		d.config.storedPosition.Store(stored)
	} else {
		task.Go(func() {
			if wakeup.Sleep(ctx, timing.CallTimeout) && d.makeCheckpointWithin(ctx) == nil {
				d.config.storedPosition.Store(stored)
			}
		})
	}
	return func() {
		cancel()
		task.Wait()
		d.config.storedPosition.Store(nil)
	}
}

// awaitStateVersion waits until the known state of the commit log has reached version.
func (d *Store) awaitStateVersion(version uint64) error {
	for d.config.Cluster.GetState().Version < version {
		if !wakeup.Sleep(d.ctx, timing.MinRetryDelay) {
			return context.Cause(d.ctx)
		}
	}
	return nil
}

// isDiscarded reports whether recovery, which may be nil, or an earlier one has discarded the batch at position.
func isDiscarded(recovery *pb.Recovery, position engine.Position) bool {
	return store.IsDiscarded(recovery, position.Sequence, position.Version) ||
		store.IsDiscardedEpoch(recovery, position.Epoch, position.Version)
}

func (d *Store) newDivergenceError(position engine.Position) error {
	sequence, version := position.Sequence, position.Version
	if !isDiscarded(d.config.Cluster.GetState().GetRecovery(), position) {
		return fmt.Errorf("batch %d with version %d is applied, but the commit log does not continue it, and no known "+
			"forced recovery has discarded it; keep %q, which may have the only copy of acknowledged commits",
			sequence, version, d.config.Directory.GetStoragePath())
	}
	return fmt.Errorf("batch %d with version %d is applied, but a forced recovery has continued the commit log without "+
		"it; %q has the discarded commits: move the whole data directory away, and start the store with an empty one",
		sequence, version, d.config.Directory.GetStoragePath())
}

// checkContinuity returns an error unless batches continue the engine within the history of d.
func (d *Store) checkContinuity(batches []pb.Batch) error {
	position := d.engine.GetApplied()
	if batches[0].FirstVersion != position.Version+1 || batches[0].Epoch < position.Epoch {
		// A batch can arrive before the state that has its recovery.
		if err := d.awaitStateVersion(batches[0].LastVersion); err != nil {
			return err
		}
		return d.newDivergenceError(position)
	}
	for index := range batches {
		if batch := &batches[index]; len(batch.RecoverySnapshot) > 0 && batch.LastVersion > d.recovery.GetBaseVersion() {
			return errNewHistory
		}
	}
	return nil
}

// awaitNewHistory returns errNewHistory once the leader of the commit log prepares one, or has started one.
func (d *Store) awaitNewHistory() error {
	for cluster := d.config.Cluster; wakeup.SleepUntilTick(d.ctx, cluster.GetView().GetPollInterval()); {
		view := cluster.GetView()
		if topology.FindReplicaReport(view.Reports[view.GetLeader(0).Name], 0).GetRecoveryObstacle() != "" ||
			cluster.GetState().Recovery.GetBaseVersion() > d.recovery.GetBaseVersion() {
			return errNewHistory
		}
	}
	return context.Cause(d.ctx)
}

// finishHistory returns the error that has ended d, whose tasks have stopped. After errNewHistory it makes a checkpoint
// instead, and waits for disk space if necessary, because no log may have the applied batches any more.
func (d *Store) finishHistory(ctx context.Context) error {
	if cause := context.Cause(d.ctx); !errors.Is(cause, errNewHistory) {
		return cause
	}
	return d.makeCheckpointWithin(ctx)
}
