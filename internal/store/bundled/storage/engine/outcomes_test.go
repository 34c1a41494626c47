package engine

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// partitionDuration is in microseconds.
const partitionDuration = 1000 << (partitionIDBits - 16)

// commitInterval applies changes and makes their checkpoint the base.
func commitInterval(t *testing.T, e *Engine, changes *store.Changes) {
	t.Helper()
	require.NoError(t, e.Apply(t.Context(), changes, nil))
	requireCheckpoint(t, e)
	ageSnapshots(e, 0)
	e.expireSnapshots(time.Now(), 100)
}

func listOutcomeTables(t *testing.T, e *Engine) [][]pebble.SSTableInfo {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(outcomeKeyspace.getBounds()))
	require.NoError(t, err)
	return levels
}

func getOldestStoredTime(t *testing.T, e *Engine) int64 {
	start, end := outcomeKeyspace.getBounds()
	iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	require.NoError(t, err)
	defer iterator.Close()
	require.True(t, iterator.First())
	return txn.ID(iterator.Key()[1:]).Time()
}

func TestOutcomesExpireWithoutBeingRewritten(t *testing.T) {
	const checkpointCount, outcomeCount = 300, 2000
	e := openEngine(t, Options{})
	// addedBytes has the tables that checkpoints and compactions wrote.
	addedBytes := map[pebble.TableNum]uint64{}
	for range checkpointCount {
		changes := makeSoakBatch(e, outcomeCount, makePuts(rand.N(10), 100, 100)...)
		commitInterval(t, e, changes)
		for _, table := range slices.Concat(listOutcomeTables(t, e)...) {
			require.False(t, table.Virtual)
			addedBytes[table.FileNum] = table.Size
		}
		oldest := max(soakStartTime-soakIDDelay, changes.Batch.Horizon-soakCheckpointInterval-partitionDuration)
		require.GreaterOrEqual(t, getOldestStoredTime(t, e), oldest)
	}
	var totalBytes, storedBytes uint64
	for _, size := range addedBytes {
		totalBytes += size
	}
	for _, table := range slices.Concat(listOutcomeTables(t, e)...) {
		storedBytes += table.Size
	}
	sample := e.db.Metrics().Total()
	t.Logf(
		"%d bytes of outcomes written, %d stored; %d bytes compacted",
		totalBytes,
		storedBytes,
		sample.TableBytesCompacted,
	)
	require.Less(t, storedBytes, totalBytes/5)
	// What is compacted is the rows and the position.
	require.Less(t, sample.TableBytesCompacted, totalBytes/20)
}

func TestLateOutcomeTablesLeaveLevel0(t *testing.T) {
	e := openEngine(t, Options{})
	for range 2 * maxLevel0OutcomeTables {
		changes := makeSoakBatch(e, 10)
		changes.Batch.Horizon = 0
		commitInterval(t, e, changes)
	}
	waitUntil(t, func() bool { return len(listOutcomeTables(t, e)[0]) <= maxLevel0OutcomeTables })
}

func TestScatteredIDsMakeFewTablesAndExpire(t *testing.T) {
	const partitionCount = 5 * maxPartitionCuts
	e := openEngine(t, Options{})
	changes := makeSoakBatch(e, 1)
	changes.Batch.Horizon = 0
	commitInterval(t, e, changes)
	changes = makeNextBatch(e)
	for index := range int64(partitionCount) {
		changes.Outcomes = append(changes.Outcomes, makeOutcome(soakStartTime-(index+1)*partitionDuration))
	}
	commitInterval(t, e, changes)
	require.Less(t, len(slices.Concat(listOutcomeTables(t, e)...)), maxPartitionCuts+5)

	// One table now crosses the horizon, as those of earlier releases do.
	retained := changes.Outcomes[partitionCount/2]
	for range 2 {
		changes = makeNextBatch(e)
		changes.Batch.Horizon = retained.ID().Time()
		commitInterval(t, e, changes)
	}
	require.Equal(t, retained.ID().Time(), getOldestStoredTime(t, e))
	require.NoError(t, e.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	tables := slices.Concat(listOutcomeTables(t, e)...)
	require.Less(t, len(tables), partitionCount/2+5)
	for _, table := range tables {
		require.False(t, table.Virtual)
	}
}

func TestExportKeepsOutcomesThatExpireLater(t *testing.T) {
	e := openEngine(t, Options{})
	first := makeSoakBatch(e, 10)
	commitInterval(t, e, first)
	export, err := e.OpenExport(nil)
	require.NoError(t, err)
	closeExport := sync.OnceFunc(export.Close)
	defer closeExport()
	for range 2 * soakRetention / soakCheckpointInterval {
		commitInterval(t, e, makeSoakBatch(e, 10))
	}
	count, selection := 0, Selection{IncludeOutcome: func(txn.ID) bool { return true }}
	require.NoError(t, export.Emit(t.Context(), selection, func(dump *pb.Dump) error {
		count += len(dump.Outcomes)
		return nil
	}))
	require.Len(t, first.Outcomes, count)
	closeExport()
	waitUntil(t, func() bool {
		commitInterval(t, e, makeSoakBatch(e, 10))
		return getOldestStoredTime(t, e) > first.Batch.Time
	})
}
