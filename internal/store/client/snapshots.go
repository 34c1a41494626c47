package client

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// snapshotRetryDelay is long because each attempt can force a checkpoint on every store.
const snapshotRetryDelay = 250 * time.Millisecond

// ManageSnapshot sends request on the primary link, and again after failures, for at most CallTimeout.
// A snapshot whose reply is lost expires by itself.
func (c *Client) ManageSnapshot(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResult, error) {
	if version := c.GetView().GetState().GetClusterVersion(); version < wire.ClusterVersion4 {
		return nil, txn.ErrIncompatible.Withf("long snapshots need cluster version %d, and the cluster has version %d",
			wire.ClusterVersion4, version)
	}
	callContext, cancel := context.WithTimeout(ctx, CallTimeout)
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
		if !wakeup.Sleep(callContext, snapshotRetryDelay) {
			return nil, c.NewTimeoutError(ctx, err)
		}
	}
}
