//go:build unix

package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/store/bundled"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/proxy"
	"github.com/seqkv/seqkv/test/workload"
)

// recoveryKeyCount is the number of keys that commitKeys writes, each in a batch of its own.
const recoveryKeyCount = 40

var dedicatedLogOptions = devcluster.Options{StoreCount: 6, HasDedicatedLog: true}

func listRecoveryKeys(prefix string) (keys []string) {
	for index := range recoveryKeyCount {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

// commitKeys writes the keys with prefix through all clients in turn, and returns the last outcome.
func commitKeys(t *testing.T, cluster *harness.Cluster, prefix string) (last history.Outcome) {
	t.Helper()
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	for index, key := range listRecoveryKeys(prefix) {
		last = commit(t, cluster.Clients[index%len(cluster.Clients)], newPut(key, "1"))
		require.Equal(t, history.Committed, last.Status)
	}
	return last
}

// requireKeyCount checks through each client how many of the keys with prefix exist.
func requireKeyCount(t *testing.T, cluster *harness.Cluster, prefix string, expected int) {
	t.Helper()
	for _, client := range cluster.Clients {
		items := slices.Clone(read(t, client, listRecoveryKeys(prefix)...).Items)
		items = slices.DeleteFunc(items, func(item history.Item) bool { return item.Version == 0 })
		require.Len(t, items, expected, "keys with prefix %q through %s", prefix, client.Name)
	}
}

// loseMajority empties the first two of replicas, and leaves the first and the third running.
func loseMajority(t *testing.T, replicas []*devcluster.Process) {
	t.Helper()
	killAll(replicas)
	require.NoError(t, errors.Join(os.RemoveAll(replicas[0].DataDirectory), os.RemoveAll(replicas[1].DataDirectory),
		replicas[0].Start(), replicas[2].Start()))
}

// waitForStatusMatch returns the first match of pattern in the status that store gives.
func waitForStatusMatch(t *testing.T, cluster *harness.Cluster, store *devcluster.Process, pattern string) (match string) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		output, err := cluster.RunCommand(ctx, "status", "--ask-stores", cluster.GetAdvertisedAddress(store))
		if match = regexp.MustCompile(pattern).FindString(string(output)); match == "" {
			return errors.Join(err, fmt.Errorf("status does not match %q: %s", pattern, output))
		}
		return nil
	}))
	return match
}

// runPrintedRecovery runs the command that the status of store prints, once that has two addresses, with flags.
func runPrintedRecovery(t *testing.T, cluster *harness.Cluster, store *devcluster.Process, flags ...string) error {
	t.Helper()
	command := waitForStatusMatch(t, cluster, store, `cluster recover --stores \S+,\S+`)
	_, err := cluster.RunCommand(newTimeoutContext(t, 2*harness.RecoveryTimeout), append(strings.Fields(command), flags...)...)
	return err
}

func waitForExitWith(t *testing.T, process *devcluster.Process, expected string) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if process.IsRunning() {
			return fmt.Errorf("%s is running", process.Name)
		}
		return nil
	}))
	require.Contains(t, devcluster.ReadLogTail(process.LogPath), expected)
}

func TestForcedRecoveryKeepsCommitsOfStorageAheadOfLog(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"running storage", "restarted storage", "old disk"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
			replicas, shardStores := cluster.Stores[:3], cluster.Stores[3:]
			var oldDisk string
			var flags []string
			if variant == "old disk" {
				oldDisk, flags = copyDisk(t, cluster, replicas[0]), []string{"--copied-directories", "old"}
			}
			replicas[2].Kill()
			before := commitKeys(t, cluster, "before/")
			// The log also loses a topology.
			_, err := cluster.RunCommand(t.Context(), "cluster", "split", "b", "--no-wait", "--stores",
				cluster.GetAdvertisedAddress(shardStores[0]))
			require.NoError(t, err)
			requireKeyCount(t, cluster, "before/", recoveryKeyCount)
			if variant == "restarted storage" {
				stopAll(t, slices.Concat(replicas[:2], shardStores))
			}
			loseMajority(t, replicas)
			if variant == "old disk" {
				startFromDisk(t, replicas[0], oldDisk)
			}
			for _, store := range shardStores {
				if !store.IsRunning() {
					require.NoError(t, store.Start())
					waitForStatusMatch(t, cluster, store, "Health")
				}
			}
			require.NoError(t, runPrintedRecovery(t, cluster, replicas[2], flags...))

			require.Greater(t, read(t, cluster.Clients[0], "key").Version, before.Version)
			commitKeys(t, cluster, "after/")
			requireKeyCount(t, cluster, "after/", recoveryKeyCount)
			killAll(cluster.Stores)
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			requireKeyCount(t, cluster, "before/", recoveryKeyCount)
			requireKeyCount(t, cluster, "after/", recoveryKeyCount)
			resent := newPut(listRecoveryKeys("before/")[recoveryKeyCount-1], "1")
			require.Equal(t, before, commitWithID(t, cluster.Clients[0], before.ID, resent))
			_, err = cluster.RunCommand(newTimeoutContext(t, harness.RecoveryTimeout), "cluster", "split", "c", "--stores",
				strings.Join(cluster.StoreAddresses, ","))
			require.NoError(t, err)
		})
	}
}

