package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

const lastBatchTime = int64(1e15)

// applyReplicatedBatch applies an empty batch of the standby m after edit has changed it.
func (m *pairMember) applyReplicatedBatch(lastVersion uint64, edit func(*pb.Batch)) error {
	batch := m.newBatch(lastVersion)
	batch.Replicated = &pb.ReplicatedChanges{Position: &pb.ReplicationPosition{Sequence: lastVersion, Version: lastVersion}}
	edit(batch)
	_, err := ApplyBatch(m.State, batch)
	return err
}

func (m *pairMember) promoteAt(clock clustertime.Reading) *pb.Batch {
	batch := NewPromotionBatch(m.State, m.identity.ClusterId, clock, clock.Time)
	require.NoError(m.t, ValidateBatch(batch))
	_, err := ApplyBatch(m.State, batch)
	require.NoError(m.t, err)
	return batch
}

func newStandbyWithDeadlines(t *testing.T) *pairMember {
	primary, standby := newPair(t)
	standby.catchUp(primary)
	require.NoError(t, standby.applyReplicatedBatch(5, func(batch *pb.Batch) {
		batch.Time, batch.ExpiredThrough, batch.MaxExpireTime = lastBatchTime, lastBatchTime-1, 2*lastBatchTime
	}))
	return standby
}

func TestPromotionAdvancesTheExpiryClockByTheMeasuredOutage(t *testing.T) {
	const outage = time.Hour
	for _, steady := range []time.Duration{0, time.Minute, 2 * outage} {
		batch := newStandbyWithDeadlines(t).promoteAt(clustertime.Reading{Time: lastBatchTime + outage.Microseconds(), Steady: steady})
		require.Equal(t, lastBatchTime+min(steady, outage).Microseconds(), batch.Time)
	}
}

func TestPromotionDuringANewCopyReturnsToTheFallback(t *testing.T) {
	standby := newStandbyWithDeadlines(t)
	before := standby.CloneVT()
	continueCopy := func(batch *pb.Batch) {
		batch.Restore, batch.Replicated.Copy = &pb.Dump{RestoreTime: 1}, &pb.CopyProgress{}
	}
	require.ErrorIs(t, standby.applyReplicatedBatch(5, continueCopy), txn.ErrBatchGap, "it would have no fallback")
	require.NoError(t, standby.applyReplicatedBatch(5, func(batch *pb.Batch) { continueCopy(batch); batch.Replicated.BeginsNewCopy = true }))
	require.NoError(t, standby.applyReplicatedBatch(90, func(batch *pb.Batch) {
		continueCopy(batch)
		batch.Time, batch.ExpiredThrough, batch.BulkLoad = 3*lastBatchTime, 3*lastBatchTime, &pb.BulkLoad{Number: 1, Phase: pb.BulkLoad_PHASE_STAGING}
	}))
	require.ErrorIs(t, standby.promote(), txn.ErrBatchGap, "it would keep a part of the new copy")

	discarded := &pairMember{t: t, State: standby.CloneVT()}
	require.NoError(t, discarded.applyAction(pb.ReplicationUpdate_ACTION_DISCARD_FALLBACK, 0, newPairMember(t, "east")))
	require.False(t, CanPromote(discarded.State))

	completed := &pairMember{t: t, State: standby.CloneVT()}
	require.NoError(t, completed.applyReplicatedBatch(90, func(batch *pb.Batch) { continueCopy(batch); batch.Replicated.Copy.HasAllRows = true }))
	require.NoError(t, completed.promote())
	require.EqualValues(t, 90, completed.Replication.Promotion.LastVersion)

	batch := standby.promoteAt(clustertime.Reading{Time: lastBatchTime + 1e6})
	require.Equal(t, before.Sequence, batch.Replicated.FallbackSequence)
	require.Equal(t, before.Version, standby.Replication.Promotion.LastVersion)
	require.Equal(t, before.ExpiredThrough, standby.ExpiredThrough)
	require.Equal(t, lastBatchTime, standby.CommitClock.Time)
	require.False(t, standby.Restoring || IsBulkLoadOpen(standby.BulkLoad))
}
