package shard

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// A pin keeps every row that is replaced or deleted after it. It ends before that makes the store refuse commits. A
// full disk alone does not end the pin of a copy, so that it can be backed up.

// minPinCostBytes is the least disk space for which a pin ends.
const minPinCostBytes = 16 << 20

// findSpaceCause returns why p must end to leave the disk to commits, or "". version is that of the last applied batch.
// It requires the mutex of the pinSet that has p, if any.
func (p *pin) findSpaceCause(spare datadir.SpareSpace, version uint64) string {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.export == nil {
		return ""
	}
	// A pin keeps nothing until the first commit after it.
	if p.maxSpareBytes = max(p.maxSpareBytes, spare.ByteCount); version == p.export.Position.Version {
		p.maxSpareBytes = spare.ByteCount
	}
	switch {
	case spare.ByteCount < spare.HeadroomBytes && p.maxSpareBytes-spare.ByteCount > max(p.maxSpareBytes/2, minPinCostBytes):
		return "the disk is almost full, and commits have used half of its space above the reserve"
	case spare.ByteCount < 0 && p.export.EstimateDeletedBytes() > minPinCostBytes:
		return "the disk is full, and it keeps the space of deleted rows"
	default:
		return ""
	}
}

// releaseCostlyPins releases the pins whose disk space is needed for commits.
func (s *pinSet) releaseCostlyPins(spare datadir.SpareSpace, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.byID {
		if cause := p.findSpaceCause(spare, version); cause != "" {
			slog.Warn("dropping a long snapshot", "cause", cause, "age", time.Since(p.creationTime))
			p.release()
		}
	}
}

// watchExportSpace calls abort once export, which is streamed without a pin, must end as a pin would. stop must precede
// the end of export.
func (d *Store) watchExportSpace(export *engine.Export, abort func()) (stop func()) {
	ctx, cancel := context.WithCancel(d.ctx)
	p := &pin{export: export, maxSpareBytes: d.config.Directory.GetSpareSpace().ByteCount}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wakeup.SleepUntilTick(ctx, timing.MaintenanceInterval) {
			if cause := p.findSpaceCause(d.config.Directory.GetSpareSpace(), d.engine.GetApplied().Version); cause != "" {
				slog.Warn("ending the stream of a backup", "cause", cause)
				abort()
				return
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}
