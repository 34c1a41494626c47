package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLossIsKnownUntilItIsCleared(t *testing.T) {
	const batchCount = 5
	for name, damagedBatch := range map[string]int{"damaged": 2, "torn": batchCount - 1} {
		random, memory := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
		f := openDiskFixture(t, memory, random)
		reopen := func() {
			require.NoError(t, f.disk.Close())
			f = openDiskFixture(t, memory, random)
		}
		require.True(t, f.disk.HasLoss())
		var offsets []int64
		for range batchCount {
			writes := []Write{f.changeLog()}
			require.NoError(t, f.disk.WriteBatch(writes, f.State, 0))
			offsets = append(offsets, writes[0].Location.offset)
		}
		_, err := f.disk.segments[0].file.handle.WriteAt([]byte("damage"), offsets[damagedBatch])
		require.NoError(t, err)

		// The second start finds the damage behind the end of a segment that another one continues.
		for range 2 {
			reopen()
			require.Equal(t, name == "damaged", f.disk.HasLoss(), name)
			require.NoError(t, f.disk.SaveLoss())
			f.writeSyncedBatch()
		}
		require.NoError(t, f.disk.ClearLoss())
		reopen()
		require.False(t, f.disk.HasLoss(), name)
	}
}
