//go:build unix

package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/harness"
)

func TestLoweredOutcomeRetentionTakesEffect(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Second
	cluster := startCluster(t, harness.Options{})
	db := cluster.Clients[3].DB
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	for _, store := range cluster.Stores {
		store.Command = append(store.Command, "--outcome-retention", retention.String())
		require.NoError(t, store.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
	}

	start := time.Now()
	transaction := &seqkv.Transaction{
		ID: db.NewID(), Mutations: []seqkv.Mutation{{Kind: seqkv.MutationAdd, Key: []byte("gold"), Delta: 1}},
	}
	_, err := db.Commit(t.Context(), transaction)
	require.NoError(t, err)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		if _, err := db.Commit(ctx, transaction); !errors.Is(err, seqkv.ErrIDExpired) {
			return errors.Join(errors.New("the ID has not expired"), err)
		}
		return nil
	}))
	require.Greater(t, time.Since(start), retention-time.Second)
	require.Equal(t, "1", read(t, cluster.Clients[0], "gold").Items[0].Value)
}
