//go:build unix

package test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

// digestOptions have the log on three stores, one more that takes nodes, and three that are storage only.
var digestOptions = devcluster.Options{
	StoreCount: 7, SplitKeys: shardedOptions.SplitKeys,
	StoreFlags: slices.Concat(slowCopyFlags, []string{"--relay-stores", "4", "--forward-rate", "16KiB"}),
}

func init() {
	layouts["digests"] = newBundledLayout(digestOptions, slices.Concat(harness.ShardingFaults, []harness.Fault{harness.SplitAndMove})...)
}

func TestNodeOfStoreWithoutNodesSurvivesRollingRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: digestOptions})
	db, err := seqkv.Open(newTimeoutContext(t, harness.RecoveryTimeout),
		seqkv.Config{StoreAddresses: cluster.StoreAddresses[6:], ExcludeFromLease: true})
	require.NoError(t, err)
	defer db.Close()
	ctx, stopCommits := context.WithCancel(t.Context())
	defer stopCommits()
	result := make(chan error, 1)
	go func() {
		var err error
		for index := 0; ctx.Err() == nil && err == nil; index++ {
			// The keys are in the first and the last shard.
			key := fmt.Appendf(nil, "%c/%d", "az"[index%2], index%10)
			_, err = db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
				_, err := tx.Get(t.Context(), key)
				tx.Put(key, []byte("value"))
				return err
			})
		}
		result <- err
	}()
	for _, process := range cluster.Stores {
		require.NoError(t, process.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
	}
	stopCommits()
	require.NoError(t, <-result)
}
