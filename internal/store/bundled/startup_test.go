package bundled

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

// A restarted process takes requests before it has built its first view. An empty one stays in that state.
func TestRequestsWithoutTopologyFail(t *testing.T) {
	t.Parallel()
	backend := startEmptyCluster(t, clusterShape{processCount: 1}).processes[0].Backend
	drain := func(partition uint32) func(context.Context) error {
		return func(ctx context.Context) error {
			return backend.Drain(ctx, &pb.DrainRequest{Partition: partition}, func(*pb.Chunk) error { return nil })
		}
	}
	ignoreDump := func(*pb.Dump) error { return nil }
	for name, request := range map[string]func(context.Context) error{
		"drain of the commit log": drain(0), "drain of a queue partition": drain(1),
		"follow": func(ctx context.Context) error {
			return backend.Follow(ctx, &pb.FollowRequest{}, func(*pb.Batch) error { return nil })
		},
		"changes": func(ctx context.Context) error {
			return backend.FollowChanges(ctx, 0, func(*store.Changes) error { return nil })
		},
		"find sequence": func(ctx context.Context) error { _, err := backend.FindSequence(ctx, 1); return err },
		"update":        func(ctx context.Context) error { _, err := backend.Update(ctx, &pb.Update{}); return err },
		"read": func(ctx context.Context) error {
			return wire.DecodeError(backend.Read(ctx, []*pb.ReadRequest{{}})[0].Error)
		},
		"backup": func(ctx context.Context) error { return backend.Backup(ctx, ignoreDump) },
		"pages":  func(ctx context.Context) error { return backend.ReadPages(ctx, &pb.PageRequest{}, ignoreDump) },
		"snapshot": func(ctx context.Context) error {
			_, err := backend.ManageSnapshot(ctx, &pb.SnapshotRequest{Kind: pb.SnapshotRequest_KIND_CREATE})
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		require.Error(t, request(ctx), name)
		cancel()
	}
}
