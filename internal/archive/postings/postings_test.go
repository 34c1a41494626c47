package postings

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/txn"
)

// drawKey returns keys that are often prefixes of each other, with the bytes that padding and bounds can confuse.
func drawKey(maxLength int) []byte {
	key := make([]byte, 1+rand.N(maxLength))
	for index := range key {
		key[index] = []byte{0, 0, 0, 0, 0, 1, 0xff}[rand.N(7)]
	}
	return key
}

func TestMergeOfSortedPostings(t *testing.T) {
	var expected, actual []Posting
	var sources []Source
	var sorter Sorter
	for sourceIndex := range 5 {
		for range sourceIndex * 10_000 {
			posting := Posting{Key: drawKey(24), Version: 1<<53 + rand.N[uint64](50)}
			sorter.Add(posting.Key, posting.Version)
			expected = append(expected, posting)
		}
		sources = append(sources, sorter.Finish())
	}
	require.NoError(t, Merge(sources, func(block Block) error {
		return Visit(block.Data, func(posting Posting) {
			require.True(t, block.Keys.Contains(posting.Key))
			actual = append(actual, Posting{Key: bytes.Clone(posting.Key), Version: posting.Version})
		})
	}))
	slices.SortFunc(expected, Compare)
	isEqual := func(a, b Posting) bool { return Compare(a, b) == 0 }
	require.True(t, slices.EqualFunc(slices.CompactFunc(expected, isEqual), actual, isEqual))
}

func TestOverlappingRangeDeletesAreFound(t *testing.T) {
	for range 50_000 {
		deleted, queried := txn.Range{Start: drawKey(4), End: drawKey(4)}, txn.Range{Start: drawKey(4), End: drawKey(5)[1:]}
		if !deleted.Overlaps(queried) {
			continue
		}
		key := EncodeRangeDelete(deleted)
		decoded, prefixLength := DecodeRangeDelete(key)
		require.Equal(t, deleted, decoded)
		require.True(t, FindRangeDeleteKeys(txn.RangeSet{queried}, []int{prefixLength}).Contains(key), "%x and %x", deleted, queried)
	}
}
