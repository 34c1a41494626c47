package bundled

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

var errChunkReceived = errors.New("chunk received")

func drainChunk(t *testing.T, backend store.Backend, request *pb.DrainRequest) (received *pb.Chunk) {
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	require.ErrorIs(t, backend.Drain(ctx, request, func(chunk *pb.Chunk) error {
		received = chunk
		return errChunkReceived
	}), errChunkReceived)
	return received
}

func TestBatchOverLostEntriesIsRefused(t *testing.T) {
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	w.Acquire()
	w.applyBatches(1)
	cursor := store.GetCursor(w.State, 0)

	// The entry is written to the leader's log without a quorum, and the leader then loses its disk.
	leader := c.findLeader(0)
	followers := slices.DeleteFunc(c.getRunning(), func(process *testProcess) bool { return process == leader })
	lost := w.NewWinner(storetest.Put("key", "lost"))
	c.stop(followers[0])
	// A whole stop can take longer than a leader without a quorum keeps its role.
	followers[1].stopServing()
	leader.Enqueue(txn.EncodeEntry(&lost.Transaction, 1), func(error) {})
	chunk := drainChunk(t, leader.Backend, &pb.DrainRequest{Start: cursor, IsEarly: true})
	require.Equal(t, lost.Transaction.ID, txn.Entry(chunk.Entries[0]).ID())
	require.NotNil(t, chunk.Guard)
	c.stop(followers[1])
	c.stop(leader)
	require.NoError(t, leader.config.FS.RemoveAll(leader.config.Dir))
	for _, process := range c.processes {
		c.start(process)
	}
	c.waitUntilSettled(1)
	w.Backends = c.getBackends()

	// Another entry takes its position, so the batch continues the commit log in every other respect.
	batch := w.Prepare(w.NewWinner(storetest.Put("key", "other")))
	guarded := batch.CloneVT()
	guarded.Guard = chunk.Guard
	for _, backend := range w.Backends {
		require.ErrorIs(t, w.Commit(backend, guarded), txn.ErrFenced)
	}

	// A drain that resumes with the lost guard gets no newer one, which would hide the loss.
	leader = c.findLeader(0)
	for range 20 {
		position, _ := leader.replicas.GetReplica(0).MeasureQueue(0)
		go leader.Enqueue(txn.EncodeEntry(&w.NewLoser().Transaction, 1), func(error) {})
		require.Nil(
			t,
			drainChunk(t, leader.Backend, &pb.DrainRequest{Start: position, IsEarly: true, Guard: chunk.Guard}).Guard,
		)
	}
	require.NoError(t, w.Commit(w.Backends[0], batch))
}

func TestGuardSurvivesLeaderChange(t *testing.T) {
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	w.Acquire()
	batch := w.Prepare(w.NewWinner(storetest.Put("key", "value")))
	leader := c.findLeader(0)
	status := leader.replicas.GetReplica(0).Log.GetStatus()
	batch.Guard = &pb.Guard{Index: status.CommitIndex, Term: status.Leader.Term}
	c.stop(leader)
	require.NoError(t, w.Commit(c.getBackends()[0], batch))
}
