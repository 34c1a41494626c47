package kvservice

import (
	"context"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
)

func serveCreateSnapshot(ctx context.Context, call *Call, _ *seqkvv1.CreateSnapshotRequest) (convert.Message, error) {
	id, err := call.session.CreateSnapshot(ctx)
	return &seqkvv1.CreateSnapshotResponse{SnapshotId: id.String(), ReadVersion: id.Version}, err
}

func serveReleaseSnapshot(
	ctx context.Context, call *Call, request *seqkvv1.ReleaseSnapshotRequest,
) (convert.Message, error) {
	id, err := txn.ParseSnapshotID(request.SnapshotId)
	if err != nil {
		return nil, call.method.CountError(err)
	}
	return &seqkvv1.ReleaseSnapshotResponse{}, call.session.ReleaseSnapshot(ctx, id)
}

// checkSnapshotID refuses an id that is present but empty, which would read the current state.
func (c *Call) checkSnapshotID(id *string) error {
	if id != nil && *id == "" {
		return c.method.CountError(txn.ErrInvalidArgument.Withf("snapshot_id is empty, expected that of CreateSnapshot"))
	}
	return nil
}
