//go:build unix

package test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/harness"
)

func startClusterWithClockOffset(t *testing.T, offset time.Duration) *harness.Cluster {
	return startCluster(t, harness.Options{
		Options: devcluster.Options{NodeCount: 1},
		Configure: func(process *devcluster.Process) {
			for _, variable := range process.Environment {
				if directory, isControl := strings.CutPrefix(variable, faultfs.DirectoryVariable+"="); isControl {
					require.NoError(t, faultfs.WriteSettings(directory, faultfs.Settings{ClockOffset: offset}))
				}
			}
		},
	})
}

// The source's offset stands for a backup that was taken two hours ago.
func TestRestoreRefusesClusterWithWrongClock(t *testing.T) {
	t.Parallel()
	source := startClusterWithClockOffset(t, -2*time.Hour)
	path := filepath.Join(source.GetDirectory(), "backup")
	_, err := source.RunCommand(t.Context(), "backup", "--output", path, "--stores", source.StoreAddresses[0])
	require.NoError(t, err)
	var lastVersion uint64
	for _, offset := range []time.Duration{time.Hour, 0, -time.Hour} {
		target := startClusterWithClockOffset(t, offset)
		_, err := target.RunCommand(t.Context(), "restore", "--input", path, "--stores", target.StoreAddresses[0])
		if offset != 0 && err != nil {
			require.ErrorContains(t, err, "correct the clocks")
			require.Zero(t, read(t, target.Clients[0], "key").Version)
			continue
		}
		require.NoError(t, err)
		version := commit(t, target.Clients[1], newPut("key", "")).Version
		require.Greater(t, version, lastVersion, "the clock offset is %s", offset)
		lastVersion = version
	}
}

func TestRestoreCanIgnoreLocalClock(t *testing.T) {
	t.Parallel()
	source, target := startClusterWithClockOffset(t, time.Hour), startClusterWithClockOffset(t, time.Hour)
	version := commit(t, source.Clients[0], newPut("key", "")).Version
	path := filepath.Join(source.GetDirectory(), "backup")
	_, err := source.RunCommand(t.Context(), "backup", "--output", path, "--stores", source.StoreAddresses[0])
	require.NoError(t, err)
	_, err = target.RunCommand(t.Context(), "restore", "--input", path, "--stores", target.StoreAddresses[0], "--ignore-local-clock")
	require.NoError(t, err)
	require.Greater(t, commit(t, target.Clients[1], newPut("other", "")).Version, version)
	require.True(t, read(t, target.Clients[1], "key").Items[0].Exists)
}
