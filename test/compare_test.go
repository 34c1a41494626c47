//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// changeStorage calls change for the engine of store, which must be stopped, and makes the result durable.
func changeStorage(t *testing.T, store *devcluster.Process, change func(*engine.Engine) error) {
	storage, err := engine.Open(engine.Options{Dir: filepath.Join(store.DataDirectory, datadir.StorageDirectoryName), FS: vfs.Default})
	require.NoError(t, err)
	require.NoError(t, change(storage))
	_, err = storage.Checkpoint(t.Context())
	require.NoError(t, errors.Join(err, storage.Close()))
}

// TestStaleRowsAreFoundAndReplaced follows "A store has stale rows" in docs/failures.md.
func TestStaleRowsAreFoundAndReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{NodeCount: 1, SplitKeys: []string{"h"}}})
	good, stale := cluster.Stores[0], cluster.Stores[2]
	ctx := newTimeoutContext(t, 8*harness.RecoveryTimeout)
	compareCopies := func(store *devcluster.Process) (string, error) {
		output, err := cluster.RunCommand(ctx, "cluster", "compare", "--stores", cluster.GetAdvertisedAddress(store))
		return string(output), err
	}
	commitMutations := func(mutations ...history.Mutation) {
		require.Equal(t, history.Committed, commit(t, cluster.Clients[0], &history.Transaction{Mutations: mutations}).Status)
	}
	// A comparison writes a checkpoint of every copy.
	requireEqualCopies := func(keyCount int) {
		output, err := compareCopies(good)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("all copies of %d keys are equal\n", keyCount), output)
	}
	startStores := func(stores ...*devcluster.Process) {
		for _, store := range stores {
			require.NoError(t, store.Start())
		}
		for _, store := range cluster.Stores {
			require.NoError(t, store.WaitUntilReady(ctx))
		}
	}

	// The rows of the first shard take several chunks.
	const fillerCount = 8
	for index := range fillerCount {
		commitMutations(history.Mutation{Kind: history.Put, Key: fmt.Sprint("filler/", index), Value: strings.Repeat("x", 250<<10)})
	}
	commitMutations(history.Mutation{Kind: history.Put, Key: "gold", Value: "old"}, history.Mutation{Kind: history.Put, Key: "sword", Value: "old"})
	requireEqualCopies(fillerCount + 2)

	stale.Kill()
	commitMutations(history.Mutation{Kind: history.Put, Key: "gold", Value: "new"}, history.Mutation{Kind: history.Delete, Key: "sword"},
		history.Mutation{Kind: history.Put, Key: "shield", Value: "new"})
	_, err := compareCopies(good)
	require.ErrorContains(t, err, `exit status 7: seqkv cluster compare: cannot read the copy of store "store-3"`)
	// The stale store takes the position of a backup of the others without its rows, as earlier releases could.
	var position engine.Position
	require.NoError(t, harness.WaitUntil(ctx, func(ctx context.Context) error {
		_, err := cluster.RunCommand(ctx, "backup", "--output", filepath.Join(t.TempDir(), "backup"), "--stores", cluster.GetAdvertisedAddress(good))
		return err
	}))
	killAll(cluster.Stores)
	for _, store := range cluster.Stores[:2] {
		changeStorage(t, store, func(storage *engine.Engine) error {
			if applied := storage.GetApplied(); applied.Sequence > position.Sequence {
				position = applied
			}
			return nil
		})
	}
	require.EqualValues(t, fillerCount+2, position.Version)
	changeStorage(t, stale, func(storage *engine.Engine) error {
		skipped := storage.GetApplied()
		skipped.Sequence, skipped.Version = position.Sequence, position.Version
		return storage.SetPosition(skipped)
	})
	startStores(cluster.Stores...)

	for _, store := range cluster.Stores {
		output, err := compareCopies(store)
		require.ErrorContains(t, err, "exit status 1")
		require.ErrorContains(t, err, `the copies of 3 of 11 keys differ; stores with an older version of a key: ["store-3"]`)
		require.Equal(t, "gold\tstore-1=10\tstore-2=10\tstore-3=9\n"+
			"shield\tstore-1=10\tstore-2=10\tstore-3=absent\n"+
			"sword\tstore-1=absent\tstore-2=absent\tstore-3=9\n", output)
	}

	require.NoError(t, stale.Stop())
	require.NoError(t, os.Rename(filepath.Join(stale.DataDirectory, datadir.StorageDirectoryName), stale.DataDirectory+".stale"))
	startStores(stale)
	requireEqualCopies(fillerCount + 2)
}
