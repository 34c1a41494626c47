//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// unavailabilityProbe is how long a test waits for an answer that must not come.
const unavailabilityProbe = 3 * time.Second

func TestRollingRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	stop := startWorkload(t, cluster.Clients, 1)
	// Only the embedded node survives the whole test. None of its calls may fail.
	probes := make(chan error, 1)
	ctx, stopProbes := context.WithCancel(t.Context())
	defer stopProbes()
	go func() {
		var err error
		for ctx.Err() == nil && err == nil {
			if probe := cluster.Clients[3].Probe(context.Background()); probe.Outcome == nil ||
				probe.Outcome.Status != history.Committed {
				err = fmt.Errorf("%s at %d had outcome %+v and error %q", probe.Method, probe.Start,
					probe.Outcome, probe.ErrorText)
			}
		}
		probes <- err
	}()
	for _, process := range slices.Repeat(cluster.GetProcesses(), 2) {
		cluster.LogEvent("restart %s", process.Name)
		require.NoError(t, process.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
	}
	stopProbes()
	require.NoError(t, <-probes)
	stop()
	checkHistory(t, cluster, withFaults)
}

// TestEmptyReplicaDoesNotVoteWithStalePeer leaves the only copy of a commit on a stopped replica.
// The two others are a majority, but must wait for it.
func TestEmptyReplicaDoesNotVoteWithStalePeer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	client := cluster.Clients[3]
	leader, followers := getFollowers(t, cluster)
	stale, erased := followers[0], followers[1]
	heal := cluster.Network.AddRule(harness.NewIsolationRule(stale.Name))
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	outcome := commit(t, client, newPut("trade", "acknowledged"))
	require.Equal(t, history.Committed, outcome.Status)

	killAll([]*devcluster.Process{leader, erased})
	cluster.Network.Reset(harness.NewIsolationRule(stale.Name).Matches)
	heal()
	require.NoError(t, errors.Join(os.RemoveAll(erased.DataDirectory), erased.Start()))
	deadline := time.Now().Add(2 * unavailabilityProbe)
	for ; time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		require.Nil(t, client.Read(newTimeoutContext(t, unavailabilityProbe), []string{"trade"}, nil).Snapshot)
	}
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	require.Equal(t, outcome.Version, read(t, client, "trade").Items[0].Version)
	checkHistory(t, cluster, withFaults)
}

// TestForcedRecoveryOfIntactMajorityLosesNothing restarts two of three stores, which wait for the
// third until the operator overrides that.
func TestForcedRecoveryOfIntactMajorityLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	stop := startWorkload(t, cluster.Clients, 1)
	time.Sleep(time.Second)
	lost := getStatus(t, cluster).storeLeader
	killAll(cluster.Stores)
	var addresses []string
	for _, store := range cluster.Stores {
		if store != lost {
			require.NoError(t, store.Start())
			addresses = append(addresses, cluster.GetAdvertisedAddress(store))
		}
	}
	require.Nil(t, cluster.Clients[3].Read(newTimeoutContext(t, unavailabilityProbe), []string{"key"}, nil).Snapshot)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		output, err := cluster.RunCommand(ctx, "status", "--ask-stores", addresses[0])
		if !regexp.MustCompile("awaits.*" + lost.Name).Match(output) {
			return errors.Join(err, fmt.Errorf("status does not name %s as awaited: %s", lost.Name, output))
		}
		return nil
	}))
	_, err := cluster.RunCommand(newTimeoutContext(t, harness.RecoveryTimeout), "cluster", "recover", "--stores",
		strings.Join(addresses, ","))
	require.NoError(t, err)
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))

	require.NoError(t, os.RemoveAll(lost.DataDirectory))
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	stop()
	checkHistory(t, cluster, withFaults)
}

func TestEmptyDirectoriesStartNoCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	killAll(cluster.Stores)
	for _, store := range cluster.Stores {
		require.NoError(t, errors.Join(os.RemoveAll(store.DataDirectory), store.Start()))
	}
	require.Nil(t, cluster.Clients[3].Read(newTimeoutContext(t, unavailabilityProbe), []string{"key"}, nil).Snapshot)
	for _, store := range cluster.Stores {
		require.True(t, store.IsRunning(), store.Name)
		_, err := store.Fetch(t.Context(), "/readyz")
		require.Error(t, err, "%s is ready", store.Name)
	}
}

