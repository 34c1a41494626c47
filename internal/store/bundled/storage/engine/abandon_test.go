package engine

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func countRows(e *Engine) int {
	return len(e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: txn.MaxScanRows}}).Rows)
}

func TestShutdownEndsTheWaitOfTheManifestForSpace(t *testing.T) {
	var isFull, isWaiting atomic.Bool
	disk := vfs.NewMem()
	e := openEngine(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
			isWaiting.Store(true)
			return syscall.ENOSPC
		}
		return nil
	}))})
	applyWrites(t, e, makePuts(0, 10, 1)...)
	makeCheckpoint(t, e)
	applyWrites(t, e, makePuts(10, 10, 1)...)
	isFull.Store(true)
	request, err := e.requestCheckpoint(nil, false)
	require.NoError(t, err)
	waitUntil(t, isWaiting.Load)
	require.NoError(t, e.Close())
	require.ErrorIs(t, request.wait(t.Context()), ErrClosed)
	require.EqualValues(t, 1, e.GetDurable().Sequence)

	isWaiting.Store(false)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := OpenContext(ctx, e.options)
		result <- err
	}()
	waitUntil(t, isWaiting.Load)
	cancel()
	require.ErrorIs(t, <-result, ErrClosed)
	require.Equal(t, 10, countRows(openEngine(t, Options{FS: disk})))
}

// TestDropIsAtomicWhenAnyFileOperationFails leaves out the sync of the manifest, whose failure ends the process.
func TestDropIsAtomicWhenAnyFileOperationFails(t *testing.T) {
	states := map[string]bool{}
	for failingIndex, hasFailed := int64(0), true; hasFailed; failingIndex++ {
		var remainingCount atomic.Int64
		remainingCount.Store(-1)
		disk := vfs.NewCrashableMem()
		e := openEngine(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isFatal := operation.Kind != errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST")
			if !isFatal && remainingCount.Add(-1) == -1 {
				return syscall.ENOSPC
			}
			return nil
		}))})
		applyWrites(t, e, makePuts(0, 10, 1)...)
		makeCheckpoint(t, e)
		require.NoError(t, e.SetMetadata([]byte("dropped")))
		require.NoError(t, e.DropRange(t.Context(), txn.Range{Start: makeKey(4)}))
		remainingCount.Store(failingIndex)
		_, err := e.Checkpoint(t.Context())
		hasFailed = remainingCount.Swap(-1) < 0

		restarted := openEngine(t, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
		metadata := string(restarted.GetApplied().Metadata)
		require.True(t, err != nil || metadata == "dropped", "operation %d", failingIndex)
		require.Equal(t, map[string]int{"": 10, "dropped": 4}[metadata], countRows(restarted), "operation %d", failingIndex)
		states[metadata] = true
	}
	require.Len(t, states, 2)
}

func TestSyncOfTheManifestAndRenameWaitForSpace(t *testing.T) {
	for kind, namePart := range map[errorfs.OpKind]string{errorfs.OpFileSync: "MANIFEST", errorfs.OpRename: ""} {
		var operationCount atomic.Int64
		disk := vfs.NewCrashableMem()
		e := openEngine(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && strings.Contains(operation.Path, namePart) && operationCount.Add(1)%2 == 1 {
				return syscall.ENOSPC
			}
			return nil
		}))})
		applyWrites(t, e, makePuts(0, 10, 1)...)
		makeCheckpoint(t, e)
		require.Positive(t, operationCount.Load())
		require.Equal(t, 10, countRows(openEngine(t, Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})))
	}
}

func TestSyncOfTheDirectoryWaitsForSpace(t *testing.T) {
	var syncCount atomic.Int64
	disk := &directorySyncFS{FS: vfs.NewMem(), injectError: func() error {
		if syncCount.Add(1)%2 == 0 {
			return syscall.ENOSPC
		}
		return nil
	}}
	e := openEngine(t, Options{FS: disk})
	applyWrites(t, e, makePuts(0, 10, 1)...)
	require.Equal(t, 10, countRows(reopenEngine(t, e)))
	require.Greater(t, syncCount.Load(), int64(2))
}

// directorySyncFS calls injectError before each sync of the engine's directory.
type directorySyncFS struct {
	vfs.FS
	injectError func() error
}

type faultyDirectory struct {
	vfs.File
	injectError func() error
}

func (f *directorySyncFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil || path != "storage" {
		return directory, err
	}
	return &faultyDirectory{File: directory, injectError: f.injectError}, nil
}

func (d *faultyDirectory) Sync() error {
	if err := d.injectError(); err != nil {
		return err
	}
	return d.File.Sync()
}
