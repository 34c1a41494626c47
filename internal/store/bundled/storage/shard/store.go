package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/feed"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Store is this process's copies of shards, for the lifetime of one storage engine.
type Store struct {
	config *Config
	engine *engine.Engine
	ctx    context.Context
	cancel context.CancelCauseFunc

	copies atomic.Pointer[copySet]
	// loss is nil unless the copies lack something. Readers use loadCopies.
	loss atomic.Pointer[clusterpb.Loss]
	// applied follows the sequence of the engine.
	applied waitlist.List
	// recovery is the last one at the time at which the consumer started, or nil.
	recovery *pb.Recovery
	// startSequence is the last batch at the time at which the consumer started.
	startSequence  uint64
	hasCaughtUp    atomic.Bool
	importProgress atomic.Pointer[clusterpb.ImportReport]
	// lastBacklogTime belongs to isCatchUpComplete.
	lastBacklogTime time.Time
	// replays is nil unless recoverShards waits for the other members.
	replays atomic.Pointer[[]*clusterpb.ReplayReport]
	// completeSequence is the first batch whose snapshot has all of a restore: zero without a
	// restore, and math.MaxUint64 during one.
	completeSequence atomic.Uint64

	pins pinSet
	// isRestarting is set by Manager.PrepareRestart.
	isRestarting atomic.Bool
	// receivedRanges has the rows that peers have loaded, and receivedBytes their encoded size.
	receivedRanges chan *clusterpb.SharedRanges
	receivedBytes  atomic.Int64

	// applyMutex orders batches with changes of copies, and guards joiner.
	applyMutex sync.Mutex
	joiner     *feed.Joiner
	// recentWrites is not nil while rows are imported.
	recentWrites *writeSet
	// deletedLoss has the lost ranges that a batch has deleted since the engine opened. applyMutex guards it.
	deletedLoss []txn.Range
	prefetch    outcomePrefetch
	// partialCopy is the import that the engine had at its start, or nil.
	partialCopy *clusterpb.PartialCopy

	sampler           sampler
	load, storedBytes atomic.Uint64
	// shardSizes is guarded by Manager.usageMutex.
	shardSizes map[sizeInputs]shardSize
}

// loadCopies returns the copies, and a loss that covers what they lack.
func (d *Store) loadCopies() (*copySet, *clusterpb.Loss) {
	for {
		copies, loss := d.copies.Load(), d.loss.Load()
		if d.copies.Load() == copies {
			return copies, loss
		}
	}
}

// GetEngine returns the storage engine, which is closed when d is replaced.
func (d *Store) GetEngine() *engine.Engine { return d.engine }

// GetAppliedSequence returns the last batch that the engine has.
func (d *Store) GetAppliedSequence() uint64 { return d.applied.GetValue() }

// awaitApplied waits until the engine has the batch with sequence.
func (d *Store) awaitApplied(ctx context.Context, sequence uint64, timeout time.Duration) error {
	return d.applied.WaitFor(ctx, sequence, timeout)
}

// GetExtents returns the complete copies. The caller must not modify them.
func (d *Store) GetExtents() topology.ExtentSet { return d.copies.Load().served }

// initialize loads the stored copies and waits until the process has joined its cluster. mustSkipLog moves only an
// empty engine to the head of the log, because any row could be outdated there.
func (d *Store) initialize(mustSkipLog bool) error {
	cluster, position := d.config.Cluster, d.engine.GetApplied()
	served, loss, partial, err := decodeMetadata(position.Metadata)
	if err != nil {
		return err
	}
	d.copies.Store(newCopySet(served))
	d.partialCopy = partial
	if partial != nil {
		d.copies.Store(newCopySet(served, partial.Extent))
	}
	d.loss.Store(loss)
	d.applied.Advance(position.Sequence)
	isEmpty := position.Sequence == 0 && position.Metadata == nil
	start, err := d.joinHistory()
	switch {
	case err != nil:
		return err
	case position.Sequence > start.Sequence:
		return fmt.Errorf(
			"batch %d is applied, but the log ends at batch %d; remove %q if a peer has the data, or "+
				"else restore a backup",
			position.Sequence,
			start.Sequence,
			d.config.Directory.GetStoragePath(),
		)
	case isEmpty && mustSkipLog:
		state := cluster.GetState()
		position = engine.Position{
			Sequence:    state.Sequence,
			Version:     state.Version,
			Horizon:     state.Horizon,
			RestoreTime: state.RestoreTime,
			Bulk:        newBulkState(state),
		}
		if err := d.engine.SetPosition(position); err != nil {
			return err
		}
		d.applied.Advance(position.Sequence)
		err = d.storeCopySet(nil, nil)
	case isEmpty:
		// Every shard is empty before the first batch. FromSequence keeps peers from counting on
		// these copies until the replay has shown that the log is not truncated.
		var assigned topology.ExtentSet
		for _, shard := range cluster.GetTopology().Shards {
			if topology.IsMember(shard.Placement, d.config.Name) {
				assigned = append(assigned, shard.Extent.CloneVT())
				assigned[len(assigned)-1].FromSequence = start.Sequence
			}
		}
		err = d.storeCopySet(assigned, nil)
		d.copies.Store(newCopySet(assigned))
	}
	if err != nil {
		return err
	}
	if position.RestoreTime != 0 && cluster.GetState().Restoring {
		d.completeSequence.Store(math.MaxUint64)
	}
	d.startSequence = start.Sequence
	return nil
}