// stopAll sends SIGTERM to stores together, so that each makes a checkpoint.
func stopAll(t *testing.T, stores []*devcluster.Process) {
	t.Helper()
	results := make(chan error, len(stores))
	for _, store := range stores {
		go func() { results <- store.Stop() }()
	}
	for range stores {
		require.NoError(t, <-results)
	}
}

func TestForcedRecoveryThatLosesCommitsStartsNewHistory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	db := cluster.Clients[3].DB
	commitKeys(t, cluster, "kept/")
	cluster.Stores[2].Kill()
	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	watcher, err := db.Watch(t.Context(), seqkv.WatchRequest{})
	require.NoError(t, err)
	defer watcher.Close()
	lost := commitKeys(t, cluster, "lost/")
	for version := uint64(0); version < lost.Version; {
		event, err := watcher.Next(newTimeoutContext(t, harness.RecoveryTimeout))
		require.NoError(t, err)
		version = event.Version
	}
	killAll(cluster.Stores)
	require.NoError(t, errors.Join(os.RemoveAll(cluster.Stores[0].DataDirectory), cluster.Stores[0].Start(),
		cluster.Stores[2].Start()))
	require.NoError(t, runPrintedRecovery(t, cluster, cluster.Stores[2]))

	require.NoError(t, harness.WaitForCommits(t.Context(), cluster.Clients))
	require.Greater(t, commit(t, cluster.Clients[3], newPut("key", "1")).Version, lost.Version)
	requireKeyCount(t, cluster, "lost/", 0)
	id, err := seqkv.ParseID(lost.ID)
	require.NoError(t, err)
	_, err = db.GetOutcome(t.Context(), id)
	require.ErrorIs(t, err, seqkv.ErrIDExpired)
	for ctx := newTimeoutContext(t, harness.RecoveryTimeout); ; {
		event, err := watcher.Next(ctx)
		if err != nil {
			require.ErrorIs(t, err, seqkv.ErrHistoryTruncated)
			break
		}
		require.Empty(t, event.Changes)
	}
	require.NoError(t, cluster.Stores[1].Start())
	waitForExitWith(t, cluster.Stores[1], "forced recovery")
}

func TestStoreWithDiscardedCommitsStopsOnReturn(t *testing.T) {
	t.Parallel()
	for _, absence := range []string{"stopped", "paused"} {
		t.Run(absence, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
			ahead, behind := cluster.Stores[3], cluster.Stores[4:]
			killAll(append([]*devcluster.Process{cluster.Stores[2]}, behind...))
			commitKeys(t, cluster, "lost/")
			requireKeyCount(t, cluster, "lost/", recoveryKeyCount)
			resume := ahead.Start
			if absence == "paused" {
				require.NoError(t, ahead.Signal(syscall.SIGSTOP))
				resume = func() error { return ahead.Signal(syscall.SIGCONT) }
			} else {
				stopAll(t, []*devcluster.Process{cluster.Stores[0], cluster.Stores[1], ahead})
			}
			loseMajority(t, cluster.Stores[:3])
			require.NoError(t, errors.Join(behind[0].Start(), behind[1].Start()))
			require.NoError(t, runPrintedRecovery(t, cluster, cluster.Stores[2]))

			// The new history passes the sequence of the returning store.
			commitKeys(t, cluster, "first/")
			commitKeys(t, cluster, "second/")
			require.NoError(t, resume())
			waitForExitWith(t, ahead, "has the discarded commits")
			require.NoError(t, errors.Join(os.RemoveAll(ahead.DataDirectory), cluster.WaitForRecovery(t.Context())))
			requireKeyCount(t, cluster, "lost/", 0)
			requireKeyCount(t, cluster, "first/", recoveryKeyCount)
		})
	}
}

