package topology_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
)

// newShards returns the shards between splitKeys. Every other one has no slots.
func newShards(splitKeys [][]byte) (shards topology.ExtentSet) {
	slices.SortFunc(splitKeys, bytes.Compare)
	var start []byte
	for index, end := range append(slices.CompactFunc(splitKeys, bytes.Equal), nil) {
		shards = append(shards, &clusterpb.Extent{Start: start, End: end, SlotStart: uint64(index / 2), SlotEnd: uint64((index + 1) / 2)})
		start = end
	}
	return shards
}

func TestShardIndexAgreesWithItsExtents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte {
		key := bytes.Repeat([]byte{byte(255 * random.IntN(2))}, random.IntN(18))
		for range 1 + random.IntN(3) {
			key = append(key, []byte{0, 1, 255}[random.IntN(3)])
		}
		return key
	}
	var splitKeys [][]byte
	for range 200 {
		splitKeys = append(splitKeys, drawKey())
	}
	shards := newShards(splitKeys)
	index := topology.NewShardIndex(shards)
	for iteration := range uint64(10_000) {
		key, slot := drawKey(), iteration%128
		require.Equal(t, shards.SearchKey(key), index.SearchKey(key), "key %x", key)
		require.Equal(t, shards.SearchSlot(slot), index.SearchSlot(slot), "slot %d", slot)
	}
}

func BenchmarkSearchKey(b *testing.B) {
	var splitKeys, keys [][]byte
	for index := range 1 << 16 {
		keys = append(keys, fmt.Appendf(nil, "p/%010d/gold", rand.IntN(1e9)))
		if index < 1266 {
			splitKeys = append(splitKeys, bytes.Clone(keys[index]))
		}
	}
	shards := newShards(splitKeys)
	index := topology.NewShardIndex(shards)
	for name, search := range map[string]func([]byte) int{"ExtentSet": shards.SearchKey, "ShardIndex": index.SearchKey} {
		b.Run(name, func(b *testing.B) {
			for iteration := 0; b.Loop(); iteration++ {
				search(keys[iteration%len(keys)])
			}
		})
	}
}
