package convert

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

// The fields of a response share its buffer, so an append within a field's capacity would overwrite the next one.
func TestDecodedKeysHaveNoSpareCapacity(t *testing.T) {
	transfer := func(source, target Message) {
		data, err := source.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, target.UnmarshalVTUnsafe(data))
	}
	id, key, keyRange := txn.NewID(1e15), []byte("key"), txn.Range{Start: []byte("start"), End: []byte("end")}
	pageMessage, outcomeMessage := &seqkvv1.ScanResponse{}, &seqkvv1.Outcome{}
	transfer(EncodeScanResponse(&txn.ScanResponse{
		ReadResponse: txn.ReadResponse{TransactionID: id}, Covered: keyRange,
	}), pageMessage)
	transfer(EncodeOutcome(&txn.Outcome{
		ID: id, Status: txn.StatusConflict, Failures: []txn.Failure{{Key: key, Version: 1}},
		Conflict: &txn.Conflict{Reason: txn.ConflictRange, Key: key, Range: keyRange, Version: 1},
	}), outcomeMessage)
	page, err := DecodeScanResponse(pageMessage)
	require.NoError(t, err)
	outcome, err := DecodeOutcome(outcomeMessage)
	require.NoError(t, err)
	for name, field := range map[string][]byte{
		"Covered.Start": page.Covered.Start, "Covered.End": page.Covered.End,
		"Conflict.Range.Start": outcome.Conflict.Range.Start, "Conflict.Range.End": outcome.Conflict.Range.End,
		"Conflict.Key": outcome.Conflict.Key, "Failure.Key": outcome.Failures[0].Key,
	} {
		assert.Len(t, field, cap(field), name)
	}
}
