package recent

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

// The fragments give keys that share long prefixes, start each other, and end in zero bytes.
func TestSortedWritesAreTheLastOfEachKeyInOrder(t *testing.T) {
	fragments := []string{"", "\x00", "\x00\x00\x00\x00\x00\x00\x00", "a", "b", "\xff", "player/", "0123456789abcdef"}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		newKey := func() string {
			var key strings.Builder
			for range random.IntN(5) {
				key.WriteString(fragments[random.IntN(len(fragments))])
			}
			return key.String()
		}
		prefix, lastOffsets := newKey(), map[string]uint64{}
		var keys [][]byte
		for offset := range 1 + random.Uint64N(1<<random.IntN(9)) {
			key := prefix + newKey()
			keys, lastOffsets[key] = append(keys, []byte(key)), offset
		}
		sorted, expectedKeys := sortKeys(keys), slices.Sorted(maps.Keys(lastOffsets))
		bounds := []string{"", newKey(), prefix, prefix + newKey(), prefix + newKey()}
		for _, start := range bounds {
			keyRange := txn.Range{Start: []byte(start), End: []byte(bounds[random.IntN(len(bounds))])}
			var expected, actual []uint64
			for _, key := range expectedKeys {
				if keyRange.Contains([]byte(key)) {
					expected = append(expected, lastOffsets[key])
				}
			}
			for _, entry := range sorted.findRange(keyRange, func(entry uint64) []byte { return keys[entry&offsetMask] }) {
				actual = append(actual, entry&offsetMask)
			}
			require.Equal(t, expected, actual, "seed %d, range %q", seed, keyRange)
		}
	}
}
