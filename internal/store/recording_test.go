package store_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func requestRecording(state *pb.State, owner string, now int64) error {
	recorded := &pb.RecordedRange{Owner: owner, RequestTime: now, ExpireTime: now + 100}
	return store.ApplyUpdate(state, &pb.Update{Kind: pb.Update_KIND_RECORD, RecordedRange: recorded})
}

func TestRecordingIsPendingUntilTheHolderHasSeenIt(t *testing.T) {
	state, holder := &pb.State{ClusterVersion: wire.ClusterVersion7}, &pb.Candidate{Origin: 1}
	require.NoError(t, store.ApplyUpdate(state, &pb.Update{Kind: pb.Update_KIND_ACQUIRE, Candidate: holder}))
	require.NoError(t, requestRecording(state, "", 0))
	// The holder may have sent its first renewal before the request.
	for range 2 {
		require.NotZero(t, state.RecordedRanges[0].PendingUpdateCount)
		require.NoError(t, store.ApplyUpdate(state, &pb.Update{Kind: pb.Update_KIND_RENEW, Candidate: holder, Renewal: state.Holder.Renewal}))
	}
	require.NoError(t, requestRecording(state, "", 99))
	require.Zero(t, state.RecordedRanges[0].PendingUpdateCount)
	require.NoError(t, requestRecording(state, "", 199))
	require.NotZero(t, state.RecordedRanges[0].PendingUpdateCount, "the range had expired")
}

func TestRecordingsAreGatedAndLimited(t *testing.T) {
	state := &pb.State{ClusterVersion: wire.ClusterVersion7 - 1}
	require.ErrorIs(t, requestRecording(state, "", 0), txn.ErrIncompatible)
	state.ClusterVersion = wire.ClusterVersion7
	for index := range 64 {
		require.NoError(t, requestRecording(state, fmt.Sprint(index), 0))
	}
	require.NoError(t, requestRecording(state, "0", 50))
	require.ErrorContains(t, requestRecording(state, "other", 50), "65 ranges")
	require.NoError(t, requestRecording(state, "other", 100))
	require.Len(t, state.RecordedRanges, 2)
}
