//go:build unix

package test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/archive"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

// findLogError returns the error of a watch of the first change, or nil while the log has that.
func findLogError(ctx context.Context, db *seqkv.DB, afterVersion uint64) error {
	watcher, err := db.Watch(ctx, seqkv.WatchRequest{AfterVersion: afterVersion, HasAfterVersion: true})
	if err != nil {
		return err
	}
	defer watcher.Close()
	for {
		if event, err := watcher.Next(ctx); err != nil || len(event.Changes) > 0 {
			return err
		}
	}
}

// An erasure releases the log through its own version, and rewrites the archive.
func TestWatchAndConsumerContinueFromTheArchive(t *testing.T) {
	t.Parallel()
	const commitCount = 200
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{NodeCount: 1}})
	ctx, directory, plain := newTimeoutContext(t, 3*time.Minute), filepath.Join(cluster.GetDirectory(), "archive"), cluster.Clients[0].DB
	startArchiver(t, cluster, directory, "24h")
	waitForArchivedVersion(t, cluster, directory, 0)
	require.NoError(t, plain.CreateConsumer(ctx, seqkv.ConsumerConfig{Name: "late", Prefix: []byte("p/"), PreviousValues: true}))
	statuses, err := plain.ListConsumers(ctx, "late")
	require.NoError(t, err)
	formatValue := func(index int) []byte { return fmt.Appendf(nil, "%040d", index) }
	putValues := func(first, end int) {
		for index := first; index < end; index++ {
			_, err := plain.RunTransaction(ctx, func(tx *seqkv.Txn) error {
				tx.Put([]byte("p/kept"), formatValue(index))
				if end <= commitCount {
					tx.Put([]byte("p/erased/name"), formatValue(index))
				}
				return nil
			})
			require.NoError(t, err)
		}
	}
	putValues(0, commitCount)
	_, err = cluster.RunCommand(ctx, "erase", "p/erased/", "--archive", directory, "--watch-delay", "0s",
		"--stores", strings.Join(cluster.StoreAddresses, ","))
	require.NoError(t, err)
	require.ErrorIs(t, findLogError(ctx, plain, statuses[0].Version), seqkv.ErrHistoryTruncated)
	require.ErrorIs(t, plain.RunConsumer(ctx, seqkv.ConsumeRequest{Name: "late"}, nil), seqkv.ErrHistoryTruncated)

	source, err := archive.Open(directory, archive.BucketOptions{})
	require.NoError(t, err)
	db, err := seqkv.Open(ctx, seqkv.Config{StoreAddresses: cluster.StoreAddresses, ExcludeFromLease: true, Archive: source})
	require.NoError(t, err)
	defer db.Close()
	watcher, err := db.Watch(ctx, seqkv.WatchRequest{Prefix: []byte("p/"), AfterVersion: statuses[0].Version, HasAfterVersion: true})
	require.NoError(t, err)
	var watched, consumed []seqkv.Change
	// The second half commits after the first has been read from the archive.
	for _, end := range []int{commitCount, 2 * commitCount} {
		putValues(commitCount, end)
		for len(watched) <= end {
			event, err := watcher.Next(ctx)
			require.NoError(t, err)
			watched = append(watched, event.Changes...)
		}
		for len(consumed) <= end {
			response, err := db.Consume(ctx, seqkv.ConsumeRequest{Name: "late", Member: "only", MaxChanges: 30})
			require.NoError(t, err)
			if len(response.Events) > 0 {
				_, err = db.RunTransaction(ctx, func(tx *seqkv.Txn) error { tx.SetCheckpoint(response.Checkpoint); return nil })
				require.NoError(t, err)
			}
			for _, event := range response.Events {
				consumed = append(consumed, event.Changes...)
			}
		}
	}
	require.Len(t, consumed, 2*commitCount+1)
	index, previous := 0, []byte(nil)
	for offset, change := range consumed {
		if offset == commitCount {
			require.Equal(t, seqkv.MutationDeleteRange, change.Kind)
		} else {
			require.Equal(t, [][]byte{[]byte("p/kept"), formatValue(index), previous}, [][]byte{change.Key, change.Value, change.Previous.Value})
			index, previous = index+1, change.Value
		}
		change.Previous = nil
		require.Equal(t, change, watched[offset])
	}
}
