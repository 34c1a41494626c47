package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestCancelAndReleaseOfASwitchExcludeEachOther(t *testing.T) {
	primary, standby := newPair(t)
	require.NoError(t, primary.commitVersion())
	release := func(sequence uint64) error {
		return primary.applyUpdate(&pb.Update{Kind: pb.Update_KIND_REPLICATION, Replication: &pb.ReplicationUpdate{
			Action: pb.ReplicationUpdate_ACTION_RELEASE, Peer: standby.identity, Position: &pb.ReplicationPosition{Sequence: sequence},
		}})
	}
	generation, canceledSequence := GetRoleGeneration(primary.State), primary.Sequence
	require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_FENCE, 0, standby))
	for range 2 {
		require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_CANCEL_SWITCH, 0, standby))
		require.Equal(t, generation+2, GetRoleGeneration(primary.State))
	}
	require.ErrorIs(t, release(canceledSequence), txn.ErrFenced)
	require.NoError(t, primary.commitVersion())

	require.NoError(t, primary.applyAction(pb.ReplicationUpdate_ACTION_FENCE, 0, standby))
	require.ErrorIs(t, release(canceledSequence), txn.ErrFenced,
		"the release has the last batch of the canceled switch")
	require.NoError(t, release(primary.Sequence))
	require.ErrorIs(t, primary.applyAction(pb.ReplicationUpdate_ACTION_CANCEL_SWITCH, 0, standby), txn.ErrFenced)
	require.ErrorIs(t, primary.commitVersion(), txn.ErrFenced)

	require.NoError(t, primary.promote())
	require.Equal(t, generation+6, GetRoleGeneration(primary.State))
}
