package standby

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// windowBytes limits the batches in flight, each of which counts as at least minBatchCost.
	windowBytes  = 16 << 20
	minBatchCost = windowBytes / 256
)

// writer commits the batches of one follower. Only getCommitted, fail and skipEntries are safe for concurrent use.
type writer struct {
	log store.Log
	// state is the state after the batches sent so far.
	state  *pb.State
	window *semaphore.Weighted
	// fail ends the follower.
	fail       func(error)
	refusalLog rate.Sometimes
	// submitted is closed once the log has been given every batch sent so far.
	submitted chan struct{}

	mutex     sync.Mutex
	committed commitPoint
	// queueEnds has the last chunk's end and record for each queue partition with entries to skip.
	queueEnds map[uint32]*pb.Span
}

// commitPoint is the last batch of the standby that is known to be committed.
type commitPoint struct {
	sequence    uint64
	replication *pb.Replication
}

func newWriter(log store.Log, state *pb.State) *writer {
	submitted := make(chan struct{})
	close(submitted)
	return &writer{
		log: log, state: state.CloneVT(), window: semaphore.NewWeighted(windowBytes), queueEnds: map[uint32]*pb.Span{},
		committed:  commitPoint{sequence: state.Sequence, replication: state.Replication},
		refusalLog: rate.Sometimes{Interval: timing.LogInterval}, submitted: submitted,
	}
}

func (w *writer) getCommitted() commitPoint {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.committed
}

// newBatch returns the next batch, which changes nothing yet.
func (w *writer) newBatch() *pb.Batch {
	state := w.state
	batch := &pb.Batch{
		Epoch: state.Epoch, Sequence: state.Sequence + 1, FirstVersion: state.Version + 1, LastVersion: state.Version,
		Time: w.log.Now(), Horizon: state.Horizon, MaxIdTime: state.MaxIdTime,
		Replicated: &pb.ReplicatedChanges{Position: state.Replication.Position, Copy: state.Replication.Copy.CloneVT()},
	}
	if state.Restoring {
		// Storage takes a restore time of zero for the absence of a restore.
		batch.Restore = &pb.Dump{RestoreTime: max(state.RestoreTime, 1)}
	}
	return batch
}

// sendBatch commits a result of newBatch in the background, and then calls onCommit unless that is nil.
func (w *writer) sendBatch(ctx context.Context, batch *pb.Batch, onCommit func()) error {
	if batch.Restore == nil {
		w.addSkippedSpans(batch)
	}
	cost := min(max(int64(batch.SizeVT()), minBatchCost), windowBytes)
	if err := w.waitForStorage(ctx, batch); err != nil {
		return err
	} else if err := w.window.Acquire(ctx, cost); err != nil {
		return context.Cause(ctx)
	} else if _, err := store.ApplyBatch(w.state, batch); err != nil {
		return err
	}
	point := commitPoint{sequence: batch.Sequence, replication: w.state.Replication}
	w.submitBatch(batch, func(err error) {
		if err != nil {
			// The window stays taken, so that waitForBatches cannot succeed.
			w.fail(err)
			return
		}
		w.mutex.Lock()
		if point.sequence > w.committed.sequence {
			w.committed = point
		}
		w.mutex.Unlock()
		if onCommit != nil {
			onCommit()
		}
		w.window.Release(cost)
	})
	return nil
}

// submitBatch passes batch to the log after its predecessors. It compresses the events in the background, and the window
// limits those goroutines. A batch without events may alias a page of the copy, so the log has encoded it on return.
func (w *writer) submitBatch(batch *pb.Batch, done func(error)) {
	if len(batch.Replicated.Events) == 0 {
		<-w.submitted
		w.log.Commit(batch, done)
		return
	}
	previous, submitted := w.submitted, make(chan struct{})
	w.submitted = submitted
	go func() {
		defer close(submitted)
		store.CompressEvents(batch.Replicated)
		<-previous
		w.log.Commit(batch, done)
	}()
}

