package engine

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// It is not parallel, because it counts the allocations of the process.
func TestLargeScanAllocatesLittleAndOwnsItsRows(t *testing.T) {
	const rowCount = 12
	e := openEngine(t, Options{})
	makeValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, txn.MaxValueBytes) }
	for index := range rowCount {
		applyWrites(t, e, makePut(fmt.Appendf(nil, "%02d", index), makeValue(index)))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	rows := e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: rowCount}}).Rows
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*rowCount*txn.MaxValueBytes))

	require.Len(t, e.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: rowCount, Reverse: true}}).Rows, rowCount)
	require.Len(t, rows, rowCount)
	for index, row := range rows {
		require.True(t, bytes.Equal(makeValue(index), row.Value), "row %d", index)
	}
}
