package wal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRetiredFilesAreDeletedWithoutLoss(t *testing.T) {
	t.Parallel()
	marker := []byte("erased value")
	hasMarker := func(content []byte) bool { return bytes.Contains(content, marker) }
	for seed := range uint64(50) {
		random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		f := openDiskFixture(t, memory, random)
		for range 1 + random.IntN(50) {
			f.writeSyncedBatch()
			// Any file may have old records after its end, which its next use does not overwrite.
			last := f.disk.segments[len(f.disk.segments)-1].file
			require.NoError(t, last.writeAndSync(marker, 1<<16))
		}
		require.True(t, slices.ContainsFunc(readFiles(t, memory, testDirectory), hasMarker))
		for generation := f.disk.RetireFiles(); f.disk.HasFilesBefore(generation); {
			f.writeSyncedBatch()
			require.NoError(t, f.disk.MaintainSpares(t.Context(), true))
			crashed := openDiskFixture(t, memory.CrashClone(vfs.CrashCloneCfg{}), random)
			require.Equal(t, f.describeLog(), crashed.describeLog(), "seed %d", seed)
		}
		crashed := memory.CrashClone(vfs.CrashCloneCfg{})
		require.False(t, slices.ContainsFunc(readFiles(t, crashed, testDirectory), hasMarker), "seed %d", seed)
	}
}
