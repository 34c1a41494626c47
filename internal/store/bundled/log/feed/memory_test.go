package feed

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// measureRetainedBytes returns the heap that the result of create keeps live.
func measureRetainedBytes(create func() any) int {
	getLiveBytes := func() int {
		var stats runtime.MemStats
		// The second collection empties every sync.Pool.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := getLiveBytes()
	defer runtime.KeepAlive(create())
	return getLiveBytes() - before
}

func TestSummariesRetainOnlyTheirBytes(t *testing.T) {
	for name, mutation := range map[string]txn.Mutation{
		"long key":   {Kind: txn.MutationDelete, Key: bytes.Repeat([]byte("k"), 1000)},
		"long value": {Kind: txn.MutationPut, Key: bytes.Repeat([]byte("k"), 200), Value: make([]byte, 4000)},
	} {
		entry := txn.EncodeEntry(&txn.Transaction{Mutations: []txn.Mutation{mutation}}, 1)
		summary, err := new(txn.Summarizer).AppendSummary(nil, entry)
		require.NoError(t, err)
		entries := slices.Repeat([][]byte{entry}, store.MaxChunkEntries)
		retainedBytes := measureRetainedBytes(func() any {
			chunk := &pb.Chunk{Entries: slices.Clone(entries)}
			require.NoError(t, summarizeChunk(clusterpb.StreamRequest_KIND_SUMMARIES, chunk))
			require.Equal(t, slices.Repeat([][]byte{summary}, len(entries)), chunk.Entries)
			return chunk
		})
		require.Less(t, retainedBytes, len(entries)*len(summary)*3/2, name)
	}
}

func TestChangesRetainNoReadKeys(t *testing.T) {
	key := bytes.Repeat([]byte("k"), txn.MaxKeyBytes)
	entry := txn.EncodeEntry(&txn.Transaction{
		ReadKeys: slices.Repeat([][]byte{key}, 2000), Mutations: []txn.Mutation{{Kind: txn.MutationDelete, Key: key}},
	}, 1)
	batch := &pb.Batch{FirstVersion: 1, LastVersion: 1, Results: store.AppendResult(nil, txn.StatusCommitted, nil)}
	require.Less(t, measureRetainedBytes(func() any {
		changes := new(store.Changes)
		require.NoError(t, changes.Expand(batch, []txn.Entry{entry}))
		require.Equal(t, []store.Write{{Kind: txn.MutationDelete, Key: key, Version: 1}}, changes.Writes)
		return changes
	}), 200*txn.MaxKeyBytes)
}
