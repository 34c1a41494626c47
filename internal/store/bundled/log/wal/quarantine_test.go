package wal

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// readFiles returns the contents of the files in directory.
func readFiles(t *testing.T, fs vfs.FS, directory string) (contents [][]byte) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if file, err := fs.Open(fs.PathJoin(directory, name)); err == nil {
			content, err := io.ReadAll(file)
			require.NoError(t, err)
			contents = append(contents, content)
		}
	}
	return contents
}

func TestSegmentsOfADamagedLogAreNotRecycled(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		f := openDiskFixture(t, memory, random)
		for range 15 {
			f.writeSyncedBatch()
		}
		intactLog := f.describeLog()
		damaged := f.disk.segments[random.IntN(len(f.disk.segments))]
		_, err := damaged.file.handle.WriteAt([]byte("damage"), random.Int64N(min(damaged.length-6, 150)))
		require.NoError(t, err)
		var expected [][]byte
		for _, live := range f.disk.segments {
			content := make([]byte, live.length)
			require.NoError(t, live.file.readAt(content, 0))
			expected = append(expected, content)
		}
		require.NoError(t, f.disk.Close())

		// Each start writes a new segment, which takes a spare file.
		var loadedLog string
		for range len(expected) {
			f = openDiskFixture(t, memory, random)
			loadedLog = f.describeLog()
			require.NoError(t, f.disk.WriteBatch(nil, f.State, 0))
			require.NoError(t, f.disk.Close())
		}
		if loadedLog == intactLog {
			// The damage was in records that later ones had replaced.
			continue
		}
		actual := bytes.Join(readFiles(t, memory, testDirectory), nil)
		for index, content := range expected {
			require.True(t, bytes.Contains(actual, content), "seed %d, segment %d", seed, index)
		}
	}
}

func TestIntactLogHasNothingToSetAside(t *testing.T) {
	random, memory := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	for range 50 {
		f := openDiskFixture(t, memory, random)
		require.False(t, f.disk.HasQuarantinedFiles())
		for range 1 + random.IntN(10) {
			f.writeSyncedBatch()
		}
		require.NoError(t, f.disk.Close())
	}
}
