package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/golden"
)

func hashSampleKey(index int) uint64 {
	return HashFilterKey(fmt.Appendf(nil, "player/%08d/item/%d", index/10, index%10))
}

func newSampleFilter(keyCount int) WriteFilter {
	filter := NewWriteFilter(keyCount)
	for index := range keyCount {
		filter.Add(hashSampleKey(index))
	}
	return filter
}

func TestWriteFilterHasItsKeysAndFewOthers(t *testing.T) {
	const lookupCount = 200_000
	for _, keyCount := range []int{1, 10, 1000, 20_000} {
		filter, falsePositiveCount := newSampleFilter(keyCount), 0
		for index := range keyCount + lookupCount {
			if isFound := filter.MayContain(hashSampleKey(index)); index < keyCount {
				require.True(t, isFound, "key %d of %d", index, keyCount)
			} else if isFound {
				falsePositiveCount++
			}
		}
		require.Less(t, falsePositiveCount, lookupCount/2000, "filter of %d keys", keyCount)
	}
	require.True(t, WriteFilter(nil).MayContain(hashSampleKey(0)))
}

func TestWriteFilterFormatIsStable(t *testing.T) {
	golden.Check(t, "write_filter", newSampleFilter(20))
}
