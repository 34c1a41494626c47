package shard

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestSplitKeyIsKeptWhileItIsNearTheMiddle(t *testing.T) {
	e, err := engine.Open(engine.Options{Dir: "storage", FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, e.Close()) }()
	d, size, rowCount := &Store{engine: e}, shardSize{splitKey: []byte("key/0500")}, 0
	appendRows := func(count int) {
		sequence := e.GetApplied().Sequence + 1
		changes := &store.Changes{Batch: &pb.Batch{Sequence: sequence, LastVersion: sequence}}
		for ; count > 0; count, rowCount = count-1, rowCount+1 {
			key, value := fmt.Appendf(nil, "key/%04d", rowCount), make([]byte, 500)
			_, _ = rand.Read(value)
			changes.Writes = append(changes.Writes, store.Write{Kind: txn.MutationPut, Key: key, Value: value, Version: sequence})
		}
		require.NoError(t, e.Apply(t.Context(), changes, nil))
		_, err := e.Checkpoint(t.Context())
		require.NoError(t, err)
		size, err = d.updateShardSize(txn.Range{}, size)
		require.NoError(t, err)
		require.InEpsilon(t, 500*rowCount, size.rowBytes, 0.2)
	}
	appendRows(1000)
	appendRows(100)
	require.Equal(t, "key/0500", string(size.splitKey))
	appendRows(1000)
	require.Nil(t, size.splitKey)
}
