//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
)

// uncommittedKeyCount is the number of batches that deposeLeader leaves uncommitted.
const uncommittedKeyCount = 6

// deposeLeader kills the leader of the log after it has appended batches that no other replica has. It returns the
// replicas, of which the leader is the last.
func deposeLeader(t *testing.T, cluster *harness.Cluster) (replicas []*devcluster.Process) {
	t.Helper()
	commitKeys(t, cluster, "before/")
	leader := getStatus(t, cluster).storeLeader
	followers := slices.DeleteFunc(slices.Clone(cluster.Stores[:3]), func(store *devcluster.Process) bool { return store == leader })
	isolation := proxy.Rule{Matches: func(link proxy.Link) bool {
		return harness.NewIsolationRule(followers[0].Name).Matches(link) || harness.NewIsolationRule(followers[1].Name).Matches(link)
	}}
	heal := cluster.Network.AddRule(isolation)
	var commits sync.WaitGroup
	for index, key := range listRecoveryKeys("uncommitted/")[:uncommittedKeyCount] {
		client, ctx := cluster.Clients[index%len(cluster.Clients)], newTimeoutContext(t, 300*time.Millisecond)
		commits.Go(func() { client.Commit(ctx, client.DB.NewID().String(), newPut(key, "1")) })
		time.Sleep(15 * time.Millisecond)
	}
	commits.Wait()
	leader.Kill()
	// No relay or node may resend those entries.
	others := slices.Concat(cluster.Stores[3:], cluster.Nodes)
	killAll(others)
	cluster.Network.Reset(isolation.Matches)
	heal()
	for _, process := range others {
		require.NoError(t, process.Start())
	}
	return append(followers, leader)
}

// commitAcknowledgedKey returns once a copy has applied the commit.
func commitAcknowledgedKey(t *testing.T, cluster *harness.Cluster) history.Outcome {
	t.Helper()
	outcome := commit(t, cluster.Clients[0], newPut(listRecoveryKeys("acknowledged/")[0], "1"))
	require.Equal(t, history.Committed, outcome.Status)
	// A long snapshot waits for the copies.
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		id, err := cluster.Clients[0].DB.CreateSnapshot(ctx)
		if err != nil {
			return err
		}
		return cluster.Clients[0].DB.ReleaseSnapshot(ctx, id)
	}))
	return outcome
}

func TestForcedRecoveryPrefersStorageToUncommittedBatches(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"running storage", "restarted storage"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
			replicas, late, current := deposeLeader(t, cluster), cluster.Stores[3], cluster.Stores[4:]
			late.Kill()
			commitAcknowledgedKey(t, cluster)
			if variant == "restarted storage" {
				stopAll(t, slices.Concat(replicas[:2], current))
			}
			loseMajority(t, replicas)
			for _, store := range cluster.Stores[3:] {
				if !store.IsRunning() {
					require.NoError(t, store.Start())
					waitForStatusMatch(t, cluster, store, "Health")
				}
			}
			require.NoError(t, runPrintedRecovery(t, cluster, replicas[2]))
			requireKeyCount(t, cluster, "acknowledged/", 1)

			// The copy that had neither branch must not replay that of the log.
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			killAll(current)
			requireKeyCount(t, cluster, "acknowledged/", 1)
			requireKeyCount(t, cluster, "before/", recoveryKeyCount)
		})
	}
}

func TestStoreOfLaterEpochThanRecoveredLogStopsOnReturn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
	replicas, ahead, behind := deposeLeader(t, cluster), cluster.Stores[3], cluster.Stores[4:]
	killAll(behind)
	commitAcknowledgedKey(t, cluster)
	stopAll(t, []*devcluster.Process{replicas[0], replicas[1], ahead})
	loseMajority(t, replicas)
	require.NoError(t, errors.Join(behind[0].Start(), behind[1].Start()))
	require.NoError(t, runPrintedRecovery(t, cluster, replicas[2]))

	require.NoError(t, ahead.Start())
	waitForExitWith(t, ahead, "has the discarded commits")
	require.NoError(t, errors.Join(os.RemoveAll(ahead.DataDirectory), cluster.WaitForRecovery(t.Context())))
	requireKeyCount(t, cluster, "acknowledged/", 0)
}

// Nothing that is left shows that the last batches of the log were replaced.
func TestKnownIssueForcedRecoveryFromDeposedLeaderReusesVersions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	replicas := deposeLeader(t, cluster)
	lost := commitAcknowledgedKey(t, cluster)
	loseMajority(t, replicas)
	require.NoError(t, runPrintedRecovery(t, cluster, replicas[2]))

	var symptom error
	for _, item := range read(t, cluster.Clients[0], listRecoveryKeys("uncommitted/")...).Items {
		if item.Version == lost.Version {
			symptom = fmt.Errorf("key %q has version %d of a lost commit", item.Key, item.Version)
		}
	}
	knownissue.ExpectFailure(t, "deposed-leader", symptom)
}