// restoreMethod is how an old copy replaces a data directory.
type restoreMethod int

const (
	restoreNewFiles restoreMethod = iota
	// restoreInPlace writes over the existing files, which keep their creation times.
	restoreInPlace
	// restoreVolumeSnapshot keeps the creation times that the files had when they were copied.
	restoreVolumeSnapshot
	// restoreWithoutOrigin uses a copy from an earlier release, which has no file "origin".
	restoreWithoutOrigin
)

// recoverFromOldDisk forces the recovery of a store that is behind and one with an old disk, and returns an error if
// versions are then used again.
func recoverFromOldDisk(t *testing.T, method restoreMethod, areNodesCutOff bool) error {
	t.Helper()
	cluster := startCluster(t, harness.Options{})
	rolledBack, behind := cluster.Stores[0], cluster.Stores[2]
	oldDisk := copyDisk(t, cluster, rolledBack)
	behind.Kill()
	lost := commitKeys(t, cluster, "lost/")
	origin, oldOrigin := filepath.Join(rolledBack.DataDirectory, "origin"), filepath.Join(oldDisk, "origin")
	oldContent, err := os.ReadFile(oldOrigin)
	require.NoError(t, err)
	if method == restoreInPlace {
		waitForOriginMarker(t, rolledBack, oldContent)
	}
	killAll(cluster.Stores)
	switch method {
	case restoreInPlace:
		require.NoError(t, errors.Join(os.WriteFile(origin, oldContent, 0o600), os.Rename(origin, oldOrigin)))
	case restoreVolumeSnapshot:
		require.NoError(t, os.Rename(origin, oldOrigin))
	case restoreWithoutOrigin:
		require.NoError(t, os.Remove(oldOrigin))
	case restoreNewFiles:
	}
	heal := cluster.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		return areNodesCutOff &&
			slices.ContainsFunc(cluster.Clients, func(client *workload.Client) bool { return client.Name == link.From })
	}})
	startFromDisk(t, rolledBack, oldDisk)
	require.NoError(t, behind.Start())
	require.NoError(t, runPrintedRecovery(t, cluster, behind, "--copied-directories", "old"))
	heal()
	if version := read(t, cluster.Clients[0], "key").Version; version < lost.Version {
		return fmt.Errorf("the cluster continues at version %d, but had acknowledged version %d", version, lost.Version)
	}
	return nil
}

func skipWithoutBirthTimes(t *testing.T) {
	t.Helper()
	if platform.ReadBirthTime(createDirectory(t)) == 0 {
		t.Skip("the file system reports no creation times")
	}
}

func TestForcedRecoveryFromCopiedDirectoryStartsNewHistory(t *testing.T) {
	t.Parallel()
	skipWithoutBirthTimes(t)
	require.NoError(t, recoverFromOldDisk(t, restoreNewFiles, true))
}

func TestForcedRecoveryFromCopyRestoredInPlaceStartsNewHistory(t *testing.T) {
	t.Parallel()
	skipWithoutBirthTimes(t)
	require.NoError(t, recoverFromOldDisk(t, restoreInPlace, true))
}

func TestForcedRecoveryFromMovedDirectoryContinuesHistory(t *testing.T) {
	t.Parallel()
	skipWithoutBirthTimes(t)
	cluster := startCluster(t, harness.Options{})
	moved, other := cluster.Stores[0], cluster.Stores[2]
	last := commitKeys(t, cluster, "kept/")
	waitForOriginMarker(t, moved, nil)
	killAll(cluster.Stores)
	directory := filepath.Join(cluster.GetDirectory(), "moved")
	require.NoError(t, os.CopyFS(directory, os.DirFS(moved.DataDirectory)))
	startFromDisk(t, moved, directory)
	require.NoError(t, other.Start())
	require.ErrorContains(t, runPrintedRecovery(t, cluster, other), "add --copied-directories current")
	require.ErrorContains(t, runPrintedRecovery(t, cluster, other, "--copied-directories", "new"), "expected current or old")
	require.NoError(t, runPrintedRecovery(t, cluster, other, "--copied-directories", "current"))

	require.Equal(t, last.Version, read(t, cluster.Clients[0], "key").Version)
	requireKeyCount(t, cluster, "kept/", recoveryKeyCount)
}

