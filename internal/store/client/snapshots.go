package client

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// ManageSnapshot sends request on the primary link, and again after failures, for at most timing.CallTimeout.
// A snapshot whose reply is lost expires by itself.
func (c *Client) ManageSnapshot(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResult, error) {
	request.AcceptsLag = c.config.AcceptsLag
	callContext, cancel := context.WithTimeout(ctx, timing.CallTimeout)
	defer cancel()
	for {
		result := &pb.SnapshotResult{}
		err := c.primary.Load().Call(callContext, store.TypeSnapshot, request, result)
		if err == nil {
			return result, nil
		}
		if !isRetryable(err) {
			return nil, err
		}
		c.requestCheck()
		// The delay is long because each attempt can force a checkpoint on every store.
		if !wakeup.Sleep(callContext, timing.MaxRetryDelay) {
			return nil, c.NewTimeoutError(ctx, err)
		}
	}
}
