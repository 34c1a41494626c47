package standby

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// newRandomChanges returns batch 8 from version 11 on. It has losers, and commits without changes.
func newRandomChanges(random *rand.Rand) *pb.ChangeBatch {
	changes := &pb.ChangeBatch{Sequence: 8, FirstVersion: 11, LastVersion: 10}
	for range random.IntN(20) {
		status := txn.StatusConflict
		if random.IntN(3) > 0 {
			status, changes.LastVersion = txn.StatusCommitted, changes.LastVersion+1
		}
		changes.Outcomes = append(changes.Outcomes, txn.AppendRecord(nil, txn.NewID(1e15), txn.Hash{}, status, changes.LastVersion, 0, nil))
		if status == txn.StatusCommitted && random.IntN(4) > 0 {
			change := txn.Change{Kind: txn.MutationPut, Key: []byte("key"), Value: make([]byte, random.IntN(100))}
			changes.Events = append(changes.Events, txn.AppendEvent(nil, &txn.Event{Version: changes.LastVersion, Changes: []txn.Change{change}}))
		}
	}
	return changes
}

func TestPartsOfABatchCanResumeAnywhere(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		changes, position := newRandomChanges(random), &pb.ReplicationPosition{Sequence: 7, Version: 10}
		var events, outcomes [][]byte
		// Each follower applies one part, and the next one divides the rest differently.
		for position.Sequence < changes.Sequence {
			require.NoError(t, checkContinuity(position, changes))
			part := splitChanges(changes, position, 1+random.IntN(300))[0]
			events, outcomes, position = append(events, part.events...), append(outcomes, part.outcomes...), part.position
			if position.Sequence < changes.Sequence {
				version, _, _ := txn.Record(outcomes[len(outcomes)-1]).Split()
				require.Equal(t, position.Version, version, "seed %d", seed)
				require.Equal(t, position.Version, getEventVersion(events[len(events)-1]), "seed %d", seed)
			}
		}
		require.Equal(t, changes.LastVersion, position.Version)
		require.Equal(t, changes.Events, events, "seed %d", seed)
		require.Equal(t, changes.Outcomes, outcomes, "seed %d", seed)
	}
}

func TestAnotherHistoryIsNoContinuation(t *testing.T) {
	position := &pb.ReplicationPosition{Sequence: 7, Version: 10}
	for _, changes := range []*pb.ChangeBatch{
		{Sequence: 8, FirstVersion: 1e15, LastVersion: 1e15}, {Sequence: 8, FirstVersion: 5, LastVersion: 6},
		{Sequence: 9, FirstVersion: 11, LastVersion: 11},
	} {
		require.ErrorIs(t, checkContinuity(position, changes), txn.ErrHistoryTruncated)
	}
}

func TestClockLeadOfTheStandbyExpiresNoKeyEarly(t *testing.T) {
	const primaryTime, primaryLag = int64(1e15), int64(2e6)
	for _, lead := range []int64{-60e6, 0, 60e6} {
		batch := &pb.Batch{}
		setBatchTimes(batch, &pb.ChangeBatch{Time: primaryTime, ExpiryClockLag: new(primaryLag)}, lead)
		require.Equal(t, primaryTime, store.GetCommitTime(batch))
		require.Equal(t, primaryTime-primaryLag, batch.Time)
		require.LessOrEqual(t, primaryTime+lead-batch.CommitClock.Lag, primaryTime-primaryLag)
	}
}