// TestClockJumpKeepsOutcomes moves the wall clocks of all stores by more than the outcome
// retention, in both directions, with and without a restart.
func TestClockJumpKeepsOutcomes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	client := cluster.Clients[3]
	outcomes := []history.Outcome{commit(t, client, newAdd("gold", 1))}
	for _, offset := range []time.Duration{1000 * time.Hour, -1000 * time.Hour} {
		for _, store := range cluster.Stores {
			require.NoError(t,
				cluster.UpdateSettings(store, func(settings *faultfs.Settings) { settings.ClockOffset = offset }))
		}
		for _, restarted := range [][]*devcluster.Process{
			nil, {getStatus(t, cluster).storeLeader}, cluster.GetProcesses(),
		} {
			time.Sleep(10 * faultfs.PollInterval)
			killAll(restarted)
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			outcomes = append(outcomes, commit(t, client, newAdd("gold", 1)))
			for _, expected := range outcomes {
				require.Equal(t, history.Committed, expected.Status)
				require.Equal(t, expected, commitWithID(t, client, expected.ID, newAdd("gold", 1)))
			}
		}
	}
	checkHistory(t, cluster, withFaults)
}

// TestClusterTimeBehindNodes restarts the stores with wall clocks that are behind, so that cluster
// time omits the outage. The nodes, whose clocks kept running, must not count it as queue wait.
func TestClusterTimeBehindNodes(t *testing.T) {
	t.Parallel()
	const outage = 6 * time.Second
	cluster := startCluster(t, harness.Options{})
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	killAll(cluster.Stores)
	for _, store := range cluster.Stores {
		require.NoError(t,
			cluster.UpdateSettings(store, func(settings *faultfs.Settings) { settings.ClockOffset = -time.Hour }))
	}
	time.Sleep(outage)
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	checkHistory(t, cluster, withFaults)
}

// TestClusterTimeAheadOfNode restarts the stores with wall clocks that are ahead. A node that has
// not reconnected yet gets an ID from one that has.
func TestClusterTimeAheadOfNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	current, stale := cluster.Clients[0], cluster.Clients[3]
	heal := cluster.Network.AddRule(harness.NewIsolationRule(stale.Name))
	killAll(cluster.Stores)
	for _, store := range cluster.Stores {
		require.NoError(t,
			cluster.UpdateSettings(store, func(settings *faultfs.Settings) { settings.ClockOffset = time.Hour }))
		require.NoError(t, store.Start())
	}
	require.NoError(t, harness.WaitForCommits(t.Context(), []*workload.Client{current}))
	time.AfterFunc(100*time.Millisecond, heal)
	require.Equal(t, history.Committed,
		commitWithID(t, stale, cluster.Recorder.NewID(0), newPut("key", "value")).Status)
}

func TestExpiredIDNeverRuns(t *testing.T) {
	t.Parallel()
	const retention = 10 * time.Second
	cluster := startCluster(t,
		harness.Options{Options: devcluster.Options{StoreFlags: []string{"--outcome-retention", retention.String()}}})
	db, start := cluster.Clients[3].DB, time.Now()
	transaction := &seqkv.Transaction{
		ID: db.NewID(), Mutations: []seqkv.Mutation{{Kind: seqkv.MutationAdd, Key: []byte("gold"), Delta: 1}},
	}
	first, err := db.Commit(t.Context(), transaction)
	require.NoError(t, err)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		outcome, err := db.Commit(ctx, transaction)
		if errors.Is(err, seqkv.ErrIDExpired) {
			return nil
		}
		require.True(t, err != nil || outcome.Version == first.Version, "resend has outcome %+v", outcome)
		return errors.Join(errors.New("the ID has not expired"), err)
	}))
	require.Greater(t, time.Since(start), retention-time.Second)

	killAll(cluster.GetProcesses())
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	_, err = db.Commit(t.Context(), transaction)
	require.ErrorIs(t, err, seqkv.ErrIDExpired)
	_, err = db.GetOutcome(t.Context(), transaction.ID)
	require.ErrorIs(t, err, seqkv.ErrIDExpired)
	require.Equal(t, "1", read(t, cluster.Clients[0], "gold").Items[0].Value)
}
