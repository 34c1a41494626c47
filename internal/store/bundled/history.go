package bundled

import (
	"context"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/barrier"
)

// FollowChanges implements store.History.
func (b *Backend) FollowChanges(ctx context.Context, afterSequence uint64, emit func(*store.Changes) error) error {
	defer b.retention.BeginFeed()()
	return b.feed.FollowChanges(ctx, afterSequence, emit)
}

// FindSequence implements store.History.
func (b *Backend) FindSequence(ctx context.Context, version uint64) (uint64, error) {
	head, err := barrier.FetchHead(ctx, b.barrier)
	if err != nil {
		return 0, err
	}
	return b.feed.FindSequence(ctx, head, version)
}
