package archive

import (
	"bytes"
	"context"
	"io"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive/seekable"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const testClockLag = int64(time.Hour / time.Microsecond)

// startLaggingCluster returns a cluster whose expiry clock has testClockLag. The deadline of its key "session" is
// between that clock and cluster time.
func startLaggingCluster(t *testing.T) *testCluster {
	c := startCluster(t)
	log := c.client.OpenLog()
	defer log.Close()
	summary := Summary{Version: 1, Time: c.client.Now(), ExpiryClockLag: testClockLag}
	_, err := runRestore(t.Context(), log, summary, func(r *restorer) error {
		row := &pb.Row{Key: []byte("session"), Version: 1, ExpireTime: summary.Time - testClockLag/2}
		return r.addChunk(&pb.Dump{Rows: []*pb.Row{row}})
	})
	require.NoError(t, err)
	return c
}

func TestRestoreKeepsLagOfExpiryClock(t *testing.T) {
	t.Parallel()
	source, objects := startLaggingCluster(t), openDirectory(t)
	source.put("first", "value")
	startArchiver(t, source.client, objects, testConfig)
	plan := waitForVersion(t, objects, source.put("second", "value").Version)
	fromArchive, fromBackup, backup := startCluster(t), startCluster(t), source.takeBackup()
	fromArchive.restorePlan(plan, 1)
	_, err := fromBackup.restore(backup, bytes.NewReader(backup))
	require.NoError(t, err)
	for _, target := range []*testCluster{fromArchive, fromBackup} {
		outcome := target.put("third", "value")
		require.InDelta(t, time.Now().UnixMicro(), outcome.CommitTime, float64(testClockLag/10))
		require.Len(t, target.scanAll(), 4)
	}
}

// version4Cluster dates batches and outcomes by an expiry clock with testClockLag, and does not report the lag.
type version4Cluster struct{ Cluster }

func backdateOutcomes(outcomes [][]byte) {
	for index, encoded := range outcomes {
		r := txn.Record(encoded)
		version, commitTime, detail := r.Split()
		outcomes[index] = txn.AppendRecord(nil, r.ID(), r.Hash(), r.Status(), version, commitTime-testClockLag, detail)
	}
}

func (c version4Cluster) FollowChanges(ctx context.Context, after uint64, emit func(*pb.ChangeBatch) error) error {
	return c.Cluster.FollowChanges(ctx, after, func(batch *pb.ChangeBatch) error {
		batch.Time, batch.ExpiryClockLag = batch.Time-testClockLag, nil
		backdateOutcomes(batch.Outcomes)
		return emit(batch)
	})
}

func (c version4Cluster) ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error {
	return c.Cluster.ReadPages(ctx, request, func(page *pb.Dump) error {
		backdateOutcomes(page.Outcomes)
		return emit(page)
	})
}

func TestRestoreByTimeRefusesLaggingTimes(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	inBase := source.put("base", "value")
	stop := startArchiver(t, version4Cluster{source.client}, objects, testConfig)
	waitForVersion(t, objects, inBase.Version)
	inLog := source.put("log", "value")
	plan := waitForVersion(t, objects, inLog.Version)
	keepSingleManifest(t, objects, plan.base)
	stop()
	plan.base.End.Time, plan.base.ExpiryClockLag = plan.base.End.Time-testClockLag, nil
	require.NoError(t, plan.repository.putJSON(t.Context(), path.Join(plan.base.Directory, manifestName), plan.base))

	for expected, outcome := range map[string]*seqkv.Outcome{"no usable base": inBase, "--until-version 1": inLog} {
		point := RestorePoint{Time: new(time.UnixMicro(outcome.ID.Time() - 1))}
		_, err := PlanRestore(t.Context(), objects, point, io.Discard)
		require.ErrorContains(t, err, "commit times are too early")
		require.ErrorContains(t, err, expected)
	}
	require.Len(t, replayState(t, objects, RestorePoint{Version: &inLog.Version}, 1), 2)
}

func TestRestoreByTimeRefusesLaggingCommitOfEarlierID(t *testing.T) {
	t.Parallel()
	a := newSteppedArchiver(t)
	a.addBase()
	a.cluster = version4Cluster{a.cluster}
	transaction := &seqkv.Transaction{ID: a.source.DB.NewID(), Mutations: []seqkv.Mutation{{Kind: seqkv.MutationPut, Key: []byte("late")}}}
	time.Sleep(50 * time.Millisecond)
	outcome, err := a.source.DB.Commit(t.Context(), transaction)
	require.NoError(t, err)
	a.extendLog()
	_, err = PlanRestore(t.Context(), a.objects, RestorePoint{Time: new(time.UnixMicro(outcome.CommitTime - 25_000))}, io.Discard)
	require.ErrorContains(t, err, "commit times may be too early")
}

// singleBatchHistory has one batch, which deletes an expired key.
type singleBatchHistory struct {
	store.History
	batch *pb.Batch
}

func (h singleBatchHistory) FollowChanges(_ context.Context, _ uint64, emit func(*store.Changes) error) error {
	var changes store.Changes
	if err := changes.Expand(h.batch, nil); err != nil {
		return err
	}
	return emit(&changes)
}

func TestHistoryHasClusterTimeBelowClusterVersion5(t *testing.T) {
	history := singleBatchHistory{batch: &pb.Batch{
		FirstVersion: 1, LastVersion: 1, Time: 1000, CommitClock: &pb.CommitClock{Lag: 20},
		ExpiredKeys: [][]byte{[]byte("key")},
	}}
	var commitTimes []int64
	require.NoError(t, store.StreamChangeBatches(t.Context(), history, 0, func(batch *pb.ChangeBatch) error {
		records, _ := appendMessage(nil, batch)
		return visitFrameEvents(seekable.Frame{}, records, func(archived archivedEvent) error {
			event, err := archived.decodeCopy()
			commitTimes = append(commitTimes, event.CommitTime)
			return err
		})
	}))
	require.Equal(t, []int64{1020}, commitTimes)
}
