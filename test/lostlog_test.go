//go:build unix

package test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

// replaceDirectories restarts stores with empty directories. It moves each old one to its path with suffix.
func replaceDirectories(t *testing.T, stores []*devcluster.Process, suffix string) {
	t.Helper()
	killAll(stores)
	for _, store := range stores {
		require.NoError(t, errors.Join(os.Rename(store.DataDirectory, store.DataDirectory+suffix), store.Start()))
	}
}

// restoreDirectories gives stores the directories that replaceDirectories has moved to suffix. It leaves them stopped.
func restoreDirectories(t *testing.T, stores []*devcluster.Process, suffix string) {
	t.Helper()
	killAll(stores)
	for _, store := range stores {
		require.NoError(t, errors.Join(os.RemoveAll(store.DataDirectory), os.Rename(store.DataDirectory+suffix, store.DataDirectory)))
	}
}

// runRecoveryOfEmptyLog forces the recovery of the three replicas of a dedicated log, once each of them and a store with
// shards know that all are empty.
func runRecoveryOfEmptyLog(t *testing.T, cluster *harness.Cluster) error {
	t.Helper()
	for _, store := range cluster.Stores[:4] {
		waitForStatusMatch(t, cluster, store, "all replicas of the commit log have empty directories")
	}
	_, err := cluster.RunCommand(newTimeoutContext(t, 2*harness.RecoveryTimeout),
		"cluster", "recover", "--stores", strings.Join(cluster.StoreAddresses[:3], ","))
	return err
}

// A log that the command created again would start a history of which the original directories know nothing.
func TestLogDirectoriesReturnAfterRefusedRecovery(t *testing.T) {
	t.Parallel()
	const remedy = "no log has survived: restore a backup"
	cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
	replicas, prefixes := cluster.Stores[:3], []string{"before/"}
	commitKeys(t, cluster, prefixes[0])
	for _, variant := range []struct {
		name           string
		returningCount int
		restartsShards bool
	}{
		{name: "three", returningCount: 3},
		{name: "two", returningCount: 2},
		{name: "restart", returningCount: 3, restartsShards: true},
	} {
		replaceDirectories(t, replicas, "."+variant.name)
		err := runRecoveryOfEmptyLog(t, cluster)
		require.ErrorContains(t, err, "this store has not forced the recovery", variant.name)
		require.ErrorContains(t, err, remedy, variant.name)
		waitForStatusMatch(t, cluster, cluster.Stores[3], remedy)

		if variant.restartsShards {
			killAll(cluster.Stores[3:])
		}
		restoreDirectories(t, replicas[:variant.returningCount], "."+variant.name)
		require.NoError(t, cluster.WaitForRecovery(t.Context()), variant.name)
		commitKeys(t, cluster, variant.name+"/")
		prefixes = append(prefixes, variant.name+"/")
		for _, prefix := range prefixes {
			requireKeyCount(t, cluster, prefix, recoveryKeyCount)
		}
	}
}

func TestKnownIssueForcedRecoveryWithoutAnyLogIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
	commitKeys(t, cluster, "before/")
	replaceDirectories(t, cluster.Stores[:3], ".lost")
	symptom := runRecoveryOfEmptyLog(t, cluster)
	if symptom != nil {
		require.ErrorContains(t, symptom, "no log has survived")
	}
	knownissue.ExpectFailure(t, "recovery-without-any-log", symptom)
}
