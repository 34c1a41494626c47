//go:build unix

package test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

func TestKnownIssueDeferredLargeWritesBlockOtherLargeWrites(t *testing.T) {
	t.Parallel()
	const lossCount, writeCount, valueBytes = 4, 180, 100_000
	client := startCluster(t, harness.Options{}).Clients[0]
	putLargeValue := func(key string) error {
		_, err := client.DB.Commit(t.Context(), &seqkv.Transaction{ID: client.DB.NewID(), Mutations: []seqkv.Mutation{
			{Kind: seqkv.MutationPut, Key: []byte(key), Value: make([]byte, valueBytes)},
		}})
		if !errors.Is(err, seqkv.ErrOverloaded) {
			assert.NoError(t, err)
		}
		return err
	}
	var writers sync.WaitGroup
	var symptom error
	attemptCount := 0
	_, err := client.DB.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		if _, err := tx.Get(t.Context(), []byte("match")); err != nil {
			return err
		}
		tx.Add([]byte("report"), 1)
		if attemptCount++; attemptCount <= lossCount {
			commit(t, client, newPut("match", "1"))
			time.Sleep(time.Second)
		} else if attemptCount == lossCount+1 {
			for range writeCount {
				writers.Go(func() { _ = putLargeValue("match") })
				time.Sleep(4 * time.Millisecond)
			}
			symptom = putLargeValue("other")
		}
		return nil
	}, seqkv.WithRetryTimeout(time.Minute))
	writers.Wait()
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "deferred-large-writes", symptom)
}
