package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// The reader of the base steps over the rows of a later checkpoint as over tombstones. No merge removes
// those, so a merge that reported them would run again at once, until the base advances.
func TestMergeOfTombstonesQueuesNoHint(t *testing.T) {
	e := reopenEngine(t, openEngine(t, Options{}))
	s, err := e.pinSnapshot(nil)
	require.NoError(t, err)
	defer e.unpinSnapshot(s)
	applyWrites(t, e, makePuts(0, 2*rowcache.MinTombstoneRun, 1)...)
	makeCheckpoint(t, e)

	// The first hint blocks the goroutine that takes them.
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	e.reportTombstones(nil, tombstonesInMemory)
	waitUntil(t, func() bool { return len(e.tombstoneHints) == 0 })
	probe := e.newMergeScanner(s)
	require.NoError(t, e.mergeWindow(probe, nil, rowcache.MaxKey, true))
	require.Empty(t, e.tombstoneHints)
	probe.isMerging = false
	require.NoError(t, e.mergeWindow(probe, nil, rowcache.MaxKey, true))
	require.Len(t, e.tombstoneHints, 1)
}
