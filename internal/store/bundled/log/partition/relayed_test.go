package partition

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

func newPutRecord(key []byte) record {
	transaction := &txn.Transaction{
		ID:        txn.NewID(1e15),
		Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: key, Value: bytes.Repeat([]byte("v"), 4096)}},
	}
	return newRecord(recordEntries, 0).appendElement(txn.EncodeEntryInto(nil, transaction, 2))
}

func TestRelayMayProposeOnlyValidEntries(t *testing.T) {
	valid := newPutRecord([]byte("key"))
	elements := valid.getElements()
	entry := elements.ReadBytes()
	for name, test := range map[string]struct {
		data     record
		expected error
	}{
		"entry":     {valid, nil},
		"empty":     {nil, txn.ErrMalformed},
		"long key":  {newPutRecord(bytes.Repeat([]byte("k"), txn.MaxKeyBytes+1)), txn.ErrInvalidArgument},
		"truncated": {newRecord(recordEntries, 0).appendElement(entry[:len(entry)-1]), txn.ErrMalformed},
		"batch":     {newMessageRecord(recordBatch, &pb.Batch{Epoch: 1}), txn.ErrPermissionDenied},
		"update":    {newMessageRecord(recordUpdate, &pb.Update{Kind: pb.Update_KIND_FINALIZE}), txn.ErrPermissionDenied},
		"topology":  {newMessageRecord(recordTopology, &clusterpb.Topology{Version: 9}), txn.ErrPermissionDenied},
	} {
		_, err := expandRelayedRecord(test.data)
		require.ErrorIs(t, err, test.expected, name)
		if len(test.data) > 0 && test.data.hasEntries() {
			compressed := test.data.compress()
			require.Equal(t, recordCompressedEntries, compressed.getKind(), name)
			_, err = expandRelayedRecord(compressed)
			require.ErrorIs(t, err, test.expected, name)
		}
	}
}
