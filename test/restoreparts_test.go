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

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
)

var restoredKeys = []string{"a", "m", "z"}

func putRestoredKeys(t *testing.T, cluster *harness.Cluster) (version uint64) {
	for _, key := range restoredKeys {
		version = commit(t, cluster.Clients[0], newPut(key, "value")).Version
	}
	return version
}

// The first base is empty, so its division gives part 2 all keys. The second one has an object for each shard.
func TestPartsOfRestoreCanChooseDifferentBases(t *testing.T) {
	t.Parallel()
	source := startSpreadingCluster(t)
	directory, earlierCopy := filepath.Join(source.GetDirectory(), "archive"), filepath.Join(source.GetDirectory(), "copy")
	killArchiver := startArchiver(t, source, directory, "24h")
	waitForArchivedVersion(t, source, directory, 0)
	runOnStores(t, source, "load", "--players", fmt.Sprint(bulkPlayerCount))
	version := putRestoredKeys(t, source)
	waitForArchivedVersion(t, source, directory, version)
	killArchiver()
	require.NoError(t, os.CopyFS(earlierCopy, os.DirFS(directory)))
	killArchiver = startArchiver(t, source, directory, "1s")
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if paths, _ := filepath.Glob(filepath.Join(directory, "base", "*", "manifest")); len(paths) < 2 {
			return fmt.Errorf("the archive has the manifests %q", paths)
		}
		return nil
	}))
	killArchiver()

	target, until := startSpreadingCluster(t), fmt.Sprint(version)
	firstPart := startOnStores(t, target, "restore", "--part", "1/2", "--from", earlierCopy, "--until-version", until)
	secondPart := []string{"restore", "--part", "2/2", "--from", directory, "--until-version", until}
	require.Contains(t, runOnStores(t, target, secondPart...), "stored part 2/2")
	firstPart.requireSuccess()
	requireAllPlayers(t, target)
	require.Equal(t, read(t, source.Clients[0], restoredKeys...).Items, read(t, target.Clients[0], restoredKeys...).Items)

	// A repeated part succeeds only while the cluster has its rows.
	runOnStores(t, target, secondPart...)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		return commitMutations(ctx, target.Clients[0].DB, seqkv.Mutation{Kind: seqkv.MutationDelete, Key: []byte("z")})
	}))
	_, err := target.RunCommand(t.Context(), append(secondPart, "--stores", strings.Join(target.StoreAddresses, ","))...)
	require.ErrorContains(t, err, `key "z" was deleted`)
}

func TestFirstPartOfRestoreResendsLostRows(t *testing.T) {
	t.Parallel()
	options := harness.Options{Options: devcluster.Options{NodeCount: 1}}
	source, target := startCluster(t, options), startCluster(t, options)
	loadPlayers(t, source)
	path := filepath.Join(source.GetDirectory(), "backup")
	runOnStores(t, source, "backup", "--output", path)
	firstPart := startOnStores(t, target, "restore", "--part", "1/2", "--input", path)
	firstPart.waitForOutput("restore other parts")
	for _, store := range target.Stores[:2] {
		store.Kill()
		require.NoError(t, os.RemoveAll(store.DataDirectory))
		require.NoError(t, store.Start())
		require.NoError(t, harness.WaitUntil(t.Context(), store.WaitUntilReady))
	}
	runOnStores(t, target, "restore", "--part", "2/2", "--input", path)
	firstPart.requireSuccess()
	requireAllPlayers(t, target)
}

func TestBulkLoadIsRefusedWhileArchiverRestarts(t *testing.T) {
	t.Parallel()
	cluster := startSingleStore(t)
	directory := filepath.Join(cluster.GetDirectory(), "archive")
	killArchiver := startArchiver(t, cluster, directory, "24h")
	operator := admin.NewOperator(&wire.Endpoint{Name: "test"}, cluster.StoreAddresses)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		description, err := operator.Describe(ctx)
		if err == nil && !description.Reports[0].HasArchiver {
			return errors.New("the store reports no archiver")
		}
		return err
	}))
	killArchiver()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := cluster.RunCommand(ctx, "load", "--players", "200", "--min-bulk-size", "1KiB", "--stores", cluster.StoreAddresses[0])
		require.Error(t, err)
		// Until the store notices that the connection has closed, the message is about that.
		if !strings.Contains(err.Error(), "within --feed-retention") {
			return err
		}
		return nil
	}))
	runOnStores(t, cluster, "load", "--players", "200", "--min-bulk-size", "1KiB", "--interrupt-feeds")
}
