//go:build unix

package test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// previousReleaseFile has the hash of the last commit that spoke only the previous protocol version.
const previousReleaseFile = "../scripts/previous-release"

var upgradesFromVersion5 = flag.Bool("from-version-5", false, "use the last release of version 5 as the previous release")

// releaseBuilds has, by commit, the function that builds its binary once.
var releaseBuilds sync.Map

func getReleaseBinary(t *testing.T, commit string) string {
	if _, err := os.Stat("../.git"); err != nil && os.Getenv("CI") == "" {
		t.Skip("earlier releases are built from git history, and this is not a git checkout")
	}
	build, _ := releaseBuilds.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) }))
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

// getReleaseDirectory returns the directory into which getReleaseBinary extracts the source of commit.
func getReleaseDirectory(commit string) string { return filepath.Join(rootDirectory, "source-"+commit) }

func buildRelease(commit string) (string, error) {
	source, archive := getReleaseDirectory(commit), filepath.Join(rootDirectory, commit+".tar")
	for _, command := range [][]string{
		{"git", "-C", "..", "archive", "--prefix", filepath.Base(source) + "/", "--output", archive, commit},
		{"tar", "-x", "-f", archive, "-C", rootDirectory},
	} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", command, err, output)
		}
	}
	path := filepath.Join(rootDirectory, "seqkv-"+commit)
	return path, harness.BuildBinary(source, harness.FaultBinaryPackage, path)
}

// mixedCluster is a cluster that started with an earlier release.
type mixedCluster struct {
	*harness.Cluster
	t                    *testing.T
	oldBinary, newBinary string
	// decided has every transaction of decideEveryStatus, by its outcome's ID.
	decided  map[string]*history.Transaction
	outcomes []history.Outcome
}

func startMixedCluster(t *testing.T) *mixedCluster { return startMixedLayout(t, devcluster.Options{}) }

func getPreviousRelease(t *testing.T) string {
	if *upgradesFromVersion5 {
		return lastVersion5Release
	}
	commit, err := os.ReadFile(previousReleaseFile)
	require.NoError(t, err)
	return strings.TrimSpace(string(commit))
}

// getPreviousVersion returns the highest protocol version of getPreviousRelease.
func getPreviousVersion() int {
	if *upgradesFromVersion5 {
		return 5
	}
	return wire.MaxVersion - 1
}

func startMixedLayout(t *testing.T, options devcluster.Options) *mixedCluster {
	return startRelease(t, getPreviousRelease(t), harness.Options{Options: options})
}

func startRelease(t *testing.T, commit string, options harness.Options) *mixedCluster {
	return startBinaries(t, getReleaseBinary(t, commit), getBinary(t), options)
}

func startBinaries(t *testing.T, oldBinary, newBinary string, options harness.Options) *mixedCluster {
	options.Binary = oldBinary
	return &mixedCluster{
		Cluster: startCluster(t, options), t: t, oldBinary: oldBinary, newBinary: newBinary,
		decided: map[string]*history.Transaction{},
	}
}

func (c *mixedCluster) swapBinary(binary string, processes ...*devcluster.Process) {
	for _, process := range processes {
		c.LogEvent("restart %s with %s", process.Name, binary)
		process.Command[0] = binary
		require.NoError(c.t, process.Restart(newTimeoutContext(c.t, harness.RecoveryTimeout)))
	}
}

// moveSequencer kills sequencers until one runs binary, and then restarts them.
func (c *mixedCluster) moveSequencer(binary string) {
	require.NoError(c.t, harness.WaitUntil(c.t.Context(), func(context.Context) error {
		sequencer := getStatus(c.t, c.Cluster).sequencer
		if sequencer.Command[0] == binary {
			return nil
		}
		sequencer.Kill()
		return fmt.Errorf("sequencer %s does not run %s", sequencer.Name, binary)
	}))
	require.NoError(c.t, c.WaitForRecovery(c.t.Context()))
}

// moveStoreLeader gives both followers binary, kills the leader, and restarts it with the other binary.
func (c *mixedCluster) moveStoreLeader(binary, otherBinary string) {
	leader := getStatus(c.t, c.Cluster).storeLeader
	for _, store := range c.Stores {
		if store != leader && store.Command[0] != binary {
			c.swapBinary(binary, store)
		}
	}
	leader.Kill()
	require.NoError(c.t, harness.WaitForCommits(c.t.Context(), c.Clients))
	leader.Command[0] = otherBinary
	require.NoError(c.t, c.WaitForRecovery(c.t.Context()))
}

