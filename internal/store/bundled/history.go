package bundled

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

var errNewHistory = txn.ErrUnavailable.Withf("a forced recovery has started a new history")

// FollowChanges implements store.History.
func (b *Backend) FollowChanges(ctx context.Context, afterSequence uint64, emit func(*store.Changes) error) error {
	defer b.retention.BeginFeed()()
	return b.runWithinHistory(ctx, func(ctx context.Context) error { return b.feed.FollowChanges(ctx, afterSequence, emit) })
}

// FollowStripe implements store.StripedHistory. It begins no retention, because the log is kept for a standby by its position.
func (b *Backend) FollowStripe(ctx context.Context, afterSequence uint64, stripe store.Stripe, emit func(*store.Changes) error) error {
	return b.runWithinHistory(ctx, func(ctx context.Context) error { return b.feed.FollowStripe(ctx, afterSequence, stripe, emit) })
}

// runWithinHistory cancels follow at a forced recovery, after which its next batch may be far in the future.
func (b *Backend) runWithinHistory(ctx context.Context, follow func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	recovery := b.cluster.GetState().GetRecovery()
	go func() {
		for wakeup.SleepUntilTick(ctx, timing.MaintenanceInterval) {
			if !b.cluster.GetState().GetRecovery().EqualVT(recovery) {
				cancel(errNewHistory)
			}
		}
	}()
	err := follow(ctx)
	if errors.Is(context.Cause(ctx), errNewHistory) {
		return errNewHistory
	}
	return err
}

// FindSequence implements store.History.
func (b *Backend) FindSequence(ctx context.Context, version uint64) (uint64, error) {
	head, err := barrier.FetchHead(ctx, b.barrier)
	if err != nil {
		return 0, err
	}
	return b.feed.FindSequence(ctx, head, version)
}
