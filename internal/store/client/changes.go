package client

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// anyPartition has no leader, so its route starts at the store of the primary link.
const anyPartition = store.MaxPartitions

// FollowChanges emits every batch after afterSequence exactly once, in order, until ctx ends or emit
// fails. It resumes by itself on another store process. A slow emit delays only this stream. It returns
// txn.ErrHistoryTruncated if the next batch is gone or belongs to a restore. emit may retain its argument.
// A node certificate does not allow it.
func (c *Client) FollowChanges(ctx context.Context, afterSequence uint64, emit func(*pb.ChangeBatch) error) error {
	log := c.OpenLog()
	defer log.Close()
	request := &pb.FollowRequest{AfterSequence: afterSequence, PrefersCompression: c.config.IsInOtherRegion}
	var leading [][]byte
	err := followStream(ctx, log, anyPartition, store.TypeChanges, request, func(batch *pb.ChangeBatch) error {
		if int(batch.EventOffset) > len(leading) {
			return txn.ErrMalformed.Withf("batch continues at event %d, expected %d", batch.EventOffset, len(leading))
		}
		// A stream that resumes within a batch sends it again from its first event.
		batch.Events = append(leading[:batch.EventOffset], batch.Events...)
		leading = batch.Events
		if batch.IsPartial {
			return nil
		}
		request.AfterSequence, leading, batch.EventOffset = batch.Sequence, nil, 0
		return emit(batch)
	})
	if errors.Is(err, txn.ErrTruncated) {
		return txn.ErrHistoryTruncated.Withf("batch %d is no longer retained: %v", request.AfterSequence+1, err)
	}
	return err
}
