//go:build unix

package test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/test/harness"
)

// These are the first and the last release with protocol and cluster version 5.
const (
	version5Release     = "90a87b3c4471c68ece4c107aca122e9c9f5fff67"
	lastVersion5Release = "97845f1db10d41e773f0191c5778dfe4f7868b3a"
)

// TestUpgradeFromVersion5UnderFaults upgrades one process of the unchanged release before each round of faults.
func TestUpgradeFromVersion5UnderFaults(t *testing.T) {
	checkUpgradeUnderFaults(t, lastVersion5Release)
}

func checkUpgradeUnderFaults(t *testing.T, release string) {
	t.Parallel()
	for name, getOptions := range releaseLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRelease(t, release, harness.Options{Options: getOptions(t)})
			catalog := slices.Concat(harness.ProcessFaults, harness.NetworkFaults)
			if name != "postgres" {
				catalog = append(catalog, harness.DiskFaults...)
			}
			runFaults(t, c.Cluster, *mixedSeed, func(injector *harness.Injector) error {
				processes := c.GetProcesses()
				for _, index := range injector.Random.Perm(len(processes)) {
					c.swapBinary(c.newBinary, processes[index])
					if err := injector.RunRound(t.Context(), injector.PickFaults(catalog)...); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
}

func TestDataAndBackupsOfVersion5Open(t *testing.T) {
	t.Parallel()
	for name, getOptions := range releaseLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRelease(t, version5Release, harness.Options{Options: getOptions(t)})
			c.writeTablesAndLog()
			target := startBinaries(t, c.newBinary, c.newBinary, harness.Options{})
			c.checkRestore(target)
			killAll(target.GetProcesses())
			c.reopenWith(c.newBinary)
			c.writeTablesAndLog()
			c.reopenWith(c.oldBinary)
			checkHistory(t, c.Cluster, withFaults)
		})
	}
}

func TestArchivesOfEarlierReleasesContinueAndRestore(t *testing.T) {
	t.Parallel()
	for _, release := range []string{version4Commit, version5Release, lastVersion5Release, version6Release} {
		t.Run(release[:7], func(t *testing.T) {
			t.Parallel()
			c := startRelease(t, release, harness.Options{EmbeddedCount: noEmbeddedNode})
			directory := filepath.Join(c.GetDirectory(), "archive")
			writeAndArchive := func() {
				c.writeRows()
				waitForArchivedVersion(t, c.Cluster, directory, commit(t, c.Clients[0], newPut("end", "1")).Version)
			}
			c.writeRows()
			archiver := exec.CommandContext(t.Context(), c.oldBinary, "archive", "--to", directory,
				"--stores", strings.Join(c.StoreAddresses, ","))
			require.NoError(t, archiver.Start())
			waitForArchivedVersion(t, c.Cluster, directory, 0)
			writeAndArchive()
			_, _ = archiver.Process.Kill(), archiver.Wait()
			if release == version4Commit {
				c.reopenWith(c.newBinary)
			}
			startArchiver(t, c.Cluster, directory, "1h")
			writeAndArchive()

			target := startBinaries(t, c.newBinary, c.newBinary, harness.Options{})
			output, err := c.runCommand(c.newBinary,
				"restore", "--from", directory, "--stores", strings.Join(target.StoreAddresses, ","))
			require.NoError(t, err, output)
			target.outcomes, target.decided = c.outcomes, c.decided
			require.Equal(t, c.scanRows(), target.scanRows())
			target.checkOutcomesUnchanged()
		})
	}
}
