package router

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

type damagedShards struct{ LocalShards }

func (damagedShards) ReadParts(context.Context, []*pb.ReadRequest) []*pb.ReadResult {
	return []*pb.ReadResult{store.NewFailedResult(engine.ErrCorrupt)}
}

func TestDamageIsFinalOnlyIfEveryCopyReportsIt(t *testing.T) {
	for expected, members := range map[*txn.Error][]string{
		engine.ErrCorrupt: {"local"}, txn.ErrUnavailable: {"local", "unreachable"},
	} {
		layout := &clusterpb.Topology{Shards: []*clusterpb.Shard{{Placement: &clusterpb.Placement{Members: members}}}}
		table := &routingTable{
			View: &membership.View{Topology: layout}, copies: [][]*membership.Peer{{nil}},
		}
		part := &readPart{request: &pb.ReadRequest{}}
		(&Router{config: Config{Shards: damagedShards{}}}).executeParts(t.Context(), table, []*readPart{part})
		require.ErrorIs(t, wire.DecodeError(part.result.Error), expected, "members %q", members)
	}
}

func TestHedgesOfBusyCopiesAreAShareOfAllParts(t *testing.T) {
	var budget hedgeBudget
	const partCount = 1_000_000
	hedgeCount := 0
	for range partCount {
		budget.addParts(1)
		if budget.takeHedges(1) {
			hedgeCount++
		}
	}
	require.InDelta(t, maxSavedHedges+partCount/partsPerHedge, hedgeCount, 1)
}
