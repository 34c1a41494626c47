package rowcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestReplaceEmptyRangeKeepsRowWrittenLater(t *testing.T) {
	c := New(true, func() Stamp { return 0 })
	defer c.Close()
	keys := [][]byte{[]byte("b"), []byte("m"), []byte("y")}
	c.BeginWrite(WriteContext{Stamp: 1})
	c.ApplyChanges(&store.Changes{Writes: []store.Write{{Kind: txn.MutationPut, Key: keys[1], Version: 7}}})
	c.FinishWrite()

	c.BeginWrite(WriteContext{Stamp: 2})
	require.True(t, c.ReplaceEmptyRange([]byte("a"), []byte("z"), 0))
	require.False(t, c.ReplaceEmptyRange([]byte("a"), []byte("z"), 0), "the range is one deleted gap already")
	c.FinishWrite()
	for at, expected := range [][]uint64{{0, 0, 0}, {0, 7, 0}, {0, 7, 0}} {
		var actual []uint64
		new(KeyReader).ReadKeys(c.Rows, Stamp(at), keys, func(_, _ []byte, version uint64) bool {
			actual = append(actual, version)
			return true
		})
		require.Equal(t, expected, actual, "at Stamp %d", at)
	}
}
