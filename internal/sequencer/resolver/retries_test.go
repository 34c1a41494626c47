package resolver_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestResendOfDeferredEntryNeedsNoPrefetchAndCommitsOnce(t *testing.T) {
	r := newResolver(t, resolver.DefaultLimits)
	put := txn.Transaction{Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: []byte("0")}}}
	resolveEntries(t, r, encode(put))
	resolveEntries(t, r, encode(put))
	wide := txn.Transaction{ReadVersion: 1, HasReadVersion: true}
	for index := range 64 {
		wide.ReadKeys = append(wide.ReadKeys, fmt.Append(nil, index))
	}
	b, _ := resolveEntries(t, r, encode(wide))
	require.Equal(t, 1, b.Counts[txn.StatusConflict])
	deferred := encode(put)
	b, _ = resolveEntries(t, r, deferred)
	require.Equal(t, 1, b.ReservationCounts.Deferred)

	wide.ReadVersion = 2
	b, requests := resolveEntries(t, r, encode(wide), deferred, deferred)
	require.Nil(t, requests)
	require.Equal(t, 2, b.Counts[txn.StatusCommitted])

	for range 5 {
		r.Acknowledge()
	}
	require.Len(t, r.Prepare(fillBatch(r, deferred)), 1, "the outcome must now be read from the store")
}
