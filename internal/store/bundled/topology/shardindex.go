package topology

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// keyPrefix is the first 16 bytes of a key, padded with zeros. Keys whose prefixes differ have the order of those.
type keyPrefix struct{ high, low uint64 }

func getKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

// ShardIndex has the results of ExtentSet.SearchKey and ExtentSet.SearchSlot, but follows no pointer in most steps of
// a search. With a thousand shards, those miss the CPU's cache.
type ShardIndex struct {
	shards      ExtentSet
	endPrefixes []keyPrefix
	slotEnds    []uint64
}

// NewShardIndex retains shards.
func NewShardIndex(shards ExtentSet) ShardIndex {
	x := ShardIndex{shards: shards, endPrefixes: make([]keyPrefix, len(shards)), slotEnds: make([]uint64, len(shards))}
	for index, shard := range shards {
		x.endPrefixes[index], x.slotEnds[index] = getKeyPrefix(shard.End), shard.SlotEnd
		if len(shard.End) == 0 {
			x.endPrefixes[index] = keyPrefix{math.MaxUint64, math.MaxUint64}
		}
	}
	return x
}

// SearchKey returns the index of the first shard that ends after key.
func (x *ShardIndex) SearchKey(key []byte) int {
	prefix, low, high := getKeyPrefix(key), 0, len(x.endPrefixes)
	for low < high {
		middle := int(uint(low+high) >> 1)
		end := x.endPrefixes[middle]
		isBeforeEnd := prefix.high < end.high || (prefix.high == end.high && prefix.low < end.low)
		if prefix == end {
			isBeforeEnd = len(x.shards[middle].End) == 0 || bytes.Compare(key, x.shards[middle].End) < 0
		}
		if isBeforeEnd {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// SearchSlot returns the index of the first shard that ends after slot.
func (x *ShardIndex) SearchSlot(slot uint64) int {
	index, _ := slices.BinarySearch(x.slotEnds, slot+1)
	return index
}