// decideEveryStatus gets each kind of verdict through each node, and returns the conflicts.
func (c *mixedCluster) decideEveryStatus() (conflicts []history.Conflict) {
	for _, client := range c.Clients {
		key := "upgrade/" + client.DB.NewID().String()
		for _, test := range listEveryStatus(key, read(c.t, client, key).Version) {
			id := client.DB.NewID().String()
			if test.expected == history.Aborted {
				callUntilAnswered(c.t, func(ctx context.Context) history.Operation {
					return client.GetOutcome(ctx, id)
				})
			}
			outcome := commitWithID(c.t, client, id, test.transaction)
			require.Equal(c.t, test.expected, outcome.Status)
			c.outcomes, c.decided[id] = append(c.outcomes, outcome), test.transaction
			if outcome.Conflict.Version != 0 {
				conflicts = append(conflicts, outcome.Conflict)
			}
		}
	}
	return conflicts
}

// checkOutcomesUnchanged resends and looks up every decided transaction through other nodes.
func (c *mixedCluster) checkOutcomesUnchanged() {
	var checks sync.WaitGroup
	actual := make([][2]history.Outcome, len(c.outcomes))
	for index, expected := range c.outcomes {
		checks.Go(func() {
			client := c.Clients[index%len(c.Clients)]
			actual[index][0] = commitWithID(c.t, client, expected.ID, c.decided[expected.ID])
			if found := callUntilAnswered(c.t, func(ctx context.Context) history.Operation {
				return client.LookupOutcome(ctx, expected.ID)
			}).Outcome; found != nil {
				actual[index][1] = *found
			}
		})
	}
	checks.Wait()
	for index, expected := range c.outcomes {
		require.Equal(c.t, [2]history.Outcome{expected, expected}, actual[index])
	}
}

// checkPairings runs both releases as API clients of every node, and every kind of verdict.
func (c *mixedCluster) checkPairings() {
	for _, conflict := range c.decideEveryStatus() {
		require.NotEmpty(c.t, conflict.WinnerID)
	}
	c.checkOutcomesUnchanged()
	for _, node := range c.Nodes {
		for _, outcome := range c.outcomes[len(c.outcomes)-6:] {
			oldOutput, _ := c.runCommand(c.oldBinary, "outcome", outcome.ID, "--json", "--endpoint", node.Address)
			newOutput, _ := c.runCommand(c.newBinary, "outcome", outcome.ID, "--json", "--endpoint", node.Address)
			require.Contains(c.t, oldOutput, `"STATUS_`)
			require.Equal(c.t, oldOutput, newOutput)
		}
	}
}

func (c *mixedCluster) runCommand(binary string, arguments ...string) (string, error) {
	output, err := exec.CommandContext(newTimeoutContext(c.t, harness.RecoveryTimeout), binary,
		arguments...).CombinedOutput()
	return string(output), err
}

func (c *mixedCluster) finalize() (string, error) { return c.finalizeWith(c.newBinary) }

func (c *mixedCluster) finalizeWith(binary string) (string, error) {
	return c.runCommand(binary, "upgrade", "finalize", "--stores", strings.Join(c.StoreAddresses, ","))
}

// TestRollingUpgrade runs real processes of the previous and of this release together under load.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	t.Run("sequencer in store", func(t *testing.T) { checkRollingUpgrade(t, devcluster.Options{}) })
	t.Run("sequencer in node", func(t *testing.T) { checkRollingUpgrade(t, withNodeSequencer(devcluster.Options{})) })
}

func checkRollingUpgrade(t *testing.T, options devcluster.Options) {
	t.Parallel()
	c := startMixedLayout(t, options)
	stop := startWorkload(t, c.Clients, 1)
	c.checkPairings()

	// Each sequencer release with each store leader release, reached by failovers. Nodes and store
	// followers of both releases run throughout.
	c.swapBinary(c.newBinary, c.Stores[0], c.Nodes[0])
	for _, binaries := range [][2]string{{c.newBinary, c.oldBinary}, {c.oldBinary, c.newBinary}} {
		c.moveStoreLeader(binaries[0], binaries[1])
		waitForSettledSequencer(t, c.Cluster)
		if getStatus(t, c.Cluster).sequencer.Role == devcluster.RoleStore {
			c.checkPairings()
			continue
		}
		for _, sequencerBinary := range []string{c.newBinary, c.oldBinary} {
			c.moveSequencer(sequencerBinary)
			c.checkPairings()
		}
	}
	output, err := c.finalize()
	require.Error(t, err)
	require.Contains(t, output, fmt.Sprintf("up to version %d", getPreviousVersion()))

	c.LogEvent("roll back")
	c.swapBinary(c.oldBinary, c.GetProcesses()...)
	c.checkPairings()
	c.swapBinary(c.newBinary, c.Stores...)
	output, err = c.finalize()
	require.Error(t, err)
	require.Regexp(t, fmt.Sprintf(`%d nodes of build .* up to version %d`, len(c.Nodes), getPreviousVersion()), output)
	c.swapBinary(c.newBinary, c.Nodes...)
	c.checkPairings()

	output, err = c.finalize()
	require.NoError(t, err, output)
	waitForSettledSequencer(t, c.Cluster)
	c.checkPairings()
	getStatus(t, c.Cluster).sequencer.Kill()
	require.NoError(t, c.WaitForRecovery(t.Context()))
	c.checkOutcomesUnchanged()
	output, err = c.runCommand(c.oldBinary, "node", "--name", "late", "--listen", "127.0.0.1:0", "--stores",
		strings.Join(c.StoreAddresses, ","))
	require.Error(t, err)
	require.Regexp(t, fmt.Sprintf(`"late" speaks protocol versions %d to %d, but "store-\d" speaks 7 to 7`,
		getPreviousVersion()-1, getPreviousVersion()), output)
	stop()
	checkHistory(t, c.Cluster, withFaults)
}