func TestForcedRecoveryBehindRunningNodeStartsNewHistory(t *testing.T) {
	t.Parallel()
	require.NoError(t, recoverFromOldDisk(t, restoreVolumeSnapshot, false))
}

// Nothing that the stores can reach differs from a recovery that loses nothing. An old log beside the current file
// "origin" is also what a last-minute copy that is restored in place leaves, or the loss of the end of a log.
func TestKnownIssueForcedRecoveryFromVolumeSnapshotReusesVersions(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "suspect-1", recoverFromOldDisk(t, restoreVolumeSnapshot, true))
}

func TestKnownIssueForcedRecoveryFromCopyOfEarlierReleaseReusesVersions(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "copy-without-origin", recoverFromOldDisk(t, restoreWithoutOrigin, true))
}

// splitHistory returns a cluster whose lost history has moved the commit log to stores that the recovery has not reached. See
// journal/superseded-logs.md. All stores are stopped, and the recovered ones have the keys with the prefix "recovered/".
func splitHistory(t *testing.T) (cluster *harness.Cluster, recovered, returning []*devcluster.Process) {
	cluster = startCluster(t, harness.Options{})
	first, emptied, behind := cluster.Stores[0], cluster.Stores[1], cluster.Stores[2]
	commitKeys(t, cluster, "kept/")
	behind.Kill()
	commitKeys(t, cluster, "lost/")
	for _, store := range []*devcluster.Process{behind, emptied} {
		_, err := cluster.RunCommand(newTimeoutContext(t, 2*harness.RecoveryTimeout), "cluster", "replace", store.Name,
			startSpareStore(t, cluster), "--stores", cluster.GetAdvertisedAddress(first))
		require.NoError(t, err)
	}
	killAll(cluster.Stores)
	require.NoError(t, errors.Join(os.RemoveAll(emptied.DataDirectory), emptied.Start(), behind.Start()))
	require.NoError(t, runPrintedRecovery(t, cluster, behind))
	commitKeys(t, cluster, "recovered/")
	killAll(cluster.Stores)
	return cluster, []*devcluster.Process{emptied, behind}, append([]*devcluster.Process{first}, cluster.Stores[3:]...)
}

// readThroughStore reads key with a new node, which has not seen a recovery.
func readThroughStore(ctx context.Context, cluster *harness.Cluster, store *devcluster.Process, key string) (exists bool, err error) {
	db, err := seqkv.Open(ctx, seqkv.Config{StoreAddresses: []string{cluster.GetAdvertisedAddress(store)}})
	if err != nil {
		return false, err
	}
	defer db.Close()
	response, err := db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{[]byte(key)}})
	return err == nil && response.Entries[0].Exists, err
}

// serveDiscardedHistory starts returning, and reports whether they return a discarded commit.
func serveDiscardedHistory(t *testing.T, cluster *harness.Cluster, returning []*devcluster.Process) (isServed bool) {
	for _, store := range returning {
		require.NoError(t, store.Start())
	}
	_ = harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
		isServed, err = readThroughStore(ctx, cluster, returning[0], "lost/0")
		return err
	})
	return isServed
}

func TestReturningMajorityDoesNotReplaceRecoveredHistory(t *testing.T) {
	t.Parallel()
	cluster, recovered, returning := splitHistory(t)
	require.True(t, serveDiscardedHistory(t, cluster, returning))
	for _, store := range recovered {
		require.NoError(t, store.Start())
	}
	waitForExitWith(t, returning[0], "forced recovery")
	for _, store := range returning[1:] {
		exists, _ := readThroughStore(newTimeoutContext(t, 2*time.Second), cluster, store, "lost/0")
		require.False(t, exists, "%s serves the discarded history", store.Name)
	}
	require.NoError(t, errors.Join(os.RemoveAll(returning[0].DataDirectory), returning[0].Start()))
	commitKeys(t, cluster, "after/")
	for prefix, expected := range map[string]int{"kept/": recoveryKeyCount, "lost/": 0, "recovered/": recoveryKeyCount} {
		requireKeyCount(t, cluster, prefix, expected)
	}
	for _, store := range recovered {
		require.True(t, store.IsRunning(), store.Name)
	}
}

