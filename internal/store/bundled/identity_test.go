package bundled

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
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

func TestStoreWithoutIdentityDeletesNothingForAnOldTopology(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w, joiner := c.startWorkload(), c.addProcess()
	old := c.processes[0].cluster.GetTopology()
	c.start(joiner)
	w.applyBatches(2)
	w.change(&clusterpb.ChangeRequest{SplitKeys: [][]byte{[]byte("m")}})
	split := c.processes[0].cluster.GetTopology()
	w.change(&clusterpb.ChangeRequest{
		AddAddresses: []string{joiner.config.Address}, RemoveNames: []string{c.processes[0].name},
	})
	for _, process := range c.processes {
		c.stop(process)
	}

	// The log is hidden, so the test supplies the old topologies that its replay would.
	config := &joiner.config
	logPath := config.FS.PathJoin(config.Dir, "log-0")
	require.NoError(t, config.FS.Rename(logPath, "hidden"))
	overwriteFile(t, config, datadir.IdentityFileName)
	var isLogDeleted atomic.Bool
	disk := config.FS
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && operation.Path == logPath {
			isLogDeleted.Store(true)
		}
		return nil
	}))
	c.start(joiner)
	// The adoption of the second one shows that the placement of the first is complete.
	for _, layout := range []*clusterpb.Topology{old, split} {
		require.True(t, joiner.cluster.OfferTopology(layout))
		c.waitUntil(func() error {
			if version := joiner.cluster.GetTopology().GetVersion(); version != layout.Version {
				return fmt.Errorf("topology version is %d, expected %d", version, layout.Version)
			}
			return nil
		})
	}
	c.stop(joiner)
	require.False(t, isLogDeleted.Load())
	directory, stored, err := datadir.Open(disk, config.Dir, joiner.name)
	require.NoError(t, errors.Join(err, directory.Close()))
	require.Nil(t, stored, "the next start would trust an old topology")

	require.NoError(t, errors.Join(disk.RemoveAll(logPath), disk.Rename("hidden", logPath)))
	for _, process := range c.processes[1:] {
		overwriteFile(t, &process.config, datadir.IdentityFileName)
		c.start(process)
	}
	c.waitUntilSettled(1)
	require.False(t, isLogDeleted.Load())
	w.checkAll()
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

func TestIdentityFormatFencesOutEarlierReleases(t *testing.T) {
	for name, test := range map[string]struct {
		clusterVersions    []uint32
		hasClosedPartition bool
		expected           byte
	}{
		"version 4":           {[]uint32{4}, false, codec.FormatVersion},
		"version 5":           {[]uint32{5}, false, codec.FormatVersion},
		"raised to version 5": {[]uint32{4, 5}, false, datadir.IdentityFormat2},
		"closed partition":    {[]uint32{5}, true, datadir.IdentityFormat2},
		"version 6":           {[]uint32{6}, true, datadir.IdentityFormat3},
		"version 7":           {[]uint32{7}, true, datadir.IdentityFormat4},
	} {
		layout := &clusterpb.Topology{Partitions: []*clusterpb.Partition{{IsClosed: test.hasClosedPartition}}}
		var keeper identityKeeper
		var actual byte
		for _, version := range test.clusterVersions {
			actual = keeper.getMinFormat(&pb.State{ClusterVersion: version}, layout)
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestFencedIdentitySurvivesARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, shardedLayout)
	w, process := c.startWorkload(), c.processes[4]
	c.waitUntil(func() error {
		if err := decodeAsFormat1(process.config, datadir.IdentityFileName); !errors.Is(err, txn.ErrIncompatible) {
			return errors.Join(errors.New("a decoder of format 1 does not refuse the identity file as incompatible"), err)
		}
		return nil
	})
	c.stop(process)
	c.start(process)
	require.False(t, process.directory.LacksIdentity())
	require.EqualValues(t, datadir.IdentityFormat4, process.directory.GetIdentityFormat())
	w.applyUntil(process.CheckReady)
}

func TestOnlyIdentityFormat2HasACopyForARollback(t *testing.T) {
	t.Parallel()
	layout := startCluster(t, defaultLayout).processes[0].cluster.GetTopology()
	config := Config{FS: vfs.NewMem(), Dir: "data"}
	directory, _, err := datadir.Open(config.FS, config.Dir, "store-1")
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.WriteIdentity(layout, datadir.IdentityFormat2))
	require.NoError(t, directory.WriteIdentity(layout, codec.FormatVersion))
	require.ErrorIs(t, decodeAsFormat1(config, datadir.IdentityFileName), txn.ErrIncompatible)
	require.NoError(t, decodeAsFormat1(config, "identity-format-1"))
	require.NoError(t, directory.WriteIdentity(layout, datadir.IdentityFormat3))
	require.ErrorIs(t, decodeAsFormat1(config, "identity-format-1"), fs.ErrNotExist)
}

// decodeAsFormat1 reads an identity file as the releases that know only that format.
func decodeAsFormat1(config Config, name string) error {
	file, err := config.FS.Open(config.FS.PathJoin(config.Dir, name))
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	return errors.Join(err, codec.Decode(name, data[:len(data)-crc32.Size], &clusterpb.Identity{}))
}
