package bundled

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/txn"
)

// checkAbsent returns an error while the data directory of process has an entry with name.
func checkAbsent(process *testProcess, name string) error {
	path := process.config.FS.PathJoin(process.config.Dir, name)
	if _, err := process.config.FS.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s exists", path)
	}
	return nil
}

func TestLogsWhoseDeletionWasInterruptedAreDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w, process := c.startWorkload(), c.processes[0]
	w.applyBatches(2)
	c.stop(process)
	names := []string{"log-0.removed", "log-1", "log-2.removed"}
	for _, name := range names {
		require.NoError(t, process.config.FS.MkdirAll(process.config.FS.PathJoin(process.config.Dir, name), 0o700))
	}
	c.start(process)
	for _, name := range names {
		c.waitUntil(func() error { return checkAbsent(process, name) })
	}
	c.waitUntilSettled(1)
	w.checkAll()
}

// checkFenced returns nil if earlier releases refuse the identity file of process, but accept its copy for a rollback.
func checkFenced(process *testProcess) error {
	decodeFile := func(name string) error {
		file, err := process.config.FS.Open(process.config.FS.PathJoin(process.config.Dir, name))
		if err != nil {
			return err
		}
		defer file.Close()
		data, err := io.ReadAll(file)
		return errors.Join(err, codec.Decode(name, data[:len(data)-crc32.Size], &clusterpb.Identity{}))
	}
	if !errors.Is(decodeFile(datadir.IdentityFileName), txn.ErrIncompatible) {
		return errors.New("earlier releases accept the identity file")
	}
	return decodeFile("identity-format-1")
}

func TestClosedPartitionMakesEarlierReleasesRefuseTheDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, shardedLayout)
	w, process := c.startWorkload(), c.processes[4]
	require.Error(t, checkFenced(process))
	_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{PartitionCount: 1})
	require.NoError(t, err)
	c.waitUntil(func() error { return checkFenced(process) })
	c.stop(process)
	c.start(process)
	require.False(t, process.directory.LacksIdentity())
	w.applyUntil(process.CheckReady)
	require.NoError(t, checkFenced(process))
}
