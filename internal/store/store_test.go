package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/golden"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func newSampleBatch() (*pb.Batch, []txn.Entry) {
	winner := &txn.Transaction{ID: txn.ID{1}, IdempotencyKey: []byte("trade"), Mutations: []txn.Mutation{
		{Kind: txn.MutationPut, Key: []byte("a"), Value: []byte("1")},
		{Kind: txn.MutationAdd, Key: []byte("b"), Delta: 2},
	}}
	loser := &txn.Transaction{ID: txn.ID{2}, Mutations: []txn.Mutation{{Kind: txn.MutationDelete, Key: []byte("c")}}}
	results := AppendResult(nil, txn.StatusAborted, nil)
	results = AppendResult(results, txn.StatusCommitted, txn.AppendDetail(nil,
		&txn.Outcome{Status: txn.StatusCommitted, AddResults: []txn.AddResult{{Index: 1, Number: 12}}}))
	results = AppendResult(results, StatusSkipped, nil)
	batch := &pb.Batch{
		Epoch: 2, Sequence: 5, FirstVersion: 11, LastVersion: 11, Time: 1000, Horizon: 10, MaxIdTime: 900,
		Spans: []*pb.Span{{Start: 20, Count: 3}}, Results: results,
	}
	return batch, []txn.Entry{txn.EncodeEntry(loser, 1), txn.EncodeEntry(winner, 1), txn.EncodeEntry(winner, 2)}
}

func newSampleState() *pb.State {
	return &pb.State{Epoch: 2, Sequence: 4, Version: 10, Cursors: []uint64{20}}
}

func TestMessageFormatsAreFrozen(t *testing.T) {
	batch, entries := newSampleBatch()
	candidate := &pb.Candidate{Origin: 9, Name: "n", Address: "a", Priority: 1}
	state := newSampleState()
	state.Holder = &pb.Slot{Candidate: candidate, Renewal: 3}
	for name, sample := range map[string]struct {
		frameType wire.Type
		message   wire.Message
	}{
		"commit": {TypeCommit, batch},
		"update": {TypeUpdate, &pb.Update{Kind: pb.Update_KIND_ACQUIRE, Candidate: candidate, Epoch: 2}},
		"view": {
			TypeView, &pb.View{State: state, StoreAddresses: []string{"s"}, LeaderAddresses: []string{
				"s",
			}, Time: 1, LeaseDuration: 2, OutcomeRetention: 3},
		},
		"drain": {TypeDrain, &pb.DrainRequest{Partition: 1, Start: 20}},
		"chunk": {wire.TypeReply, &pb.Chunk{Start: 20, Entries: [][]byte{entries[0]}, Times: []int64{5}}},
		"read": {
			TypeRead, &pb.ReadRequest{
				Keys: [][]byte{{1}}, Scan: &pb.ScanRange{Start: []byte{1}, Limit: 2}, Version: new(uint64(0)),
			},
		},
		"result": {
			wire.TypeReply, &pb.ReadResult{Version: 3, Values: AppendValue(AppendValue(nil, 0, nil), 2, []byte("v"))},
		},
	} {
		golden.Check(t, name+"_v1",
			wire.AppendFrame(nil, wire.Frame{Type: sample.frameType, Version: 1}, sample.message))
	}
}

