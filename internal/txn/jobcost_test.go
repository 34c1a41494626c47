package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

func TestJobCostChangesOnlyTheKindOfAnEntry(t *testing.T) {
	put := txn.Mutation{Kind: txn.MutationPut, Key: []byte("a"), Value: make([]byte, 100)}
	transaction := &txn.Transaction{ID: txn.NewID(1e15), Mutations: []txn.Mutation{put}}
	plain := txn.EncodeEntry(transaction, 1)
	require.Zero(t, plain.GetJobCost())
	require.Zero(t, transaction.GetJobCost(txn.MinBulkBytes-1))
	require.Positive(t, transaction.GetJobCost(txn.MinBulkBytes))
	require.Positive(t, (&txn.Transaction{Mutations: make([]txn.Mutation, txn.MinBulkMutations)}).GetJobCost(0))

	transaction.Background = true
	for _, size := range []int{0, 100 << 10, txn.MaxTransactionBytes} {
		entry, cost := txn.EncodeEntry(transaction, 1), transaction.GetJobCost(size)
		entry.SetJobCost(cost)
		require.Equal(t, plain.Hash(), entry.Hash())
		summary, err := new(txn.Summarizer).AppendSummary(nil, entry)
		require.NoError(t, err)
		require.NoError(t, txn.Entry(summary).CheckHeader())
		require.False(t, txn.Entry(summary).IsQuery())
		require.InEpsilon(t, cost, txn.Entry(summary).GetJobCost(), 0.51)
	}
}

func TestRequireOutcomeKeepsContentAndJobCost(t *testing.T) {
	put := txn.Mutation{Kind: txn.MutationPut, Key: []byte("a"), Value: make([]byte, 100)}
	for _, cost := range []int{0, 100} {
		entry := txn.EncodeEntry(&txn.Transaction{ID: txn.NewID(1e15), Mutations: []txn.Mutation{put}}, 1)
		if cost > 0 {
			entry.SetJobCost(cost)
		}
		summary, err := new(txn.Summarizer).AppendSummary(nil, entry.RequireOutcome())
		require.NoError(t, err)
		actual := txn.Entry(summary)
		require.NoError(t, actual.CheckHeader())
		require.True(t, actual.NeedsOutcome())
		require.False(t, entry.NeedsOutcome())
		require.False(t, actual.IsQuery())
		require.Equal(t, entry.Hash(), actual.Hash())
		require.Equal(t, entry.GetJobCost(), actual.GetJobCost())
	}
}
