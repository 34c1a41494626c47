package bundled

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestBatchWithMismatchedAddResultsIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	encodeResults := func(indexesByWinner ...[]int) (results []byte) {
		for _, indexes := range indexesByWinner {
			outcome := &txn.Outcome{Status: txn.StatusCommitted}
			for _, index := range indexes {
				outcome.AddResults = append(outcome.AddResults, txn.AddResult{Index: index, Number: 1})
			}
			results = store.AppendResult(results, outcome.Status, txn.AppendDetail(nil, outcome))
		}
		return results
	}
	newWinner := func() *storetest.Decision {
		return w.NewWinner(storetest.Put(w.newKey(), "value"), storetest.Add(w.newKey(), 1))
	}
	batch := w.Prepare(newWinner(), newWinner())
	require.Equal(t, encodeResults([]int{1}, []int{1}), batch.Results)
	for name, indexes := range map[string][]int{"missing": nil, "surplus": {1, 2}, "for a put": {0}} {
		invalid := batch.CloneVT()
		invalid.Results = encodeResults([]int{1}, indexes)
		for _, backend := range w.Backends {
			require.ErrorIs(t, w.Commit(backend, invalid), txn.ErrInvalidArgument, name)
		}
	}
	require.NoError(t, w.Commit(w.Backends[0], batch))
	w.CheckContent()
}

func TestStoreStartsOnFullDiskAndWaitsForSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w, process := c.startWorkload(), c.processes[2]
	w.applyBatches(2)
	c.stop(process)
	var hasSpace atomic.Bool
	disk := newSmallDisk(errorfs.Wrap(process.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !hasSpace.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})), 0)
	process.config.FS = disk
	c.start(process)
	c.waitUntil(func() error {
		if err := process.CheckReady(); err == nil || !strings.Contains(err.Error(), "disk is full") {
			return txn.ErrUnavailable.Withf("readiness is %v, expected a full disk", err)
		}
		return nil
	})
	w.applyBatches(2)

	hasSpace.Store(true)
	disk.capacity.Store(1 << 40)
	c.waitUntil(process.CheckReady)
	w.checkAll()
}