// awaitHead returns a fresh head once the topology and the state are known.
func (d *Store) awaitHead() (partition.Head, error) {
	for cluster := d.config.Cluster; wakeup.Sleep(d.ctx, timing.MinRetryDelay); {
		if cluster.GetTopology() != nil && cluster.GetState() != nil {
			if start, err := barrier.FetchHead(d.ctx, d.config.Barrier); err == nil {
				return start, nil
			}
		}
	}
	return partition.Head{}, context.Cause(d.ctx)
}

func (d *Store) hasReplayed() bool { return d.applied.GetValue() >= d.startSequence }

// storeCopySet makes served the extents that the engine has after a restart.
func (d *Store) storeCopySet(served topology.ExtentSet, loss *clusterpb.Loss) error {
	if err := d.engine.SetMetadata(encodeMetadata(served, loss, nil)); err != nil {
		return err
	}
	return d.makeCheckpoint()
}

// publishCopies makes served and loss visible. The caller has stored them.
func (d *Store) publishCopies(served topology.ExtentSet, loss *clusterpb.Loss) {
	// No reader may see a new copy without its loss, or an old copy without its own.
	d.loss.Store(mergeLosses(d.loss.Load(), loss))
	d.setCopySet(newCopySet(served))
	d.loss.Store(loss)
}

// maxCheckpointReadFailures limits the checkpoints of one call that may fail to read a table. The engine waits a second
// after each.
const maxCheckpointReadFailures = 30

// makeCheckpoint waits while the disk is full, and repeats a checkpoint that could not read a table.
func (d *Store) makeCheckpoint() error { return d.makeCheckpointWithin(d.ctx) }

func (d *Store) makeCheckpointWithin(ctx context.Context) error {
	for readFailureCount := 0; ; {
		_, err := d.engine.Checkpoint(ctx)
		if isReadFailure(err) && readFailureCount < maxCheckpointReadFailures {
			readFailureCount++
		} else if !isDiskFull(err) {
			return err
		}
		if !wakeup.Sleep(ctx, timing.MaxRetryDelay) {
			return err
		}
	}
}

// isReadFailure reports whether err is an EIO from a table that does not count as damaged.
func isReadFailure(err error) bool {
	return errors.Is(err, syscall.EIO) && errors.Is(err, txn.ErrUnavailable) && !errors.Is(err, engine.ErrCorrupt)
}

func isDiskFull(err error) bool {
	return errors.Is(err, txn.ErrDiskFull) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// setCopySet must be called by the goroutine of reconcileCopies. Batches are applied while it opens new streams.
func (d *Store) setCopySet(next *copySet) {
	next = next.includePrefetched(d.prefetch.applied)
	applied := d.copies.Load().applied
	if containsExtents(applied, next.applied) && containsExtents(next.applied, applied) {
		next.applied = applied
		d.copies.Store(next)
		return
	}
	d.applyMutex.Lock()
	handover := d.joiner.NewHandover(d.ctx, next.applied)
	d.applyMutex.Unlock()
	handover.Connect()
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	d.joiner.CompleteHandover(handover)
	d.copies.Store(next)
}

// forceCheckpoints makes a checkpoint ahead of the engine's own schedule when some process waits for one
// to truncate its log, or when peers wait for a copy to become durable.
func (d *Store) forceCheckpoints() error {
	var lastTime time.Time
	for wakeup.SleepUntilTick(d.ctx, d.config.Cluster.GetView().GetPollInterval()) {
		durableSequence, appliedSequence := d.engine.GetDurable().Sequence, d.applied.GetValue()
		view := d.config.Cluster.GetView()
		isAwaited := slices.ContainsFunc(d.copies.Load().served, func(extent *clusterpb.Extent) bool {
			return durableSequence < extent.FromSequence && extent.FromSequence <= appliedSequence
		}) || topology.IsCheckpointAwaited(view.Topology, view.LastReports, d.config.Name, durableSequence, appliedSequence)
		isLogLarge := false
		for _, report := range view.Reports {
			isLogLarge = isLogLarge ||
				(report.NeedsCheckpoint && time.Since(lastTime) >= d.config.MinCheckpointInterval)
		}
		// While a shard is unserved, a checkpoint shortens no log, and it passes snapshots that the members must pin.
		isLogLarge = isLogLarge && d.replays.Load() == nil
		if isAwaited || (durableSequence < appliedSequence && (isLogLarge || d.config.isSpaceLow())) {
			lastTime = time.Now()
			if err := d.makeCheckpoint(); err != nil {
				return err
			}
		}
	}
	return context.Cause(d.ctx)
}
