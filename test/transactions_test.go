//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

func TestWriteSkewIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	for round := range 20 {
		keys := []string{fmt.Sprintf("guard/%d/a", round), fmt.Sprintf("guard/%d/b", round)}
		snapshot := read(t, cluster.Clients[0], keys...)
		statuses := make([]history.Status, len(keys))
		var group sync.WaitGroup
		for index, key := range keys {
			transaction := newPut(key, "off duty")
			transaction.ReadVersion, transaction.ReadKeys = &snapshot.Version, keys
			group.Go(func() { statuses[index] = commit(t, cluster.Clients[index+2], transaction).Status })
		}
		group.Wait()
		require.ElementsMatch(t, []history.Status{history.Committed, history.Conflicted}, statuses)
	}
	checkHistory(t, cluster, faultFree)
}

func TestPhantomIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	inventory := history.Range{Start: "inventory/", End: "inventory0"}
	page := cluster.Clients[0].Scan(t.Context(), history.Scan{Range: inventory, Limit: 10}, nil).Snapshot
	require.NotNil(t, page)
	require.Empty(t, page.Items)
	newInsert := func(key string) *history.Transaction {
		transaction := newPut(key, "only item")
		transaction.ReadVersion, transaction.ReadRanges = &page.Version, []history.Range{page.Covered}
		return transaction
	}

	require.Equal(t, history.Committed,
		commit(t, cluster.Clients[0], newPut(inventory.End, "outside the range")).Status)
	winner := commit(t, cluster.Clients[1], newInsert("inventory/sword"))
	require.Equal(t, history.Committed, winner.Status)
	loser := commit(t, cluster.Clients[2], newInsert("inventory/shield"))
	require.Equal(t, history.Conflict{
		Reason: history.ConflictRange, Range: inventory, Version: winner.Version, WinnerID: winner.ID,
	}, loser.Conflict)
	checkHistory(t, cluster, faultFree)
}

func TestBuyersGetExactlyTheStock(t *testing.T) {
	t.Parallel()
	const buyerCount, stock = 200, 50
	errSoldOut := errors.New("sold out")
	for name, takeItem := range map[string]func(context.Context, *seqkv.Txn) error{
		"bounded add": func(_ context.Context, tx *seqkv.Txn) error {
			tx.Add([]byte("stock"), -1, seqkv.WithMin(0))
			return nil
		},
		"read-modify-write": func(ctx context.Context, tx *seqkv.Txn) error {
			item, err := tx.Get(ctx, []byte("stock"))
			if err != nil {
				return err
			}
			remaining, err := strconv.Atoi(string(item.Value))
			if remaining == 0 {
				return errors.Join(errSoldOut, err)
			}
			tx.Put(item.Key, []byte(strconv.Itoa(remaining-1)))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, harness.Options{})
			require.Equal(t, history.Committed,
				commit(t, cluster.Clients[0], newPut("stock", strconv.Itoa(stock))).Status)
			var soldCount atomic.Int32
			var buyers sync.WaitGroup
			for buyer := range buyerCount {
				buy := func(tx *seqkv.Txn) error {
					tx.Put(fmt.Appendf(nil, "owner/%d", buyer), nil)
					return takeItem(t.Context(), tx)
				}
				buyers.Go(func() {
					db := cluster.Clients[buyer%len(cluster.Clients)].DB
					_, err := db.RunTransaction(t.Context(), buy, seqkv.WithRetryTimeout(harness.RecoveryTimeout))
					for errors.Is(err, seqkv.ErrOverloaded) {
						_, err = db.RunTransaction(t.Context(), buy, seqkv.WithRetryTimeout(harness.RecoveryTimeout))
					}
					if err == nil {
						soldCount.Add(1)
					} else if !errors.Is(err, errSoldOut) {
						assert.ErrorIs(t, err, seqkv.ErrConditionFailed)
					}
				})
			}
			buyers.Wait()
			require.EqualValues(t, stock, soldCount.Load())
			require.Equal(t, "0", read(t, cluster.Clients[1], "stock").Items[0].Value)
			owners, err := cluster.Clients[2].DB.Scan(t.Context(), seqkv.ScanRequest{Prefix: []byte("owner/")})
			require.NoError(t, err)
			require.Len(t, owners.Entries, stock)
		})
	}
}

func TestResendThroughAnotherNodeAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	id, transaction := cluster.Recorder.NewID(0), newAdd("gold", 7)
	outcomes := make([]history.Outcome, len(cluster.Clients))
	var group sync.WaitGroup
	for index, client := range cluster.Clients {
		group.Go(func() { outcomes[index] = commitWithID(t, client, id, transaction) })
	}
	group.Wait()
	for index, client := range cluster.Clients {
		require.Equal(t, outcomes[0], outcomes[index])
		require.Equal(t, outcomes[0], commitWithID(t, client, id, transaction))
		require.Equal(t, history.ErrorReused, client.Commit(t.Context(), id, newAdd("gold", 8)).Error)
	}
	require.Equal(t, "7", read(t, cluster.Clients[0], "gold").Items[0].Value)
	checkHistory(t, cluster, faultFree)
}

func TestQueryAbortsUnseenID(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	id := cluster.Recorder.NewID(0)
	lookup := cluster.Clients[0].LookupOutcome(t.Context(), id)
	require.Empty(t, lookup.Error, lookup.ErrorText)
	require.Nil(t, lookup.Outcome)
	aborted := history.Outcome{ID: id, Status: history.Aborted}
	require.Equal(t, &aborted, cluster.Clients[0].GetOutcome(t.Context(), id).Outcome)
	require.Equal(t, aborted, commitWithID(t, cluster.Clients[1], id, newPut("late", "1")))

	killAll(cluster.GetProcesses())
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	require.Equal(t, aborted, commitWithID(t, cluster.Clients[2], id, newPut("late", "2")))
	require.False(t, read(t, cluster.Clients[3], "late").Items[0].Exists)
	checkHistory(t, cluster, withFaults)
}

func TestCommitIsVisibleOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{EmbeddedCount: 3})
	for round := range 100 {
		value := strconv.Itoa(round)
		outcome := commit(t, cluster.Clients[round%len(cluster.Clients)], newPut("score", value))
		expected := []history.Item{{Key: "score", Value: value, Version: outcome.Version, Exists: true}}
		var readers sync.WaitGroup
		for _, client := range cluster.Clients {
			readers.Go(func() {
				if operation := client.Read(t.Context(), []string{"score"}, nil); assert.NotNil(t, operation.Snapshot,
					operation.ErrorText) {
					assert.Equal(t, expected, operation.Snapshot.Items, client.Name)
				}
			})
		}
		readers.Wait()
	}
	checkHistory(t, cluster, faultFree)
}

func TestFutureReadVersionIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	future := commit(t, cluster.Clients[0], newPut("key", "1")).Version + 100
	for _, client := range cluster.Clients {
		_, err := client.DB.Read(t.Context(),
			seqkv.ReadRequest{Keys: [][]byte{[]byte("key")}, ReadVersion: future, HasReadVersion: true})
		require.ErrorIs(t, err, seqkv.ErrSnapshotUnknown)
		transaction := newPut("key", "2")
		transaction.ReadVersion, transaction.ReadKeys = &future, []string{"key"}
		require.Equal(t, history.ConflictFutureVersion, commit(t, client, transaction).Conflict.Reason)
	}
	checkHistory(t, cluster, faultFree)
}

func TestIDDatedTooFarAheadIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	for _, client := range cluster.Clients {
		refused := callUntilAnswered(t, func(ctx context.Context) history.Operation {
			return client.Commit(ctx, cluster.Recorder.NewID(10*time.Minute), newPut("key", "1"))
		})
		require.Contains(t, refused.ErrorText, "ahead of cluster time", client.Name)
		require.False(t, read(t, client, "key").Items[0].Exists)
	}
}

func TestAcknowledgedCommitsSurviveSIGKILLOfAllProcesses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	stop := startWorkload(t, cluster.Clients, 1)
	for round := range 3 {
		time.Sleep(500 * time.Millisecond)
		key := fmt.Sprintf("last/%d", round)
		last := commit(t, cluster.Clients[0], newPut(key, "acknowledged"))
		killAll(cluster.GetProcesses())
		require.NoError(t, cluster.WaitForRecovery(t.Context()))
		require.Equal(t, history.Item{Key: key, Value: "acknowledged", Version: last.Version, Exists: true},
			read(t, cluster.Clients[1], key).Items[0])
	}
	stop()
	checkHistory(t, cluster, withFaults)
}

// TestWorkloadWithoutFaults runs longer than the 5 s of snapshots and of the conflict window, and
// requires both to last that long.
func TestWorkloadWithoutFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	stop := startWorkload(t, cluster.Clients, 1)
	time.Sleep(8 * time.Second)
	stop()
	report := checkHistory(t, cluster, faultFree)
	for _, status := range []history.Status{
		history.Committed, history.Conflicted, history.ConditionFailed, history.Duplicate,
	} {
		require.Positive(t, report.StatusCounts[status], "the workload had no outcome %s", status)
	}
}
