package client

import (
	"context"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/txn"
)

// CreateSnapshot calls KVService.CreateSnapshot. A snapshot whose response is lost expires by itself.
func (c *Client) CreateSnapshot(ctx context.Context) (txn.SnapshotID, error) {
	request := &seqkvv1.CreateSnapshotRequest{}
	message, err := call[seqkvv1.CreateSnapshotResponse](ctx, c, frontend.MethodCreateSnapshot, request)
	if err != nil {
		return txn.SnapshotID{}, err
	}
	return txn.ParseSnapshotID(message.SnapshotId)
}

// ReleaseSnapshot calls KVService.ReleaseSnapshot.
func (c *Client) ReleaseSnapshot(ctx context.Context, id txn.SnapshotID) error {
	request := &seqkvv1.ReleaseSnapshotRequest{SnapshotId: id.String()}
	_, err := call[seqkvv1.ReleaseSnapshotResponse](ctx, c, frontend.MethodReleaseSnapshot, request)
	return err
}
