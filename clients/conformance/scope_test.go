//go:build unix

package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend/frontendtest"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
	"github.com/seqkv/seqkv/test/history"
)

func newShopPolicy(t *testing.T) security.Policy {
	policy, _ := frontendtest.NewPolicy(t, "read-write "+testToken+" prefix=shop/")
	return policy
}

func TestScopedTokenCannotReadAddResultsOfOtherKeys(t *testing.T) {
	t.Parallel()
	db := seqkvtest.StartCluster(t).DB
	shop, err := seqkv.DialWithConfig(t.Context(), seqkv.DialConfig{
		Endpoints: []string{serve(t, library{name: "go"}, newShopPolicy(t), db)}, Token: testToken,
	})
	require.NoError(t, err)
	defer shop.Close()
	purchase := &seqkv.Transaction{ID: db.NewID(), Mutations: []seqkv.Mutation{
		{Kind: seqkv.MutationAdd, Key: []byte("player/bob/gold"), Delta: 50},
		{Kind: seqkv.MutationAdd, Key: []byte("shop/sales"), Delta: 1},
	}}
	expected, err := db.Commit(t.Context(), purchase)
	require.NoError(t, err)
	require.Len(t, expected.AddResults, 2)

	expected.AddResults = nil
	outcome, err := shop.GetOutcome(t.Context(), purchase.ID)
	require.NoError(t, err)
	require.Equal(t, expected, outcome)
	outcome, err = shop.LookupOutcome(t.Context(), purchase.ID)
	require.NoError(t, err)
	require.Equal(t, expected, outcome)

	_, err = shop.Commit(t.Context(), purchase)
	require.ErrorIs(t, err, seqkv.ErrPermissionDenied)
	purchase.Mutations[0].Key = []byte("shop/other")
	_, err = shop.Commit(t.Context(), purchase)
	require.ErrorIs(t, err, seqkv.ErrIDReused)
}

func TestScopedTokenGetsOwnAddResultsAfterLostReply(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		database := newScriptedDatabase(t)
		endpoints := []string{serve(t, tested, newShopPolicy(t), database)}
		run := tested.start(t, clientConfig{endpoints: endpoints, token: testToken})
		increment := newPlan(newAdd("shop/sales"))

		addErrors(database.commitErrors, txn.ErrUnavailable, txn.ErrOverloaded, txn.ErrOverloaded)
		outcome := requireStatus(t, history.Committed, run(increment))
		require.Equal(t, []history.AddResult{{Number: 1}}, outcome.AddResults)

		addErrors(database.commitErrors, txn.ErrUnavailable, txn.ErrOverloaded, txn.ErrPermissionDenied)
		require.Equal(t, reasonUnknown, run(increment).Reason, "a committed transaction is never without effect")
	})
}
