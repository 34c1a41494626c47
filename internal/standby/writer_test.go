package standby

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// queuedLog has entryCount entries in partition 0, and commits each valid batch at once.
type queuedLog struct {
	store.Log
	state      *pb.State
	entryCount int
	isFull     atomic.Bool
}

func (*queuedLog) Now() int64 { return 1 }

func (l *queuedLog) CheckAcceptsWrites() error {
	if l.isFull.Load() {
		return txn.ErrDiskFull
	}
	return nil
}

func (l *queuedLog) CheckAcceptsDeletes() error { return l.CheckAcceptsWrites() }

func (l *queuedLog) Commit(batch *pb.Batch, done func(error)) {
	err := store.ValidateBatch(batch)
	if err == nil {
		_, err = store.ApplyBatch(l.state, batch)
	}
	done(err)
}

func (l *queuedLog) Drain(ctx context.Context, request *pb.DrainRequest, emit func(*pb.Chunk) error) error {
	_ = emit(&pb.Chunk{Start: request.Start, Entries: make([][]byte, l.entryCount)})
	<-ctx.Done()
	return ctx.Err()
}

func TestWriterWaitsForSpaceAndSkipsQueuedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &pb.State{Replication: &pb.Replication{Role: pb.Replication_ROLE_STANDBY}}
		log := &queuedLog{state: state, entryCount: store.MaxChunkEntries + 5}
		w := newWriter(log, state)
		w.fail = func(err error) { t.Error(err) }
		go w.skipEntries(t.Context(), 0, 0)
		synctest.Wait()
		log.isFull.Store(true)
		time.AfterFunc(time.Minute, func() { log.isFull.Store(false) })
		start := time.Now()
		for range 3 {
			require.NoError(t, w.sendBatch(t.Context(), w.newBatch(), nil))
		}
		require.GreaterOrEqual(t, time.Since(start), time.Minute)
		require.NoError(t, w.waitForBatches(t.Context()))
		require.Equal(t, []uint64{uint64(log.entryCount)}, state.Cursors)
		require.EqualValues(t, 3, w.getCommitted().sequence)
	})
}

func TestWriterCommitsBatchesInOrderWhileItCompressesThem(t *testing.T) {
	const batchCount = 300
	state := &pb.State{Replication: &pb.Replication{Role: pb.Replication_ROLE_STANDBY}}
	w := newWriter(&queuedLog{state: state}, state)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	w.fail = cancel
	for index := range batchCount {
		batch := w.newBatch()
		if valueBytes := []int{txn.MaxValueBytes, 1, 0}[index%3]; valueBytes > 0 {
			batch.LastVersion++
			change := txn.Change{Kind: txn.MutationPut, Key: []byte("key"), Value: make([]byte, valueBytes)}
			batch.Replicated.Events = packRecords([][]byte{txn.AppendEvent(nil, &txn.Event{Version: batch.LastVersion, Changes: []txn.Change{change}})})
		}
		require.NoError(t, w.sendBatch(ctx, batch, nil))
	}
	require.NoError(t, w.waitForBatches(ctx))
	require.EqualValues(t, batchCount, state.Sequence)
}

// reserveLog is a queuedLog whose disks are down to their reserve.
type reserveLog struct{ queuedLog }

func (*reserveLog) CheckAcceptsWrites() error  { return txn.ErrDiskFull }
func (*reserveLog) CheckAcceptsDeletes() error { return nil }

func TestWriterUsesTheReserveOnlyForDeletes(t *testing.T) {
	setChange := func(change txn.Change) func(*pb.Batch) {
		return func(batch *pb.Batch) {
			batch.LastVersion++
			batch.Replicated.Events = packRecords([][]byte{
				txn.AppendEvent(nil, &txn.Event{Version: batch.LastVersion, Changes: []txn.Change{change}}),
			})
		}
	}
	key, end := []byte("a"), []byte("b")
	for name, test := range map[string]struct {
		isCopying bool
		fillBatch func(*pb.Batch)
		expected  error
	}{
		"empty":        {false, func(*pb.Batch) {}, nil},
		"delete":       {false, setChange(txn.Change{Kind: txn.MutationDelete, Key: key}), nil},
		"range delete": {false, setChange(txn.Change{Kind: txn.MutationDeleteRange, Key: key, End: end}), nil},
		"put":          {false, setChange(txn.Change{Kind: txn.MutationPut, Key: key}), txn.ErrDiskFull},
		"start of a new copy": {false, func(batch *pb.Batch) {
			batch.Restore, batch.Replicated.BeginsNewCopy, batch.Replicated.Copy = &pb.Dump{RestoreTime: 1}, true, &pb.CopyProgress{}
		}, nil},
		"deletion of the earlier copy": {true, func(batch *pb.Batch) { batch.Restore.Deletions = []*pb.Deletion{{Key: key, End: end}} }, nil},
		"copied rows": {true, func(batch *pb.Batch) {
			batch.Restore.PackedRows = store.AppendPackedRow(nil, &pb.Row{Key: key, Version: 1})
		}, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				state := &pb.State{Sequence: 1, Version: 1, Replication: &pb.Replication{Role: pb.Replication_ROLE_STANDBY}}
				if test.isCopying {
					state.Restoring, state.Replication.Copy = true, &pb.CopyProgress{}
				}
				w := newWriter(&reserveLog{queuedLog{state: state}}, state)
				w.fail = func(err error) { t.Error(err) }
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				batch := w.newBatch()
				test.fillBatch(batch)
				require.ErrorIs(t, w.sendBatch(ctx, batch, nil), test.expected)
				require.NoError(t, w.waitForBatches(t.Context()))
				require.Equal(t, test.expected == nil, state.Sequence == 2, "the standby is at batch %d", state.Sequence)
			})
		})
	}
}
