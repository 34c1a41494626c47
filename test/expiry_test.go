//go:build unix

package test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultplan"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/workload"
)

// TestExpiryUnderFaults checks every expiry and every commit against the deadlines of the model.
func TestExpiryUnderFaults(t *testing.T) {
	t.Parallel()
	// The checker needs the whole change feed, which the short log of shardedOptions does not retain.
	options := shardedOptions
	options.StoreFlags = nil
	moves := slices.Repeat([]harness.Fault{harness.SplitAndMove}, 8)
	for name, start := range map[string]layout{
		"three" + nodeSequencerSuffix: layouts["three"+nodeSequencerSuffix],
		"postgres":                    layouts["postgres"],
		"sharded":                     newBundledLayout(options, moves...),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, faults := start(t)
			injector := harness.NewInjector(cluster, 1)
			stop := startCustomWorkload(t, cluster.Clients, workload.Options{Seed: 1, HasDeadlines: true})
			require.NoError(t, injector.RunRound(t.Context(), harness.Kill.WithTarget(faultplan.Sequencer)))
			for range shortRoundCount / 2 {
				require.NoError(t, injector.RunRound(t.Context(), injector.PickFaults(faults)...))
			}
			stop()
			t.Logf("faults %v", injector.Counts)
			require.Positive(t, checkHistory(t, cluster, withFaults).ExpiredKeyCount)
		})
	}
}

// TestExpiryBacklog gives one deadline to many more keys than a batch deletes. No transaction commits on
// one of them afterwards, and each is deleted exactly once without being read.
func TestExpiryBacklog(t *testing.T) {
	t.Parallel()
	const keyCount, loadTimeout = 200_000, 6 * time.Second
	db := startCluster(t, harness.Options{Options: devcluster.Options{}}).Clients[0].DB
	ctx := newTimeoutContext(t, 2*time.Minute)
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "listing/%06d", index) }
	expireTime := db.NewID().Time() + loadTimeout.Microseconds()
	watcher, err := db.Watch(ctx, seqkv.WatchRequest{Prefix: []byte("listing/")})
	require.NoError(t, err)
	defer watcher.Close()
	for first := 0; first < keyCount; first += seqkv.MaxOperations {
		_, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			for index := range seqkv.MaxOperations {
				tx.Put(formatKey(first+index), nil, seqkv.WithExpireTime(expireTime))
			}
			return nil
		})
		require.NoError(t, err)
	}

	// The last keys are the last to be deleted in the background.
	for index := keyCount - 1; ; {
		outcome, err := db.Commit(ctx, &seqkv.Transaction{
			ID: db.NewID(), Conditions: []seqkv.Condition{{Kind: seqkv.ConditionExists, Key: formatKey(index)}},
		})
		require.NoError(t, err)
		if outcome.Status == seqkv.StatusConditionFailed {
			index--
			if index < keyCount-20 {
				break
			}
		} else if outcome.Status == seqkv.StatusCommitted {
			require.Less(t, outcome.CommitTime, expireTime)
		}
	}

	deleteCounts := map[string]int{}
	for len(deleteCounts) < keyCount {
		event, err := watcher.Next(ctx)
		require.NoError(t, err)
		for _, change := range event.Changes {
			if change.Kind == seqkv.MutationDelete {
				deleteCounts[string(change.Key)]++
				require.True(t, event.ID.IsZero() && event.CommitTime >= expireTime &&
					deleteCounts[string(change.Key)] == 1,
					"delete of %q at %d by %s", change.Key, event.CommitTime, event.ID)
			}
		}
	}
	page, err := db.Scan(ctx, seqkv.ScanRequest{Prefix: []byte("listing/")})
	require.NoError(t, err)
	require.Empty(t, page.Entries)
}

// TestScanDuringExpiryBacklog scans the keys that are deleted last, one per page.
func TestScanDuringExpiryBacklog(t *testing.T) {
	t.Parallel()
	const keyCount, clockError = 100_000, 20 * time.Millisecond
	for _, layout := range []string{"sharded", "postgres"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			cluster, _ := layouts[layout](t)
			ctx, db := newTimeoutContext(t, 2*time.Minute), cluster.Clients[0].DB
			require.NoError(t, harness.WaitForCommits(ctx, cluster.Clients))
			putKeys := func(expireTime int64) (lastCommitTime int64) {
				for first := 0; first < keyCount; first += seqkv.MaxOperations {
					outcome, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
						for index := range seqkv.MaxOperations {
							tx.Put(fmt.Appendf(nil, "session/%06d", first+index), nil, seqkv.WithExpireTime(expireTime))
						}
						return nil
					})
					require.NoError(t, err)
					lastCommitTime = outcome.CommitTime
				}
				return lastCommitTime
			}
			// The first pass measures how far ahead a deadline must be for all keys to share it.
			start := db.NewID().Time()
			end := putKeys(0)
			expireTime := end + 2*(end-start) + time.Second.Microseconds()
			lastDeadline := max(expireTime, putKeys(expireTime)+1)
			require.Eventually(t, func() bool { return db.NewID().Time() > lastDeadline+clockError.Microseconds() },
				time.Minute, time.Millisecond)

			var page *seqkv.ScanResponse
			require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) (err error) {
				page, err = db.Scan(ctx, seqkv.ScanRequest{Prefix: []byte("session/"), Limit: 1, Reverse: true})
				return err
			}))
			require.Empty(t, page.Entries)
		})
	}
}

// TestRestoreKeepsDeadlines restores a key whose deadline passes later, and one that is far from it.
func TestRestoreKeepsDeadlines(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"three", "postgres"}, {"postgres", "sharded"}} {
		t.Run(pair[0]+" to "+pair[1], func(t *testing.T) {
			t.Parallel()
			source, _ := layouts[pair[0]](t)
			target, _ := layouts[pair[1]](t)
			ctx, endpoint := newTimeoutContext(t, 2*time.Minute), source.Nodes[0].Address
			for key, ttl := range map[string]string{"hour": "1h", "seconds": "5s"} {
				_, err := source.RunCommand(ctx, "put", key, "value", "--ttl", ttl, "--endpoint", endpoint)
				require.NoError(t, err)
			}
			expected := read(t, source.Clients[0], "hour").Items[0]
			require.Positive(t, expected.ExpireTime)
			path := filepath.Join(source.GetDirectory(), "backup")
			_, err := source.RunCommand(ctx, "backup", "--output", path,
				"--stores", strings.Join(source.StoreAddresses, ","))
			require.NoError(t, err)
			_, err = target.RunCommand(ctx, "restore", "--input", path,
				"--stores", strings.Join(target.StoreAddresses, ","))
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				snapshot := target.Clients[0].Read(ctx, []string{"seconds"}, nil).Snapshot
				return snapshot != nil && !snapshot.Items[0].Exists
			}, time.Minute, 50*time.Millisecond)
			require.Equal(t, expected, read(t, target.Clients[0], "hour").Items[0])
		})
	}
}
