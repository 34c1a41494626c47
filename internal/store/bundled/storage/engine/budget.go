package engine

import (
	"context"
	"math"
	"time"

	"github.com/seqkv/seqkv/internal/platform/offheap"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Shares of Options.MemoryBytes. The rest is for the directory, Pebble's buffers and fragmentation.
const (
	poolPercent       = 80
	blockCachePercent = 3
	tableIndexPercent = 10
	// minPoolBytes is more than remains in use after everything has been evicted.
	minPoolBytes = 32 * rowcache.PageBytes
)

// Thresholds in percent of the page pool's budget. Above 100, writes wait.
const (
	// warmPercent leaves room for history when rows are loaded that may not be in use.
	warmPercent = 70
	// Eviction runs from evictionStartPercent down to evictionStopPercent.
	evictionStopPercent  = 88
	evictionStartPercent = 90
	// Above earlyExpiryPercent, misses are not cached, and snapshots expire early until their undo
	// pages take at most minHistoryPercent.
	earlyExpiryPercent = 97
	minHistoryPercent  = 10
	// A checkpoint starts when usage exceeds dirtyUsagePercent and dirty rows exceed dirtyPercent.
	dirtyUsagePercent = 75
	dirtyPercent      = 20
)

// GetOffHeapBytes returns the part of Options.MemoryBytes that the Go runtime may not count: the
// page pool and, in a build with cgo, the block cache.
func GetOffHeapBytes(memoryBytes int64) int64 {
	if !offheap.IsSupported {
		return 0
	}
	return memoryBytes * (poolPercent + blockCachePercent) / 100
}

func (e *Engine) isAbove(byteCount, percent int64) bool { return byteCount*100 > e.poolBytes*percent }

func (e *Engine) isUsageAbove(percent int64) bool {
	return e.isAbove(e.cache.GetUsedBytes(), percent)
}

// scheduleMaintenance wakes the background goroutines that have work after the write of latest.
func (e *Engine) scheduleMaintenance(latest *snapshot) {
	dirtyBytes := latest.dirtiedBytes - e.checkpointedBytes.Load()
	if e.isUsageAbove(dirtyUsagePercent) && e.isAbove(dirtyBytes, dirtyPercent) {
		e.requestEarlyCheckpoint()
	} else if !e.isCheckpointScheduled.Load() {
		wakeup.Notify(e.checkpointSignal)
	}
	if e.isUsageAbove(evictionStartPercent) {
		wakeup.Notify(e.evictionSignal)
	}
	e.dirtyBytes.Store(dirtyBytes)
	dirtyGauge.Set(float64(dirtyBytes))
	memoryGauge.Set(float64(e.cache.GetUsedBytes()))
	e.updatePeakUsage()
}

func (e *Engine) requestEarlyCheckpoint() {
	e.isCheckpointDue.Store(true)
	wakeup.Notify(e.checkpointSignal)
}

// waitForMemory returns once the page pool is within its budget.
func (e *Engine) waitForMemory(ctx context.Context) error {
	if !e.isUsageAbove(100) {
		return nil
	}
	start := time.Now()
	defer func() { stallHistogram.Observe(time.Since(start).Seconds()) }()
	for e.isUsageAbove(100) {
		wakeup.Notify(e.evictionSignal)
		select {
		case <-time.After(timing.PollInterval):
		case <-e.lifetime.Done():
			return ErrClosed
		case <-ctx.Done():
			return txn.AsError(ctx.Err())
		}
	}
	return nil
}

// runEviction keeps the page pool within its budget, and drops what a new base makes useless.
func (e *Engine) runEviction() {
	rows, outcomes, deadlines := e.rows.NewSweeper(), e.outcomes.NewSweeper(), e.deadlines.NewSweeper()
	// Until the base advances beyond exhaustedBase, eviction would find next to nothing.
	var exhaustedBase *baseSnapshot
	purgedBase := e.base.Load()
	for {
		// Writes expire snapshots too, but the last checkpoint must become the base without them.
		var expiry <-chan time.Time
		if delay, isPending := e.history.getBaseAdvanceDelay(); isPending {
			expiry = time.After(delay)
		}
		select {
		case <-expiry:
		case <-e.evictionSignal:
		case <-e.lifetime.Done():
			return
		}
		e.expireSnapshots(time.Now(), math.MaxInt)
		base := e.base.Load()
		e.evictImports(base)
		if base != purgedBase {
			outcomes.Purge(e.lifetime, rowcache.EvictAll, 0)
			deadlines.Purge(e.lifetime, rowcache.EvictAll, 0)
			if !e.isUsageAbove(evictionStartPercent) {
				rows.Purge(e.lifetime, rowcache.EvictTombstones, purgedBase.stamp+1)
			}
			purgedBase = base
		}
		switch {
		case !e.isUsageAbove(evictionStartPercent):
		case base != exhaustedBase:
			if !e.evictRows(rows) {
				exhaustedBase = base
				e.requestCheckpointAfter(base)
			}
		case !e.requestCheckpointAfter(base):
			// Nothing is dirty, so the usage comes from rows that were loaded since the last attempt.
			e.evictRows(rows)
		}
	}
}

// requestCheckpointAfter makes sure that a checkpoint will follow base, unless base is current.
func (e *Engine) requestCheckpointAfter(base *baseSnapshot) bool {
	h := &e.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isDirty := h.getLatest().stamp > base.stamp
	if isDirty && h.checkpointStamp <= base.stamp {
		e.requestEarlyCheckpoint()
	}
	return isDirty
}

// evictRows reports whether it brought usage down to evictionStopPercent. After one pass over the
// table has freed little, the next one ignores the reference bits, and after that it gives up.
func (e *Engine) evictRows(rows *rowcache.Sweeper) bool {
	for _, policy := range []rowcache.EvictionPolicy{rowcache.EvictUnaccessed, rowcache.EvictAll} {
		for isEffective := true; isEffective; {
			freedPages := 0
			for pass := rows.StartPass(); !pass.IsComplete(); {
				if !e.isUsageAbove(evictionStopPercent) || e.lifetime.Err() != nil {
					return true
				}
				freedPages += rows.SweepSegment(policy, 0)
				e.expireSnapshots(time.Now(), math.MaxInt)
			}
			isEffective = e.isAbove(int64(freedPages)*rowcache.PageBytes, 1)
		}
	}
	return !e.isUsageAbove(evictionStopPercent)
}
