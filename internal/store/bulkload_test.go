package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestBulkLoadEntersPhasesInOrder(t *testing.T) {
	state := &pb.State{ClusterVersion: wire.ClusterVersion6 - 1}
	requestPhase := func(number uint64, fingerprint string, phase pb.BulkLoad_Phase) error {
		return ApplyUpdate(state, &pb.Update{Kind: pb.Update_KIND_BULK_LOAD, BulkLoad: &pb.BulkLoad{
			Number: number, Fingerprint: []byte(fingerprint), Start: []byte("a"), End: []byte("b"), RequestedPhase: phase,
		}})
	}
	planStep := func() *pb.Batch {
		sequence, version := state.Sequence+1, state.Version+1
		return &pb.Batch{
			Sequence: sequence, FirstVersion: version, LastVersion: version,
			BulkLoad: PlanBulkStep(state.BulkLoad, state.BulkLoad, sequence, version),
		}
	}
	commitStep := func(batch *pb.Batch) {
		require.NoError(t, ValidateBatch(batch))
		_, err := ApplyBatch(state, batch)
		require.NoError(t, err)
	}
	require.ErrorIs(t, requestPhase(1, "x", pb.BulkLoad_PHASE_RESERVED), txn.ErrIncompatible)
	state.ClusterVersion++
	require.ErrorIs(t, ApplyUpdate(state, &pb.Update{Kind: pb.Update_KIND_BULK_LOAD}), txn.ErrInvalidArgument)
	require.NoError(t, requestPhase(1, "x", pb.BulkLoad_PHASE_RESERVED))
	require.ErrorIs(t, requestPhase(1, "x", pb.BulkLoad_PHASE_STAGING), txn.ErrFenced, "no batch has reserved the range")
	commitStep(planStep())
	require.ErrorIs(t, requestPhase(1, "y", pb.BulkLoad_PHASE_STAGING), txn.ErrFenced)
	require.ErrorIs(t, requestPhase(2, "y", pb.BulkLoad_PHASE_RESERVED), txn.ErrFenced)
	require.ErrorIs(t, requestPhase(1, "x", pb.BulkLoad_PHASE_ACTIVE), txn.ErrFenced)
	require.NoError(t, requestPhase(1, "x", pb.BulkLoad_PHASE_STAGING))

	inFlight := planStep()
	require.NoError(t, requestPhase(1, "x", pb.BulkLoad_PHASE_ABANDONED))
	commitStep(inFlight)
	require.ErrorIs(t, requestPhase(1, "x", pb.BulkLoad_PHASE_ACTIVE), txn.ErrFenced)
	outdated := state.BulkLoad
	commitStep(planStep())
	require.Equal(t, pb.BulkLoad_PHASE_ABANDONED, state.BulkLoad.Phase)
	require.Nil(t, PlanBulkStep(state.BulkLoad, outdated, 0, 0))
	require.ErrorIs(t, requestPhase(1, "x", pb.BulkLoad_PHASE_RESERVED), txn.ErrFenced, "a late repetition")

	for phase := pb.BulkLoad_PHASE_RESERVED; phase <= pb.BulkLoad_PHASE_ACTIVE; phase++ {
		require.NoError(t, requestPhase(2, "x", phase))
		if phase == pb.BulkLoad_PHASE_ACTIVE {
			require.ErrorIs(t, requestPhase(2, "x", pb.BulkLoad_PHASE_ABANDONED), txn.ErrFenced)
		}
		commitStep(planStep())
	}
	require.False(t, IsBulkLoadOpen(state.BulkLoad))
	require.Equal(t, state.Sequence, state.BulkLoad.ActivationSequence)
}
