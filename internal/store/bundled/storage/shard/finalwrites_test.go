package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func applyToModel(rows map[string]uint64, writes []store.Write) {
	for _, write := range writes {
		switch write.Kind {
		case txn.MutationPut:
			rows[string(write.Key)] = write.Version
		case txn.MutationDelete:
			delete(rows, string(write.Key))
		default:
			deleted := txn.Range{Start: write.Key, End: write.Value}
			maps.DeleteFunc(rows, func(key string, _ uint64) bool { return deleted.Contains([]byte(key)) })
		}
	}
}

func TestFinalWritesReplayEachKeyRangeWithinTheLimit(t *testing.T) {
	const maxBytes, keyCount = 10 * writeOverheadBytes, 100
	for seed := range uint64(50) {
		random, rows := rand.New(rand.NewPCG(seed, 0)), map[string]uint64{}
		getKey := func(index int) []byte { return fmt.Appendf(nil, "%03d", index) }
		for index := range keyCount {
			rows[string(getKey(index))] = 1
		}
		writes := make([]store.Write, 200)
		for index := range writes {
			first := random.IntN(keyCount)
			write := store.Write{Kind: txn.MutationPut, Key: getKey(first), Version: uint64(index + 2)}
			switch random.IntN(10) {
			case 0:
				write.Kind = txn.MutationDelete
			case 1:
				write.Kind, write.Value = txn.MutationDeleteRange, getKey(first+1+random.IntN(10))
			case 2:
				write.Kind, write.Key, write.Value = txn.MutationDeleteRange, nil, getKey(first/3)
			case 3:
				write.Kind, write.Key = txn.MutationDeleteRange, getKey(keyCount-first/3)
			}
			writes[index] = write
		}
		initial, expected := maps.Clone(rows), maps.Clone(rows)
		applyToModel(expected, writes)
		for start, isFirst := []byte(nil), true; isFirst || len(start) > 0; isFirst = false {
			final := newFinalWrites(start, maxBytes)
			final.addWrites(writes)
			require.LessOrEqual(t, len(final.listWrites())*writeOverheadBytes, maxBytes)
			applyToModel(rows, final.listWrites())
			start = final.keyRange.End
			for key, version := range initial {
				if len(start) == 0 || key < string(start) {
					version = expected[key]
				}
				require.Equal(t, version, rows[key], "seed %d, key %s", seed, key)
			}
		}
	}
}
