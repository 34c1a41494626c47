package engine

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxLogAge limits the age of a snapshot by the times of the batches, so that replay does not keep
// the history of a whole log. It allows for batches that committed long after they were dated.
const maxLogAge = 2 * txn.SnapshotAge

// snapshot is the state of the tables after one write.
type snapshot struct {
	Position
	stamp rowcache.Stamp
	// batchTime is the highest store.GetClusterTime applied so far.
	batchTime int64
	// expiredThrough is that of the last batch, or 0 if none has been applied since Open.
	expiredThrough int64
	// dirtiedBytes is rowcache.WriteResult.DirtiedBytes of the write.
	dirtiedBytes int64
	// pins counts the reads and checkpoints in progress. It is raised under history.mutex only.
	pins atomic.Int32

	// The remaining fields are guarded by history.mutex.
	supersededAt time.Time
	// garbage is freed when this snapshot becomes the oldest.
	garbage rowcache.Garbage
	// checkpoint, if set, has the content of this snapshot, and becomes the base when this
	// snapshot becomes the oldest.
	checkpoint *baseSnapshot
}

// history is the list of readable snapshots.
type history struct {
	mutex sync.Mutex
	// snapshots has consecutive stamps and is never empty.
	snapshots []*snapshot
	// firstStamp is the stamp of the first snapshot that has not been discarded.
	firstStamp rowcache.Stamp
	// checkpointStamp is the stamp of the last checkpoint that was started and has not failed.
	checkpointStamp rowcache.Stamp
	durable         Position
	// dirtySince is when the durable snapshot was superseded, or zero if it is the latest.
	dirtySince time.Time
	// exportHorizons has the horizon from which each open export needs outcomes.
	exportHorizons map[*Export]int64
	// garbageBytes and pendingBases are totals over snapshots.
	garbageBytes int64
	pendingBases int
	// changed is closed by the next publication. It is nil while nobody waits.
	changed  chan struct{}
	isClosed bool
}

func (h *history) getLatest() *snapshot { return h.snapshots[len(h.snapshots)-1] }

// getStamps returns the stamp of the latest snapshot, and checkpointStamp.
func (h *history) getStamps() (latest, checkpoint rowcache.Stamp) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getLatest().stamp, h.checkpointStamp
}

// findSnapshot returns the last snapshot whose field equals target, or the latest snapshot for a
// nil target. The caller holds the mutex.
func (h *history) findSnapshot(name string, target *uint64, getField func(*snapshot) uint64) (*snapshot, error) {
	if h.isClosed {
		return nil, ErrClosed
	}
	latest := h.getLatest()
	if target == nil || *target == getField(latest) {
		return latest, nil
	}
	live := h.snapshots[max(h.firstStamp, h.snapshots[0].stamp)-h.snapshots[0].stamp:]
	index := sort.Search(len(live), func(index int) bool { return getField(live[index]) > *target }) - 1
	if index < 0 || (live[index] != latest && time.Since(live[index].supersededAt) > txn.SnapshotAge) {
		return nil, txn.ErrSnapshotExpired.Withf(
			"snapshot at %s %d is gone; the latest %s is %d",
			name,
			*target,
			name,
			getField(latest),
		)
	}
	if getField(live[index]) != *target {
		return nil, txn.ErrSnapshotUnknown.Withf(
			"%s %d is in the future or inside a batch; the latest %s is %d",
			name,
			*target,
			name,
			getField(latest),
		)
	}
	return live[index], nil
}

// pinSnapshot returns the snapshot at version, or the latest one. The engine stays open and the
// snapshot stays readable until unpinSnapshot.
func (e *Engine) pinSnapshot(version *uint64) (*snapshot, error) {
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	s, err := e.history.findSnapshot("version", version, func(s *snapshot) uint64 { return s.Version })
	if err == nil {
		s.pins.Add(1)
		e.users.Add(1)
	}
	return s, err
}

func (e *Engine) unpinSnapshot(s *snapshot) {
	s.pins.Add(-1)
	e.users.Done()
}

