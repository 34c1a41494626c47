package client

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// anyPartition is the route of change feeds. It starts at the store of the primary link, but the leader of the log, which
// every commit waits for, comes last.
const anyPartition = store.MaxPartitions

// FollowChanges emits every batch after afterSequence exactly once, in order, until ctx ends or emit
// fails. It resumes by itself on another store process. A slow emit delays only this stream. It returns
// txn.ErrHistoryTruncated if the next batch is gone or belongs to a restore. emit may retain its argument.
// A node certificate does not allow it.
func (c *Client) FollowChanges(ctx context.Context, afterSequence uint64, emit func(*pb.ChangeBatch) error) error {
	request := &pb.FollowRequest{AfterSequence: afterSequence}
	return c.followChangeStream(ctx, route{partition: anyPartition}, store.TypeChanges, request, &request.AfterSequence, emit)
}

// followChangeStream joins the messages of each batch. afterSequence points into request.
func (c *Client) followChangeStream(
	ctx context.Context, r route, frameType wire.Type, request wire.Message, afterSequence *uint64, emit func(*pb.ChangeBatch) error,
) error {
	log := c.OpenLog()
	defer log.Close()
	var leading [][]byte
	err := followStream(ctx, log, r, frameType, request, func(batch *pb.ChangeBatch) error {
		if int(batch.EventOffset) > len(leading) {
			return txn.ErrMalformed.Withf("batch continues at event %d, expected %d", batch.EventOffset, len(leading))
		}
		// A stream that resumes within a batch sends it again from its first event.
		batch.Events = append(leading[:batch.EventOffset], batch.Events...)
		leading = batch.Events
		if batch.IsPartial {
			return nil
		}
		*afterSequence, leading, batch.EventOffset = batch.Sequence, nil, 0
		return emit(batch)
	})
	if errors.Is(err, txn.ErrTruncated) {
		return txn.ErrHistoryTruncated.Withf("batch %d is no longer retained: %v", *afterSequence+1, err)
	}
	return err
}
