//go:build unix

package test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/standby"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/workload"
)

// The primary begins with the previous release, whose cluster version allows no standby, and serves a load throughout.
func TestStandbyStartsOnceThePrimaryIsUpgraded(t *testing.T) {
	t.Parallel()
	old := startMixedCluster(t)
	p := &clusterPair{t: t, primary: old.Cluster, standby: startCluster(t, harness.Options{Options: singleStore}), recording: old.Cluster}
	stop := startCustomWorkload(t, old.Clients, workload.Options{Seed: 1})
	requireRefusal := func(cluster, source *harness.Cluster) {
		t.Helper()
		output, err := old.runCommand(old.newBinary, "standby", "start", "--stores", strings.Join(cluster.StoreAddresses, ","),
			"--from", strings.Join(source.StoreAddresses, ","))
		require.Error(t, err)
		require.Regexp(t, fmt.Sprintf(`requires .* cluster version 7, .* version %d; .*seqkv upgrade finalize`, getPreviousVersion()), output)
	}
	requireRefusal(p.standby, p.primary)
	requireRefusal(p.primary, p.standby)
	old.swapBinary(old.newBinary, old.GetProcesses()...)
	requireRefusal(p.standby, p.primary)

	output, err := old.finalize()
	require.NoError(t, err, output)
	p.startStandby()
	p.waitForStatus(p.standby, func(status standby.Status) bool { return status.State == standby.StateFollowing })
	stop()
	checkHistory(t, p.recording, withFaults)
	p.requireEqualContent()
}

// An upgrade restarts the stores of one cluster in turn, and then those of the other.
func TestStandbyFollowsThroughRollingRestartsOfEachSide(t *testing.T) {
	t.Parallel()
	p := startPair(t, devcluster.Options{}, devcluster.Options{})
	p.startStandby()
	stop := startCustomWorkload(t, p.addPairedClients(), workload.Options{Seed: 1})
	p.waitUntilCaughtUp()
	for _, cluster := range []*harness.Cluster{p.standby, p.primary} {
		for _, store := range cluster.Stores {
			require.NoError(t, store.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
			require.NoError(t, harness.WaitForCommits(t.Context(), p.recording.Clients))
			p.waitUntilCaughtUp()
		}
	}
	for _, store := range p.standby.Stores {
		log, err := os.ReadFile(store.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), "copies the primary again")
	}
	p.switchRoles()
	require.NoError(t, harness.WaitForCommits(t.Context(), p.recording.Clients))
	p.switchRoles()
	stop()
	checkHistory(t, p.recording, withFaults)
	p.requireEqualContent()
}