func TestKnownIssueReturningMajorityServesDiscardedHistoryUntilContact(t *testing.T) {
	t.Parallel()
	cluster, _, returning := splitHistory(t)
	var symptom error
	if serveDiscardedHistory(t, cluster, returning) {
		symptom = errors.New("a read returns a discarded commit")
	}
	knownissue.ExpectFailure(t, "discarded-majority-returns", symptom)
}

// The third release does not tell its peers that its directory is a copy.
func TestKnownIssueForcedRecoveryWithCopyThatRunsEarlierReleaseReusesVersions(t *testing.T) {
	t.Parallel()
	c := startRelease(t, version5Release, harness.Options{})
	rolledBack, behind := c.Stores[0], c.Stores[2]
	c.swapBinary(c.newBinary, c.Stores...)
	oldDisk := copyDisk(t, c.Cluster, rolledBack)
	behind.Kill()
	lost := commitKeys(t, c.Cluster, "lost/")
	killAll(c.Stores)
	heal := c.Network.AddRule(proxy.Rule{Matches: func(link proxy.Link) bool {
		return slices.ContainsFunc(c.Clients, func(client *workload.Client) bool { return client.Name == link.From })
	}})
	rolledBack.Command[0] = c.oldBinary
	startFromDisk(t, rolledBack, oldDisk)
	require.NoError(t, behind.Start())
	stores := c.GetAdvertisedAddress(rolledBack) + "," + c.GetAdvertisedAddress(behind)
	waitForStatusMatch(t, c.Cluster, behind, `cluster recover --stores \S+,\S+`)
	output, err := c.runCommand(c.newBinary, "cluster", "recover", "--stores", stores, "--copied-directories", "old")
	require.NoError(t, err, output)
	heal()
	var symptom error
	if version := read(t, c.Clients[0], "key").Version; version < lost.Version {
		symptom = fmt.Errorf("the cluster continues at version %d, but had acknowledged version %d", version, lost.Version)
	}
	knownissue.ExpectFailure(t, "copy-that-runs-earlier-release", symptom)
}

// The third release completes the copy of a log without deleting its file "incomplete".
func TestStaleLossMarkersDoNotBlockRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	commitKeys(t, cluster, "kept/")
	links := make(map[string]string)
	for _, store := range cluster.Stores[:2] {
		store.Kill()
		marker, link := filepath.Join(store.DataDirectory, "log-0", "incomplete"), store.DataDirectory+"-marker"
		// The link keeps what the store writes to the marker.
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Dir(marker)), os.Mkdir(filepath.Dir(marker), 0o700),
			os.WriteFile(marker, nil, 0o600), os.Link(marker, link), cluster.WaitForRecovery(t.Context())))
		require.NoFileExists(t, marker)
		links[link] = marker
	}
	killAll(cluster.Stores)
	for link, marker := range links {
		require.NoError(t, os.Rename(link, marker))
	}
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	requireKeyCount(t, cluster, "kept/", recoveryKeyCount)
}

func TestForcedRecoveryIgnoresStoreWithoutShards(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 4, StoreFlags: []string{"--balance-interval", "1h"},
	}})
	cluster.Stores[2].Kill()
	commitKeys(t, cluster, "lost/")
	loseMajority(t, cluster.Stores[:3])
	require.NoError(t, runPrintedRecovery(t, cluster, cluster.Stores[2]))
	commitKeys(t, cluster, "first/")
	waitForLogText(t, cluster.Stores[3], "setting storage aside")
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	requireKeyCount(t, cluster, "lost/", 0)
	requireKeyCount(t, cluster, "first/", recoveryKeyCount)
}

// One shard is left only at the end of the surviving log, and the other only at a later batch.
func TestKnownIssueForcedRecoveryRefusesShardsWithoutCommonBatch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 6, SplitKeys: []string{"m"}, StoreFlags: []string{"--balance-interval", "1h"},
	}})
	cluster.Stores[2].Kill()
	commitKeys(t, cluster, "z/")
	requireKeyCount(t, cluster, "z/", recoveryKeyCount)
	loseMajority(t, cluster.Stores[:3])
	err := runPrintedRecovery(t, cluster, cluster.Stores[2])
	// A success would discard the commits of one shard, or keep transactions in part.
	require.ErrorContains(t, err, `stores ["store-4" "store-5" "store-6"] have commits`)
	require.ErrorContains(t, err, "restore a backup")
	knownissue.ExpectFailure(t, "shards-without-common-batch", err)
}

