package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
)

func TestRefusalReachesOneWaiterWithItsContent(t *testing.T) {
	var table waiterTable
	id, hash := txn.ID{1}, txn.Hash{1}
	query, other, first, second := table.add(id, txn.Hash{}), table.add(id, txn.Hash{2}), table.add(id, hash),
		table.add(id, hash)
	table.deliverRefusal(verdict.Result{Outcome: &txn.Outcome{ID: id}, Hash: hash, Refusal: &txn.Refusal{}})
	require.Len(t, first.events, 1)
	table.deliver(verdict.Result{Outcome: &txn.Outcome{ID: id, Status: txn.StatusAborted}}, false)
	require.Len(t, first.events, 1)
	for _, w := range []*waiter{query, other, second} {
		require.Nil(t, (<-w.events).result.Refusal)
	}
}

func TestClosedKeyRefusesItsWritersUntilItOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var n Node
		newTransaction := func(readKey, writeKey string) *txn.Transaction {
			return &txn.Transaction{ReadKeys: [][]byte{[]byte(readKey)}, Mutations: []txn.Mutation{{Key: []byte(writeKey)}}}
		}
		refusal, start := &txn.Refusal{Key: []byte("a"), Duration: 3 * contentionRefusalDelay / 2}, time.Now()
		require.ErrorIs(t, n.reportRefusal(t.Context(), newTransaction("a", "a"), refusal, start), txn.ErrOverloaded)
		require.Equal(t, contentionRefusalDelay, time.Since(start))

		require.NoError(t, n.CheckContention(t.Context(), newTransaction("a", "b")))
		require.NoError(t, n.CheckContention(t.Context(), newTransaction("b", "a")))
		require.ErrorContains(t, n.CheckContention(t.Context(), newTransaction("a", "a")), `key "a"`)
		require.Equal(t, 2*contentionRefusalDelay, time.Since(start))
		require.NoError(t, n.CheckContention(t.Context(), newTransaction("a", "a")))
	})
}
