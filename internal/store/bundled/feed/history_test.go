package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

func TestFilterHistoryConfirmsOnlyUnwrittenKeys(t *testing.T) {
	filter := store.NewWriteFilter(1)
	filter.Add(store.HashFilterKey([]byte("written")))
	var history FilterHistory
	history.Add(&pb.Batch{Sequence: 2, FirstVersion: 1, LastVersion: 1, WriteFilter: filter})
	history.Add(&pb.Batch{Sequence: 3, FirstVersion: 2, LastVersion: 1})
	history.Add(&pb.Batch{Sequence: 4, FirstVersion: 2, LastVersion: 2})
	history.Add(&pb.Batch{Sequence: 5, FirstVersion: 3, LastVersion: 2, Restore: &pb.Dump{}})
	other, both := [][]byte{[]byte("other")}, [][]byte{[]byte("other"), []byte("written")}
	require.True(t, history.IsUnwritten(other, 1, 3))
	require.True(t, history.IsUnwritten(both, 2, 3))
	require.False(t, history.IsUnwritten(both, 1, 3), "batch 2 writes a key")
	require.False(t, history.IsUnwritten(other, 0, 2), "batch 1 is unknown")
	require.False(t, history.IsUnwritten(other, 3, 4), "batch 4 has no filter")
	require.False(t, history.IsUnwritten(other, 4, 5), "batch 5 restores rows")
	history.Add(&pb.Batch{Sequence: 2 + filterHistoryLength, FirstVersion: 3, LastVersion: 2})
	require.False(t, history.IsUnwritten(both, 1, 2), "batch 2 was replaced")
}
