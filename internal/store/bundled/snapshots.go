package bundled

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
)

// ManageSnapshot implements store.Backend.
func (b *Backend) ManageSnapshot(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResult, error) {
	return b.router.ManageSnapshot(ctx, request)
}

// ReadPages implements store.Backend.
func (b *Backend) ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error {
	return b.router.ReadPages(ctx, request, emit)
}