// publish makes next the latest snapshot.
func (h *history) publish(next *snapshot, now time.Time, discardsHistory bool) {
	h.mutex.Lock()
	h.getLatest().supersededAt = now
	if h.dirtySince.IsZero() {
		h.dirtySince = now
	}
	h.snapshots = append(h.snapshots, next)
	h.garbageBytes += next.garbage.GetByteCount()
	if discardsHistory {
		h.firstStamp = next.stamp
	}
	changed := h.changed
	h.changed = nil
	h.mutex.Unlock()
	if changed != nil {
		close(changed)
	}
}

// expireSnapshots removes at most limit snapshots that are too old, frees their undo pages and
// advances the base. When memory is nearly exhausted it also removes younger snapshots, because the
// alternative is to stop Apply, and with it all reads, until they are old.
func (e *Engine) expireSnapshots(now time.Time, limit int) {
	h := &e.history
	for range limit {
		h.mutex.Lock()
		oldest := h.snapshots[0]
		if len(h.snapshots) == 1 || oldest.pins.Load() > 0 {
			h.mutex.Unlock()
			return
		}
		isReplayed := h.getLatest().batchTime-h.snapshots[1].batchTime > maxLogAge.Microseconds()
		// A read takes the last snapshot of its version, so the runs of an idle cluster need not wait for the others.
		isRedundant := h.pendingBases > 0 && oldest.Bulk.hasHiddenRange() && oldest.Version == h.snapshots[1].Version
		if oldest.stamp >= h.firstStamp && now.Sub(oldest.supersededAt) <= txn.SnapshotAge && !isReplayed && !isRedundant {
			if !e.isUsageAbove(earlyExpiryPercent) ||
				(h.pendingBases == 0 && !e.isAbove(h.garbageBytes, minHistoryPercent)) {
				h.mutex.Unlock()
				return
			}
			earlyExpiryCounter.Inc()
		}
		h.snapshots[0], h.snapshots = nil, h.snapshots[1:]
		garbage, checkpoint := h.snapshots[0].garbage, h.snapshots[0].checkpoint
		h.snapshots[0].garbage, h.snapshots[0].checkpoint = rowcache.Garbage{}, nil
		h.garbageBytes -= garbage.GetByteCount()
		if checkpoint != nil {
			h.pendingBases--
		}
		h.mutex.Unlock()
		e.cache.FreeGarbage(garbage)
		if checkpoint != nil {
			e.advanceBase(checkpoint)
		}
	}
}

// getBaseAdvanceDelay returns the time until the oldest snapshot expires, if a checkpoint waits for
// that to become the base.
func (h *history) getBaseAdvanceDelay() (delay time.Duration, isPending bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(txn.SnapshotAge-time.Since(h.snapshots[0].supersededAt), timing.MaintenanceInterval), h.pendingBases > 0
}

// isIdle reports whether the last txn.SnapshotAge has had no version but the steps of a bulk load.
func (h *history) isIdle() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	const stepCount = 2
	return h.getLatest().Version-h.snapshots[0].Version <= stepCount
}

// getCheckpointAge returns the age of the oldest write that no checkpoint has, or 0.
func (h *history) getCheckpointAge() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.dirtySince.IsZero() {
		return 0
	}
	return time.Since(h.dirtySince)
}

// GetApplied returns the position of the latest snapshot.
func (e *Engine) GetApplied() Position {
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	return e.history.getLatest().Position
}

// GetDurable returns the position at which the engine would open after a crash.
func (e *Engine) GetDurable() Position {
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	return e.history.durable
}

// WaitForSequence returns once the batch with sequence has been applied.
func (e *Engine) WaitForSequence(ctx context.Context, sequence uint64) error {
	h := &e.history
	for {
		h.mutex.Lock()
		if h.getLatest().Sequence >= sequence {
			h.mutex.Unlock()
			return nil
		}
		if h.changed == nil {
			h.changed = make(chan struct{})
		}
		changed := h.changed
		h.mutex.Unlock()
		select {
		case <-changed:
		case <-e.lifetime.Done():
			return ErrClosed
		case <-ctx.Done():
			return txn.AsError(ctx.Err())
		}
	}
}
