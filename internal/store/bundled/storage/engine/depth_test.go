package engine

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
)

func TestLargeStoreKeepsDeeperLevel0FromItsNextStart(t *testing.T) {
	e := openEngine(t, Options{MemoryBytes: 64 << 10, tableBytes: 16 << 10, isUnpaced: true})
	for player := 0; e.recordedDepth < maxDepth; {
		var writes []store.Write
		for ; len(writes) < 400; player++ {
			value := make([]byte, 1000)
			_, _ = rand.Read(value)
			writes = append(writes, makePut(listPlayerKeys(player)[0], value))
		}
		applyWrites(t, e, writes...)
		evictAllRows(t, e)
	}
	require.EqualValues(t, minDepth, e.depth)

	e = restartEngine(t, e)
	require.EqualValues(t, maxDepth, e.depth)
	// The first tables may go to lower levels.
	for count := 0; e.db.Metrics().Levels[0].Sublevels <= urgentSublevels; count++ {
		require.Less(t, count, 2*maxDepth)
		writePlayers(t, e, "new", 0)
		makeCheckpoint(t, e)
	}
	require.Less(t, e.getSublevelCount(), int64(minDepth))
	for range e.depth + maxSublevels {
		writePlayers(t, e, "end", 0)
		makeCheckpoint(t, e)
	}
	waitUntil(t, func() bool { return int64(e.db.Metrics().Levels[0].Sublevels) < e.depth })
	evictAllRows(t, e)
	requireValue(t, e, "end", 0)

	require.NoError(t, writeSyncedFile(e.options.FS, e.options.getDepthPath(), []byte("999")))
	require.EqualValues(t, minDepth, restartEngine(t, e).depth)
}
