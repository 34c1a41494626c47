package storetest

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

var errStop = errors.New("stream stopped by the test")

func requireEqualMessages[M interface{ EqualVT(M) bool }](t *testing.T, expected, actual M) {
	t.Helper()
	require.True(t, expected.EqualVT(actual), "expected %v, actual %v", expected, actual)
}

// testDrainOrder checks that concurrent enqueues get gap-free positions that every process agrees
// on, and that a drain can start in the middle.
func testDrainOrder(t *testing.T, d *Driver) {
	decisions := make([]*Decision, store.MaxChunkEntries+500)
	for index := range decisions {
		decisions[index] = d.NewWinner(Put(fmt.Sprint("key/", index), "value"))
	}
	before := d.Backends[0].Now()
	var live []*pb.Chunk
	var group sync.WaitGroup
	group.Go(func() { live = d.drain(d.GetBackend(1), decisions) })
	d.Enqueue(decisions...)
	group.Wait()
	after := d.Backends[0].Now()
	clockTolerance := time.Second.Microseconds()
	for _, backend := range d.Backends {
		for partition, chunk := range d.drain(backend, decisions) {
			count := min(len(chunk.Entries), len(live[partition].Entries))
			require.Equal(t, live[partition].Entries[:count], chunk.Entries[:count])
			require.Equal(t, live[partition].Times[:count], chunk.Times[:count])
			for _, enqueueTime := range chunk.Times {
				require.True(t, enqueueTime >= before-clockTolerance && enqueueTime <= after+clockTolerance,
					"enqueue time %d is outside %d to %d", enqueueTime, before, after)
			}
			if count == 0 {
				continue
			}
			request := &pb.DrainRequest{Partition: chunk.Partition, Start: uint64(count / 2)}
			open := func(emit func(*pb.Chunk) error) error { return backend.Drain(d.NewContext(), request, emit) }
			require.ErrorIs(t, runStream(d, open, func(suffix *pb.Chunk) error {
				require.Equal(t, request.Start, suffix.Start)
				require.Equal(t, chunk.Entries[request.Start], suffix.Entries[0])
				return errStop
			}), errStop)
		}
	}
}

func testDrainSummaryForm(t *testing.T, d *Driver) {
	long := strings.Repeat("long value ", 1000)
	winner := d.NewWinner(Put("long", long), Put("short", "12345678901234567890"), Add("counter", 1))
	winner.Transaction.Conditions = []txn.Condition{
		{Kind: txn.ConditionValue, Key: []byte("other"), Value: []byte(long)},
	}
	query := d.NewWinner()
	query.IsQuery, query.Outcome.Status = true, txn.StatusAborted
	expected := map[txn.ID][]byte{}
	for _, decision := range []*Decision{winner, query} {
		summary, err := new(txn.Summarizer).AppendSummary(nil, decision.encodeEntry())
		require.NoError(t, err)
		expected[decision.Transaction.ID] = summary
	}
	d.Enqueue(winner, query)
	for _, backend := range d.Backends {
		for _, chunk := range d.drain(backend, []*Decision{winner, query}) {
			for _, entry := range chunk.Entries {
				require.Equal(t, expected[txn.Entry(entry).ID()], entry)
			}
		}
	}
	require.NoError(t, d.Commit(d.Backends[0], d.Decide(winner, query)))
	d.CheckContent()
	d.CheckOutcomes()
}

func testFollow(t *testing.T, d *Driver) {
	const batchCount = 6
	follow := func(backend store.Backend, afterSequence uint64) (batches []*pb.Batch) {
		d.retry(func() error {
			request := &pb.FollowRequest{AfterSequence: afterSequence + uint64(len(batches))}
			return backend.Follow(d.NewContext(), request, func(batch *pb.Batch) error {
				batches = append(batches, batch)
				if batch.Sequence == batchCount {
					return errStop
				}
				return nil
			})
		})
		return batches
	}
	followed := make([][]*pb.Batch, len(d.Backends))
	var group sync.WaitGroup
	for index, backend := range d.Backends {
		group.Go(func() { followed[index] = follow(backend, 0) })
	}
	var expected []*pb.Batch
	for index := range batchCount {
		if index == 3 {
			d.Acquire()
		}
		expected = append(expected, d.Apply(d.NewWinner(Add("counter", 1)), d.NewLoser(Put("loser", "value"))))
	}
	group.Wait()
	for _, batches := range followed {
		require.Len(t, batches, batchCount)
		for index, batch := range batches {
			requireEqualMessages(t, expected[index], batch)
		}
	}
	suffix := follow(d.GetBackend(1), batchCount-1)
	require.Len(t, suffix, 1)
	requireEqualMessages(t, expected[batchCount-1], suffix[0])
}

