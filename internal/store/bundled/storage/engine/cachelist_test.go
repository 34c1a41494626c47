package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestCacheListOfLongestKeysHasValidAndSmallPages(t *testing.T) {
	const keyCount = 10_000
	e, source := openEngine(t, Options{}), rand.NewChaCha8([32]byte{})
	puts := make([]store.Write, keyCount)
	for index := range puts {
		puts[index] = makePut(make([]byte, txn.MaxKeyBytes), nil)
		_, _ = source.Read(puts[index].Key)
	}
	applyWrites(t, e, puts...)
	makeCheckpoint(t, e)
	evictAllRows(t, e)
	for _, put := range puts {
		require.Nil(t, e.Read(&pb.ReadRequest{Keys: [][]byte{put.Key}}).Error)
	}
	// Eviction leaves such a row of a scan that has continued after a key.
	applyWrites(t, e, store.Write{Kind: txn.MutationDelete, Key: rowcache.GetSuccessor(puts[0].Key)})
	rowCount := 0
	for start := []byte{}; start != nil; {
		page, nextStart, err := e.ReadCachePage(txn.Range{Start: start})
		require.NoError(t, err)
		require.NoError(t, visitCachePage(page, func(cached *rowcache.CachedRange) error {
			rowCount += cached.RowCount
			return nil
		}))
		require.Less(t, len(page), keyCount*txn.MaxKeyBytes/2)
		start = nextStart
	}
	require.Equal(t, keyCount, rowCount)
}
