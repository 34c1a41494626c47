package shard

import (
	"context"
	"log/slog"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Purge removes the rows of an erasure from the long snapshots and the files of storage.
type Purge struct {
	manager *Manager
	erasure store.Erasure
	// purged is known to have none of the rows. It may be nil.
	purged *Store
}

// NewPurge returns the purge of erasure.
func (m *Manager) NewPurge(erasure store.Erasure) *Purge { return &Purge{manager: m, erasure: erasure} }

// Advance returns nil if storage has none of the rows. It also makes the batches through releasedSequence durable, so
// that the logs can be truncated.
func (p *Purge) Advance(ctx context.Context, releasedSequence uint64) error {
	d := p.manager.data.Load()
	if d == nil {
		return txn.ErrUnavailable.Withf("storage is not open")
	} else if applied := d.applied.GetValue(); applied < max(p.erasure.Sequence, releasedSequence) {
		return txn.ErrUnavailable.Withf("storage is behind, at batch %d", applied)
	}
	if d.engine.GetDurable().Sequence < releasedSequence {
		if _, err := d.engine.Checkpoint(ctx); err != nil {
			return err
		}
	}
	if p.purged == d {
		return nil
	}
	d.pins.releaseResumablePins(p.erasure.Sequence)
	// The snapshots in memory come first, because a pin can be created from any of them.
	if err := d.engine.CheckHistoryAfter(p.erasure.Sequence); err != nil {
		return err
	}
	for _, old := range d.pins.listPins() {
		old.releaseIfErased(ctx, p.erasure)
	}
	if err := d.engine.PurgeFiles(ctx, p.erasure); err != nil {
		return err
	}
	p.purged = d
	return nil
}

// releaseIfErased releases p unless it is known to have none of the rows of erasure.
func (p *pin) releaseIfErased(ctx context.Context, erasure store.Erasure) {
	p.mutex.RLock()
	hasRows := false
	if p.export != nil && p.export.Position.Version < erasure.Version {
		for _, keyRange := range erasure.Ranges {
			// Reads omit the staged rows of a bulk load.
			if load := p.export.Position.Bulk.GetLoad(); load.GetPhase() == pb.BulkLoad_PHASE_STAGING {
				hasRows = hasRows || store.GetBulkRange(load).Overlaps(keyRange)
			}
			result := p.export.Read(ctx, &pb.ReadRequest{
				Version: &p.export.Position.Version, Scan: &pb.ScanRange{Start: keyRange.Start, End: keyRange.End, Limit: 1},
			})
			hasRows = hasRows || result.Error != nil || len(result.Rows) > 0
		}
	}
	p.mutex.RUnlock()
	if hasRows {
		slog.Warn("dropping a long snapshot", "cause", "it has erased rows")
		p.release()
	}
}
