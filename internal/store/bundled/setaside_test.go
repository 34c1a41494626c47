package bundled

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func getStoragePath(config *Config) string {
	return config.FS.PathJoin(config.Dir, datadir.StorageDirectoryName)
}

// stopBehindLog stops process after a checkpoint, overwrites the key "gold", and applies batches until no running
// process has that write in its commit log.
func (w *workload) stopBehindLog(process *testProcess) {
	c := w.cluster
	w.Apply(w.NewWinner(storetest.Put("gold", "old")))
	require.NoError(c.t, process.shards.GetStore().GetEngine().WaitForSequence(c.newContext(), w.State.Sequence))
	require.NoError(c.t, process.Checkpoint(c.newContext()))
	c.stop(process)
	w.applyBatches(1)
	sequence := w.Apply(w.NewWinner(storetest.Put("gold", "new"))).Sequence
	w.applyUntil(func() (err error) {
		for _, peer := range c.getRunning() {
			err = errors.Join(err, checkTruncated(peer, sequence))
		}
		return err
	})
}

func TestStorageThatCannotBeSetAsideSkipsNoBatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, useShortLog))
	w, behind := c.startWorkload(), c.processes[2]
	w.stopBehindLog(behind)

	var hasFailed atomic.Bool
	storagePath := getStoragePath(&behind.config)
	behind.config.FS = errorfs.Wrap(behind.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && operation.Path == storagePath && !hasFailed.Swap(true) {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.start(behind)
	w.applyUntil(behind.CheckReady)
	require.True(t, hasFailed.Load())
	w.checkAll()
}

// restartWithChange calls change for each of processes while all of them are stopped.
func (c *testCluster) restartWithChange(processes []*testProcess, change func(*Config)) {
	for _, process := range processes {
		c.stop(process)
		change(&process.config)
	}
	for _, process := range processes {
		c.start(process)
	}
	c.waitUntilSettled(1)
}

func readStoredGold(process *testProcess) string {
	request := &pb.ReadRequest{Scan: &pb.ScanRange{Start: []byte("gold"), Limit: 1}}
	return string(process.shards.GetStore().GetEngine().Read(request).Rows[0].Value)
}

// startWithStaleCopies returns a cluster in which all processes but the first have skipped a write of the key "gold",
// as earlier releases could.
func startWithStaleCopies(t *testing.T, shape clusterShape) (*testCluster, *workload) {
	c := startCluster(t, shape)
	w, stale := c.startWorkload(), c.processes[1:]
	w.Apply(w.NewWinner(storetest.Put("gold", "old")))
	for _, process := range stale {
		require.NoError(t, process.shards.GetStore().GetEngine().WaitForSequence(c.newContext(), w.State.Sequence))
		require.NoError(t, process.Checkpoint(c.newContext()))
	}
	w.Apply(w.NewWinner(storetest.Put("gold", "new")))
	c.restartWithChange(stale, func(config *Config) {
		storage, err := engine.Open(engine.Options{Dir: getStoragePath(config), FS: config.FS})
		require.NoError(t, err)
		position := storage.GetApplied()
		position.Sequence, position.Version = w.State.Sequence, w.State.Version
		require.NoError(t, storage.SetPosition(position))
		_, err = storage.Checkpoint(c.newContext())
		require.NoError(t, errors.Join(err, storage.Close()))
	})
	return c, w
}

// TestStaleStorageIsReplacedOnceItsDirectoryIsMoved follows "A store has stale rows" in docs/failures.md.
func TestStaleStorageIsReplacedOnceItsDirectoryIsMoved(t *testing.T) {
	t.Parallel()
	c, w := startWithStaleCopies(t, defaultLayout)
	require.Equal(t, "old", readStoredGold(c.processes[1]))
	c.restartWithChange(c.processes[1:], func(config *Config) {
		require.NoError(t, config.FS.Rename(getStoragePath(config), "stale"))
	})
	w.checkAll()
}

func TestKnownIssueStaleCopyOfEarlierReleaseIsImported(t *testing.T) {
	t.Parallel()
	c, w := startWithStaleCopies(t, withConfig(defaultLayout, useLogUntilDurable))
	w.Backends = c.getBackends()
	w.writeMarkedRows()
	c.restartWithChange(c.processes[:1], func(*Config) { c.removeStorage(c.processes[0]) })
	var symptom error
	if value := readStoredGold(c.processes[0]); value != "new" {
		require.Equal(t, "old", value)
		symptom = errors.New("the new copy has a stale row")
	}
	knownissue.ExpectFailure(t, "stale-copy-is-imported", symptom)
}
