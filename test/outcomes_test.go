//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
)

// TestLargeOutcomesInOneBatch sends small entries whose IDs have outcomes that together exceed a
// frame. The sequencer prefetches them for one batch, and a node without a verdict link looks them
// up together.
func TestLargeOutcomesInOneBatch(t *testing.T) {
	const conditionCount, keyBytes = 1000, 1000
	skipWithRaceDetector(t)
	failing := &history.Transaction{}
	for index := range conditionCount {
		failing.Conditions = append(failing.Conditions,
			history.Condition{Kind: history.RequireExists, Key: fmt.Sprintf("%0*d", keyBytes, index)})
	}
	for _, layout := range []string{"three", "sharded", "postgres"} {
		t.Run(layout, func(t *testing.T) {
			cluster, _ := layouts[layout+nodeSequencerSuffix](t)
			client := cluster.Clients[3]
			var ids []string
			for range wire.MaxFrameBytes/(conditionCount*keyBytes) + 1 {
				outcome := commit(t, client, failing)
				require.Equal(t, history.ConditionFailed, outcome.Status)
				ids = append(ids, outcome.ID)
			}

			isVerdictLink := func(link proxy.Link) bool {
				return link.Service == store.Service && link.FrameType == store.TypeAnnounce
			}
			cluster.Network.AddRule(proxy.Rule{Matches: isVerdictLink})
			// The entries accumulate while there is no sequencer.
			killAll(cluster.Nodes)
			var group sync.WaitGroup
			for _, id := range ids {
				group.Go(func() {
					operation := callUntilAnswered(t, func(ctx context.Context) history.Operation {
						return client.Commit(ctx, id, newPut("key", ""))
					})
					assert.Contains(t, operation.ErrorText, txn.ErrIDReused.Message)
				})
			}
			time.Sleep(300 * time.Millisecond)
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			group.Wait()
		})
	}
}

func TestCommitWhoseIDExpiresDuringTheCallIsNotRefused(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Second
	cluster := startCluster(t,
		harness.Options{Options: devcluster.Options{StoreFlags: []string{"--outcome-retention", retention.String()}}})
	client, observer := cluster.Clients[3], cluster.Clients[0]
	waitForExpiry := func(id seqkv.ID) {
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			commit(t, observer, newPut("other", "1"))
			if _, err := observer.DB.LookupOutcome(ctx, id); !errors.Is(err, seqkv.ErrIDExpired) {
				return errors.Join(errors.New("the ID has not expired"), err)
			}
			return nil
		}))
	}
	earlierID := client.DB.NewID()
	transaction := &seqkv.Transaction{
		ID:        txn.NewID(earlierID.Time() + time.Second.Microseconds()),
		Mutations: []seqkv.Mutation{{Kind: seqkv.MutationAdd, Key: []byte("gold"), Delta: 1}},
	}
	waitForExpiry(earlierID)
	isInbound := func(link proxy.Link) bool { return link.To == client.Name }
	removeRule, result := cluster.Network.AddRule(proxy.Rule{Matches: isInbound}), make(chan error, 1)
	go func() {
		_, err := client.DB.Commit(t.Context(), transaction)
		result <- err
	}()
	waitForExpiry(transaction.ID)
	cluster.Network.Reset(isInbound)
	removeRule()
	if err := <-result; err != nil && read(t, observer, "gold").Items[0].Exists {
		require.NotErrorIs(t, err, seqkv.ErrIDExpired)
		require.ErrorIs(t, err, seqkv.ErrOutcomeUnknown)
	}
}
