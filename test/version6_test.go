//go:build unix

package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

// version6Release is the release with protocol and cluster version 6.
const version6Release = "f1e70ea4e21720900316578e5b4207bab77437cc"

func TestUpgradeFromVersion6UnderFaults(t *testing.T) { checkUpgradeUnderFaults(t, version6Release) }

// readLabel commits a put with a label through db, and returns the label that a watch shows.
func readLabel(ctx context.Context, db *seqkv.DB, request seqkv.WatchRequest) (string, error) {
	outcome, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.Put([]byte("labeled"), []byte(rand.Text()))
		return nil
	}, seqkv.WithLabel("trade"))
	if err != nil {
		return "", err
	}
	request.Prefix, request.AfterVersion, request.HasAfterVersion = []byte("labeled"), outcome.Version-1, true
	watcher, err := db.Watch(ctx, request)
	if err != nil {
		return "", err
	}
	defer watcher.Close()
	for {
		if event, err := watcher.Next(ctx); err != nil {
			return "", err
		} else if len(event.Changes) > 0 {
			return event.Label, nil
		}
	}
}

// A store of version 6 cannot decode a label, and does not know the updates of previous values and archivers.
func TestUpgradeFromVersion6StoresNoNewFormatUntilFinalization(t *testing.T) {
	t.Parallel()
	c := startRelease(t, version6Release, harness.Options{EmbeddedCount: noEmbeddedNode})
	c.swapBinary(c.newBinary, slices.Concat(c.Stores[1:], c.Nodes)...)
	c.moveStoreLeader(c.newBinary, c.oldBinary)
	directory := filepath.Join(c.GetDirectory(), "archive")
	startArchiver(t, c.Cluster, directory, "1h")
	waitForArchivedVersion(t, c.Cluster, directory, 0)
	db := c.Clients[0].DB

	label, err := readLabel(newTimeoutContext(t, harness.RecoveryTimeout), db, seqkv.WatchRequest{})
	require.NoError(t, err)
	require.Empty(t, label)
	_, err = readLabel(newTimeoutContext(t, harness.RecoveryTimeout), db, seqkv.WatchRequest{PreviousValues: true})
	require.ErrorContains(t, err, "previous values require cluster version 7")
	waitForArchivedVersion(t, c.Cluster, directory, commit(t, c.Clients[0], newPut("end", "1")).Version)
	status, err := db.GetStatus(t.Context())
	require.NoError(t, err)
	require.Nil(t, status.Archive)
	for _, store := range status.Stores {
		require.Nil(t, store.FreeDiskBytes, store.Name)
	}
	output, err := c.runCommand(c.oldBinary, "restore", "--verify-only", "--from", directory)
	require.NoError(t, err, output)

	c.swapBinary(c.newBinary, c.Stores...)
	c.waitUntilFinalized()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		label, err := readLabel(ctx, db, seqkv.WatchRequest{PreviousValues: true})
		if err == nil && label != "trade" {
			err = fmt.Errorf("label is %q", label)
		}
		return err
	}))
}

// A store of version 6 answers a request for the rows of a backup with one page, and a later one with all pages.
func TestUpgradeFromVersion6KeepsBackupsOfManyPagesComplete(t *testing.T) {
	t.Parallel()
	const commitCount, rowsPerCommit, valueBytes = 24, 10, 100 << 10
	c := startRelease(t, version6Release, harness.Options{EmbeddedCount: noEmbeddedNode})
	var keys [][]byte
	for index := range commitCount * rowsPerCommit {
		keys = append(keys, fmt.Appendf(nil, "row/%03d", index))
	}
	for chunk := range slices.Chunk(keys, rowsPerCommit) {
		_, err := c.Clients[0].DB.RunTransaction(newTimeoutContext(t, harness.RecoveryTimeout), func(tx *seqkv.Txn) error {
			for _, key := range chunk {
				tx.Put(key, make([]byte, valueBytes))
			}
			return nil
		})
		require.NoError(t, err)
	}
	requireCompleteBackup := func(binary string) {
		path := filepath.Join(t.TempDir(), "backup")
		output, err := c.runCommand(binary, "backup", "--output", path, "--stores", strings.Join(c.StoreAddresses, ","))
		require.NoError(t, err, output)
		target := startCluster(t, harness.Options{Options: singleStore, EmbeddedCount: noEmbeddedNode})
		defer killAll(target.GetProcesses())
		output, err = c.runCommand(c.newBinary, "restore", "--input", path, "--stores", strings.Join(target.StoreAddresses, ","))
		require.NoError(t, err, output)
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			response, err := target.Clients[0].DB.Read(ctx, seqkv.ReadRequest{Keys: keys, KeysOnly: true})
			if err == nil {
				for _, item := range response.Entries {
					require.True(t, item.Exists, "%s", item.Key)
				}
			}
			return err
		}))
	}
	requireCompleteBackup(c.newBinary)
	c.swapBinary(c.newBinary, c.Stores...)
	requireCompleteBackup(c.oldBinary)
}

// A store of version 6 does not serve the records of a queue partition to the replicas of the commit log.
func TestUpgradeFromVersion6WithQueuePartitions(t *testing.T) {
	t.Parallel()
	c := startRelease(t, version6Release, harness.Options{
		Options: devcluster.Options{StoreCount: 6, QueuePartitions: 2, SplitKeys: []string{"row/1", "row/2", "upgrade/"}},
	})
	stop := startWorkload(t, c.Clients, 1)
	for _, store := range c.Stores {
		c.swapBinary(c.newBinary, store)
		c.writeRows()
		for _, process := range c.Stores {
			if process.Command[0] == c.newBinary {
				require.Zero(t, getCounter(t, process, "seqkv_store_prefetch_streams_total"), process.Name)
			}
		}
	}
	c.swapBinary(c.newBinary, c.Nodes...)
	c.waitUntilFinalized()
	c.writeRows()
	waitForCounters(t, c.Cluster, "seqkv_store_prefetch_streams_total")
	stop()
	checkHistory(t, c.Cluster, withFaults)
}

// Otherwise each upgraded store would read all entries from the log, which a large cluster cannot sustain.
func TestUpgradeFromVersion6KeepsStreamsSplitByShard(t *testing.T) {
	t.Parallel()
	c := startRelease(t, version6Release, harness.Options{
		Options: devcluster.Options{StoreCount: 6, QueuePartitions: 1, HasDedicatedLog: true},
	})
	logStores, storageStores := c.Stores[:3], c.Stores[3:]
	c.swapBinary(c.newBinary, storageStores...)
	sumSplitBytes := func() (byteCount int) {
		for _, store := range logStores {
			byteCount += getCounter(t, store, "seqkv_store_stream_bytes_total")
		}
		return byteCount
	}
	initialBytes := sumSplitBytes()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		commit(t, c.Clients[0], newPut("key", rand.Text()))
		if byteCount := sumSplitBytes() - initialBytes; byteCount < 4096 {
			return fmt.Errorf("the log has sent %d bytes of changes by shard", byteCount)
		}
		return nil
	}))
}
