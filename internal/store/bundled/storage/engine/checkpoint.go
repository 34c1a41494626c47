package engine

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/tableindex"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// checkpointLag is the age of the snapshot that a scheduled checkpoint writes. OpenExport
// accepts all later snapshots.
const checkpointLag = time.Second

// checkpointRequest asks for the checkpoint of one pinned snapshot.
type checkpointRequest struct {
	snapshot *snapshot
	// isExport asks for data, which the requester must close.
	isExport bool

	// done is closed when data and err are set.
	done chan struct{}
	data *tableindex.Snapshot
	err  error
}

func (r *checkpointRequest) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return txn.AsError(ctx.Err())
	}
}

// Checkpoint makes everything that was applied before the call durable, and returns GetDurable.
// The engine also makes checkpoints by itself.
func (e *Engine) Checkpoint(ctx context.Context) (Position, error) {
	request, err := e.requestCheckpoint(nil, false)
	if err == nil {
		err = request.wait(ctx)
	}
	return e.GetDurable(), err
}

// SetExpiresAtCheckpoints sets whether each checkpoint makes the earlier snapshots expire at once. An import waits for
// those before it writes tables and again at its end, so it otherwise takes up to twice txn.SnapshotAge however small.
func (e *Engine) SetExpiresAtCheckpoints(isEnabled bool) { e.expiresAtCheckpoints.Store(isEnabled) }

// IsDiskFull reports whether the last checkpoint failed for lack of space.
func (e *Engine) IsDiskFull() bool { return e.isDiskFull.Load() }

// requestCheckpoint queues a checkpoint after the batch with sequence, or of the latest snapshot.
func (e *Engine) requestCheckpoint(sequence *uint64, isExport bool) (*checkpointRequest, error) {
	h := &e.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s, err := h.findSnapshot("sequence", sequence, func(s *snapshot) uint64 { return s.Sequence })
	if err != nil {
		return nil, err
	}
	if s.stamp < h.checkpointStamp {
		return nil, txn.ErrSnapshotExpired.Withf("a checkpoint has passed sequence %d", s.Sequence)
	}
	if isExport {
		e.users.Add(1)
	}
	e.checkpointDeadline.Store(nil)
	wakeup.Notify(e.checkpointSignal)
	return e.queueCheckpoint(s, isExport), nil
}

// queueCheckpoint keeps the requests in snapshot order. The caller holds history.mutex.
func (e *Engine) queueCheckpoint(s *snapshot, isExport bool) *checkpointRequest {
	s.pins.Add(1)
	request := &checkpointRequest{snapshot: s, isExport: isExport, done: make(chan struct{})}
	e.checkpointRequests = append(e.checkpointRequests, request)
	slices.SortStableFunc(
		e.checkpointRequests,
		func(a, b *checkpointRequest) int { return cmp.Compare(a.snapshot.stamp, b.snapshot.stamp) },
	)
	return request
}

// takeCheckpointRequest returns the next request, or nil. With isDue it makes one if none is queued
// and something is dirty.
func (e *Engine) takeCheckpointRequest(isDue bool) (request *checkpointRequest, isDirty bool) {
	h := &e.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isDirty = h.getLatest().stamp > h.checkpointStamp
	if len(e.checkpointRequests) == 0 {
		if !isDue || !isDirty {
			return nil, isDirty
		}
		index := len(h.snapshots) - 1
		if !e.isUsageAbove(dirtyUsagePercent) {
			index = sort.Search(index, func(index int) bool {
				s := h.snapshots[index]
				return s.stamp > h.checkpointStamp && time.Since(s.supersededAt) < checkpointLag
			})
		}
		e.queueCheckpoint(h.snapshots[index], false)
		e.checkpointDeadline.Store(new(time.Now().Add(e.options.CheckpointInterval)))
	}
	request, e.checkpointRequests = e.checkpointRequests[0], e.checkpointRequests[1:]
	h.checkpointStamp = request.snapshot.stamp
	return request, isDirty
}

