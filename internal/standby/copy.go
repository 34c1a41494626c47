package standby

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/bulkload"
	"github.com/seqkv/seqkv/internal/clustercopy"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// The rows are copied in key order, in slices. Each slice is from a snapshot of its own, to which the standby first
// advances the rows that it has. So the primary keeps its log for one slice, not for the whole copy, and a failure
// repeats one slice. The outcomes come last, beside the feed.

const (
	// sliceDuration is the time that a slice should take. It is well below what the primary's log holds at peak load.
	sliceDuration = 30 * time.Second
	// maxSliceGrowth limits the size of a slice relative to the previous one.
	maxSliceGrowth = 4
	// maxPageBytes is the size after which a batch takes no further row.
	maxPageBytes = 512 << 10
)

var errOtherHistory = errors.New("the primary has started another history, so the standby must be a new cluster")

// copyPrimary returns nil once the batch that completes the copy has been sent. It starts again if the changes to the rows
// that it has are gone.
func (f *follower) copyPrimary(ctx context.Context) error {
	for {
		err := f.continueCopy(ctx)
		if !errors.Is(err, txn.ErrHistoryTruncated) || errors.Is(err, errOtherHistory) {
			return err
		}
		slog.Warn("the copy of the primary starts again", "cause", err)
		batch := f.writer.newBatch()
		batch.Replicated.Copy = &pb.CopyProgress{MinBulkBytes: batch.Replicated.Copy.MinBulkBytes}
		if err := f.writer.sendBatch(ctx, batch, nil); err != nil {
			return err
		}
	}
}

func (f *follower) continueCopy(ctx context.Context) error {
	if load := f.writer.state.BulkLoad; store.IsBulkLoadOpen(load) {
		if err := f.enterBulkPhase(ctx, f.writer.newBatch(), load, pb.BulkLoad_PHASE_ABANDONED); err != nil {
			return err
		}
	}
	minBytes := max(f.writer.state.Replication.Copy.MinBulkBytes, 1)
	for sliceBytes := minBytes; !f.writer.state.Replication.Copy.HasAllRows; {
		start := time.Now()
		if err := f.copySlice(ctx, sliceBytes, minBytes); err != nil {
			return err
		}
		growth := min(sliceDuration.Seconds()/time.Since(start).Seconds(), maxSliceGrowth)
		sliceBytes = max(int64(float64(sliceBytes)*growth), minBytes)
	}
	if err := f.copyOutcomes(ctx); err != nil {
		return err
	}
	// The pages can have outcomes of batches that the standby has not applied.
	head, err := f.primary.Client.Read(ctx, &pb.ReadRequest{})
	if err != nil {
		return err
	}
	return f.applyThrough(ctx, max(head.Sequence, f.getPosition().Sequence+1), true)
}

// copySlice copies about sliceBytes of rows, or all that remain if those are less than minBytes.
func (f *follower) copySlice(ctx context.Context, sliceBytes, minBytes int64) error {
	snapshot, err := clustercopy.OpenSnapshot(ctx, f.primary.Client,
		clustercopy.Options{YieldsToErasure: true, IsForStandby: true})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := f.advanceToSnapshot(ctx, snapshot); err != nil {
		return err
	}
	slice, byteCount, isLast := selectSlice(snapshot.NewSource(), f.writer.state.Replication.Copy.RowEnd, sliceBytes)
	if isLast && byteCount < minBytes {
		return f.copyThroughLog(ctx, slice)
	}
	load := &pb.BulkLoad{Number: f.writer.state.BulkLoad.GetNumber() + 1, Start: slice.GetRange().Start, End: slice.End}
	stager := bulkload.NewStager(f.config.Endpoint, f.local.describe().Addresses, slice, bulkload.Options{Progress: io.Discard})
	if err := f.enterBulkPhase(ctx, f.writer.newBatch(), load, pb.BulkLoad_PHASE_RESERVED); err != nil {
		return err
	} else if err := stager.SpreadRange(ctx); err != nil {
		return err
	} else if err := f.enterBulkPhase(ctx, f.writer.newBatch(), load, pb.BulkLoad_PHASE_STAGING); err != nil {
		return err
	} else if err := stager.StageRows(ctx, f.writer.state.BulkLoad, ctx.Err); err != nil {
		return err
	}
	activation := f.writer.newBatch()
	activation.Replicated.Copy.RowEnd, activation.Replicated.Copy.HasAllRows = slice.End, isLast
	return f.enterBulkPhase(ctx, activation, load, pb.BulkLoad_PHASE_ACTIVE)
}