func TestRefusedRecoveryLetsMissingReplicaReturn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 6, SplitKeys: []string{"m"}, StoreFlags: []string{"--balance-interval", "1h"},
	}})
	emptied, missing, survivor := cluster.Stores[0], cluster.Stores[1], cluster.Stores[2]
	survivor.Kill()
	commitKeys(t, cluster, "a/")
	commitKeys(t, cluster, "z/")
	requireKeyCount(t, cluster, "z/", recoveryKeyCount)
	killAll(cluster.Stores[:2])
	require.NoError(t, errors.Join(os.RemoveAll(emptied.DataDirectory), emptied.Start(), survivor.Start()))
	require.ErrorContains(t, runPrintedRecovery(t, cluster, survivor), "start a missing store")

	require.NoError(t, errors.Join(missing.Start(), cluster.WaitForRecovery(t.Context())))
	requireKeyCount(t, cluster, "a/", recoveryKeyCount)
	requireKeyCount(t, cluster, "z/", recoveryKeyCount)
}

// getQueueReplica returns what store reports about its replica of partition 1.
func getQueueReplica(t *testing.T, cluster *harness.Cluster, store *devcluster.Process) (replica *clusterpb.ReplicaReport) {
	t.Helper()
	operator := bundled.NewOperator(&wire.Endpoint{}, []string{cluster.GetAdvertisedAddress(store)})
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		description, err := operator.Describe(ctx)
		if err == nil {
			replica = topology.FindReplicaReport(description.Reports[0], 1)
		}
		return err
	}))
	return replica
}

// waitForQueueLeader waits until isExpected says whether one of stores leads partition 1.
func waitForQueueLeader(t *testing.T, cluster *harness.Cluster, stores []*devcluster.Process, isExpected bool) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		hasLeader := false
		for _, store := range stores {
			replica := getQueueReplica(t, cluster, store)
			hasLeader = hasLeader || (replica.GetIsCurrent() && consensus.Role(replica.Role) == consensus.RoleLeader)
		}
		if hasLeader != isExpected {
			return fmt.Errorf("partition 1 has a leader: %t, expected %t", hasLeader, isExpected)
		}
		return nil
	}))
}

// waitForQueueEntry commits until store has a new entry of partition 1. Entries go to partition 0 until each store knows
// the leader of partition 1.
func waitForQueueEntry(t *testing.T, cluster *harness.Cluster, store *devcluster.Process) {
	t.Helper()
	entryCount := getQueueReplica(t, cluster, store).GetEntryCount()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		if getQueueReplica(t, cluster, store).GetEntryCount() == entryCount {
			return errors.Join(harness.WaitForCommits(ctx, cluster.Clients), errors.New("partition 1 has no new entry"))
		}
		return nil
	}))
}

// startWithIsolatedQueueReplica returns a cluster whose sixth store is cut off until reconnect, and has the entries of
// the keys "kept/" but not the last one of partition 1.
func startWithIsolatedQueueReplica(t *testing.T) (cluster *harness.Cluster, reconnect func()) {
	t.Helper()
	cluster = startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 6, QueuePartitions: 2, HasDedicatedLog: true,
	}})
	// Without the fourth store, an entry needs the log of the sixth.
	heal := cluster.Network.AddRule(harness.NewIsolationRule(cluster.Stores[3].Name))
	waitForQueueLeader(t, cluster, cluster.Stores[4:], true)
	commitKeys(t, cluster, "kept/")
	reconnect = cluster.Network.AddRule(harness.NewIsolationRule(cluster.Stores[5].Name))
	waitForQueueLeader(t, cluster, cluster.Stores[4:5], false)
	heal()
	waitForQueueLeader(t, cluster, cluster.Stores[3:5], true)
	waitForQueueEntry(t, cluster, cluster.Stores[4])
	return cluster, reconnect
}

// The commit log is intact, so no new history discards the batches whose entries are lost.
func TestKnownIssueIntactCommitLogKeepsBatchesWithoutEntries(t *testing.T) {
	t.Parallel()
	cluster, reconnect := startWithIsolatedQueueReplica(t)
	commitKeys(t, cluster, "lost/")
	loseMajority(t, cluster.Stores[3:])
	reconnect()
	err := runPrintedRecovery(t, cluster, cluster.Stores[5])
	if err != nil {
		require.ErrorContains(t, err, "partition 1 has not recovered: it may have lost entries")
	}
	knownissue.ExpectFailure(t, "batches-without-entries", err)
}

