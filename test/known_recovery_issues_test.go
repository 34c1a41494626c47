//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

// No copy of the shard runs, so the command cannot tell before its fence that it will be refused.
func TestKnownIssueRefusedRecoveryExcludesCompleteReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
	emptied, missing, survivor := cluster.Stores[0], cluster.Stores[1], cluster.Stores[2]
	survivor.Kill()
	commitKeys(t, cluster, "late/")
	killAll(cluster.Stores)
	require.NoError(t, errors.Join(os.RemoveAll(emptied.DataDirectory), emptied.Start(), survivor.Start()))
	require.ErrorContains(t, runPrintedRecovery(t, cluster, survivor), "no running store has a copy of the shard")

	require.NoError(t, missing.Start())
	var symptom error
	if harness.WaitUntil(t.Context(), func(context.Context) error {
		if missing.IsRunning() {
			return fmt.Errorf("%s is running", missing.Name)
		}
		return nil
	}) == nil {
		require.Contains(t, devcluster.ReadLogTail(missing.LogPath), "as happens after a forced recovery")
		symptom = fmt.Errorf("%s has every commit, and exited instead of rejoining after a refused recovery", missing.Name)
	}
	knownissue.ExpectFailure(t, "RefusedRecoveryExcludesCompleteReplica", symptom)
}

// Both offsets are within the 30 s that a restore accepts. That of the source stands for a backup from two hours ago.
func TestKnownIssueRestoreUnderSlowClockLowersVersions(t *testing.T) {
	t.Parallel()
	const clockOffset = 10 * time.Second
	source := startClusterWithClockOffset(t, -2*time.Hour)
	path := filepath.Join(source.GetDirectory(), "backup")
	_, err := source.RunCommand(t.Context(), "backup", "--output", path, "--stores", source.StoreAddresses[0])
	require.NoError(t, err)
	var versions []uint64
	for _, target := range []*harness.Cluster{
		startClusterWithClockOffset(t, clockOffset), startClusterWithClockOffset(t, -clockOffset),
	} {
		_, err := target.RunCommand(t.Context(), "restore", "--input", path, "--stores", target.StoreAddresses[0])
		require.NoError(t, err)
		versions = append(versions, commit(t, target.Clients[1], newPut("key", "")).Version)
	}
	var symptom error
	if versions[1] <= versions[0] {
		symptom = fmt.Errorf("the second restore issued version %d, expected more than the %d of the first", versions[1], versions[0])
	}
	knownissue.ExpectFailure(t, "RestoreUnderSlowClockLowersVersions", symptom)
}
