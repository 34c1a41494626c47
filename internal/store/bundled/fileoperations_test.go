package bundled

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
)

// operationFaults fails one file operation per run, of a kind and on an entry of the data directory for which it has
// failed none before. It leaves out the files of the open engine and log, whose packages have such tests.
type operationFaults struct {
	config  *Config
	failure error

	mutex     sync.Mutex
	isFailed  map[string]bool
	hasFailed bool
}

func (f *operationFaults) injectFailure(operation errorfs.Op) error {
	path := strings.TrimPrefix(operation.Path, f.config.FS.PathJoin(f.config.Dir)+"/")
	entry, _, isInside := strings.Cut(path, "/")
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || entry == "LOCK" || entry == "log-0" ||
		(entry == datadir.StorageDirectoryName && (isInside || operation.Kind != errorfs.OpRename)) {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	key := fmt.Sprint(operation.Kind, strings.TrimRight(entry, "0123456789"))
	if f.hasFailed || f.isFailed[key] {
		return nil
	}
	f.hasFailed, f.isFailed[key] = true, true
	return f.failure
}

// finishRun reports whether an operation has failed since the previous call.
func (f *operationFaults) finishRun() (hasFailed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasFailed, f.hasFailed = f.hasFailed, false
	return hasFailed
}

// superviseUntilClean starts process, also after each failure, until it is ready and has nothing left to delete.
func (c *testCluster) superviseUntilClean(process *testProcess) {
	c.waitUntil(func() error {
		if process.stopServing == nil {
			if err := c.tryStart(process); err != nil {
				return err
			}
		}
		if err := process.Context().Err(); err != nil {
			process.stopServing()
			process.stopServing = nil
			return errors.Join(err, process.Close())
		}
		if err := checkRepaired(c.t, process); err != nil {
			return err
		}
		return errors.Join(checkAbsent(process, "log-1"), checkAbsent(process, "log-1.removed"))
	})
}

func TestDataIsReplacedCorrectlyWhenAnyFileOperationFails(t *testing.T) {
	t.Parallel()
	// Each function changes a stopped process. outdated has its storage from before the start of the log.
	for name, prepare := range map[string]func(t *testing.T, process *testProcess, outdated vfs.FS){
		"rebuild": func(t *testing.T, process *testProcess, outdated vfs.FS) {
			path := getStoragePath(&process.config)
			require.NoError(t, process.config.FS.RemoveAll(path))
			_, err := vfs.Clone(outdated, process.config.FS, path, path)
			require.NoError(t, err)
		},
		"repair": func(t *testing.T, process *testProcess, _ vfs.FS) { require.Positive(t, damageRow(t, process, 0)) },
		"moved log": func(t *testing.T, process *testProcess, _ vfs.FS) {
			overwriteFile(t, &process.config, datadir.IdentityFileName)
			require.NoError(t, process.config.FS.MkdirAll(process.config.FS.PathJoin(process.config.Dir, "log-1"), 0o700))
		},
	} {
		for _, failure := range []error{syscall.ENOSPC, syscall.EIO} {
			t.Run(fmt.Sprint(name, ", ", failure), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, withConfig(defaultLayout, useLogUntilDurable))
				w, process, outdated := c.startWorkload(), c.processes[2], vfs.NewMem()
				disk, path := process.config.FS, getStoragePath(&process.config)
				w.applyBatches(2)
				w.checkpointAll()
				c.stop(process)
				_, err := vfs.Clone(disk, outdated, path, path)
				require.NoError(t, err)
				c.start(process)
				w.applyUntil(process.CheckReady)
				w.writeMarkedRows()

				faults := &operationFaults{config: &process.config, failure: failure, isFailed: map[string]bool{}}
				for hasFailed := true; hasFailed; hasFailed = faults.finishRun() {
					c.stop(process)
					process.config.FS = disk
					prepare(t, process, outdated)
					process.config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(faults.injectFailure))
					c.superviseUntilClean(process)
					w.checkAll()
					c.stop(process)
				}
				require.Greater(t, len(faults.isFailed), 3)
			})
		}
	}
}