func TestRefusedRecoverySucceedsIfQueueReplicaReturnsMeanwhile(t *testing.T) {
	t.Parallel()
	cluster, reconnect := startWithIsolatedQueueReplica(t)
	emptied, missing, survivor := cluster.Stores[3], cluster.Stores[4], cluster.Stores[5]
	last := commitKeys(t, cluster, "late/")
	killAll(cluster.Stores[3:])
	require.NoError(t, errors.Join(os.RemoveAll(emptied.DataDirectory), emptied.Start(), survivor.Start()))
	reconnect()
	command := waitForStatusMatch(t, cluster, survivor, `cluster recover --stores \S+,\S+`)
	ctx, result := newTimeoutContext(t, 2*harness.RecoveryTimeout), make(chan error, 1)
	go func() {
		_, err := cluster.RunCommand(ctx, strings.Fields(command)...)
		result <- err
	}()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if !getQueueReplica(t, cluster, survivor).GetIsAbandoned() {
			return errors.New("the recovery of partition 1 has not been refused")
		}
		return nil
	}))
	// A partition that gets new entries is not replaced, which would end the command too.
	stop := workload.Start(cluster.Clients, workload.Options{Seed: 1, WorkersPerClient: 4, MeanPause: 10 * time.Millisecond})
	err := errors.Join(missing.Start(), <-result)
	stop()

	require.NoError(t, err)
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	requireKeyCount(t, cluster, "late/", recoveryKeyCount)
	require.Greater(t, commitKeys(t, cluster, "after/").Version, last.Version)
}

func TestForcedRecoveryAbandonsQueueReplicaThatKeptRunning(t *testing.T) {
	t.Parallel()
	cluster, reconnect := startWithIsolatedQueueReplica(t)
	// Without the first store, a commit needs the log of the third.
	cluster.Stores[0].Kill()
	lost := commitKeys(t, cluster, "lost/")
	killAll(cluster.Stores[:5])
	loseMajority(t, cluster.Stores[:3])
	require.NoError(t, errors.Join(os.RemoveAll(cluster.Stores[3].DataDirectory), cluster.Stores[3].Start()))
	reconnect()
	waitForStatusMatch(t, cluster, cluster.Stores[2], `cluster recover --stores (\S+,){3}`)
	require.NoError(t, runPrintedRecovery(t, cluster, cluster.Stores[2]))

	require.Greater(t, commitKeys(t, cluster, "after/").Version, lost.Version+recoveryKeyCount)
	requireKeyCount(t, cluster, "kept/", recoveryKeyCount)
	requireKeyCount(t, cluster, "lost/", 0)
}

// The commit log survives with batches whose entries no queue replica and no storage has.
func TestForcedRecoveryDiscardsBatchesWithoutEntries(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 6, QueuePartitions: 2, HasDedicatedLog: true,
	}})
	survivor := cluster.Stores[2]
	// With a dedicated log, all entries go to partition 1, which shares the last three stores with the shard.
	// Without the fourth store, an entry needs the log of the sixth, which does not record that the last is committed.
	heal := cluster.Network.AddRule(harness.NewIsolationRule(cluster.Stores[3].Name))
	waitForQueueLeader(t, cluster, cluster.Stores[4:], true)
	kept := commitKeys(t, cluster, "kept/")
	cluster.Stores[5].Kill()
	// The lost entries have a later term.
	waitForQueueLeader(t, cluster, cluster.Stores[4:5], false)
	heal()
	waitForQueueLeader(t, cluster, cluster.Stores[3:5], true)
	waitForQueueEntry(t, cluster, cluster.Stores[4])
	commitKeys(t, cluster, "lost/")
	// Without the first store, a commit needs the log of survivor.
	cluster.Stores[0].Kill()
	last := commitKeys(t, cluster, "last/")
	killAll(cluster.Stores)
	loseMajority(t, cluster.Stores[3:])
	loseMajority(t, cluster.Stores[:3])
	waitForStatusMatch(t, cluster, survivor, `cluster recover --stores (\S+,){3}`)
	require.NoError(t, runPrintedRecovery(t, cluster, survivor))

	require.Greater(t, commitKeys(t, cluster, "first/").Version, last.Version+recoveryKeyCount)
	id, err := seqkv.ParseID(last.ID)
	require.NoError(t, err)
	// The new history passes the sequences of the discarded batches, and is then replayed from the log.
	for _, prefix := range []string{"second/", "third/"} {
		commitKeys(t, cluster, prefix)
		for prefix, count := range map[string]int{
			"kept/": recoveryKeyCount, "lost/": 0, "last/": 0, "first/": recoveryKeyCount, prefix: recoveryKeyCount,
		} {
			requireKeyCount(t, cluster, prefix, count)
		}
		resent := newPut(listRecoveryKeys("kept/")[recoveryKeyCount-1], "1")
		require.Equal(t, kept, commitWithID(t, cluster.Clients[0], kept.ID, resent))
		_, err = cluster.Clients[3].DB.GetOutcome(t.Context(), id)
		require.ErrorIs(t, err, seqkv.ErrIDExpired)
		killAll(cluster.Stores)
		require.NoError(t, cluster.WaitForRecovery(t.Context()))
	}
}

