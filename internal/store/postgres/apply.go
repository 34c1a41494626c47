package postgres

import (
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// maxApplyBatches limits the batches that share one acquisition of the overlay's lock. Each
// acquisition waits for the reads that the previous one woke, so a backlog is applied in groups.
const maxApplyBatches = 8

// applier expands the confirmed batches into the overlay. Its fields are reused memory.
type applier struct {
	changes [maxApplyBatches]store.Changes
	queued  []queueEntry
	entries []txn.Entry
}

func (g *Gateway) runApplier() {
	a := &applier{}
	for g.ctx.Err() == nil {
		added := g.batchesAdded.getChannel()
		r := g.replica.Load()
		sequence := r.overlay.getApplied().Sequence
		changes, err := a.expandAfter(r, sequence)
		if err == nil && len(changes) > 0 {
			err = r.overlay.apply(changes, g.config.timing.segmentDuration)
			g.batchApplied.broadcast()
		}
		if err != nil {
			g.stop(txn.ErrMalformed.Withf("apply the batches after %d: %w", sequence, err))
		}
		if r.overlay.getApplied().Sequence >= g.head.Load().state.Sequence && !r.isCurrent.Swap(true) {
			wakeup.Notify(g.heartbeatRequested)
		}
		if len(changes) == 0 {
			_ = g.waitFor(g.ctx, added)
		}
	}
}

// expandAfter returns the changes of the next batches of r. They are valid until the next call.
func (a *applier) expandAfter(r *replica, sequence uint64) ([]store.Changes, error) {
	for index := range a.changes {
		batch, err := r.getBatch(sequence + 1 + uint64(index))
		if batch == nil {
			return a.changes[:index], err
		}
		a.queued, a.entries = a.queued[:0], a.entries[:0]
		if len(batch.Spans) > 0 {
			if a.queued, err = r.appendEntries(a.queued, batch.Spans[0].Start, int(batch.Spans[0].Count)); err != nil {
				return nil, err
			}
		}
		for _, item := range a.queued {
			a.entries = append(a.entries, item.entry)
		}
		if err := a.changes[index].Expand(batch, a.entries); err != nil {
			return nil, err
		}
	}
	return a.changes[:], nil
}

// runKeyOrderer does the work that the next scan would otherwise have to do.
func (g *Gateway) runKeyOrderer() {
	for g.ctx.Err() == nil {
		applied := g.batchApplied.getChannel()
		g.replica.Load().overlay.orderKeys()
		_ = g.waitFor(g.ctx, applied)
	}
}
