package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestVersionBeforeAnImportIsExpired(t *testing.T) {
	d := &Store{}
	d.copies.Store(newCopySet(topology.ExtentSet{{End: []byte("m"), FromVersion: 10}}))
	for key, expected := range map[string]error{"a": txn.ErrSnapshotExpired, "z": txn.ErrUnavailable} {
		result := d.Read(t.Context(), &pb.ReadRequest{Keys: [][]byte{[]byte(key)}, Version: new(uint64(9))}, 0, 0)
		require.ErrorIs(t, wire.DecodeError(result.Error), expected, "key %q", key)
	}
}
