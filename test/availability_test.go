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
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/proxy"
)

func runClusterCommand(ctx context.Context, cluster *harness.Cluster, arguments ...string) (string, error) {
	output, err := cluster.RunCommand(ctx,
		slices.Concat([]string{"cluster"}, arguments,
			[]string{"--stores", strings.Join(cluster.StoreAddresses, ",")})...)
	return string(output), err
}

// waitForError waits until call fails with an error that contains expected.
func waitForError(t *testing.T, expected string, call func(context.Context) error) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		if err := call(ctx); err == nil || !strings.Contains(err.Error(), expected) {
			return errors.Join(fmt.Errorf("expected an error with %q", expected), err)
		}
		return nil
	}))
}

// timeCommits waits until every client commits, and logs how long that took after event.
func timeCommits(t *testing.T, cluster *harness.Cluster, event string) {
	t.Helper()
	start := time.Now()
	require.NoError(t, harness.WaitForCommits(newTimeoutContext(t, harness.RecoveryTimeout), cluster.Clients))
	t.Logf("every client committed %s after %s", time.Since(start).Round(time.Millisecond), event)
}

// TestRestartWhileStoreIsGone sends SIGTERM at once, so the store must wait for the demotion of the lost one.
func TestRestartWhileStoreIsGone(t *testing.T) {
	t.Parallel()
	for _, options := range []devcluster.Options{{StoreCount: 3}, {StoreCount: 6, QueuePartitions: 2}} {
		t.Run(fmt.Sprint(options.StoreCount, " stores"), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{Options: options})
			stop := startWorkload(t, cluster.Clients, 1)
			gone, restarted := cluster.Stores[0], cluster.Stores[1]
			output, err := runClusterCommand(t.Context(), cluster, "can-stop", restarted.Name, "--wait", "30s")
			require.NoError(t, err)
			require.Contains(t, output, "can stop")
			_, err = runClusterCommand(t.Context(), cluster, "can-stop", "unknown")
			require.ErrorContains(t, err, `no store named "unknown"`)

			gone.Kill()
			reason := fmt.Sprintf("without a quorum: %q is unreachable", gone.Name)
			waitForError(t, reason, func(ctx context.Context) error {
				_, err := runClusterCommand(ctx, cluster, "can-stop", restarted.Name)
				return err
			})
			waitForError(t, reason, func(ctx context.Context) error {
				_, err := restarted.Fetch(ctx, "/readyz")
				return err
			})
			require.NoError(t, errors.Join(restarted.Stop(), restarted.Start()))
			timeCommits(t, cluster, "the start that followed SIGTERM")
			cluster.Stores[2].Kill()
			require.NoError(t, cluster.Stores[2].Start())
			timeCommits(t, cluster, "the start that followed SIGKILL")

			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			stop()
			checkHistory(t, cluster, withFaults)
		})
	}
}

// getFollowers returns the leader of partition 0 and the other stores.
func getFollowers(t *testing.T, cluster *harness.Cluster) (*devcluster.Process, []*devcluster.Process) {
	t.Helper()
	leader := getStatus(t, cluster).storeLeader
	return leader, slices.DeleteFunc(slices.Clone(cluster.Stores), func(store *devcluster.Process) bool {
		return store == leader
	})
}

// outlastedDemotionDelay exceeds the shortest time after which a store can lose its vote.
const outlastedDemotionDelay = 5 * time.Second

func TestLeaderLosesLinkAndDies(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{StoreFlags: harness.DemotionFlags}})
	stop := startWorkload(t, cluster.Clients, 1)
	leader, followers := getFollowers(t, cluster)
	heal := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		pair := []string{leader.Name, followers[0].Name}
		return slices.Contains(pair, link.From) && slices.Contains(pair, link.To)
	}})
	time.Sleep(outlastedDemotionDelay)
	leader.Kill()
	timeCommits(t, cluster, "the death of the leader")
	heal()
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	stop()
	checkHistory(t, cluster, withFaults)
}

func TestPauseMovesToAnotherStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	_, followers := getFollowers(t, cluster)
	require.NoError(t, followers[0].Signal(syscall.SIGSTOP))
	time.Sleep(outlastedDemotionDelay)
	require.NoError(t, errors.Join(followers[1].Signal(syscall.SIGSTOP), followers[0].Signal(syscall.SIGCONT)))
	timeCommits(t, cluster, "the move of the pause")
	require.NoError(t, errors.Join(followers[1].Signal(syscall.SIGCONT), cluster.WaitForRecovery(t.Context())))
	checkHistory(t, cluster, withFaults)
}

// findRemedy waits until the status of store has a warning that matches pattern, and returns its recovery command.
func findRemedy(t *testing.T, cluster *harness.Cluster, store *devcluster.Process, pattern string) []string {
	t.Helper()
	remedy := regexp.MustCompile(pattern + `.* run: seqkv (cluster recover \S+ \S+)`)
	var match [][]byte
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		output, err := cluster.RunCommand(ctx, "status", "--ask-stores", cluster.GetAdvertisedAddress(store))
		if match = remedy.FindSubmatch(output); match == nil {
			return errors.Join(err, fmt.Errorf("status does not match %q: %s", remedy, output))
		}
		return nil
	}))
	return strings.Fields(string(match[1]))
}

