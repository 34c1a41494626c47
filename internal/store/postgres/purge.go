package postgres

import (
	"context"
	_ "embed"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

//go:embed remove_log_samples.sql
var removeLogSamplesStatement string

// purge waits until neither a query nor this gateway's memory returns the rows of an erasure. The flusher and the log
// cleaner do the work. PostgreSQL's dead row versions and its WAL are beyond their reach.
type purge struct {
	gateway  *Gateway
	sequence uint64
	// lastPosition is a record of the log that follows the erasure, or zero.
	lastPosition     int64
	releasedSequence uint64
	isComplete       bool
}

// NewPurge implements store.Backend.
func (g *Gateway) NewPurge(erasure store.Erasure) store.Purge {
	return &purge{gateway: g, sequence: erasure.Sequence}
}

func (p *purge) Advance(ctx context.Context, releasedSequence uint64) error {
	g := p.gateway
	if p.isComplete {
		return nil
	} else if _, err := g.waitForBarrier(ctx); err != nil {
		return err
	}
	if p.lastPosition == 0 {
		p.lastPosition = g.head.Load().position
	}
	tables := g.newLogCursor()
	defer tables.close()
	if releasedSequence > p.releasedSequence {
		if err := tables.seek(ctx, releasedSequence); err != nil {
			return err
		}
		// The record at that position stays, because a later seek needs its state.
		g.releasedPosition.Store(max(tables.replica.position-1, 0))
		p.releasedSequence = releasedSequence
	}
	if records, err := tables.readRecords(ctx, 0, 0); err != nil {
		return err
	} else if len(records) == 0 || records[0].position <= p.lastPosition {
		return store.ErrLogRetained
	}
	if g.replica.Load().overlay.latest.Load().floor.Sequence < p.sequence {
		return txn.ErrUnavailable.Withf("snapshots from before the erasure have not expired yet")
	} else if g.backupCount.Load() > 0 {
		return store.ErrOldBackup
	}
	// The planner's statistics have samples of keys and values.
	err := g.useMaintenanceSession(ctx, func(s *session) error {
		return s.runConfirmed(ctx, flushTimeout, func(batch *pgx.Batch) {
			batch.Queue(`ANALYZE rows`)
			batch.Queue(`SELECT set_config('lock_timeout', $1, true)`, upgradeLockTimeout.String())
			batch.Queue(removeLogSamplesStatement)
		})
	})
	p.isComplete = err == nil
	return err
}
