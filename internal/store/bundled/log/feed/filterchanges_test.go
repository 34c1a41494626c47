package feed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestRangeDeletesAreNotMultipliedByExtents(t *testing.T) {
	const deleteCount = 1000
	var splitKeys []string
	for index := range 200 {
		splitKeys = append(splitKeys, fmt.Sprintf("b%03d", index))
	}
	extents, changes := newExtents(splitKeys...), new(store.Changes)
	for index := range deleteCount {
		changes.Writes = append(changes.Writes, store.Write{
			Kind: txn.MutationDeleteRange, Key: fmt.Appendf(nil, "a%03d", index), Value: fmt.Appendf(nil, "c%03d", index),
		})
	}
	filterChanges(changes, extents, nil)
	require.LessOrEqual(t, len(changes.Writes), 2*deleteCount+len(extents))
}

// applyToFullTable returns the version of each key from "a" to "z" in extents that exists after writes.
func applyToFullTable(writes []store.Write, extents topology.ExtentSet) map[string]uint64 {
	versions := map[string]uint64{}
	for key := 'a'; key <= 'z'; key++ {
		versions[string(key)] = 0
	}
	for _, write := range writes {
		if write.Kind == txn.MutationPut {
			versions[string(write.Key)] = write.Version
			continue
		}
		deleted := txn.Range{Start: write.Key, End: write.Value}
		maps.DeleteFunc(versions, func(key string, _ uint64) bool { return deleted.Contains([]byte(key)) })
	}
	maps.DeleteFunc(versions, func(key string, _ uint64) bool { return extents.FindKey([]byte(key)) == nil })
	return versions
}

func TestFilteredWritesGiveTheSameRows(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 2)), newExtents("d", "g", "k", "n", "r", "v")
	extents := topology.ExtentSet{all[0], all[2], all[3], all[4], all[6]}
	for range 5000 {
		changes := new(store.Changes)
		for version := range uint64(6) {
			start, end := byte('a'+random.IntN(26)), byte('a'+random.IntN(26))
			write := store.Write{Kind: txn.MutationPut, Key: []byte{start}, Version: version + 1}
			if random.IntN(2) == 0 {
				write.Kind = txn.MutationDeleteRange
			}
			if end >= start {
				write.Value = []byte{end}
			}
			changes.Writes = append(changes.Writes, write)
		}
		expected := applyToFullTable(changes.Writes, extents)
		filterChanges(changes, extents, nil)
		require.Equal(t, expected, applyToFullTable(changes.Writes, extents))
	}
}
