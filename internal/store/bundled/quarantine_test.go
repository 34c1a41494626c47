package bundled

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
)

func listFiles(t *testing.T, config *Config, directoryName string) []string {
	names, err := config.FS.List(config.FS.PathJoin(config.Dir, directoryName))
	require.NoError(t, err)
	return names
}

// checkQuarantineCount returns an error unless process has set aside expected storage directories.
func checkQuarantineCount(t *testing.T, process *testProcess, expected int) error {
	names := slices.DeleteFunc(listFiles(t, &process.config, ""), func(name string) bool {
		return !strings.HasPrefix(name, datadir.QuarantinePrefix)
	})
	if len(names) != expected {
		return fmt.Errorf("%s has set aside %q, expected %d directories", process.config.Dir, names, expected)
	}
	return nil
}

func TestDamagedStorageIsKeptUntilItsReplacementIsDurable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, useShortLog))
	w, damaged := c.startWorkload(), c.processes[0]
	w.applyUntil(func() error { return checkTruncated(damaged, 0) })
	for _, process := range c.processes {
		c.stop(process)
	}
	expected := slices.DeleteFunc(listFiles(t, &damaged.config, datadir.StorageDirectoryName), func(name string) bool {
		return !strings.HasSuffix(name, ".sst")
	})
	removeParityFiles(t, &damaged.config)
	for _, name := range expected {
		overwriteFile(t, &damaged.config, damaged.config.FS.PathJoin(datadir.StorageDirectoryName, name))
	}

	c.start(damaged)
	// The first is a copy for the repair, which fails.
	c.waitUntil(func() error { return checkQuarantineCount(t, damaged, 2) })
	require.Subset(t, listFiles(t, &damaged.config, datadir.QuarantinePrefix+"1"), expected)

	c.start(c.processes[1])
	c.start(c.processes[2])
	c.waitUntil(func() error { return checkQuarantineCount(t, damaged, 0) })
	c.waitUntilSettled(1)
	w.checkAll()
}

// damageManifests changes the last record of each manifest of a stopped process, removes the mirrors, and returns the
// names of the tables.
func damageManifests(t *testing.T, damaged *testProcess) (tables []string) {
	for _, name := range listFiles(t, &damaged.config, datadir.StorageDirectoryName) {
		disk := damaged.config.FS
		switch path := disk.PathJoin(damaged.config.Dir, datadir.StorageDirectoryName, name); {
		case strings.HasSuffix(name, ".sst"):
			tables = append(tables, name)
		case strings.HasPrefix(name, "mirror-"):
			require.NoError(t, disk.Remove(path))
		case strings.HasPrefix(name, "MANIFEST-"):
			info, err := disk.Stat(path)
			require.NoError(t, err)
			file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), info.Size()-8)
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
	return tables
}

func TestIncompleteManifestOnAFullDiskWaitsForSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w, damaged := c.startWorkload(), c.processes[0]
	w.applyBatches(5)
	w.checkpointAll()
	c.stop(damaged)
	damageManifests(t, damaged)
	// The store hears from its peers before the last failure.
	const minFailureCount = 3
	var failureCount atomic.Int64
	var isSetAside atomic.Bool
	storagePath := getStoragePath(&damaged.config)
	damaged.config.FS = errorfs.Wrap(damaged.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && operation.Path == storagePath {
			isSetAside.Store(true)
		} else if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, datadir.QuarantinePrefix) &&
			failureCount.Add(1) <= minFailureCount {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.start(damaged)
	c.waitUntilRepaired()
	require.False(t, isSetAside.Load())
	require.Greater(t, failureCount.Load(), int64(minFailureCount))
	w.checkAll()
}

// Pebble takes a damaged last record for an interrupted write, and deletes the tables that it adds.
func TestTablesOfDamagedManifestAreKeptUntilTheyAreReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w, damaged := c.startWorkload(), c.processes[0]
	w.applyBatches(5)
	w.checkpointAll()
	for _, process := range c.processes {
		c.stop(process)
	}
	tables := damageManifests(t, damaged)

	c.start(damaged)
	c.waitUntil(func() error {
		if damaged.cluster.GetView().Local.GetStoredPosition() == nil {
			return errors.New("storage is not open")
		}
		return nil
	})
	require.Subset(t, listFiles(t, &damaged.config, datadir.QuarantinePrefix+"1"), tables)

	c.start(c.processes[1])
	c.start(c.processes[2])
	c.waitUntilRepaired()
	w.checkAll()
}
