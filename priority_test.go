package seqkv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestBackgroundPriorityIsNotPartOfTheContent(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	for name, db := range map[string]*seqkv.DB{"Open": cluster.Open(t), "Dial": cluster.Dial(t)} {
		key := []byte(name)
		_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			item, err := tx.Get(t.Context(), key)
			tx.Put(key, append(item.Value, 'a'))
			return err
		}, seqkv.WithBackgroundPriority())
		require.NoError(t, err, name)
		page, err := db.Scan(t.Context(), seqkv.ScanRequest{Prefix: key, Background: true})
		require.NoError(t, err, name)
		require.Equal(t, "a", string(page.Entries[0].Value), name)

		transaction := &seqkv.Transaction{
			ID: db.NewID(), Background: true, FirstAttempt: true,
			Mutations: []seqkv.Mutation{{Kind: seqkv.MutationAdd, Key: append(key, "/count"...), Delta: 1}},
		}
		first, err := db.Commit(t.Context(), transaction)
		require.NoError(t, err, name)
		require.Equal(t, seqkv.StatusCommitted, first.Status, name)
		transaction.Background, transaction.FirstAttempt = false, false
		repeated, err := db.Commit(t.Context(), transaction)
		require.NoError(t, err, name)
		require.Equal(t, first, repeated, name)
	}
}
