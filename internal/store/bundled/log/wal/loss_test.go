package wal

import (
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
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
			require.NoError(t, f.disk.SaveLoss(Position{}))
			f.writeSyncedBatch()
		}
		require.NoError(t, f.disk.ClearLoss())
		reopen()
		require.False(t, f.disk.HasLoss(), name)
	}
}

// Earlier releases complete a copy without ClearLoss.
func TestLossEndsWhenLogReachesTarget(t *testing.T) {
	random, memory := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	disk := openDiskFixture(t, memory, random).disk
	writeAndReopen := func(write Write, lastIndex uint64) {
		require.NoError(t, disk.WriteBatch([]Write{write}, State{Term: 3, Commit: 1, LastIndex: lastIndex}, 0))
		require.NoError(t, disk.Close())
		disk = openDiskFixture(t, memory, random).disk
	}
	newEntry := func(term, index uint64) Write { return Write{Entry: &raftpb.Entry{Term: &term, Index: &index}} }
	require.NoError(t, disk.SaveLoss(Position{}))
	require.NoError(t, disk.SaveLoss(Position{Term: 3, Index: 3}))
	writeAndReopen(Write{Snapshot: &logpb.Snapshot{Term: 1, Index: 1, Membership: &logpb.Membership{}}, IsReset: true}, 1)
	for _, next := range []Position{{2, 2}, {2, 3}, {3, 2}, {3, 3}} {
		require.True(t, disk.HasLoss(), "before %v", next)
		writeAndReopen(newEntry(next.Term, next.Index), next.Index)
	}
	require.False(t, disk.HasLoss())
	require.NoError(t, disk.ClearLoss())
	_, err := memory.Stat(disk.pool.getLossMarkerPath())
	require.ErrorIs(t, err, fs.ErrNotExist)
}
