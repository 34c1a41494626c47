//go:build unix

package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// rewriteKeys reads and rewrites keys with a new ID for each attempt, as any caller of the network
// API does. It returns the number of attempts, or 0 if maxAttemptCount were not enough.
func rewriteKeys(ctx context.Context, client *workload.Client, keys []string, maxAttemptCount int) int {
	for attemptCount := 1; attemptCount <= maxAttemptCount; attemptCount++ {
		snapshot := client.Read(ctx, keys, nil).Snapshot
		if snapshot == nil {
			continue
		}
		id, transaction := client.DB.NewID().String(), &history.Transaction{
			ReadVersion: &snapshot.Version, ReadKeys: keys,
		}
		for _, key := range keys {
			transaction.Mutations = append(transaction.Mutations, newPut(key, id).Mutations...)
		}
		if outcome := client.Commit(ctx, id, transaction).Outcome; outcome != nil &&
			outcome.Status == history.Committed {
			return attemptCount
		}
	}
	return 0
}

// Workers rewrite single keys without a pause, so that a transaction over all of them loses every
// race. The checker verifies the history with deferred entries and withheld verdicts, across a
// failover. The sequencer's simulation checks the exact number of attempts.
func TestTransactionOverPopularKeysDoesNotStarve(t *testing.T) {
	const workerCount, maxAttemptCount = 16, 20
	cluster := startCluster(t, harness.Options{})
	keys := make([]string, 100)
	for index := range keys {
		keys[index] = fmt.Sprintf("popular/%03d", index)
	}
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	stop := func() { isStopped.Store(true); workers.Wait() }
	defer stop()
	for index := range workerCount {
		workers.Go(func() {
			for !isStopped.Load() {
				key := keys[rand.IntN(len(keys))]
				rewriteKeys(t.Context(), cluster.Clients[index%len(cluster.Clients)], []string{key}, maxAttemptCount)
			}
		})
	}
	runWideTransactions := func() {
		for index := range 20 {
			attemptCount := rewriteKeys(t.Context(), cluster.Clients[index%len(cluster.Clients)], keys, maxAttemptCount)
			require.Positive(t, attemptCount, "no commit in %d attempts", maxAttemptCount)
		}
	}
	runWideTransactions()
	status := getStatus(t, cluster)
	require.Positive(t, getMetric(t, status.sequencer, `seqkv_sequencer_reservation_events_total\{event="deferred"\}`))
	status.sequencer.Kill()
	waitForEpochAfter(t, cluster, status.epoch)
	runWideTransactions()
	stop()
	checkHistory(t, cluster, withFaults)
}
