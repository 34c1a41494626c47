package rowcache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryGrowsAndShrinks(t *testing.T) {
	root := newRangeList(newRangeList(&segment{upper: MaxKey}))
	const segmentCount = 3 * maxBlockSegments
	find := func(key []byte, isStrict bool) *segment {
		segments := root.items[root.search(key, isStrict)]
		return segments.items[segments.search(key, isStrict)]
	}
	// The long common part makes the heads tie.
	getBound := func(index int) []byte { return fmt.Appendf(nil, "%d/long/common/part/%04d", index/100, index) }
	for index := range segmentCount {
		key := getBound(index * 7 % segmentCount)
		old := find(key, false)
		root = replaceSegment(root, old, &segment{lower: old.lower}, &segment{lower: key})
	}
	require.Greater(t, len(root.items), 2)
	for index := segmentCount - 1; index > 0; index-- {
		s := find(getBound(index), false)
		require.Equal(t, getBound(index), s.lower)
		require.Same(t, s, find(MaxKey, true))
		require.Equal(t, getBound(index-1), find(s.lower, true).lower)
		root = replaceSegment(root, s)
	}
	require.Len(t, root.items, 1)
}
