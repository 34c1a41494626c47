package engine

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestManySmallRangeDeletesLeaveFewRangeTombstones(t *testing.T) {
	const rangeCount, rowsPerRange = 20_000, 2
	e := openEngine(t, Options{})
	applyWrites(t, e, makePuts(0, rangeCount*(rowsPerRange+1), 1)...)
	makeCheckpoint(t, e)
	evictAll(t, e)
	var deletes []store.Write
	var expected, actual []string
	for first := 0; len(deletes) < rangeCount; first += rowsPerRange + 1 {
		end := makeKey(first + rowsPerRange)
		deletes = append(deletes, store.Write{Kind: txn.MutationDeleteRange, Key: makeKey(first), Value: end})
		expected = append(expected, string(end))
	}
	applyWrites(t, e, deletes...)
	makeCheckpoint(t, e)

	levels, err := e.db.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	tombstoneCount := 0
	for _, table := range slices.Concat(levels...) {
		tombstoneCount += int(table.Properties.NumRangeDeletions)
	}
	require.Less(t, tombstoneCount, rangeCount/10)
	page, err := reopenEngine(t, e).ReadRowPage(txn.Range{}, 1<<30)
	require.NoError(t, err)
	for _, row := range page.Rows {
		actual = append(actual, string(row.Key))
	}
	require.Equal(t, expected, actual)
}