// runCheckpoints makes all checkpoints, one at a time. It has no timer while nothing is dirty.
func (e *Engine) runCheckpoints() {
	var timeout <-chan time.Time
	// duration is that of the last checkpoint, unless the engine has been clean since.
	duration := e.restoredAge
	for {
		// A write that comes after this store sends a signal, and an earlier one shows in isDirty.
		e.isCheckpointScheduled.Store(timeout != nil)
		isClosed := e.lifetime.Err() != nil
		request, isDirty := e.takeCheckpointRequest(e.isCheckpointDue.Swap(false) && !isClosed)
		if request != nil {
			timeout = nil
			e.isCheckpointScheduled.Store(true)
			start := time.Now()
			e.serveCheckpointRequest(request)
			duration = time.Since(start)
			e.checkpointDeadline.Store(nil)
			continue
		}
		if isClosed {
			return
		}
		if !isDirty {
			duration = 0
		} else if timeout == nil {
			// The jitter keeps replicas from writing at the same time.
			timeout = time.After(e.options.CheckpointInterval - rand.N(e.options.CheckpointInterval/3+1) - duration)
			e.isCheckpointScheduled.Store(true)
		}
		select {
		case <-timeout:
			timeout = nil
			e.isCheckpointDue.Store(true)
		case <-e.checkpointSignal:
		case <-e.lifetime.Done():
		}
	}
}

func (e *Engine) serveCheckpointRequest(request *checkpointRequest) {
	s, h := request.snapshot, &e.history
	if s.stamp > e.durableStamp {
		request.err = e.makeCheckpoint(s)
		e.isDiskFull.Store(errors.Is(request.err, txn.ErrDiskFull))
	}
	if request.err == nil && request.isExport {
		request.data = e.newDataSnapshot()
	}
	s.pins.Add(-1)
	h.mutex.Lock()
	h.checkpointStamp = e.durableStamp
	h.mutex.Unlock()
	close(request.done)
	wakeup.Notify(e.evictionSignal)
	if request.err == nil || errors.Is(request.err, ErrClosed) {
		return
	}
	checkpointFailureCounter.Inc()
	e.options.Logger.Error(
		"storage checkpoint failed and will be retried",
		"sequence",
		s.Sequence,
		"error",
		request.err,
	)
	e.isCheckpointDue.Store(true)
	e.sleep(timing.PersistentRetryDelay)
}

// makeCheckpoint writes everything between the last checkpoint and s to Pebble, atomically.
func (e *Engine) makeCheckpoint(s *snapshot) error {
	start := time.Now()
	previousBytes := e.checkpointedBytes.Swap(s.dirtiedBytes)
	e.checkpointingBytes.Store(s.dirtiedBytes - previousBytes)
	defer func() {
		e.tableBytes.Store(e.db.Metrics().Total().TablesSize)
		e.checkpointingBytes.Store(0)
	}()
	if err := e.ingestChanges(s); err != nil {
		e.checkpointedBytes.Store(previousBytes)
		if e.lifetime.Err() != nil {
			return ErrClosed
		}
		// The next attempt may need their space.
		_ = e.discardSavedRows()
		return e.reportError(err)
	}
	e.durableStamp = s.stamp
	checkpoint, h := &baseSnapshot{stamp: s.stamp, sequence: s.Sequence, bulk: s.Bulk, data: e.newDataSnapshot()}, &e.history
	h.mutex.Lock()
	h.durable, h.dirtySince = s.Position, s.supersededAt
	if e.expiresAtCheckpoints.Load() {
		h.firstStamp = max(h.firstStamp, s.stamp)
	}
	isOldest := s == h.snapshots[0]
	if !isOldest {
		s.checkpoint = checkpoint
		h.pendingBases++
	}
	h.mutex.Unlock()
	if isOldest {
		e.advanceBase(checkpoint)
	}
	checkpointHistogram.Observe(time.Since(start).Seconds())
	if err := e.expireOutcomes(); err != nil && e.lifetime.Err() == nil {
		e.options.Logger.Error("storage could not remove expired outcomes and will retry", "error", e.reportError(err))
	}
	e.recordDepth()
	wakeup.Notify(e.metricsSignal)
	wakeup.Notify(e.cacheListSignal)
	return nil
}
