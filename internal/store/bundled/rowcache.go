package bundled

import (
	"context"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
)

// ListServedRanges returns the keys of the complete copies of this process.
func (b *Backend) ListServedRanges() txn.RangeSet {
	if data := b.shards.GetStore(); data != nil {
		return data.GetExtents().GetRanges()
	}
	return nil
}

// RefreshCachePage is that of the storage engine.
func (b *Backend) RefreshCachePage(ctx context.Context, page []byte) error {
	if data := b.shards.GetStore(); data != nil {
		return data.GetEngine().RefreshCachePage(ctx, page)
	}
	return engine.ErrClosed
}
