//go:build unix

package test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
)

var fiveReplicaOptions = devcluster.Options{StoreCount: 5, Replicas: 5, StoreFlags: harness.DemotionFlags}

func crashAndStart(t *testing.T, stores ...*devcluster.Process) {
	t.Helper()
	killAll(stores)
	for _, store := range stores {
		require.NoError(t, store.Start())
	}
}

// waitForDemotion waits for the second entry of the first change of the voters, which ends that change.
func waitForDemotion(t *testing.T, leader *devcluster.Process) {
	t.Helper()
	waitForLogText(t, leader, "ConfChangeUpdateNode")
}

func TestStoreRestartsAfterLossOfTwoOfFiveReplicas(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: fiveReplicaOptions})
	leader, followers := getFollowers(t, cluster)
	killAll(followers[:2])
	waitForDemotion(t, followers[2])
	crashAndStart(t, leader)
	timeCommits(t, cluster, "the restart")
	checkHistory(t, cluster, withFaults)
}

// In each case a majority runs with intact disks. See journal/bugs/majority-waits-for-missing-store.md.
func TestKnownIssueMajorityWaitsForMissingStore(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		options devcluster.Options
		inject  func(t *testing.T, leader *devcluster.Process, followers []*devcluster.Process)
	}{
		"second crash": {inject: func(t *testing.T, _ *devcluster.Process, followers []*devcluster.Process) {
			followers[0].Kill()
			crashAndStart(t, followers[1])
		}},
		"loss of a voter after a demotion": {
			devcluster.Options{StoreFlags: harness.DemotionFlags},
			func(t *testing.T, leader *devcluster.Process, followers []*devcluster.Process) {
				require.NoError(t, followers[0].Signal(syscall.SIGSTOP))
				waitForDemotion(t, leader)
				followers[1].Kill()
				require.NoError(t, followers[0].Signal(syscall.SIGCONT))
			},
		},
		"restart of three of five": {
			fiveReplicaOptions, func(t *testing.T, leader *devcluster.Process, followers []*devcluster.Process) {
				killAll(followers[:2])
				waitForDemotion(t, leader)
				crashAndStart(t, leader, followers[2], followers[3])
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{Options: scenario.options})
			leader, followers := getFollowers(t, cluster)
			scenario.inject(t, leader, followers)
			symptom := harness.WaitForCommits(newTimeoutContext(t, 2*unavailabilityProbe), cluster.Clients[:1])
			if symptom != nil {
				remedy := waitForStatusMatch(t, cluster, leader, `await stores .* cluster recover`)
				symptom = errors.Join(fmt.Errorf("status has %q", remedy), symptom)
			}
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			checkHistory(t, cluster, withFaults)
			knownissue.ExpectFailure(t, "suspect-20", symptom)
		})
	}
}