// TestRecoverAfterLossOfVoterDuringPromotion loses a voter just before a demoted store returns, so that the
// promotion cannot commit. The command that status prints must bring the cluster back in one run.
func TestRecoverAfterLossOfVoterDuringPromotion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{StoreFlags: harness.DemotionFlags}})
	stop := startWorkload(t, cluster.Clients, 1)
	leader, followers := getFollowers(t, cluster)
	demoted, lost := followers[0], followers[1]
	require.NoError(t, demoted.Signal(syscall.SIGSTOP))
	// The second entry ends the change.
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		log, err := os.ReadFile(leader.LogPath)
		if !strings.Contains(string(log), "ConfChangeUpdateNode") {
			return errors.Join(err, fmt.Errorf("%s has not applied a demotion", leader.Name))
		}
		return nil
	}))
	require.NoError(t, errors.Join(lost.Signal(syscall.SIGSTOP), demoted.Signal(syscall.SIGCONT)))
	command := findRemedy(t, cluster, demoted, `await stores \["`+lost.Name+`"\]`)
	lost.Kill()
	output, err := cluster.RunCommand(newTimeoutContext(t, harness.RecoveryTimeout), command...)
	require.NoError(t, err)
	require.Contains(t, string(output), "commits again")
	timeCommits(t, cluster, "the forced recovery")
	require.NoError(t, errors.Join(os.RemoveAll(lost.DataDirectory), cluster.WaitForRecovery(t.Context())))
	stop()
	checkHistory(t, cluster, withFaults)
}

// TestRecoverFromOneIntactDisk has no store missing, and status must still print the command. Nothing is lost, but the
// stores cannot prove that, so the versions jump once.
func TestRecoverFromOneIntactDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	leader, followers := getFollowers(t, cluster)
	cluster.VersionJump.From = read(t, cluster.Clients[0], "key").Version
	killAll(followers)
	for _, erased := range followers {
		require.NoError(t, errors.Join(os.RemoveAll(erased.DataDirectory), erased.Start()))
	}
	_, err := cluster.RunCommand(newTimeoutContext(t, harness.RecoveryTimeout),
		findRemedy(t, cluster, leader, "empty directories")...)
	require.NoError(t, err)
	cluster.VersionJump.To = read(t, cluster.Clients[0], "key").Version
	require.Greater(t, cluster.VersionJump.To, cluster.VersionJump.From+1<<52)
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	checkHistory(t, cluster, withFaults)
}

// TestStoresStopInTurn sends SIGTERM to two of three stores together. One must serve until the other is back.
func TestStoresStopInTurn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	first, second := cluster.Stores[0], cluster.Stores[1]
	require.NoError(t, errors.Join(first.Signal(syscall.SIGTERM), second.Signal(syscall.SIGTERM)))
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if !second.IsRunning() {
			first, second = second, first
		}
		return checkExited(first)
	}))
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	require.NoError(t, first.Start())
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error { return checkExited(second) }))
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
}

func checkExited(process *devcluster.Process) error {
	if process.IsRunning() {
		return fmt.Errorf("%s is running", process.Name)
	}
	return nil
}

// TestQueueStoreDoesNotReturnFromCrashOfAll requires commits without an operator, and that the command which
// status prints brings the queue partition back.
func TestQueueStoreDoesNotReturnFromCrashOfAll(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{StoreCount: 6, QueuePartitions: 2}})
	stop := startWorkload(t, cluster.Clients, 1)
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	killAll(cluster.Stores)
	lost := cluster.Stores[3]
	for _, store := range cluster.Stores {
		if store != lost {
			require.NoError(t, store.Start())
		}
	}
	timeCommits(t, cluster, "the start of the other stores")

	remedy := regexp.MustCompile(
		`partitions \[1\] await stores \["` + lost.Name + `"\].* run: seqkv (cluster recover \S+ \S+)`)
	var match []string
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := cluster.GetStatus(ctx)
		if err != nil {
			return err
		}
		match = remedy.FindStringSubmatch(strings.Join(status.Warnings, "\n"))
		if match == nil {
			return fmt.Errorf("warnings are %q", status.Warnings)
		}
		return nil
	}))
	_, err := cluster.RunCommand(newTimeoutContext(t, harness.RecoveryTimeout), strings.Fields(match[1])...)
	require.NoError(t, err)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		output, err := runClusterCommand(ctx, cluster, "status")
		if !regexp.MustCompile(`(?m)^1 +store-[56] `).MatchString(output) {
			return errors.Join(err, fmt.Errorf("partition 1 has no leader: %s", output))
		}
		return nil
	}))
	require.NoError(t, errors.Join(os.RemoveAll(lost.DataDirectory), cluster.WaitForRecovery(t.Context())))
	stop()
	checkHistory(t, cluster, withFaults)
}