func TestPreviousReleaseRefusesFinalizedDataDirectory(t *testing.T) {
	t.Parallel()
	c := startMixedLayout(t, devcluster.Options{})
	c.swapBinary(c.newBinary, c.GetProcesses()...)
	output, err := c.finalize()
	require.NoError(t, err, output)
	store := c.Stores[0]
	require.NoError(t, store.Stop())
	output, err = c.runCommand(c.oldBinary, "store", "--name", store.Name, "--listen", "127.0.0.1:0",
		"--admin-listen", "127.0.0.1:0", "--data-dir", store.DataDirectory, "--peers", store.Address)
	require.Error(t, err)
	require.Contains(t, output, "identity file has format version 04")
}

// TestUpgradeOpensQueuedTransactions has only the old release write the data and the queue, and
// only the new one read them.
func TestUpgradeOpensQueuedTransactions(t *testing.T) {
	t.Parallel()
	c := startMixedLayout(t, withNodeSequencer(devcluster.Options{}))
	c.decideEveryStatus()
	submitter := c.Nodes[0]
	submitter.Command = append(submitter.Command, "--priority", "0")
	c.swapBinary(c.oldBinary, submitter)
	killAll(c.Nodes[1:])

	const queuedCount = 20
	ids := make([]string, queuedCount)
	var commits sync.WaitGroup
	for index := range ids {
		ids[index] = c.Recorder.NewID(0)
		commits.Go(func() { c.Clients[0].Commit(t.Context(), ids[index], newAdd("queued", 1)) })
	}
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := c.Clients[3].DB.GetStatus(ctx)
		if err == nil && status.QueueDepth < queuedCount {
			err = fmt.Errorf("queue depth is %d", status.QueueDepth)
		}
		return err
	}))
	killAll(c.GetProcesses())
	commits.Wait()
	for _, process := range c.GetProcesses() {
		process.Command[0] = c.newBinary
	}
	require.NoError(t, c.WaitForRecovery(t.Context()))
	// A lookup enqueues nothing, so an outcome proves that the new sequencer decoded the old entry.
	// It is an abort if the restart took longer than an entry may wait.
	for _, id := range ids {
		require.NotNil(t, callUntilAnswered(t, func(ctx context.Context) history.Operation {
			return c.Clients[1].LookupOutcome(ctx, id)
		}).Outcome)
	}
	c.checkOutcomesUnchanged()
	checkHistory(t, c.Cluster, withFaults)
}

func getCounter(t *testing.T, process *devcluster.Process, name string) int {
	text, err := process.Fetch(t.Context(), "/metrics")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(text)
	require.NotNil(t, match, name)
	value, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return value
}

// TestUnparseableVerdictsAreLookedUp runs a sequencer that adds a byte to every verdict frame.
func TestUnparseableVerdictsAreLookedUp(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "seqkv")
	output, err := exec.Command("../scripts/build-unparseable.sh", binary).CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{Binary: binary}})
	start := time.Now()
	const commitCount = 50
	for range commitCount {
		for _, client := range cluster.Clients {
			require.Equal(t, history.Committed, commit(t, client, newAdd("counter", 1)).Status)
		}
	}
	stop := workload.Start(cluster.Clients,
		workload.Options{Seed: 1, WorkersPerClient: 4, MeanPause: 10 * time.Millisecond})
	time.Sleep(time.Second)
	stop()
	for _, node := range cluster.Nodes {
		require.GreaterOrEqual(t, getCounter(t, node, "seqkv_unparseable_verdicts_total"), commitCount)
		require.GreaterOrEqual(t, getCounter(t, node, "seqkv_lookup_verdicts_total"), commitCount)
		require.Zero(t, getCounter(t, node, "seqkv_fallback_lookups_total"))
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		lineCount := strings.Count(string(log), "cannot parse frame")
		require.True(t, lineCount >= 1 && lineCount <= int(time.Since(start).Seconds())+1, "%d log lines", lineCount)
	}
	checkHistory(t, cluster, withFaults)
}