// testUpdates compares each update, sent through alternating processes, with store.ApplyUpdate.
func testUpdates(t *testing.T, d *Driver) {
	d.Apply(d.NewWinner(Put("key", "value")))
	holder, standby, rival := newCandidate(origin, 1), newCandidate(20, 2), newCandidate(30, 1)
	for index, update := range []*pb.Update{
		{Kind: pb.Update_KIND_RENEW, Candidate: holder},
		{Kind: pb.Update_KIND_RENEW, Candidate: rival},
		{Kind: pb.Update_KIND_CLAIM_STANDBY, Candidate: standby},
		{Kind: pb.Update_KIND_CLAIM_STANDBY, Candidate: rival},
		{Kind: pb.Update_KIND_RENEW, Candidate: standby, Ready: true},
		{Kind: pb.Update_KIND_VACATE, Candidate: holder, Renewal: 999},
		{Kind: pb.Update_KIND_VACATE, Candidate: holder},
		{Kind: pb.Update_KIND_ACQUIRE, Candidate: standby, Epoch: 0},
		{Kind: pb.Update_KIND_ACQUIRE, Candidate: standby, Epoch: 1},
		{Kind: pb.Update_KIND_BEGIN_RESTORE},
		{Kind: pb.Update_KIND_FINALIZE, ClusterVersion: 1},
	} {
		actual, err := d.GetBackend(index).Update(d.NewContext(), update)
		expectedErr := store.ApplyUpdate(d.State, update)
		// A backend may repeat an update across a leader change, and then reports the last repetition.
		for expectedErr == nil && (err != nil || actual.GetUpdateCount() > d.State.UpdateCount) &&
			d.State.UpdateCount <= actual.GetUpdateCount() {
			expectedErr = store.ApplyUpdate(d.State, update)
		}
		if expectedErr == nil {
			require.NoError(t, err, "update %d", index)
		} else {
			require.ErrorIs(t, err, txn.ErrFenced, "update %d", index)
		}
		// A backend chooses the initial cluster version and the length of the cursor vector.
		d.State.ClusterVersion = max(d.State.ClusterVersion, actual.GetClusterVersion())
		for partition := range uint32(d.partitionCount) {
			require.Equal(t, store.GetCursor(d.State, partition), store.GetCursor(actual, partition))
		}
		d.State.Cursors = append([]uint64(nil), actual.Cursors...)
		requireEqualMessages(t, d.State, actual)
		for _, backend := range d.Backends {
			view := d.WaitForView(backend, func(view *pb.View) bool {
				return view.GetState().GetUpdateCount() >= d.State.UpdateCount
			})
			requireEqualMessages(t, d.State.Holder, view.State.Holder)
			requireEqualMessages(t, d.State.Standby, view.State.Standby)
		}
	}
}

func testConcurrentAcquire(t *testing.T, d *Driver) {
	failures := make([]error, 12)
	states := make([]*pb.State, len(failures))
	ctx := d.NewContext()
	var group sync.WaitGroup
	for index := range failures {
		group.Go(func() {
			update := &pb.Update{Kind: pb.Update_KIND_ACQUIRE, Epoch: 1, Candidate: newCandidate(uint64(100+index), 1)}
			states[index], failures[index] = d.GetBackend(index).Update(ctx, update)
		})
	}
	group.Wait()
	winnerCount := 0
	for index, err := range failures {
		// The winner is refused too if its update was repeated, but the state shows it as the holder.
		isWinner := store.IsOccupiedBy(states[index].GetHolder(), uint64(100+index))
		if isWinner {
			winnerCount++
		}
		if err != nil || !isWinner {
			require.ErrorIs(t, err, txn.ErrFenced)
		}
		require.Equal(t, uint64(2), states[index].GetEpoch())
	}
	require.Equal(t, 1, winnerCount)
}

func testFence(t *testing.T, d *Driver) {
	d.Apply(d.NewWinner(Put("key", "first")))
	expected := d.GetModel().Get("key")
	d.Acquire()
	decision := d.NewWinner(Put("key", "second"))
	batch := d.Prepare(decision)
	for index, test := range []struct {
		modify   func(*pb.Batch)
		expected error
	}{
		{func(b *pb.Batch) { b.Epoch-- }, txn.ErrFenced},
		{func(b *pb.Batch) { b.Epoch++ }, txn.ErrFenced},
		{func(b *pb.Batch) { b.Sequence++ }, txn.ErrBatchGap},
		{func(b *pb.Batch) { b.FirstVersion++; b.LastVersion++ }, txn.ErrBatchGap},
		{func(b *pb.Batch) { b.FirstVersion--; b.LastVersion-- }, txn.ErrBatchGap},
		{func(b *pb.Batch) { b.Spans[0].Start++ }, txn.ErrBatchGap},
		{func(b *pb.Batch) { b.Restore = &pb.Dump{} }, txn.ErrBatchGap},
	} {
		refused := batch.CloneVT()
		test.modify(refused)
		require.ErrorIs(t, d.Commit(d.GetBackend(index), refused), test.expected, "case %d", index)
		request := NewKeyRequest("key")
		request.OutcomeIds = [][]byte{decision.Transaction.ID[:]}
		result := d.Read(d.GetBackend(index+1), request)
		require.Equal(t, expected, d.DecodeValues(request, result), "case %d", index)
		require.Empty(t, result.Outcomes[0], "case %d", index)
	}
	require.NoError(t, d.Commit(d.Backends[0], batch))
	d.CheckContent()
	d.CheckOutcomes()
}

