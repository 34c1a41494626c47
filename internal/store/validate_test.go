package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func newRestoreBatch() *pb.Batch {
	return &pb.Batch{Sequence: 1, FirstVersion: 1, LastVersion: 100, Restore: &pb.Dump{
		Rows:     []*pb.Row{{Key: []byte("key"), Value: []byte("value"), Version: 7}},
		Outcomes: [][]byte{txn.AppendRecord(nil, txn.ID{1}, txn.Hash{}, txn.StatusCommitted, 7, 1000, nil)},
	}}
}

func TestValidateBatchNamesTheCause(t *testing.T) {
	sample, _ := newSampleBatch()
	restore := newRestoreBatch()
	require.NoError(t, ValidateBatch(sample))
	require.NoError(t, ValidateBatch(restore))
	for index, test := range []struct {
		valid    *pb.Batch
		change   func(*pb.Batch)
		expected string
	}{
		{sample, func(b *pb.Batch) { b.Spans[0].Count++ }, "3 results for 4 entries"},
		{sample, func(b *pb.Batch) { b.Results = append(b.Results, 0) }, "4 results for 3 entries"},
		{sample, func(b *pb.Batch) { b.Results = b.Results[:3] }, "result 1 is truncated"},
		{sample, func(b *pb.Batch) { b.Results[0] = 99 }, "result 0 has status 99"},
		{sample, func(b *pb.Batch) { b.Results[0] = byte(txn.StatusConflict) }, "malformed detail of 0 bytes"},
		{sample, func(b *pb.Batch) { b.LastVersion++ }, "1 winners for versions 11 to 12"},
		{restore, func(b *pb.Batch) { b.LastVersion = math.MaxUint64 }, "last_version"},
		{restore, func(b *pb.Batch) { b.Restore.Rows[0].Key = nil }, "key of 0 bytes"},
		{restore, func(b *pb.Batch) { b.Restore.Rows[0].Key = make([]byte, 2000) }, "key of 2000 bytes"},
		{restore, func(b *pb.Batch) { b.Restore.Rows[0].Value = make([]byte, 300000) }, "value of 300000 bytes"},
		{restore, func(b *pb.Batch) { b.Restore.PackedRows = []byte{1, 0, 1, 'k', 9} }, "key of 0 bytes"},
		{restore, func(b *pb.Batch) { b.Restore.PackedRows = []byte{101, 0, 1, 'k', 0} }, "version 101"},
		{restore, func(b *pb.Batch) { b.Restore.Rows[0].Version = 0 }, "version 0"},
		{restore, func(b *pb.Batch) { b.Restore.Rows[0].Version = 101 }, "version 101"},
		{restore, func(b *pb.Batch) { b.Restore.Outcomes[0] = []byte("short") }, "outcome 0"},
	} {
		batch := test.valid.CloneVT()
		test.change(batch)
		err := ValidateBatch(batch)
		require.ErrorIs(t, err, txn.ErrInvalidArgument, "case %d", index)
		require.ErrorContains(t, err, test.expected, "case %d", index)
	}
	restore.Spans = sample.Spans
	require.ErrorIs(t, ValidateBatch(restore), txn.ErrBatchGap)
}

func TestWinnerWithMismatchedAddResultsIsNotApplied(t *testing.T) {
	batch, entries := newSampleBatch()
	put := txn.Mutation{Kind: txn.MutationPut, Key: []byte("a"), Value: []byte("1")}
	add := txn.Mutation{Kind: txn.MutationAdd, Key: []byte("b"), Delta: 2}
	for _, mutations := range [][]txn.Mutation{{put}, {put, add, add}} {
		entries[1] = txn.EncodeEntry(
			&txn.Transaction{ID: txn.ID{1}, IdempotencyKey: []byte("k"), Mutations: mutations}, 1)
		var changes Changes
		require.ErrorIs(t, changes.Expand(batch, entries), txn.ErrMalformed)
	}
}

func FuzzValidBatchExpands(f *testing.F) {
	sample, entries := newSampleBatch()
	for _, batch := range []*pb.Batch{sample, newRestoreBatch()} {
		encoded, _ := batch.MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		batch := &pb.Batch{}
		if batch.UnmarshalVTUnsafe(encoded) != nil || ValidateBatch(batch) != nil {
			return
		}
		var spanEntries []txn.Entry
		for _, span := range batch.Spans {
			for index := range int(span.Count) {
				spanEntries = append(spanEntries, entries[index%len(entries)])
			}
		}
		var changes Changes
		if err := changes.Expand(batch, spanEntries); err != nil {
			require.ErrorContains(t, err, "add results of transaction", "only the entries can reveal this mismatch")
		}
		for _, record := range changes.Outcomes {
			_, err := record.Decode()
			require.NoError(t, err)
		}
	})
}
