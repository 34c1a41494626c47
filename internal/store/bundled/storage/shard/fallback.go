package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
)

// A standby that copies its primary again stays promotable. Before the batch that begins the copy, each store closes its
// engine and links the files into a fallback directory. At the batch of a promotion it closes the engine again, and continues
// with that directory, like a store that was down meanwhile and has missed no write. A store without one imports its shards.
// See journal/standby.md.

// fallback is the state of that directory. It outlives each Store.
type fallback struct {
	// sequence is its batch, or zero if there is none.
	sequence atomic.Uint64
	// step is the batch that waits for the engine to close, and bulkLoad the last step of a load through it. They belong to
	// the goroutine of Manager.Run.
	step     *pb.Batch
	bulkLoad *pb.BulkLoad
	// releaseSequence, unless zero, is a batch from which on it is useless. Manager.quarantineMutex guards it.
	releaseSequence uint64
}

// isStep reports whether batch saves or adopts the fallback, and that is still to do.
func (f *fallback) isStep(batch *pb.Batch) bool {
	return batch.Replicated.GetFallbackSequence() != 0 || (batch.Replicated.GetBeginsNewCopy() && f.sequence.Load() != batch.Sequence-1)
}

// requestFallbackStep returns the error that ends d before batch, its next one.
func (d *Store) requestFallbackStep(batch *pb.Batch) error {
	f := d.config.fallback
	if batch.Replicated.BeginsNewCopy {
		if err := d.makeCheckpoint(); err != nil {
			return err
		}
		d.engine.SaveCacheList()
	} else if f.sequence.Load() != batch.Replicated.FallbackSequence {
		return txn.ErrTruncated.Withf("a promotion has returned to batch %d, of which storage has no copy", batch.Replicated.FallbackSequence)
	}
	f.step, f.bulkLoad = batch.CloneVT(), cmp.Or(batch.BulkLoad, d.engine.GetApplied().Bulk.GetLoad()).CloneVT()
	return errFallbackStep
}

var errFallbackStep = errors.New("storage is opened again for its fallback")

// runFallbackStep precedes each opening of the engine.
func (m *Manager) runFallbackStep(ctx context.Context) error {
	return m.setAside(func() (err error) {
		f, directory := m.config.fallback, m.config.Directory
		if batch := f.step; batch != nil && batch.Replicated.BeginsNewCopy {
			err = directory.SaveFallback(batch.Sequence - 1)
		} else if batch != nil {
			err = m.adoptFallback(ctx, batch)
		}
		if err != nil {
			return err
		}
		sequence, err := directory.RecoverFallback()
		f.step, f.releaseSequence = nil, 0
		f.sequence.Store(sequence)
		return err
	})
}

// adoptFallback sets a damaged fallback aside, so that the next Store finds none.
func (m *Manager) adoptFallback(ctx context.Context, promotion *pb.Batch) error {
	sequence, directory := promotion.Replicated.FallbackSequence, m.config.Directory
	err := m.advanceFallback(ctx, promotion)
	if err == nil {
		slog.Info("storage returns to its fallback", "sequence", sequence)
		return directory.AdoptFallback(sequence)
	} else if !errors.Is(err, engine.ErrCorrupt) {
		return err
	}
	slog.Warn("setting the fallback of storage aside", "cause", err)
	return directory.QuarantineFallback(sequence)
}

// advanceFallback moves the position of the fallback past promotion, which has no writes.
func (m *Manager) advanceFallback(ctx context.Context, promotion *pb.Batch) (err error) {
	sequence, options := promotion.Replicated.FallbackSequence, m.getEngineOptions()
	options.Dir = m.config.Directory.GetFallbackPath(sequence)
	saved, err := engine.OpenContext(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, saved.Close()) }()
	position := saved.GetApplied()
	if position.Sequence != sequence && position.Sequence != promotion.Sequence {
		return engine.ErrCorrupt.Withf("the fallback is at batch %d, expected %d", position.Sequence, sequence)
	}
	// A partial copy starts again.
	served, loss, _, err := decodeMetadata(position.Metadata)
	if err != nil {
		return err
	}
	next := engine.Position{
		Sequence: promotion.Sequence, Version: promotion.LastVersion, Horizon: promotion.Horizon,
		RestoreTime: promotion.Restore.RestoreTime, Metadata: encodeMetadata(served, loss, nil),
	}
	if load := m.config.fallback.bulkLoad; load != nil {
		next.Bulk = &engine.BulkState{Load: load, Missing: position.Bulk.GetMissing()}
	}
	if err := saved.SetPosition(next); err != nil {
		return err
	}
	_, err = saved.Checkpoint(ctx)
	return err
}

// crossesFallback reports whether a page of sourceSequence must not go to a peer at peerSequence, because that would save
// it in its fallback.
func (d *Store) crossesFallback(peerSequence, sourceSequence uint64) bool {
	sequence := max(d.config.fallback.sequence.Load(), d.config.Cluster.GetState().GetReplication().GetFallback().GetSequence())
	return sequence != 0 && peerSequence <= sequence && sourceSequence > sequence
}

// releaseFallback deletes the fallback once no later batch can adopt it. It requires m.quarantineMutex.
func (m *Manager) releaseFallback() {
	f, d, state := m.config.fallback, m.data.Load(), m.config.Cluster.GetState()
	sequence := f.sequence.Load()
	if sequence == 0 || d == nil {
		return
	} else if f.releaseSequence == 0 && state.GetSequence() > sequence && state.Replication.GetFallback().GetSequence() != sequence {
		f.releaseSequence = state.Sequence
	}
	if f.releaseSequence == 0 || d.applied.GetValue() < f.releaseSequence {
		return
	} else if err := m.config.Directory.RemoveFallbacks(); err != nil {
		slog.Warn("cannot delete the fallback of storage", "error", err)
		return
	}
	f.sequence.Store(0)
}