// testInvalidBatch sends batches that pass the fence, but that storage could not apply.
func testInvalidBatch(t *testing.T, d *Driver) {
	d.Apply(d.NewWinner(Put("key", "first")))
	batch := d.Prepare(d.NewWinner(Put("key", "second")))
	malformed := store.AppendResult(nil, txn.StatusCommitted, []byte{0xff})
	addSpan := func(b *pb.Batch, partition uint32) {
		span := &pb.Span{Partition: partition, Start: store.GetCursor(d.State, partition), Count: 1000}
		for _, existing := range b.Spans {
			if existing.Partition == partition {
				existing.Count, span = existing.Count+span.Count, nil
			}
		}
		b.Results = append(b.Results, make([]byte, 1000)...)
		if span != nil {
			b.Spans = append(b.Spans, span)
		}
	}
	for index, test := range []struct {
		modify   func(*pb.Batch)
		expected error
	}{
		{func(b *pb.Batch) { b.Results = nil }, txn.ErrInvalidArgument},
		{func(b *pb.Batch) { b.LastVersion++ }, txn.ErrInvalidArgument},
		{func(b *pb.Batch) { b.Results = malformed }, txn.ErrInvalidArgument},
		{func(b *pb.Batch) { addSpan(b, 0) }, txn.ErrBatchGap},
		{func(b *pb.Batch) { addSpan(b, store.MaxPartitions-1) }, txn.ErrBatchGap},
	} {
		invalid := batch.CloneVT()
		test.modify(invalid)
		for _, backend := range d.Backends {
			require.ErrorIs(t, d.Commit(backend, invalid), test.expected, "case %d", index)
		}
	}
	require.NoError(t, d.Commit(d.Backends[0], batch))
	d.CheckContent()
	d.CheckOutcomes()
}

func testRepeatedBatch(t *testing.T, d *Driver) {
	first := d.Apply(d.NewWinner(Put("key", "first"), Add("counter", 1)))
	second := d.Apply(d.NewWinner(Put("key", "second"), Add("counter", 1)))
	for _, backend := range d.Backends {
		require.NoError(t, d.Commit(backend, second))
		require.NoError(t, d.Commit(backend, first))
	}
	d.CheckContent()
	d.Acquire()
	require.ErrorIs(t, d.Commit(d.Backends[0], second), txn.ErrFenced)
	d.CheckContent()
	d.CheckOutcomes()
}

func testPipelinedBatches(t *testing.T, d *Driver) {
	for _, backend := range d.Backends {
		batches := make([]*pb.Batch, 8)
		for index := range batches {
			batches[index] = d.Prepare(d.NewWinner(Put("key", fmt.Sprint(index)), Add("counter", 1),
				Delete(fmt.Sprint("item/", index-1)), Put(fmt.Sprint("item/", index), "value")))
		}
		results := make(chan error, len(batches))
		for _, batch := range batches {
			backend.Commit(batch, func(err error) { results <- err })
		}
		for range batches {
			require.NoError(t, WaitForCallback(func(done func(error)) { go func() { done(<-results) }() }))
		}
		d.CheckContent("item/0", "item/6")
		// Each batch is a snapshot, even if several shared one write.
		for _, batch := range batches[len(batches)-3:] {
			checkSnapshot(t, d, batch.LastVersion, "key", "counter", "item/5", "item/6", "item/7")
		}
	}
	d.CheckOutcomes()
}

func testStatus(t *testing.T, d *Driver) {
	d.Apply(d.NewWinner(Put("key", "value")))
	d.Enqueue(d.NewWinner(Put("pending", "value")))
	clusterID := d.Backends[0].GetStatus(d.NewContext()).ClusterId
	require.NotEmpty(t, clusterID)
	for _, backend := range d.Backends {
		require.Eventually(t, func() bool {
			status := backend.GetStatus(d.NewContext())
			return status.Backend != "" && status.ClusterId == clusterID && status.GetState().GetVersion() == 1 &&
				status.QueueDepth >= 1 && len(status.Members) >= len(d.Backends)
		}, Timeout, retryDelay, "status does not show the commit, the queue entry and the members")
		require.InDelta(t, time.Now().UnixMicro(), backend.Now(), float64(time.Minute.Microseconds()))
	}
}