func TestApplyBatchFence(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*pb.Batch)
		expected error
	}{
		"old epoch":      {func(b *pb.Batch) { b.Epoch-- }, txn.ErrFenced},
		"future epoch":   {func(b *pb.Batch) { b.Epoch++ }, txn.ErrFenced},
		"sequence gap":   {func(b *pb.Batch) { b.Sequence++ }, txn.ErrBatchGap},
		"version gap":    {func(b *pb.Batch) { b.FirstVersion++ }, txn.ErrBatchGap},
		"cursor gap":     {func(b *pb.Batch) { b.Spans[0].Start++ }, txn.ErrBatchGap},
		"repeated span":  {func(b *pb.Batch) { b.Spans = append(b.Spans, b.Spans[0]) }, txn.ErrBatchGap},
		"stray restore":  {func(b *pb.Batch) { b.Restore = &pb.Dump{} }, txn.ErrBatchGap},
		"repeated batch": {func(b *pb.Batch) { b.Sequence-- }, nil},
	} {
		state := newSampleState()
		batch, _ := newSampleBatch()
		test.change(batch)
		isApplied, err := ApplyBatch(state, batch)
		require.ErrorIs(t, err, test.expected, name)
		require.False(t, isApplied, name)
		require.True(t, state.EqualVT(newSampleState()), name)
	}
	state := newSampleState()
	batch, _ := newSampleBatch()
	isApplied, err := ApplyBatch(state, batch)
	require.NoError(t, err)
	require.True(t, isApplied)
	require.True(t, state.EqualVT(&pb.State{
		Epoch: 2, Sequence: 5, Version: 11, Cursors: []uint64{23}, Horizon: 10, MaxIdTime: 900,
	}))
}

func TestExpandWritesOnlyWinners(t *testing.T) {
	var changes Changes
	require.NoError(t, changes.Expand(newSampleBatch()))
	require.Equal(t, []Write{
		{Kind: txn.MutationPut, Key: []byte("a"), Value: []byte("1"), Version: 11},
		{Kind: txn.MutationPut, Key: []byte("b"), Value: []byte("12"), Version: 11},
		{Kind: txn.MutationPut, Key: []byte("trade"), Value: []byte(txn.ID{1}.String()), Version: 11},
	}, changes.Writes)
	require.Len(t, changes.Outcomes, 2)
	require.Equal(t, txn.StatusAborted, changes.Outcomes[0].Status())
	batch, entries := newSampleBatch()
	require.ErrorIs(t, changes.Expand(batch, entries[:2]), txn.ErrMalformed)
}

func FuzzExpandBatch(f *testing.F) {
	batch, entries := newSampleBatch()
	encoded, _ := batch.MarshalVT()
	f.Add(encoded, []byte(entries[1]))
	f.Fuzz(func(t *testing.T, encodedBatch, entry []byte) {
		batch, state := &pb.Batch{}, newSampleState()
		if batch.UnmarshalVTUnsafe(encodedBatch) != nil {
			return
		}
		if isApplied, _ := ApplyBatch(state, batch); !isApplied {
			require.True(t, state.EqualVT(newSampleState()))
		}
		_ = new(Changes).Expand(batch, []txn.Entry{entries[0], entry, entries[2]})
	})
}

func FuzzApplyUpdate(f *testing.F) {
	encoded, _ := (&pb.Update{Kind: pb.Update_KIND_ACQUIRE, Candidate: &pb.Candidate{Origin: 1}, Epoch: 2}).MarshalVT()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		update, state := &pb.Update{}, newSampleState()
		if update.UnmarshalVTUnsafe(encoded) == nil && ApplyUpdate(state, update) != nil {
			require.True(t, state.EqualVT(newSampleState()))
		}
		require.GreaterOrEqual(t, state.Epoch, newSampleState().Epoch)
	})
}

func TestLastBatchesOfKnownEpochAreNoMissedEpoch(t *testing.T) {
	state := &pb.State{Epoch: 1}
	known := clustertime.GetPosition(state)
	applyNextBatch := func() {
		_, err := ApplyBatch(state, &pb.Batch{
			Epoch: state.Epoch, Sequence: state.Sequence + 1, FirstVersion: 1, MaxExpireTime: 1,
		})
		require.NoError(t, err)
	}
	applyNextBatch()
	require.NoError(t, ApplyUpdate(state, &pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: 1}))
	require.False(t, known.HasMissedEpoch(clustertime.GetPosition(state)))
	applyNextBatch()
	require.True(t, known.HasMissedEpoch(clustertime.GetPosition(state)))
}
