package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
)

func TestImportLeavesOtherRowsCached(t *testing.T) {
	e := openEngine(t, Options{MemoryBytes: 16 << 20})
	const cachedCount, chunkCount, rowsPerChunk = 20_000, 200, 1000
	applyWrites(t, e, makePuts(0, cachedCount, 100)...)
	makeCheckpoint(t, e)
	for chunk := range chunkCount {
		dump := &pb.Dump{}
		for _, write := range makePuts(2*cachedCount+chunk*rowsPerChunk, rowsPerChunk, 100) {
			dump.Rows = append(dump.Rows, &pb.Row{Key: write.Key, Value: write.Value, Version: 1})
		}
		require.NoError(t, e.Import(t.Context(), dump))
		// This replaces the wait for the snapshots to expire.
		if chunk%10 == 9 {
			makeCheckpoint(t, e)
			ageSnapshots(e, 0)
		}
		require.NoError(t, e.WaitForImportRoom(t.Context()))
		require.False(t, e.isUsageAbove(evictionStopPercent), "after chunk %d", chunk)
	}
	startMisses := getMetric(t, "cache_misses_total")
	for index := range cachedCount {
		readKey(t, e, makeKey(index), nil)
	}
	// Eviction works on segments, and one has rows of both kinds.
	require.Less(t, getMetric(t, "cache_misses_total")-startMisses, float64(cachedCount/4))
	version, _ := readKey(t, e, makeKey(2*cachedCount+rowsPerChunk), nil)
	require.EqualValues(t, 1, version)
}
