package grpc

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

// applyChanges returns the rows after changes. Before them, each key of one byte has the value "old".
func applyChanges(changes []txn.Change) map[string]string {
	rows := map[string]string{}
	for key := range byte(10) {
		rows[string([]byte{key})] = "old"
	}
	for _, change := range changes {
		switch change.Kind {
		case txn.MutationPut:
			rows[string(change.Key)] = string(change.Value)
		case txn.MutationDelete:
			delete(rows, string(change.Key))
		default:
			deleted := txn.Range{Start: change.Key, End: change.End}
			maps.DeleteFunc(rows, func(key, _ string) bool { return deleted.Contains([]byte(key)) })
		}
	}
	return rows
}

func TestMergedDeletesHaveTheSameEffect(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	kinds := []txn.MutationKind{txn.MutationPut, txn.MutationDelete, txn.MutationDeleteRange}
	for _, keyRange := range []txn.Range{{Start: []byte{3}, End: []byte{8}}, {Start: []byte{3}}, {End: []byte{8}}} {
		for range 2000 {
			var changes []txn.Change
			for index := range byte(12) {
				change := txn.Change{
					Kind: kinds[random.IntN(len(kinds))], Value: []byte{index},
					Key: []byte{byte(random.IntN(10))}, End: []byte{byte(random.IntN(11))},
				}
				if clipped, isInRange := change.Clip(keyRange); isInRange {
					changes = append(changes, clipped)
				}
			}
			require.Equal(t, applyChanges(changes), applyChanges(mergeClippedDeletes(changes, keyRange)), changes)
		}
	}
}

func TestOnlyAnOversizedEventIsMerged(t *testing.T) {
	keyRange := txn.Range{Start: bytes.Repeat([]byte("b"), txn.MaxKeyBytes), End: bytes.Repeat([]byte("y"), txn.MaxKeyBytes)}
	changes := []txn.Change{
		{Kind: txn.MutationDeleteRange, Key: keyRange.Start, End: []byte("c")},
		{Kind: txn.MutationPut, Key: []byte("m"), Value: make([]byte, 1200)},
		{Kind: txn.MutationDeleteRange, Key: []byte("x"), End: keyRange.End},
	}
	require.Len(t, encodeBoundedEvent(&txn.Event{Changes: slices.Repeat(changes, 1000)}, keyRange).Changes, 3000)
	largest := &txn.Event{Changes: slices.Repeat(changes, txn.MaxOperations/len(changes))}
	require.LessOrEqual(t, encodeBoundedEvent(largest, keyRange).SizeVT(), maxWatchResponseBytes)
}
