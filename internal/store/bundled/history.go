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
	// After a forced recovery, the next batch of the caller may be far in the future of the new history.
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
	err := b.feed.FollowChanges(ctx, afterSequence, emit)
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
