package archive

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/seqkv/seqkv/internal/clustercopy"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
)

// AutomaticRate, as the bytes per second of a backup or a base, is DefaultBytesPerSecond for each set of replicas, so
// that the load of a store does not depend on their number.
const AutomaticRate = -1

// chooseRate resolves AutomaticRate, to at least minBytesPerSecond. snapshot may be nil.
func chooseRate(bytesPerSecond, minBytesPerSecond int64, snapshot *clustercopy.Snapshot) int64 {
	switch {
	case bytesPerSecond != AutomaticRate:
		return bytesPerSecond
	case snapshot == nil:
		return minBytesPerSecond
	default:
		return max(minBytesPerSecond, DefaultBytesPerSecond*int64(snapshot.ReplicaSetCount))
	}
}

// openSnapshot returns nil and no error if source can be read only through one store: on PostgreSQL, and before cluster
// version 6.
func openSnapshot(ctx context.Context, source any, options clustercopy.Options) (*clustercopy.Snapshot, error) {
	cluster, isClient := source.(*client.Client)
	if !isClient {
		return nil, nil
	}
	snapshot, err := clustercopy.OpenSnapshot(ctx, cluster, options)
	if errors.Is(err, txn.ErrIncompatible) {
		return nil, nil
	}
	return snapshot, err
}

// writeSnapshot writes all chunks of a backup. The pages of the stores become frames as they arrive.
func (e *encoder) writeSnapshot(
	ctx context.Context, snapshot *clustercopy.Snapshot, state *pb.State, bytesPerSecond int64, progressOutput io.Writer,
) error {
	// Another restore time means that a restore began after state was read.
	if snapshot.RestoreTime != state.GetRestoreTime() {
		return errRestoring
	}
	// The first and the last chunk describe the whole backup.
	position := &pb.Dump{
		Version: snapshot.Version, Sequence: snapshot.Sequence, Horizon: snapshot.Horizon, RestoreTime: snapshot.RestoreTime,
		ExpiryClockLag: state.GetCommitClock().GetLag(),
	}
	if err := e.writeChunk(position); err != nil {
		return err
	}
	advance, finish := progress.Start(progressOutput, "backup", snapshot.EstimatedBytes, progress.Bytes)
	defer finish()
	limiter := newRateLimiter(bytesPerSecond)
	var mutex sync.Mutex
	writePage := func(page *clustercopy.Page) error {
		payload, err := clustercopy.DecompressPage(page)
		if err != nil {
			return err
		} else if err := waitForBytes(ctx, limiter, len(payload)); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		e.summary.RowCount, e.summary.OutcomeCount = e.summary.RowCount+page.RowCount, e.summary.OutcomeCount+page.OutcomeCount
		advance(len(payload))
		return e.writeFrame(payload)
	}
	if err := snapshot.ReadAllRowPages(ctx, writePage); err != nil {
		return err
	} else if err := snapshot.ReadOutcomePages(ctx, writePage); err != nil {
		return err
	}
	position.Last = true
	return e.writeChunk(position)
}
