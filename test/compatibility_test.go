//go:build unix

package test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// releaseLayouts return the options of a cluster that every release can start.
var releaseLayouts = map[string]func(*testing.T) devcluster.Options{
	"plain": func(*testing.T) devcluster.Options { return devcluster.Options{} },
	"sharded": func(*testing.T) devcluster.Options {
		return devcluster.Options{StoreCount: 5, SplitKeys: []string{"row/1", "row/2", "upgrade/"}}
	},
	"postgres": func(t *testing.T) devcluster.Options {
		return devcluster.Options{PostgresURL: pgtest.StartCluster(t).GetURL()}
	},
}

// writeRows writes keys in every shard, deletes some earlier ones, and decides each kind of outcome.
func (c *mixedCluster) writeRows() {
	const rowCount = 300
	generation := len(c.outcomes)
	transaction := &history.Transaction{}
	for index := range rowCount {
		mutation := history.Mutation{Kind: history.Put, Key: fmt.Sprintf("row/%d/%03d/%d", index%3, index, generation)}
		mutation.Value = strings.Repeat(mutation.Key, index%30*index%200)
		transaction.Mutations = append(transaction.Mutations, mutation)
	}
	start := fmt.Sprintf("row/%d/%02d", generation%3, generation%29)
	transaction.Mutations = append(transaction.Mutations,
		history.Mutation{Kind: history.DeleteRange, Key: start, End: start + "~"},
		history.Mutation{Kind: history.Add, Key: "counter", Delta: 1})
	outcome := commit(c.t, c.Clients[0], transaction)
	require.Equal(c.t, history.Committed, outcome.Status)
	c.outcomes, c.decided[outcome.ID] = append(c.outcomes, outcome), transaction
	c.decideEveryStatus()
}

// writeTablesAndLog leaves some commits in checkpointed tables, and later ones only in the log.
func (c *mixedCluster) writeTablesAndLog() {
	c.writeRows()
	// SIGTERM writes a checkpoint.
	c.swapBinary(c.Stores[0].Command[0], c.Stores...)
	for _, store := range c.Stores {
		if store.DataDirectory == "" {
			continue
		}
		hasTable := false
		require.NoError(c.t, fs.WalkDir(os.DirFS(
			store.DataDirectory), ".", func(path string, _ fs.DirEntry, _ error) error {
			hasTable = hasTable || filepath.Ext(path) == ".sst"
			return nil
		}))
		require.True(c.t, hasTable, "%s has no table", store.Name)
	}
	c.writeRows()
}

// scanRows returns every key, with its value and version, except those of readiness probes.
func (c *mixedCluster) scanRows() (items []history.Item) {
	for _, prefix := range []string{"counter", "row/0", "row/1", "row/2", "upgrade/"} {
		scan := history.Scan{Range: history.Range{Start: prefix, End: prefix + "~"}, Limit: seqkv.MaxScanRows}
		operation := callUntilAnswered(c.t, func(ctx context.Context) history.Operation {
			return c.Clients[0].Scan(ctx, scan, nil)
		})
		require.NotNil(c.t, operation.Snapshot, operation.ErrorText)
		require.False(c.t, operation.Snapshot.More)
		require.NotEmpty(c.t, operation.Snapshot.Items, prefix)
		items = append(items, operation.Snapshot.Items...)
	}
	return items
}

// reopenWith kills all processes together, so that binary has only the disks to start from, and
// requires the same rows and outcomes afterward.
func (c *mixedCluster) reopenWith(binary string) {
	c.LogEvent("reopen with %s", filepath.Base(binary))
	expected := c.scanRows()
	killAll(c.GetProcesses())
	for _, process := range c.GetProcesses() {
		process.Command[0] = binary
	}
	require.NoError(c.t, c.WaitForRecovery(c.t.Context()))
	require.Equal(c.t, expected, c.scanRows())
	c.checkOutcomesUnchanged()
	for _, store := range c.Stores {
		if store.DataDirectory != "" && binary == c.newBinary {
			require.Zero(c.t, getCounter(c.t, store, "seqkv_store_storage_repairs_total"),
				"%s discarded data", store.Name)
		}
	}
}

// waitUntilFinalized finalizes with the binary of the stores.
func (c *mixedCluster) waitUntilFinalized() {
	require.NoError(c.t, harness.WaitUntil(c.t.Context(), func(context.Context) error {
		if output, err := c.finalizeWith(c.Stores[0].Command[0]); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}))
}

// TestReleasesOpenEachOthersData opens stored data with the other release in both directions
// before finalization, and with this release after it.
func TestReleasesOpenEachOthersData(t *testing.T) {
	t.Parallel()
	for name, getOptions := range releaseLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startMixedLayout(t, getOptions(t))
			for _, binary := range []string{c.newBinary, c.oldBinary, c.newBinary} {
				c.writeTablesAndLog()
				c.reopenWith(binary)
			}
			c.waitUntilFinalized()
			c.reopenWith(c.newBinary)
			c.writeTablesAndLog()
			c.reopenWith(c.newBinary)
			checkHistory(t, c.Cluster, withFaults)
		})
	}
}

// checkRestore takes a backup with the binary of c's stores and restores it with that of target's.
func (c *mixedCluster) checkRestore(target *mixedCluster) {
	path := filepath.Join(target.GetDirectory(), "backup")
	output, err := c.runCommand(c.Stores[0].Command[0],
		"backup", "--output", path, "--stores", strings.Join(c.StoreAddresses, ","))
	require.NoError(c.t, err, output)
	output, err = c.runCommand(target.Stores[0].Command[0],
		"restore", "--input", path, "--stores", strings.Join(target.StoreAddresses, ","))
	require.NoError(c.t, err, output)
	target.outcomes, target.decided = c.outcomes, c.decided
	require.Equal(c.t, c.scanRows(), target.scanRows())
	target.checkOutcomesUnchanged()
}

// TestReleasesRestoreEachOthersBackups restores a backup of the previous release before and after
// finalization, and with the previous release one that this release took before finalization.
func TestReleasesRestoreEachOthersBackups(t *testing.T) {
	t.Parallel()
	for name, getOptions := range releaseLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startMixedLayout(t, getOptions(t))
			source.writeTablesAndLog()

			finalized := startMixedLayout(t, getOptions(t))
			finalized.swapBinary(finalized.newBinary, finalized.GetProcesses()...)
			finalized.waitUntilFinalized()
			source.checkRestore(finalized)
			killAll(finalized.GetProcesses())

			upgraded := startMixedLayout(t, getOptions(t))
			upgraded.swapBinary(upgraded.newBinary, upgraded.GetProcesses()...)
			source.checkRestore(upgraded)
			killAll(source.GetProcesses())
			upgraded.writeRows()
			upgraded.checkRestore(startMixedLayout(t, getOptions(t)))
			upgraded.reopenWith(upgraded.oldBinary)
		})
	}
}