// advanceToSnapshot moves the standby to the batch of snapshot. The first slice needs no log for that, and deletes the rows
// of an earlier copy. Its outcomes remain valid.
func (f *follower) advanceToSnapshot(ctx context.Context, snapshot *clustercopy.Snapshot) error {
	state := f.writer.state
	hasEarlierCopy, isFirstSlice := state.Replication.Position != nil, len(state.Replication.Copy.RowEnd) == 0
	// Each history begins with a restore.
	if hasEarlierCopy && (max(snapshot.RestoreTime, 1) != max(state.RestoreTime, 1) || snapshot.Version < state.Version) {
		return txn.ErrHistoryTruncated.Withf("%w", errOtherHistory)
	}
	if !isFirstSlice {
		if err := f.applyThrough(ctx, snapshot.Sequence, false); err != nil {
			return err
		} else if position := f.getPosition(); position.Sequence != snapshot.Sequence || position.Version != snapshot.Version {
			return txn.ErrHistoryTruncated.Withf("it has version %d at batch %d, and the standby version %d at batch %d: %w",
				snapshot.Version, snapshot.Sequence, position.Version, position.Sequence, errOtherHistory)
		}
	}
	batch := f.writer.newBatch()
	if isFirstSlice && hasEarlierCopy {
		batch.Restore.Deletions = []*pb.Deletion{{Key: []byte{0}, End: bytes.Repeat([]byte{0xff}, txn.MaxKeyBytes+1)}}
	}
	batch.Replicated.Position = &pb.ReplicationPosition{Sequence: snapshot.Sequence, Version: snapshot.Version}
	batch.LastVersion, batch.Horizon, batch.MaxExpireTime = snapshot.Version, snapshot.Horizon, snapshot.MaxExpireTime
	batch.Restore.RestoreTime = max(batch.Restore.RestoreTime, snapshot.RestoreTime)
	return f.writer.sendBatch(ctx, batch, nil)
}

// selectSlice returns the first cells of source, which may be nil, from the key start on, until they have maxBytes. The
// slice is nil if there is none. isLast says that no cell follows it.
func selectSlice(source *bulkload.Source, start []byte, maxBytes int64) (slice *bulkload.Source, byteCount int64, isLast bool) {
	if source == nil || (len(source.End) > 0 && bytes.Compare(source.End, start) <= 0) {
		return nil, 0, true
	}
	cells := source.Cells
	first := max(sort.Search(len(cells), func(index int) bool { return bytes.Compare(cells[index].Start, start) > 0 })-1, 0)
	end := first
	for ; end < len(cells) && byteCount < maxBytes; end++ {
		byteCount += cells[end].ByteCount
	}
	slice = &bulkload.Source{Cells: slices.Clone(cells[first:end]), End: source.End}
	if end < len(cells) {
		slice.End = cells[end].Start
	}
	if bytes.Compare(slice.Cells[0].Start, start) < 0 {
		slice.Cells[0].Start = start
	}
	slice.ReadCells = func(ctx context.Context, firstCell, endCell int, emit func(*pb.Row) error) error {
		return source.ReadCells(ctx, first+firstCell, first+endCell, func(row *pb.Row) error {
			if bytes.Compare(row.Key, start) < 0 {
				return nil
			}
			return emit(row)
		})
	}
	return slice, byteCount, end == len(cells)
}

// enterBulkPhase commits batch as the step in which load enters phase.
func (f *follower) enterBulkPhase(ctx context.Context, batch *pb.Batch, load *pb.BulkLoad, phase pb.BulkLoad_Phase) error {
	requested := &pb.BulkLoad{Number: load.Number, Start: load.Start, End: load.End, RequestedPhase: phase}
	batch.BulkLoad = store.PlanBulkStep(f.writer.state.BulkLoad, requested, batch.Sequence, batch.LastVersion)
	if err := f.writer.sendBatch(ctx, batch, nil); err != nil {
		return err
	}
	return f.writer.waitForBatches(ctx)
}

// copyThroughLog writes the last slice, which may be nil, as batches.
func (f *follower) copyThroughLog(ctx context.Context, slice *bulkload.Source) error {
	batch := f.writer.newBatch()
	if slice != nil {
		err := slice.ReadCells(ctx, 0, len(slice.Cells), func(row *pb.Row) error {
			if batch.Restore.PackedRows = store.AppendPackedRow(batch.Restore.PackedRows, row); len(batch.Restore.PackedRows) < maxPageBytes {
				return nil
			}
			batch.Replicated.Copy.RowEnd = slices.Concat(row.Key, []byte{0})
			err := f.writer.sendBatch(ctx, batch, nil)
			batch = f.writer.newBatch()
			return err
		})
		if err != nil {
			return err
		}
	}
	batch.Replicated.Copy.HasAllRows = true
	return f.writer.sendBatch(ctx, batch, nil)
}

// copyOutcomes writes the outcomes that the primary has, and meanwhile its batches. An outcome never changes, so their
// order does not matter.
func (f *follower) copyOutcomes(ctx context.Context) error {
	var writerMutex sync.Mutex
	request := &pb.PageRequest{HasOutcomes: true, Start: f.writer.state.Replication.Copy.OutcomeEnd}
	position := f.getPosition()
	group, groupContext := errgroup.WithContext(ctx)
	feedContext, stopFeed := context.WithCancel(groupContext)
	group.Go(func() error {
		err := f.followChanges(feedContext, position, func(changes *pb.ChangeBatch) error {
			writerMutex.Lock()
			defer writerMutex.Unlock()
			return f.applyChanges(groupContext, changes, false)
		})
		if feedContext.Err() != nil && txn.AsError(err).Code == txn.CodeCanceled {
			return nil
		}
		return err
	})
	group.Go(func() error {
		err := f.primary.Client.ReadPages(groupContext, request, func(page *pb.Dump) error {
			writerMutex.Lock()
			defer writerMutex.Unlock()
			batch := f.writer.newBatch()
			if batch.Restore.Outcomes = page.Outcomes; len(page.ResumeKey) > 0 {
				batch.Replicated.Copy.OutcomeEnd = page.ResumeKey
			}
			for _, record := range page.Outcomes {
				batch.MaxIdTime = max(batch.MaxIdTime, txn.Record(record).ID().Time())
			}
			return f.writer.sendBatch(groupContext, batch, nil)
		})
		stopFeed()
		return err
	})
	return group.Wait()
}
