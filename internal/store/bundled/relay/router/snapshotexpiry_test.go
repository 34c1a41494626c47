package router

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

type expiredShards struct{ LocalShards }

func (expiredShards) ReadImmediately(context.Context, []*pb.ReadRequest) []*pb.ReadResult {
	return []*pb.ReadResult{store.NewFailedResult(txn.ErrSnapshotExpired)}
}

// Only process "a" is reachable, and it lacks the snapshot.
func TestExpiryIsFinalOnlyIfNoOtherStoreCanHaveTheSnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		members, lost []string
		snapshotID    uint64
		expected      *txn.Error
	}{
		"unreachable holder":        {members: []string{"a", "b"}, lost: []string{"c"}, snapshotID: 1, expected: txn.ErrUnavailable},
		"unreachable former holder": {members: []string{"a"}, lost: []string{"c"}, snapshotID: 1, expected: txn.ErrUnavailable},
		"cut off from all holders": {
			members: []string{"b", "c"}, lost: []string{"b", "c"}, snapshotID: 1, expected: txn.ErrUnavailable,
		},
		"lost holder": {
			members: []string{"a", "b"}, lost: []string{"b", "c"}, snapshotID: 1, expected: txn.ErrSnapshotExpired,
		},
		"version on a minority":   {members: []string{"a", "b", "c"}, expected: txn.ErrUnavailable},
		"version on every holder": {members: []string{"a"}, expected: txn.ErrSnapshotExpired},
	} {
		t.Run(name, func(t *testing.T) {
			view := &membership.View{
				Topology: &clusterpb.Topology{
					Processes: []*clusterpb.Process{{Name: "a"}, {Name: "b"}, {Name: "c"}},
					Shards:    []*clusterpb.Shard{{Placement: &clusterpb.Placement{Members: test.members}}},
				},
				Reports: map[string]*clusterpb.Report{"a": {}}, Lost: test.lost,
			}
			table := &routingTable{View: view, copies: [][]*membership.Peer{{nil}}}
			part := &readPart{request: &pb.ReadRequest{SnapshotId: test.snapshotID}}
			(&Router{config: Config{Shards: expiredShards{}}}).executeParts(t.Context(), table, []*readPart{part})
			require.ErrorIs(t, wire.DecodeError(part.result.Error), test.expected)
		})
	}
}
