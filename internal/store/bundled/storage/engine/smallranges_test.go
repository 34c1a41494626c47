package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestManySmallRangeDeletesLeaveFewRangeTombstones(t *testing.T) {
	checkFewRangeTombstones(t, Options{}, 20_000, 2)
}

// Each checkpoint of a full disk has few ranges, because they follow each other without a pause.
func TestSmallRangeDeletesOnAFullDiskLeaveFewRangeTombstones(t *testing.T) {
	checkFewRangeTombstones(t, Options{IsSpaceLow: func() bool { return true }}, 1000, 5)
}

func checkFewRangeTombstones(t *testing.T, options Options, rangeCount, rowsPerRange int) {
	e := openEngine(t, options)
	applyWrites(t, e, makePuts(0, rangeCount*(rowsPerRange+1), 1)...)
	makeCheckpoint(t, e)
	evictAllRows(t, e)
	// This keeps compactions from dropping the tombstones.
	snapshot := e.db.NewSnapshot()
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
	require.NoError(t, snapshot.Close())
	require.Less(t, tombstoneCount, rangeCount/10)
	page, err := reopenEngine(t, e).ReadRowPage(txn.Range{}, 1<<30)
	require.NoError(t, err)
	for _, row := range page.Rows {
		actual = append(actual, string(row.Key))
	}
	require.Equal(t, expected, actual)
}

// The reserve of a full disk counts only the dirty bytes of a checkpoint.
func TestSmallRangeDeletesOfLongKeysMakeASmallCheckpointOnAFullDisk(t *testing.T) {
	const rangeCount, rowsPerRange = 100, 100
	e, source := openEngine(t, Options{IsSpaceLow: func() bool { return true }}), rand.NewChaCha8([32]byte{})
	var puts, deletes []store.Write
	for index := range maxBlindTombstones + rangeCount {
		start := makeKey(2 * index)
		deletes = append(deletes, store.Write{Kind: txn.MutationDeleteRange, Key: start, Value: makeKey(2*index + 1)})
		puts = append(puts, makePut(start, nil), makePut(makeKey(2*index+1), nil))
		for count := 0; index >= maxBlindTombstones && count < rowsPerRange; count++ {
			key := make([]byte, txn.MaxKeyBytes)
			_, _ = source.Read(key[copy(key, start):])
			puts = append(puts, makePut(key, nil))
		}
	}
	applyWrites(t, e, puts...)
	makeCheckpoint(t, e)
	evictAllRows(t, e)
	// This keeps compactions from dropping the rows.
	snapshot := e.db.NewSnapshot()
	defer snapshot.Close()
	rowBytes := getTableBytes(e)
	applyWrites(t, e, deletes...)
	makeCheckpoint(t, e)
	require.Less(t, getTableBytes(e), rowBytes*11/10)
	page, err := e.ReadRowPage(txn.Range{}, 1<<30)
	require.NoError(t, err)
	require.Len(t, page.Rows, len(deletes))
}
