package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// A start without a cache list passes the first key of each table to the row cache.
func TestRewriteOfLastLevelKeepsTableBoundsValid(t *testing.T) {
	const rowCount, deleteInterval, roundCount = 3000, 16, 4
	makeLongKey := func(index int) []byte { return append(makeKey(index), bytes.Repeat([]byte("k"), 1000)...) }
	e := openEngine(t, Options{IsSpaceLow: func() bool { return true }})
	random := rand.NewChaCha8([32]byte{})
	for indexes := range slices.Chunk(makeIndexes(rowCount), 100) {
		var writes []store.Write
		for _, index := range indexes {
			writes = append(writes, makePut(makeLongKey(index), make([]byte, 6000)))
			_, _ = random.Read(writes[len(writes)-1].Value)
		}
		applyWrites(t, e, writes...)
	}
	for round := range roundCount {
		makeCheckpoint(t, e)
		fullBytes, snapshot := getTableBytes(e), e.db.NewSnapshot()
		var deletes []store.Write
		for index := round; index < rowCount; index += deleteInterval {
			deletes = append(deletes, store.Write{Kind: txn.MutationDelete, Key: makeLongKey(index)})
		}
		applyWrites(t, e, deletes...)
		makeCheckpoint(t, e)
		start, end := rowKeyspace.getBounds()
		require.NoError(t, e.db.Compact(t.Context(), start, end, false))
		require.NoError(t, snapshot.Close())
		waitUntil(t, func() bool { return getTableBytes(e) < fullBytes*95/100 })
		longest := slices.MaxFunc(e.listTableBounds(), func(a, b []byte) int { return len(a) - len(b) })
		if len(longest) > len(rowcache.MaxKey) {
			t.Errorf("round %d: a table bound has %d bytes, limit is %d", round, len(longest), rowcache.MaxBoundBytes)
		}
	}
	require.NoError(t, e.Close())
	_ = e.options.FS.Remove(e.getCacheListPath())
	e = openEngine(t, e.options)
	waitUntil(t, func() bool { return !e.IsWarming() })
	for index := range rowCount {
		version, _ := readKey(t, e, makeLongKey(index), nil)
		require.Equal(t, index%deleteInterval >= roundCount, version != rowcache.VersionAbsent, "row %d", index)
	}
	require.NotEmpty(t, e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 3}}).Rows)
}
