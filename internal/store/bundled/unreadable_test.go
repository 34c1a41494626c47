package bundled

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
)

func useShortRebuildDelay(config *Config) {
	useLogUntilDurable(config)
	config.RebuildDelay = time.Second
}

// readFault fails reads with EIO until isCleared is set.
type readFault struct {
	isCleared    atomic.Bool
	failureCount atomic.Int64
}

// failReads affects the files of a stopped process that exist now in directoryName and have namePart in their names.
func failReads(t *testing.T, config *Config, directoryName, namePart string) *readFault {
	fault, isAffected := &readFault{}, map[string]bool{}
	for _, name := range listFiles(t, config, directoryName) {
		isAffected[config.FS.PathJoin(config.Dir, directoryName, name)] = strings.Contains(name, namePart)
	}
	directoryPath := config.FS.PathJoin(config.Dir, directoryName)
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && operation.Path == directoryPath {
			// New files can get the same paths.
			fault.isCleared.Store(true)
		}
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if !isRead || !isAffected[operation.Path] || fault.isCleared.Load() {
			return nil
		}
		fault.failureCount.Add(1)
		return syscall.EIO
	}))
	return fault
}

func TestStoreWithUnreadableFilesRecoversFromItsPeers(t *testing.T) {
	t.Parallel()
	for namePart, directoryName := range map[string]string{
		"MANIFEST": datadir.StorageDirectoryName, ".sst": datadir.StorageDirectoryName, ".segment": "log-0",
	} {
		t.Run(namePart, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, withConfig(defaultLayout, useShortRebuildDelay))
			w, faulty := c.startWorkload(), c.processes[2]
			w.writeMarkedRows()
			c.stop(faulty)
			fault := failReads(t, &faulty.config, directoryName, namePart)
			c.start(faulty)
			c.waitUntil(func() error {
				require.NoError(t, faulty.Context().Err())
				return faulty.CheckReady()
			})
			require.Positive(t, fault.failureCount.Load())
			w.checkAll()
		})
	}
}

func TestOnlyCopyOutlastsUnreadableFiles(t *testing.T) {
	t.Parallel()
	for namePart, directoryName := range map[string]string{"MANIFEST": datadir.StorageDirectoryName, ".segment": "log-0"} {
		t.Run(namePart, func(t *testing.T) {
			t.Parallel()
			// A file that a peer can replace is set aside after fewer failed reads.
			const minFailureCount = 14
			c := startCluster(t, clusterShape{processCount: 1, replicaCount: 1, configure: useShortRebuildDelay})
			w, process := c.startWorkload(), c.processes[0]
			w.writeMarkedRows()
			c.stop(process)
			fault := failReads(t, &process.config, directoryName, namePart)
			c.start(process)
			c.waitUntil(func() error {
				require.NoError(t, process.Context().Err())
				if count := fault.failureCount.Load(); count < minFailureCount {
					return fmt.Errorf("%d reads have failed, expected %d", count, minFailureCount)
				}
				return nil
			})
			fault.isCleared.Store(true)
			c.waitUntilRepaired()
			w.checkAll()
		})
	}
}

func TestImportOutlastsFailedReadOfStagedTable(t *testing.T) {
	t.Parallel()
	var isNextReadFailing atomic.Bool
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		if config.Endpoint.Name != "store-4" {
			return
		}
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "staging") &&
				strings.HasSuffix(operation.Path, ".sst") && isNextReadFailing.Swap(false) {
				return syscall.EIO
			}
			return nil
		}))
	}))
	w := c.startWorkload()
	w.applyBatches(3)
	spare := c.startSpare()
	c.waitUntil(func() error {
		if spare.shards.GetStore() == nil {
			return errors.New("storage is not open")
		}
		return nil
	})
	isNextReadFailing.Store(true)
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{
		AddAddresses: []string{spare.config.Address}, RemoveNames: []string{"store-3"},
	})
	require.NoError(t, err)
	c.waitUntil(func() error {
		require.NoError(t, context.Cause(spare.Context()))
		if len(spare.shards.GetStore().GetExtents()) == 0 {
			return errors.New("the import has not ended")
		}
		return nil
	})
	require.False(t, isNextReadFailing.Load())
	c.waitUntilSettled(version)
	c.stop(c.processes[2])
	w.checkAll()
}

func TestTableThatVanishesDuringARepairIsRepairedToo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, useFrequentScrubs))
	w, damaged := c.startWorkload(), c.processes[0]
	w.writeMarkedRows()
	c.stop(damaged)
	paths := findTables(t, damaged, getMarkedValue(0)[500:508])
	require.Positive(t, damageRow(t, damaged, 0))
	disk := &vanishingFS{FS: damaged.config.FS, paths: paths}
	damaged.config.FS = disk
	c.start(damaged)
	c.waitUntil(func() error {
		if !disk.hasRemoved.Load() {
			return errors.New("no repair has begun")
		}
		return nil
	})
	c.waitUntilRepaired()
	w.checkAll()
}

// vanishingFS removes each file in paths just before it is linked.
type vanishingFS struct {
	vfs.FS
	paths      map[string]int
	hasRemoved atomic.Bool
}

func (f *vanishingFS) Link(source, target string) error {
	if _, isListed := f.paths[source]; isListed && f.Remove(source) == nil {
		f.hasRemoved.Store(true)
	}
	return f.FS.Link(source, target)
}
