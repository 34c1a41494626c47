package recipes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive/archivetest"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestSupportTicket(t *testing.T) {
	ctx, db := t.Context(), archivetest.OpenNode(t, seqkvtest.StartCluster(t))
	commit(t, db, func(tx *seqkv.Txn) {
		tx.Put([]byte("player/alice/item/sword"), []byte("iron"))
		tx.Put([]byte("player/alice/item/shield"), []byte("oak"))
	})
	require.NoError(t, TradeItem(ctx, db, "1", "alice", "bob", "shield", 0))
	commit(t, db, func(tx *seqkv.Txn) { tx.DeleteRange([]byte("player/alice/item/"), []byte("player/alice/item0")) })

	var removals []seqkv.HistoryEntry
	require.Eventually(t, func() bool {
		removals, _ = FindRemovals(ctx, db, "alice", time.Now().Add(-time.Hour))
		return len(removals) == 2
	}, time.Minute, 50*time.Millisecond)
	require.Equal(t, "iron", string(removals[0].Changes[0].Previous.Value))
	require.Contains(t, removals[1].OtherKeys, []byte("player/bob/item/shield"))

	beforeLoss := time.UnixMicro(removals[0].CommitTime - 1)
	require.ErrorContains(t, ReturnItem(ctx, db, "1", "alice", "shield", beforeLoss), "was absent")
	for range 2 {
		require.NoError(t, ReturnItem(ctx, db, "2", "alice", "sword", beforeLoss))
	}
	require.ErrorIs(t, ReturnItem(ctx, db, "3", "alice", "sword", beforeLoss), seqkv.ErrConditionFailed)
	response, err := db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{[]byte("player/alice/item/sword")}})
	require.NoError(t, err)
	require.Equal(t, "iron", string(response.Entries[0].Value))
}
