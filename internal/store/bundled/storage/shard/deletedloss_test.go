package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestOnlyACompleteDeleteInAServedExtentEndsALoss(t *testing.T) {
	newRange := func(start, end string) txn.Range { return txn.Range{Start: []byte(start), End: []byte(end)} }
	d := &Store{}
	d.copies.Store(newCopySet(topology.ExtentSet{
		{Start: []byte("a"), End: []byte("d")}, {Start: []byte("d"), End: []byte("m")},
	}))
	d.loss.Store(addLoss(nil, engine.Loss{Rows: []txn.Range{newRange("b", "f"), newRange("x", "y")}}))
	first, second, unserved := newRange("b", "d"), newRange("d", "f"), newRange("x", "y")
	applyWrite := func(kind txn.MutationKind, key, value string) (remaining []txn.Range) {
		d.recordDeletedLoss([]store.Write{{Kind: kind, Key: []byte(key), Value: []byte(value)}})
		return d.omitDeletedLoss([]txn.Range{first, second, unserved})
	}
	require.Len(t, applyWrite(txn.MutationPut, "a", "z"), 3)
	require.Len(t, applyWrite(txn.MutationDeleteRange, "c", "e"), 3)
	require.Equal(t, []txn.Range{second, unserved}, applyWrite(txn.MutationDeleteRange, "a", "e"))
	require.Equal(t, []txn.Range{unserved}, applyWrite(txn.MutationDeleteRange, "a", ""))
	d.forgetDeletedLoss(newRange("a", "d"))
	require.Equal(t, []txn.Range{first, unserved}, applyWrite(txn.MutationPut, "b", "value"))
}