// waitForOriginMarker returns the complete content of the file "origin" of store, once it differs from previous.
func waitForOriginMarker(t *testing.T, store *devcluster.Process, previous []byte) (content []byte) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) (err error) {
		content, err = os.ReadFile(filepath.Join(store.DataDirectory, "origin"))
		if len(content) == 0 || bytes.Equal(content, previous) {
			return errors.Join(err, fmt.Errorf("%s has not written a new origin marker", store.Name))
		}
		return nil
	}))
	return content
}

// copyDisk restarts store, and returns a copy of its data directory.
func copyDisk(t *testing.T, cluster *harness.Cluster, store *devcluster.Process) string {
	t.Helper()
	directory := filepath.Join(cluster.GetDirectory(), "old-disk")
	waitForOriginMarker(t, store, nil)
	store.Kill()
	require.NoError(t, os.CopyFS(directory, os.DirFS(store.DataDirectory)))
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	return directory
}

func startFromDisk(t *testing.T, store *devcluster.Process, directory string) {
	t.Helper()
	store.Kill()
	require.NoError(t,
		errors.Join(os.RemoveAll(store.DataDirectory), os.Rename(directory, store.DataDirectory), store.Start()))
}

func TestArchiverStopsAtDiscardedCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	directory := filepath.Join(cluster.GetDirectory(), "archive")
	cluster.Stores[2].Kill()
	lost := commitKeys(t, cluster, "lost/")
	ctx, results := newTimeoutContext(t, 2*harness.RecoveryTimeout), make(chan error, 1)
	runArchiver := func() {
		_, err := cluster.RunCommand(ctx, "archive", "--to", directory, "--stores", strings.Join(cluster.StoreAddresses, ","))
		results <- err
	}
	go runArchiver()
	waitForArchivedVersion(t, cluster, directory, lost.Version)
	loseMajority(t, cluster.Stores)
	require.NoError(t, runPrintedRecovery(t, cluster, cluster.Stores[2]))
	require.ErrorContains(t, <-results, "use a new destination")

	// The new history passes the sequence of the archive.
	commitKeys(t, cluster, "first/")
	last := commitKeys(t, cluster, "second/")
	runArchiver()
	require.ErrorContains(t, <-results, "use a new destination")
	startArchiver(t, cluster, directory+"-new", "24h")
	waitForArchivedVersion(t, cluster, directory+"-new", last.Version)
}

func TestArchiverStopsAtCommitsDiscardedByEarlierRecovery(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	directory := filepath.Join(cluster.GetDirectory(), "archive")
	cluster.Stores[2].Kill()
	lost := commitKeys(t, cluster, "lost/")
	results := make(chan error, 1)
	runArchiver := func(ctx context.Context) {
		_, err := cluster.RunCommand(ctx, "archive", "--to", directory, "--stores", strings.Join(cluster.StoreAddresses, ","))
		results <- err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go runArchiver(ctx)
	waitForArchivedVersion(t, cluster, directory, lost.Version)
	cancel()
	t.Log("first archiver ended:", <-results)
	for range 2 {
		loseMajority(t, cluster.Stores)
		require.NoError(t, runPrintedRecovery(t, cluster, cluster.Stores[2]))
		require.NoError(t, cluster.WaitForRecovery(t.Context()))
		// The new history passes the sequence of the archive.
		commitKeys(t, cluster, "first/")
		commitKeys(t, cluster, "second/")
	}
	runArchiver(newTimeoutContext(t, harness.RecoveryTimeout))
	require.ErrorContains(t, <-results, "use a new destination")
}
