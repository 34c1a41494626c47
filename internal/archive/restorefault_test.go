package archive

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
)

// hookedLog calls beforeCommit before it sends a batch.
type hookedLog struct {
	store.Log
	beforeCommit func(*pb.Batch)
}

func (l hookedLog) Commit(batch *pb.Batch, done func(error)) {
	l.beforeCommit(batch)
	l.Log.Commit(batch, done)
}

func (c *testCluster) restoreWithHook(ctx context.Context, data []byte, beforeCommit func(*pb.Batch)) error {
	summary, err := verifyBytes(data)
	require.NoError(c.t, err)
	log := c.client.OpenLog()
	defer log.Close()
	_, err = Restore(ctx, hookedLog{log, beforeCommit}, bytes.NewReader(data), summary, io.Discard)
	return err
}

func TestRestoreSurvivesLateRetransmissionOfItsBegin(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t), startCluster(t)
	source.fill()
	log := target.client.OpenLog()
	defer log.Close()
	retransmit := sync.OnceFunc(func() {
		_, err := beginRestore(t.Context(), log)
		require.NoError(t, err)
	})
	require.NoError(t, target.restoreWithHook(t.Context(), source.takeBackup(), func(*pb.Batch) { retransmit() }))
	require.Equal(t, source.scanAll(), target.scanAll())
}

func TestFencedRestoreAddsNothingToAnother(t *testing.T) {
	t.Parallel()
	first, second, target := startCluster(t), startCluster(t), startCluster(t)
	first.put("first", "value")
	second.put("second", "value")
	restoreSecond := sync.OnceFunc(func() {
		require.NoError(t, target.restoreWithHook(t.Context(), second.takeBackup(), func(*pb.Batch) {}))
	})
	err := target.restoreWithHook(t.Context(), first.takeBackup(), func(*pb.Batch) { restoreSecond() })
	require.ErrorContains(t, err, "requires a new cluster")
	require.Equal(t, second.scanAll(), target.scanAll())
}

func TestRestoreReturnsOnceEveryClockHasPassedItsTime(t *testing.T) {
	t.Parallel()
	var lastBatchTime time.Time
	data := startCluster(t).takeBackup()
	require.NoError(t, startCluster(t).restoreWithHook(t.Context(), data, func(*pb.Batch) { lastBatchTime = time.Now() }))
	require.GreaterOrEqual(t, time.Since(lastBatchTime), clustertime.MaxError)
}
