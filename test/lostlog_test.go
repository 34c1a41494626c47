//go:build unix

package test

import (
	"context"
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

// waitForAppliedCommits returns once every copy has all acknowledged commits, and has made them durable.
func waitForAppliedCommits(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		// The backup waits until some copy has applied the commits, and the comparison waits for the others.
		_, err := cluster.RunCommand(ctx, "backup", "--output", "-", "--stores", strings.Join(cluster.StoreAddresses, ","))
		if err == nil {
			_, err = cluster.RunCommand(ctx, "cluster", "compare", "--stores", strings.Join(cluster.StoreAddresses, ","))
		}
		return err
	}))
}

// runRecoveryOfEmptyLog runs the command that the status of a store with shards prints for three empty replicas.
func runRecoveryOfEmptyLog(t *testing.T, cluster *harness.Cluster) error {
	t.Helper()
	command := waitForStatusMatch(t, cluster, cluster.Stores[3], `cluster recover --stores \S+,\S+,\S+`)
	_, err := cluster.RunCommand(newTimeoutContext(t, 2*harness.RecoveryTimeout), strings.Fields(command)...)
	return err
}

func TestForcedRecoveryWithoutAnyLogContinuesFromStorage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
	replicas, prefixes := cluster.Stores[:3], []string{"first/", "second/"}
	// The second group must supersede the term of the first.
	for _, prefix := range prefixes {
		before := commitKeys(t, cluster, prefix)
		waitForAppliedCommits(t, cluster)
		replaceDirectories(t, replicas, "."+prefix[:1])
		require.NoError(t, runRecoveryOfEmptyLog(t, cluster))
		require.NoError(t, cluster.WaitForRecovery(t.Context()))

		requireKeyCount(t, cluster, prefix, recoveryKeyCount)
		require.Greater(t, commitKeys(t, cluster, "after/").Version, before.Version+recoveryKeyCount)
		resent := newPut(listRecoveryKeys(prefix)[recoveryKeyCount-1], "1")
		require.Equal(t, before, commitWithID(t, cluster.Clients[0], before.ID, resent))
	}

	// A replica of the lost group that returns takes no part in the new one.
	startFromDisk(t, replicas[0], replicas[0].DataDirectory+".f")
	commitKeys(t, cluster, "last/")
	replaceDirectories(t, replicas[:1], ".returned")
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	killAll(cluster.Stores)
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	for _, prefix := range append(prefixes, "after/", "last/") {
		requireKeyCount(t, cluster, prefix, recoveryKeyCount)
	}
}

func TestKnownIssueForcedRecoveryWithoutAnyLogNeedsARunningStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
	commitKeys(t, cluster, "before/")
	waitForAppliedCommits(t, cluster)
	killAll(cluster.Stores)
	replaceDirectories(t, cluster.Stores[:3], ".lost")
	for _, store := range cluster.Stores[3:] {
		require.NoError(t, store.Start())
	}
	symptom := runRecoveryOfEmptyLog(t, cluster)
	if symptom != nil {
		// The refusal has changed nothing, so the directories can still return.
		require.ErrorContains(t, symptom, "this store has not forced the recovery")
		killAll(cluster.Stores[:3])
		for _, store := range cluster.Stores[:3] {
			require.NoError(t, errors.Join(os.RemoveAll(store.DataDirectory), os.Rename(store.DataDirectory+".lost", store.DataDirectory)))
		}
		require.NoError(t, cluster.WaitForRecovery(t.Context()))
	}
	requireKeyCount(t, cluster, "before/", recoveryKeyCount)
	knownissue.ExpectFailure(t, "recovery-without-log-after-restart", symptom)
}