// waitForBatches returns nil once every batch is committed.
func (w *writer) waitForBatches(ctx context.Context) error {
	if err := w.window.Acquire(ctx, windowBytes); err != nil {
		return context.Cause(ctx)
	}
	w.window.Release(windowBytes)
	return nil
}

// admissionSource is a log that limits the transactions of its own cluster.
type admissionSource interface {
	CheckAcceptsWrites() error
	CheckAcceptsDeletes() error
}

// waitForStorage waits while the standby would refuse transactions. Batches pass no admission, so they could fill its disks,
// or take its log so far ahead of its storage that it could not serve soon after a promotion.
// Outside a copy it returns txn.ErrDiskFull if full disks refuse the rows of batch, so that the follower reports that.
func (w *writer) waitForStorage(ctx context.Context, batch *pb.Batch) error {
	backend, hasAdmission := w.log.(admissionSource)
	for hasAdmission {
		refusal := backend.CheckAcceptsWrites()
		if errors.Is(refusal, txn.ErrDiskFull) {
			if !addsRows(batch) {
				refusal = backend.CheckAcceptsDeletes()
			} else if batch.Replicated.Copy == nil {
				return txn.ErrDiskFull.Withf("the standby has no space for the versions after %d; add disk space, or replace it: %v",
					w.state.Version, refusal)
			}
		}
		if refusal == nil {
			break
		}
		w.refusalLog.Do(func() { slog.Warn("the standby waits for its stores", "cause", refusal) })
		if !wakeup.Sleep(ctx, timing.TickInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// addsRows reports whether batch, whose events are not compressed yet, has more than deletes and their outcomes.
func addsRows(batch *pb.Batch) bool {
	if batch.BulkLoad != nil {
		return batch.BulkLoad.Phase != pb.BulkLoad_PHASE_ABANDONED
	} else if len(batch.Restore.GetPackedRows()) > 0 || len(batch.Restore.GetOutcomes()) > 0 {
		return true
	}
	var event txn.Event
	for events := txn.NewReader(batch.Replicated.Events); events.Len() > 0; {
		if event.Decode(events.ReadBytes()) != nil || slices.ContainsFunc(event.Changes, func(change txn.Change) bool {
			return change.Kind != txn.MutationDelete && change.Kind != txn.MutationDeleteRange
		}) {
			return true
		}
	}
	return false
}

// skipEntries makes later batches consume the entries of partition from start on, until ctx ends. They were queued
// before the fence or by a relay that had not heard of it. They get no outcome, and would keep the log from being truncated.
func (w *writer) skipEntries(ctx context.Context, partition uint32, start uint64) {
	request := &pb.DrainRequest{Partition: partition, Start: start}
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, timing.PersistentRetryDelay) {
		_ = w.log.Drain(ctx, request.CloneVT(), func(chunk *pb.Chunk) error {
			request.Start = chunk.Start + uint64(len(chunk.Entries))
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.queueEnds[partition] = &pb.Span{Start: request.Start, Committed: chunk.Committed.CloneVT()}
			return nil
		})
	}
}

func (w *writer) addSkippedSpans(batch *pb.Batch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for partition := uint32(0); partition < store.MaxPartitions && len(w.queueEnds) > 0; partition++ {
		end, start := w.queueEnds[partition], store.GetCursor(w.state, partition)
		if end.GetStart() <= start {
			delete(w.queueEnds, partition)
			continue
		}
		count := min(end.Start-start, store.MaxChunkEntries)
		batch.Spans = append(batch.Spans, &pb.Span{Partition: partition, Start: start, Count: uint32(count), Committed: end.Committed})
		for range count {
			batch.Results = store.AppendResult(batch.Results, store.StatusSkipped, nil)
		}
	}
}

// packRecords returns the form of ReplicatedChanges.Events and Outcomes.
func packRecords(records [][]byte) []byte {
	size := 0
	for _, record := range records {
		size += len(record) + 4
	}
	packed := make([]byte, 0, size)
	for _, record := range records {
		packed = txn.AppendBytes(packed, record)
	}
	return packed
}
