package partition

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
	require.EqualValues(t, 1, history.FindLastWrite(other, 1, 3))
	require.EqualValues(t, 2, history.FindLastWrite(both, 2, 3))
	require.EqualValues(t, 2, history.FindLastWrite(both, 1, 3), "batch 2 writes a key")
	require.EqualValues(t, 1, history.FindLastWrite(other, 0, 2), "batch 1 is unknown")
	require.EqualValues(t, 4, history.FindLastWrite(other, 3, 4), "batch 4 has no filter")
	require.EqualValues(t, 5, history.FindLastWrite(other, 4, 5), "batch 5 restores rows")
	history.Add(&pb.Batch{Sequence: 2 + filterHistoryLength, FirstVersion: 3, LastVersion: 2})
	require.EqualValues(t, 2, history.FindLastWrite(both, 1, 2), "batch 2 was replaced")
}

func TestListedFiltersContinueHistory(t *testing.T) {
	var leader, history FilterHistory
	for sequence, key := range []string{"a", "b", "c"} {
		filter := store.NewWriteFilter(1)
		filter.Add(store.HashFilterKey([]byte(key)))
		version := uint64(sequence + 1)
		leader.Add(&pb.Batch{Sequence: version, FirstVersion: version, LastVersion: version, WriteFilter: filter})
	}
	history.AddListed(leader.List(0, 3))
	history.AddListed(leader.List(0, 1))
	latest, _ := history.GetLatest()
	require.Equal(t, Head{Sequence: 3, Version: 3}, latest)
	require.EqualValues(t, 2, history.FindLastWrite([][]byte{[]byte("b")}, 0, 3))
	require.EqualValues(t, 0, history.FindLastWrite([][]byte{[]byte("d")}, 0, 3))

	require.Nil(t, leader.List(2, 4), "batch 4 is unknown")
	leader.Add(&pb.Batch{Sequence: 4, FirstVersion: 4, LastVersion: 4, WriteFilter: make([]byte, maxListedFilterBytes)})
	require.Len(t, leader.List(3, 4), 1)
	require.Nil(t, leader.List(2, 4), "filters exceed maxListedFilterBytes")
}
