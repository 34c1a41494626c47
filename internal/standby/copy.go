package standby

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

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
	// DefaultMinBulkBytes is the size of rows that the log takes in about the time of the phases of a bulk load.
	DefaultMinBulkBytes = 64 << 20
	// sliceDuration is the time that a slice should take. It is well below what the primary's log holds at peak load. Each
	// restart of the copy halves it, down to minSliceDuration.
	sliceDuration, minSliceDuration = time.Minute, 15 * time.Second
	// firstSliceFactor gives the size of the first slice from the least size of a bulk load, and maxSliceGrowth limits that of
	// a further one relative to the previous one.
	firstSliceFactor, maxSliceGrowth = 64, 4
	// maxPageBytes is the size after which a batch takes no further row.
	maxPageBytes = 512 << 10
)

// copyPrimary returns nil once the batch that completes the copy has been sent. It starts again if the changes to the rows
// that it has are gone, and keeps those as its fallback if they are all.
func (f *follower) copyPrimary(ctx context.Context) error {
	for duration := sliceDuration; ; duration = max(duration/2, minSliceDuration) {
		err := f.continueCopy(ctx, duration)
		if err == nil || errors.Is(err, errOtherHistory) {
			return err
		} else if err = f.beginNewCopy(ctx, err); err != nil {
			return err
		}
	}
}

func (f *follower) continueCopy(ctx context.Context, duration time.Duration) error {
	if load := f.writer.state.BulkLoad; store.IsBulkLoadOpen(load) {
		if err := f.enterBulkPhase(ctx, f.writer.newBatch(), load, pb.BulkLoad_PHASE_ABANDONED); err != nil {
			return err
		}
	}
	minBytes := cmp.Or(max(f.writer.state.Replication.MinBulkBytes, 0), DefaultMinBulkBytes)
	helpers := f.local.describe().Addresses
	for sliceBytes := firstSliceFactor * min(minBytes, DefaultMinBulkBytes) / int64(sliceDuration/duration); !f.writer.state.Replication.Copy.HasAllRows; {
		start := time.Now()
		if err := f.copySlice(ctx, max(sliceBytes, minBytes), minBytes, &helpers); err != nil {
			return err
		}
		growth := min(duration.Seconds()/time.Since(start).Seconds(), maxSliceGrowth)
		sliceBytes = max(int64(float64(sliceBytes)*growth), minBytes)
	}
	if err := f.copyOutcomes(ctx); err != nil {
		return err
	}
	return f.applyThrough(ctx, f.getPosition().Sequence+1, true)
}

// copySlice copies about sliceBytes of rows, or all that remain if those are less than minBytes.
func (f *follower) copySlice(ctx context.Context, sliceBytes, minBytes int64, helpers *[]string) error {
	snapshot, err := clustercopy.OpenSnapshot(ctx, f.primary.Client,
		clustercopy.Options{YieldsToErasure: true, IsForStandby: true})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := f.advanceToSnapshot(ctx, snapshot); err != nil {
		return err
	}
	start := f.writer.state.Replication.Copy.RowEnd
	slice, byteCount := snapshot.SelectSource(start, sliceBytes)
	isLast := len(slice.End) == 0
	if isLast && byteCount < minBytes {
		return f.copyThroughLog(ctx, snapshot, start)
	}
	load := &pb.BulkLoad{Number: f.writer.state.BulkLoad.GetNumber() + 1, Start: start, End: slice.End}
	if err := f.enterBulkPhase(ctx, f.writer.newBatch(), load, pb.BulkLoad_PHASE_RESERVED); err != nil {
		return err
	}
	// All keys are placed once. The shards of a fallback stay where they are.
	if len(start) == 0 && f.writer.state.Replication.Fallback == nil {
		all, _ := snapshot.SelectSource(nil, math.MaxInt64)
		if err := f.newStager(all).SpreadRange(ctx); err != nil {
			return err
		}
	}
	if err := f.enterBulkPhase(ctx, f.writer.newBatch(), load, pb.BulkLoad_PHASE_STAGING); err != nil {
		return err
	}
	*helpers = f.shareSlice(ctx, snapshot, slice, *helpers)
	// This sends only what the helpers have not.
	if err := f.newStager(slice).StageRows(ctx, f.writer.state.BulkLoad, ctx.Err); err != nil {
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
	if hasEarlierCopy && !isSameHistory(state, snapshot.RestoreTime, snapshot.Version) {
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
	if isFirstSlice {
		batch.Replicated.Copy.MaxIdTime = snapshot.MaxIDTime
	}
	if isFirstSlice && hasEarlierCopy {
		batch.Restore.Deletions = []*pb.Deletion{{Key: []byte{0}, End: bytes.Repeat([]byte{0xff}, txn.MaxKeyBytes+1)}}
	}
	batch.Replicated.Position = &pb.ReplicationPosition{Sequence: snapshot.Sequence, Version: snapshot.Version}
	batch.LastVersion, batch.Horizon, batch.MaxExpireTime = snapshot.Version, snapshot.Horizon, snapshot.MaxExpireTime
	batch.Restore.RestoreTime = max(batch.Restore.RestoreTime, snapshot.RestoreTime)
	return f.writer.sendBatch(ctx, batch, nil)
}

func (f *follower) newStager(source *bulkload.Source) *bulkload.Stager {
	return bulkload.NewStager(f.config.Endpoint, f.local.describe().Addresses, source, bulkload.Options{Progress: io.Discard})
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

// copyThroughLog writes the rows of snapshot from start on as batches.
func (f *follower) copyThroughLog(ctx context.Context, snapshot *clustercopy.Snapshot, start []byte) error {
	batch := f.writer.newBatch()
	if err := snapshot.ReadRange(ctx, txn.Range{Start: start}, func(row *pb.Row) error {
		if batch.Restore.PackedRows = store.AppendPackedRow(batch.Restore.PackedRows, row); len(batch.Restore.PackedRows) < maxPageBytes {
			return nil
		}
		batch.Replicated.Copy.RowEnd = slices.Concat(row.Key, []byte{0})
		err := f.writer.sendBatch(ctx, batch, nil)
		batch = f.writer.newBatch()
		return err
	}); err != nil {
		return err
	}
	batch.Replicated.Copy.HasAllRows = true
	return f.writer.sendBatch(ctx, batch, nil)
}
