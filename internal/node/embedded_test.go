package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

type avoidableLog struct {
	store.Log
	isLeaseAvoided bool
}

func (*avoidableLog) Now() int64 { return 1 }

func (l *avoidableLog) IsLeaseAvoided() bool { return l.isLeaseAvoided }

func TestLeaderThatCannotReadRanksBelowOtherStores(t *testing.T) {
	getRank := func(address string, priority uint32, isLeaseAvoided bool) uint64 {
		embedded := NewEmbedded(EmbeddedConfig{
			Endpoint: &wire.Endpoint{Name: address}, Address: address, Priority: priority,
			Log: &avoidableLog{isLeaseAvoided: isLeaseAvoided},
		})
		defer embedded.Close(t.Context())
		embedded.view = &pb.View{LeaderAddresses: []string{"leader"}}
		return store.GetRank(embedded.GetCandidate(false))
	}
	require.Greater(t, getRank("leader", 1, false), getRank("other", 1, false))
	require.Less(t, getRank("leader", 2, true), getRank("other", 1, false))
	require.Greater(t, getRank("leader", 2, true), getRank("other", 0, false), "it stays a candidate")
}
