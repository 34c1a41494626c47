//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

// putRows writes rowCount rows with prefix in one transaction.
func putRows(t *testing.T, db *seqkv.DB, prefix string, rowCount int, value []byte, expireTime int64) {
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		for index := range rowCount {
			tx.Put(fmt.Appendf(nil, "%s%05d", prefix, index), value, seqkv.WithExpireTime(expireTime))
		}
		return nil
	})
	require.NoError(t, err)
}

// commitRangesWhileKeysExpire gives 100,000 keys one deadline. Until 1 s after it, it commits transactions of 1,000
// range reads or range deletes over 4 MiB, which have no effect. It returns the first one that has no outcome in 5 s.
func commitRangesWhileKeysExpire(t *testing.T, db *seqkv.DB) (undecided *seqkv.Transaction) {
	const loadTimeout, rangeCount = 5 * time.Second, 1000
	putRows(t, db, "large/", 250, make([]byte, 16<<10), 0)
	expireTime := db.NewID().Time() + loadTimeout.Microseconds()
	for index := range 10 {
		putRows(t, db, fmt.Sprint("listing/", index), seqkv.MaxOperations, nil, expireTime)
	}
	keyRange := seqkv.Range{Start: []byte("large/"), End: []byte("large0")}
	deletion := seqkv.Mutation{Kind: seqkv.MutationDeleteRange, Key: keyRange.Start, End: keyRange.End}
	for count := 0; count < 2 || db.NewID().Time() < expireTime+time.Second.Microseconds(); count++ {
		transaction := &seqkv.Transaction{
			ID: db.NewID(), Conditions: []seqkv.Condition{{Kind: seqkv.ConditionExists, Key: []byte("absent")}},
		}
		if count%2 == 0 {
			transaction.Mutations = slices.Repeat([]seqkv.Mutation{deletion}, rangeCount)
		} else {
			transaction.HasReadVersion, transaction.ReadRanges = true, slices.Repeat([]seqkv.Range{keyRange}, rangeCount)
		}
		if _, err := db.Commit(newTimeoutContext(t, 5*time.Second), transaction); err != nil {
			return transaction
		}
	}
	return nil
}

func TestManyRangesDuringExpiryBacklogKeepTheEpoch(t *testing.T) {
	skipWithRaceDetector(t)
	for _, layout := range []string{"three", "postgres"} {
		t.Run(layout, func(t *testing.T) {
			cluster, _ := layouts[layout](t)
			before := getStatus(t, cluster)
			require.True(t, commitRangesWhileKeysExpire(t, cluster.Clients[3].DB) == nil, "a commit had no outcome")
			require.Equal(t, before.epoch, getStatus(t, cluster).epoch)
			require.Positive(t, getCounter(t, before.sequencer, "seqkv_sequencer_expiry_checked_batches_total"))
		})
	}
}

func TestQueueThatStoppedTheSecondReleaseDrains(t *testing.T) {
	skipWithRaceDetector(t)
	c := startBinaries(t, getVersion4Binary(t), getBinary(t), harness.Options{})
	db := c.Clients[3].DB
	undecided := commitRangesWhileKeysExpire(t, db)
	require.True(t, undecided != nil, "the previous release decided every entry")
	killAll(c.Stores)
	for _, store := range c.Stores {
		store.Command[0] = c.newBinary
		require.NoError(t, store.Start())
	}
	require.NoError(t, harness.WaitForCommits(t.Context(), c.Clients))
	outcome, err := db.GetOutcome(t.Context(), undecided.ID)
	require.NoError(t, err)
	require.NotEqual(t, seqkv.StatusCommitted, outcome.Status)
}

// TestStatusCheckFailsWhileCommitsMakeNoProgress pauses the holder and the standby, whose slots outlast the test.
func TestStatusCheckFailsWhileCommitsMakeNoProgress(t *testing.T) {
	t.Parallel()
	options := withNodeSequencer(devcluster.Options{})
	options.StoreFlags = append(options.StoreFlags, "--lease-duration", "10m")
	cluster := startCluster(t, harness.Options{Options: options})
	checkStatus := func(ctx context.Context) (string, error) {
		output, err := cluster.RunCommand(ctx, "status", "--check",
			"--ask-stores", strings.Join(cluster.StoreAddresses, ","))
		return string(output), err
	}
	waitUntilHealthy := func() {
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			_, err := checkStatus(ctx)
			return err
		}))
	}
	signalNodes := func(signal syscall.Signal) {
		for _, node := range cluster.Nodes {
			require.NoError(t, harness.SendSignal(node, signal))
		}
	}
	waitUntilHealthy()
	signalNodes(syscall.SIGSTOP)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		client := cluster.Clients[3]
		client.Commit(newTimeoutContext(t, time.Second), client.DB.NewID().String(), newPut("key", ""))
		if output, err := checkStatus(ctx); err == nil || !strings.Contains(output, "commits make no progress") {
			return errors.New("status --check has not failed for lack of progress: " + output)
		}
		return nil
	}))
	signalNodes(syscall.SIGCONT)
	waitUntilHealthy()
}
