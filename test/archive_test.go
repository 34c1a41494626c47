//go:build unix

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
)

// startArchiver runs `seqkv archive` until the returned function kills it or the test ends.
func startArchiver(t *testing.T, source *harness.Cluster, directory, baseInterval string, flags ...string) (kill func()) {
	logFile, err := os.CreateTemp(filepath.Join(source.GetDirectory(), "logs"), "archiver-*.log")
	require.NoError(t, err)
	defer logFile.Close()
	command := exec.CommandContext(t.Context(), getBinary(t), "archive", "--to", directory,
		"--stores", strings.Join(source.StoreAddresses, ","), "--base-interval", baseInterval)
	command.Args, command.Stderr = append(command.Args, flags...), logFile
	require.NoError(t, command.Start())
	kill = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	t.Cleanup(kill)
	return kill
}

// waitForArchivedVersion returns the last version in the archive, once that is at least minVersion.
func waitForArchivedVersion(t *testing.T, cluster *harness.Cluster, directory string, minVersion uint64) uint64 {
	var summary struct{ Version uint64 }
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		output, err := cluster.RunCommand(ctx, "restore", "--verify-only", "--json", "--from", directory)
		if err == nil {
			err = json.Unmarshal(output, &summary)
		}
		if err == nil && summary.Version < minVersion {
			err = fmt.Errorf("archive ends at version %d, expected %d", summary.Version, minVersion)
		}
		return err
	}))
	return summary.Version
}

// recordRestoredState restores version, and records the result as a scan of source at that version.
func recordRestoredState(t *testing.T, source, target *harness.Cluster, directory string, version uint64) {
	scan := history.Operation{
		Method: history.MethodScan, Node: "restore", Scan: &history.Scan{Limit: seqkv.MaxScanRows}, AtVersion: &version,
	}
	_, err := target.RunCommand(t.Context(), "restore", "--from", directory,
		"--until-version", strconv.FormatUint(version, 10), "--stores", strings.Join(target.StoreAddresses, ","))
	require.NoError(t, err)
	restored := callUntilAnswered(t, func(ctx context.Context) history.Operation {
		return target.Clients[0].Scan(ctx, *scan.Scan, nil)
	})
	require.NotNil(t, restored.Snapshot, restored.ErrorText)
	require.False(t, restored.Snapshot.More)
	scan.Start, scan.End = source.Recorder.Now(), source.Recorder.Now()
	scan.Snapshot = &history.Snapshot{Version: version, Items: restored.Snapshot.Items}
	source.Recorder.Add(scan)
}

// TestArchiveUnderFaults runs two archivers on one directory while they and the stores are killed. The
// checker compares a restored state with its model, and the outcomes must end at the restore point.
func TestArchiveUnderFaults(t *testing.T) {
	t.Parallel()
	// With one base the log spans all faults, and with a short interval the faults hit the bases.
	for _, scenario := range [][3]string{
		{"three", "sharded", "24h"}, {"sharded", "three", "2s"}, {"postgres", "postgres", "24h"},
	} {
		t.Run(scenario[0]+" to "+scenario[1], func(t *testing.T) {
			t.Parallel()
			source, _ := layouts[scenario[0]](t)
			directory := filepath.Join(source.GetDirectory(), "archive")
			stop := startWorkload(t, source.Clients, 1)
			require.NoError(t, harness.WaitForCommits(t.Context(), source.Clients))
			start := func() func() { return startArchiver(t, source, directory, scenario[2]) }
			kills := []func(){start(), start()}
			version := waitForArchivedVersion(t, source, directory, 1)
			for index, store := range source.Stores[:2] {
				kills[index]()
				store.Kill()
				require.NoError(t, harness.WaitForCommits(t.Context(), source.Clients))
				require.NoError(t, source.WaitForRecovery(t.Context()))
				kills[index] = start()
				version = waitForArchivedVersion(t, source, directory, read(t, source.Clients[0], "key").Version)
			}
			waitForArchivedVersion(t, source, directory, version+100)
			stop()
			for _, kill := range kills {
				kill()
			}

			target, _ := layouts[scenario[1]](t)
			// This version is inside a batch unless it is the last of one.
			version--
			recordRestoredState(t, source, target, directory, version)
			checkHistory(t, source, withFaults)
			checkOutcomesEndAt(t, source, target, version)
		})
	}
}

// checkOutcomesEndAt requires target to have the commits through version, and no claim about a later one.
func checkOutcomesEndAt(t *testing.T, source, target *harness.Cluster, version uint64) {
	var keptCount, expiredCount int
	for _, operation := range source.Recorder.GetOperations() {
		expected := operation.Outcome
		if expected == nil || expected.Status != history.Committed || expected.Version > version+100 {
			continue
		}
		id, err := seqkv.ParseID(expected.ID)
		require.NoError(t, err)
		lookup := callUntilAnswered(t, func(ctx context.Context) history.Operation {
			return target.Clients[3].LookupOutcome(ctx, expected.ID)
		})
		if expected.Version <= version {
			require.Equal(t, expected, lookup.Outcome, lookup.ErrorText)
			keptCount++
			continue
		}
		require.Nil(t, lookup.Outcome)
		// The workload also dates IDs ahead, and those are undecided.
		if _, err = target.Clients[3].DB.LookupOutcome(t.Context(), id); err != nil {
			require.ErrorIs(t, err, seqkv.ErrIDExpired)
			expiredCount++
		}
	}
	require.Positive(t, keptCount)
	require.Positive(t, expiredCount)
}
