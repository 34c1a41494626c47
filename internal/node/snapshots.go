package node

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// CreateSnapshot pins a fresh long snapshot.
func (n *Node) CreateSnapshot(ctx context.Context) (txn.SnapshotID, error) {
	result, err := n.store.ManageSnapshot(ctx, &pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_CREATE})
	return txn.SnapshotID{Version: result.GetVersion(), Nonce: result.GetId()}, err
}

// ReleaseSnapshot ends a long snapshot.
func (n *Node) ReleaseSnapshot(ctx context.Context, id txn.SnapshotID) error {
	_, err := n.store.ManageSnapshot(ctx, &pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_RELEASE, Id: id.Nonce})
	return err
}

// selectSnapshot directs request to the long snapshot with snapshotID, unless that is empty.
func selectSnapshot(request *pb.ReadRequest, snapshotID string) error {
	if snapshotID == "" {
		return nil
	}
	id, err := txn.ParseSnapshotID(snapshotID)
	if err != nil {
		return err
	}
	if request.Version != nil && *request.Version != id.Version {
		return txn.ErrInvalidArgument.Withf("read_version is %d, but snapshot_id has version %d",
			*request.Version, id.Version)
	}
	request.Version, request.SnapshotId = &id.Version, id.Nonce
	return nil
}
