package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestFailedDeletionOfRetiredFileIsRepeated(t *testing.T) {
	t.Parallel()
	for _, kind := range []errorfs.OpKind{errorfs.OpRemove, errorfs.OpOpenDir} {
		isFailing, memory := false, vfs.NewCrashableMem()
		f := openDiskFixture(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing && operation.Kind == kind {
				return errorfs.ErrInjected
			}
			return nil
		})), rand.New(rand.NewPCG(0, 0)))
		f.writeSyncedBatch()
		retiredPath := f.disk.segments[0].file.path
		generation := f.disk.RetireFiles()
		for f.disk.pool.isRetired(f.disk.segments[0].file) {
			f.writeSyncedBatch()
		}
		spareCount := len(f.disk.pool.spares)
		require.NotZero(t, spareCount)
		for _, isFailing = range []bool{true, false} {
			for range spareCount {
				require.Equal(t, isFailing, f.disk.MaintainSpares(t.Context(), true) != nil)
			}
			require.Equal(t, isFailing, f.disk.HasFilesBefore(generation))
		}
		_, err := memory.CrashClone(vfs.CrashCloneCfg{}).Stat(retiredPath)
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}
