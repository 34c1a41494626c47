package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxUpdateAttempts limits the retries of an update that other updates keep preceding.
const maxUpdateAttempts = 32

// Update implements store.Log. It has its own connection, so it never waits behind a round.
func (g *Gateway) Update(ctx context.Context, update *pb.Update) (*pb.State, error) {
	switch update.Kind {
	case pb.Update_KIND_BULK_LOAD:
		return nil, txn.ErrIncompatible.Withf("a bulk load requires the bundled store, but this cluster is on PostgreSQL")
	case pb.Update_KIND_REPLICATION:
		return nil, txn.ErrIncompatible.Withf("a standby cluster requires the bundled store, but this cluster is on PostgreSQL")
	}
	ctx, cancel := g.database.limitContext(ctx, roundTimeout)
	defer cancel()
	var s *session
	select {
	case s = <-g.leaseSession:
		defer func() { g.leaseSession <- s }()
	case <-ctx.Done():
		return nil, wrapUnavailable(ctx.Err())
	}
	if g.ctx.Err() != nil {
		return nil, g.getStopError()
	}
	if err := s.followPrimary(ctx); err != nil {
		return nil, wrapUnavailable(err)
	}
	// The first attempt starts from a head that may be stale, so it cannot refuse.
	head := g.head.Load()
	for attempt := range maxUpdateAttempts {
		state := head.state.CloneVT()
		refusal := store.ApplyUpdate(state, update)
		if refusal != nil && attempt > 0 {
			return state, refusal
		}
		batch := &pgx.Batch{}
		var applied *pb.State
		if refusal == nil {
			g.queueUpdate(batch, state, update.Kind == pb.Update_KIND_BEGIN_RESTORE, &applied)
		}
		batch.Queue(`BEGIN`)
		queueHeadQuery(batch, &head)
		if err := s.sendConfirmed(ctx, batch); err != nil {
			return nil, wrapUnavailable(err)
		}
		g.noteConfirmed(s, head)
		if applied != nil {
			return applied, nil
		}
	}
	return nil, txn.ErrUnavailable.Withf("other updates preceded this one in %d attempts", maxUpdateAttempts)
}

// queueUpdate appends the lease of state if state directly follows the last update. It then stores
// that lease, with the progress of the batches before it, in applied.
func (g *Gateway) queueUpdate(batch *pgx.Batch, state *pb.State, beginsRestore bool, applied **pb.State) {
	var restoreSequence *uint64
	if beginsRestore {
		restoreSequence = &state.Sequence
	}
	lease := encodeLease(state)
	batch.Queue(`CALL append_update($1, $2, $3, $4, $5, NULL, NULL, NULL)`, g.Now(), state.UpdateCount-1, state.Epoch,
		lease, restoreSequence).
		QueryRow(func(row pgx.Row) error {
			var sequence *uint64
			var restoring *bool
			var progress []byte
			if err := row.Scan(&sequence, &restoring, &progress); err != nil || sequence == nil {
				return err
			}
			*applied = &pb.State{
				Epoch: state.Epoch, UpdateCount: state.UpdateCount, Sequence: *sequence, Restoring: *restoring,
			}
			return mergeState(*applied, lease, progress)
		})
}
