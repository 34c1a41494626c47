package archive

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func drawKey(random *rand.Rand) []byte { return fmt.Appendf(nil, "%03d", random.IntN(300)) }

// drawChange also applies its result to expected.
func drawChange(random *rand.Rand, version uint64, expected state) txn.Change {
	change := txn.Change{Kind: txn.MutationPut, Key: drawKey(random), Value: fmt.Append(nil, random.Int()), ExpireTime: int64(version)}
	switch delete(expected, string(change.Key)); random.IntN(20) {
	case 0:
		change = txn.Change{Kind: txn.MutationDeleteRange, Key: change.Key, End: append(change.Key[:2:2], 'x')}
		expected.deleteRange(change.Key, change.End)
	case 1, 2, 3:
		change = txn.Change{Kind: txn.MutationDelete, Key: change.Key}
	default:
		expected[string(change.Key)] = fmt.Sprint(formatRow(version, change.Value), " ", version)
	}
	return change
}

func TestOverlayMatchesModel(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	for seed := range uint64(12) {
		random, expected, changes := rand.New(rand.NewPCG(seed, 0)), state{}, &overlay{}
		for range 200 {
			expected[string(drawKey(random))] = formatRow(1, nil) + " 0"
		}
		baseKeys, version, foldCount := slices.Sorted(maps.Keys(expected)), uint64(1), int(seed)%6+1
		for index := range foldCount {
			var events [][]byte
			for range random.IntN(40) {
				version++
				event := &txn.Event{Version: version}
				for range 3 {
					event.Changes = append(event.Changes, drawChange(random, version, expected))
				}
				events = append(events, txn.AppendEvent(nil, event))
			}
			writes := &fold{}
			writes.addEvents(events, version, txn.Range{})
			require.NoError(t, changes.addFold(t.Context(), writes, index == foldCount-1))
		}
		actual, middle := state{}, drawKey(random)
		var lastKey []byte
		for _, keyRange := range []txn.Range{{End: middle}, {Start: middle}} {
			require.NoError(t, changes.mergeRows(keyRange, func(emit func(*pb.Row) error) error {
				for _, key := range baseKeys {
					if keyRange.Contains([]byte(key)) {
						require.NoError(t, emit(&pb.Row{Key: []byte(key), Version: 1}))
					}
				}
				return nil
			}, func(row *pb.Row) error {
				require.Positive(t, bytes.Compare(row.Key, lastKey))
				actual[string(row.Key)], lastKey = fmt.Sprint(formatRow(row.Version, row.Value), " ", row.ExpireTime), bytes.Clone(row.Key)
				require.LessOrEqual(t, row.ExpireTime, changes.maxExpireTime)
				return nil
			}))
		}
		require.Equal(t, expected, actual, "seed %d", seed)
		changes.close()
	}
	remaining, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

// TestLargeOverlayDividesItsCell covers an archive that began with an empty cluster. One cell would exceed the limit of a run.
func TestLargeOverlayDividesItsCell(t *testing.T) {
	t.Parallel()
	const rowCount, valueBytes = 8000, 8 << 10
	var events [][]byte
	for index := range rowCount {
		change := txn.Change{Kind: txn.MutationPut, Key: fmt.Appendf(nil, "%05d", index), Value: make([]byte, valueBytes)}
		events = append(events, txn.AppendEvent(nil, &txn.Event{Version: uint64(index + 1), Changes: []txn.Change{change}}))
	}
	writes, changes := &fold{}, &overlay{}
	defer changes.close()
	writes.addEvents(events, rowCount, txn.Range{})
	require.NoError(t, changes.addFold(t.Context(), writes, true))
	restore := &bulkRestore{target: &BulkTarget{}, source: &bulkload.Source{Cells: make([]bulkload.Cell, 1)}}
	require.NoError(t, restore.addOverlay(changes))
	totalCount := 0
	for index := range restore.source.Cells {
		count := 0
		require.NoError(t, restore.source.ReadCells(t.Context(), index, index+1, func(*pb.Row) error { count++; return nil }))
		require.Less(t, count*valueBytes, 3*overlayTableBytes)
		totalCount += count
	}
	require.Equal(t, rowCount, totalCount)
}
