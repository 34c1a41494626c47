package standby

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// outcomeStreamCount limits the ranges of IDs that are read at a time, each on its own connection.
	outcomeStreamCount = 12
	// minStreamPages is about the least that is worth another connection, whose window must open first.
	minStreamPages = 32
)

var errRangeComplete = errors.New("the range is complete")

// outcomeCopy copies the outcomes of the primary. An outcome never changes, so their order does not matter. Their density
// is unknown, so it begins with one stream, and the widest ones halve their ranges as long as there are too few.
type outcomeCopy struct {
	readPages func(context.Context, *pb.PageRequest, func(*pb.Dump) error) error
	// endTime is the primary's cluster time at the start. Few IDs follow it.
	endTime int64
	streams *errgroup.Group

	// mutex guards writer and unread.
	mutex  sync.Mutex
	writer *writer
	// unread has the remaining IDs of each stream, in ascending order.
	unread []*txn.Range
	// advanced is signaled when the feed has advanced the position, or the copy has failed.
	advanced sync.Cond
}

// copyOutcomes writes the outcomes that the primary has, and meanwhile its batches.
func (f *follower) copyOutcomes(ctx context.Context) error {
	c, position := newOutcomeCopy(f.writer, f.primary.Client.ReadPages, f.getPrimaryTime()), f.getPosition()
	group, groupContext := errgroup.WithContext(ctx)
	feedContext, stopFeed := context.WithCancel(groupContext)
	group.Go(func() error {
		err := f.followChanges(feedContext, position, func(changes *pb.ChangeBatch) error {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			defer c.advanced.Broadcast()
			return f.applyChanges(groupContext, changes, false)
		})
		if feedContext.Err() != nil && txn.AsError(err).Code == txn.CodeCanceled {
			return nil
		}
		return err
	})
	group.Go(func() error {
		defer stopFeed()
		return c.copyAll(groupContext)
	})
	return group.Wait()
}

func newOutcomeCopy(w *writer, readPages func(context.Context, *pb.PageRequest, func(*pb.Dump) error) error, endTime int64) *outcomeCopy {
	c := &outcomeCopy{writer: w, readPages: readPages, endTime: endTime}
	for bounds := w.state.Replication.Copy.OutcomeBounds; len(bounds) >= 2; bounds = bounds[2:] {
		c.unread = append(c.unread, &txn.Range{Start: bounds[0], End: bounds[1]})
	}
	if len(c.unread) == 0 {
		c.unread = []*txn.Range{{}}
	}
	c.advanced.L = &c.mutex
	return c
}

func (c *outcomeCopy) copyAll(ctx context.Context) error {
	c.streams, ctx = errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.advanced.Broadcast()
	})
	for _, ids := range slices.Clone(c.unread) {
		c.streams.Go(func() error { return c.copyRange(ctx, ids) })
	}
	return c.streams.Wait()
}

// copyRange copies ids, an element of c.unread, whose end may fall meanwhile.
func (c *outcomeCopy) copyRange(ctx context.Context, ids *txn.Range) error {
	request := &pb.PageRequest{HasOutcomes: true, Start: ids.Start, End: ids.End}
	err := c.readPages(ctx, request, func(page *pb.Dump) error { return c.writePage(ctx, ids, page) })
	if errors.Is(err, errRangeComplete) {
		return nil
	}
	return err
}

// writePage returns errRangeComplete after the last page of ids.
func (c *outcomeCopy) writePage(ctx context.Context, ids *txn.Range, page *pb.Dump) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A promotion must not find the outcome of a transaction whose writes it lacks.
	for ; c.writer.state.Replication.Position.GetSequence() < page.Sequence; c.advanced.Wait() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	batch := c.writer.newBatch()
	batch.Restore.Outcomes = slices.DeleteFunc(page.Outcomes, func(record []byte) bool { return !ids.Contains(record[:len(txn.ID{})]) })
	for _, record := range batch.Restore.Outcomes {
		batch.MaxIdTime = max(batch.MaxIdTime, txn.Record(record).ID().Time())
	}
	if len(page.ResumeKey) > 0 {
		ids.Start = bytes.Clone(page.ResumeKey)
	}
	index, isComplete := slices.Index(c.unread, ids), page.Last || ids.IsEmpty()
	if isComplete {
		c.unread = slices.Delete(c.unread, index, index+1)
	} else if cut := c.chooseCut(*ids, batch.Restore.Outcomes); cut != nil && len(c.unread) < outcomeStreamCount {
		rest := &txn.Range{Start: cut, End: ids.End}
		ids.End, c.unread = cut, slices.Insert(c.unread, index+1, rest)
		c.streams.Go(func() error { return c.copyRange(ctx, rest) })
	}
	if progress := batch.Replicated.Copy; len(c.unread) > 0 {
		progress.OutcomeBounds = nil
		for _, unread := range c.unread {
			progress.OutcomeBounds = append(progress.OutcomeBounds, unread.Start, unread.End)
		}
	}
	if err := c.writer.sendBatch(ctx, batch, nil); err != nil || !isComplete {
		return err
	}
	return errRangeComplete
}

// chooseCut returns the middle of ids, whose last page had outcomes, or nil if that is not worth another stream.
func (c *outcomeCopy) chooseCut(ids txn.Range, outcomes [][]byte) []byte {
	if len(outcomes) == 0 {
		return nil
	}
	last, width := txn.Record(outcomes[len(outcomes)-1]).ID().Time(), c.measureWidth(&ids)
	pageWidth := max(last-txn.Record(outcomes[0]).ID().Time(), 1000)
	if width < 2*minStreamPages*pageWidth ||
		slices.ContainsFunc(c.unread, func(other *txn.Range) bool { return c.measureWidth(other) > 2*width }) {
		return nil
	}
	return encodeIDBound(decodeIDBound(ids.Start) + width/2)
}

// measureWidth returns the microseconds that ids spans before c.endTime.
func (c *outcomeCopy) measureWidth(ids *txn.Range) int64 {
	end := c.endTime
	if len(ids.End) > 0 {
		end = min(end, decodeIDBound(ids.End))
	}
	return end - decodeIDBound(ids.Start)
}

func decodeIDBound(bound []byte) int64 {
	var id txn.ID
	copy(id[:], bound)
	return id.Time()
}

// encodeIDBound returns the lowest ID of the millisecond of idTime, which is in microseconds.
func encodeIDBound(idTime int64) []byte {
	bound := make([]byte, len(txn.ID{}))
	binary.BigEndian.PutUint64(bound, uint64(idTime/1000)<<16)
	return bound
}
