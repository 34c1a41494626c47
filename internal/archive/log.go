package archive

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The log passes through a pipeline: it is received, cut into segments, compressed by one goroutine
// per segment, and written. Segments are written in order, so a crash leaves no gap.
const (
	maxQueuedBatches = 256
	// maxQueuedSegments are compressed or waiting while one is written. Further batches wait in the stores.
	maxQueuedSegments = 4
	// lastWriteTimeout limits the write of a segment by an archiver that is stopped.
	lastWriteTimeout = time.Minute
)

var errLastBatch = errors.New("last batch is received")

// queuedSegment is a segment whose object arrives on data.
type queuedSegment struct {
	segment
	data chan []byte
	// done is closed once the segment is written or discarded.
	done chan struct{}
}

// archiveLog writes the batches after start through lastSequence, and passes the end of each segment to onWritten.
func (a *Archiver) archiveLog(ctx context.Context, start Position, lastSequence uint64, onWritten func(Position)) error {
	batches, segments := make(chan *pb.ChangeBatch, maxQueuedBatches), make(chan queuedSegment, maxQueuedSegments)
	group, ctx := errgroup.WithContext(ctx)
	// An error of these two stages leaves the later ones running, so what was received is written.
	followContext, stopFollowing := context.WithCancel(ctx)
	var followErr, cutErr error
	group.Go(func() error {
		defer close(batches)
		followErr = a.cluster.FollowChanges(followContext, start.Sequence, func(batch *pb.ChangeBatch) error {
			select {
			case batches <- batch:
			case <-followContext.Done():
				return followContext.Err()
			}
			if batch.Sequence >= lastSequence {
				return errLastBatch
			}
			return nil
		})
		if errors.Is(followErr, errLastBatch) {
			followErr = nil
		}
		return nil
	})
	group.Go(func() error {
		defer close(segments)
		defer stopFollowing()
		cutErr = a.cutSegments(start, batches, segments)
		return nil
	})
	group.Go(func() error { return a.writeSegments(ctx, segments, onWritten, stopFollowing) })
	err := group.Wait()
	return errors.Join(err, cutErr, followErr)
}

// cutSegments sends the batches after start to segments, until batches closes. A segment that is due grows until the
// previous one is written, so writes that take longer than segmentInterval do not fill the queue.
func (a *Archiver) cutSegments(
	start Position, batches <-chan *pb.ChangeBatch, segments chan<- queuedSegment,
) (err error) {
	var records []byte
	var due <-chan time.Time
	// writerIdle is previousDone once the current segment is due, and nil before.
	var previousDone, writerIdle <-chan struct{}
	for current, isOpen := (segment{start: start, end: start}), true; isOpen; {
		var batch *pb.ChangeBatch
		select {
		case batch, isOpen = <-batches:
		case <-due:
			if writerIdle = previousDone; writerIdle != nil {
				continue
			}
		case <-writerIdle:
		}
		if batch != nil {
			if err := checkContinuity(current.end, batch); err != nil {
				return txn.ErrHistoryTruncated.Withf("%w", err)
			}
			if len(records) == 0 {
				due = time.After(segmentInterval)
			}
			if records, err = appendMessage(records, batch); err != nil {
				return err
			}
			current.end = getPositionAfter(batch)
		}
		if len(records) == 0 || (batch != nil && len(records) < segmentBytes) {
			continue
		}
		queued, content := queuedSegment{segment: current, data: make(chan []byte, 1), done: make(chan struct{})}, records
		go func() { queued.data <- a.encodeSegment(queued.getName(), content) }()
		segments <- queued
		previousDone, writerIdle = queued.done, nil
		current.start, records, due = current.end, make([]byte, 0, len(records)*9/8), nil
	}
	return nil
}

// writeSegment reports errFenced as a truncation, because the erasure has archived the log through its delete, and
// has removed it from the stores.
func (a *Archiver) writeSegment(ctx context.Context, s segment, data []byte) error {
	// An archiver that is stopped still makes one attempt to write what it has received.
	writeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { wakeup.Sleep(writeContext, lastWriteTimeout); cancel() })()
	var truncation error
	err := retry(ctx, "write a segment", func() error {
		err := a.putRows(writeContext, s.getName(), data, s.start.Version, s.end.Time)
		if errors.Is(err, errFenced) {
			truncation, err = txn.ErrHistoryTruncated.Withf("%w", err), nil
		}
		return err
	})
	return errors.Join(err, truncation)
}

// writeSegments writes segments until that closes. After a failure it calls stop and discards the rest.
func (a *Archiver) writeSegments(
	ctx context.Context, segments <-chan queuedSegment, onWritten func(Position), stop func(),
) (err error) {
	for queued := range segments {
		if err == nil {
			if err = a.writeSegment(ctx, queued.segment, <-queued.data); err != nil {
				stop()
			} else {
				a.indexer.offerSegment(queued.segment)
				onWritten(queued.end)
			}
		}
		close(queued.done)
	}
	return err
}
