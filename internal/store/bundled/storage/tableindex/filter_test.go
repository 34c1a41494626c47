package tableindex

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/txn"
)

// buildFilter returns a filter with the items of the even players and the even trades below 2*count.
func buildFilter(count int) filter {
	writer := testPolicy.NewWriter(pebble.TableFilter)
	for _, key := range listPlayerKeys(0, 2*count, 2) {
		writer.AddKey([]byte(key))
	}
	for index := range count {
		writer.AddKey(fmt.Appendf(nil, "rtrade/%06d", 2*index))
	}
	return writer.Finish(nil)
}

func TestFilterHasFewFalsePositives(t *testing.T) {
	const count = 50_000
	f := buildFilter(count)
	require.InDelta(t, 3*count*testPolicy.BitsPerElement/8, len(f), 2*lineBytes)
	for _, format := range []string{"rplayer/%06d/", "rplayer/%06d/item/", "rplayer/%06d/item/3", "rtrade/%06d"} {
		var matchCounts [2]int
		for index := range 2 * count {
			key := fmt.Appendf(nil, format, index)
			q := newKeyQuery(key)
			if isSeparator(key[len(key)-1]) {
				q = newQuery(key, txn.PrefixRange(key).End)
			}
			if f.mayMatch(&q) {
				matchCounts[index%2]++
			}
		}
		require.Equal(t, count, matchCounts[0], format)
		require.Less(t, matchCounts[1], count*3/1000, format)
	}
}

// TestStoredFilterIsUnchanged fails for a change that would hide the rows of existing tables. It needs a new filterName.
func TestStoredFilterIsUnchanged(t *testing.T) {
	require.Equal(t, "seqkv.groups.2 aff52c6929b1dfbc", fmt.Sprintf("%s %x", filterName, xxh3.Hash(buildFilter(1000))))
}
