package frontend_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestTokenUsesOnlyTheConsumersOfItsPrefixes(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), seqkvtest.StartCluster(t).DB
	game, shop := newSession(t, db, security.RoleReadWrite, "game/"), newSession(t, db, security.RoleReadWrite, "shop/")
	reader := newSession(t, db, security.RoleReadOnly, "game/")
	config, request := txn.ConsumerConfig{Name: "events", Prefix: []byte("game/")}, txn.ConsumeRequest{Name: "events", Member: "m"}
	require.ErrorIs(t, game.CreateConsumer(ctx, txn.ConsumerConfig{Name: "all"}), txn.ErrPermissionDenied)
	require.NoError(t, game.CreateConsumer(ctx, config))
	_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.Put(allowedKey, nil); return nil })
	require.NoError(t, err)

	commitCheckpoint := func(session *frontend.Session, checkpoint txn.Checkpoint) (*txn.Outcome, error) {
		return session.Commit(ctx, &txn.Transaction{
			ID: db.NewID(), Conditions: []txn.Condition{{Kind: txn.ConditionVersion, Key: checkpoint.Key, Version: checkpoint.Version}},
			Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: checkpoint.Key, Value: checkpoint.Value}},
		})
	}
	// This key is within the scope of shop, and is no member of the consumer.
	_, err = commitCheckpoint(shop, txn.Checkpoint{Key: []byte("\xffconsumer/events/m/shop/"), Value: []byte("invalid")})
	require.NoError(t, err)
	response := &txn.ConsumeResponse{}
	for len(response.Events) == 0 {
		response, err = game.Consume(ctx, request)
		require.NoError(t, err)
	}
	for _, refused := range []*frontend.Session{shop, reader} {
		require.ErrorIs(t, refused.CreateConsumer(ctx, config), txn.ErrPermissionDenied)
		require.ErrorIs(t, refused.DeleteConsumer(ctx, "events"), txn.ErrPermissionDenied)
		_, err = refused.Consume(ctx, request)
		require.ErrorIs(t, err, txn.ErrPermissionDenied)
		_, err = commitCheckpoint(refused, response.Checkpoint)
		require.ErrorIs(t, err, txn.ErrPermissionDenied)
	}
	_, err = commitCheckpoint(game, txn.Checkpoint{Key: []byte("\xffconsumer/events/")})
	require.ErrorIs(t, err, txn.ErrPermissionDenied, "the definition")
	outcome, err := commitCheckpoint(game, response.Checkpoint)
	require.NoError(t, err)
	require.Equal(t, txn.StatusCommitted, outcome.Status)

	for session, expectedCount := range map[*frontend.Session]int{reader: 1, shop: 0} {
		statuses, err := session.ListConsumers(ctx, "")
		require.NoError(t, err)
		require.Len(t, statuses, expectedCount)
	}
	require.NoError(t, game.DeleteConsumer(ctx, "events"))
}
