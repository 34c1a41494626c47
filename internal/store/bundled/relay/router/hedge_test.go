package router

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

type damagedShards struct{ LocalShards }

func (damagedShards) ReadImmediately(context.Context, []*pb.ReadRequest) []*pb.ReadResult { return nil }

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

func TestSharedReadDoesNotWaitForShardWhoseCopiesAreBehind(t *testing.T) {
	for _, test := range []struct {
		lag          time.Duration
		isMemoryOnly bool
		expected     *txn.Error
	}{
		{lag: 2 * timing.AttemptTimeout, isMemoryOnly: true, expected: store.ErrCacheMiss},
		{lag: 2 * timing.AttemptTimeout, expected: engine.ErrCorrupt},
		{lag: timing.AttemptTimeout / 2, isMemoryOnly: true, expected: engine.ErrCorrupt},
	} {
		table, assignment := newTestTable()
		assignment.Placement.Members, table.Local.Lag = []string{table.Local.Name}, test.lag.Microseconds()
		table.Topology.Shards = []*clusterpb.Shard{assignment}
		delete(table.Peers, table.Local.Name)
		part := &readPart{request: &pb.ReadRequest{IsMemoryOnly: test.isMemoryOnly}}
		router := &Router{config: Config{Shards: damagedShards{}}}
		router.executeParts(t.Context(), newRoutingTable(table.View, nil), []*readPart{part})
		require.ErrorIs(t, wire.DecodeError(part.result.Error), test.expected, "%+v", test)
	}
}
