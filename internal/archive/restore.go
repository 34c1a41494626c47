package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxBatchBytes is the size after which a batch takes no further row or outcome.
	maxBatchBytes      = 512 << 10
	maxBatchesInFlight = 8
	// deletionCostBytes keeps the deletions of a batch below those of the largest transaction.
	deletionCostBytes = maxBatchBytes / txn.MaxOperations
	// commitTimeout is how long a restore waits for one batch.
	commitTimeout = 2 * time.Minute
	// maxBeginAttempts limits the epochs in which a restore tries its first batch.
	maxBeginAttempts = 10
)

var errChangedBackup = fmt.Errorf("%w: it changed after it was verified", ErrDamaged)

// Verify checks the whole backup in input, which has byteCount bytes.
func Verify(ctx context.Context, input io.Reader, byteCount int64, progressOutput io.Writer) (Summary, error) {
	advance, finish := progress.Start(progressOutput, "verify", byteCount, progress.Bytes)
	defer finish()
	return Read(input, func(_ *pb.Dump, chunkBytes int) error {
		advance(chunkBytes)
		return ctx.Err()
	})
}

// Restore writes the backup in input, for which Verify returned summary, into the new cluster
// behind log. It returns the version of the restored state; the next commit gets that plus one.
//
// The cluster refuses reads and elects no sequencer until the last batch.
func Restore(
	ctx context.Context, log store.Log, input io.Reader, summary Summary, progressOutput io.Writer,
) (uint64, error) {
	return runRestore(ctx, log, summary, func(r *restorer) error {
		advance, finish := progress.Start(progressOutput, "restore", summary.ByteCount, progress.Bytes)
		defer finish()
		actual, err := Read(input, func(dump *pb.Dump, chunkBytes int) error {
			advance(chunkBytes)
			return r.addChunk(dump)
		})
		if err == nil && actual != summary {
			err = errChangedBackup
		}
		return err
	})
}

// runRestore commits the chunks that addChunks provides. summary has the horizon of the data, and the last
// version and time that are known of its cluster. The first batch moves the version, so that a cluster with
// partial data no longer counts as new.
func runRestore(ctx context.Context, log store.Log, summary Summary, addChunks func(*restorer) error) (uint64, error) {
	state, err := beginRestore(ctx, log)
	if err != nil {
		return 0, err
	}
	r := &restorer{
		ctx: ctx, log: log, state: state, expiryClockLag: summary.ExpiryClockLag,
		baseVersion: store.ChooseRestoredVersion(summary.Version, summary.Time, log.Now()),
		horizon:     min(summary.Horizon, log.Now()), next: &pb.Dump{}, results: make(chan error, maxBatchesInFlight),
	}
	if err = addChunks(r); err == nil {
		err = r.finish()
	}
	if err != nil {
		return 0, fmt.Errorf(
			"restore did not finish; the cluster serves no partial data, and must be replaced by a new one: %w",
			err,
		)
	}
	// A node whose estimate of cluster time is behind would create IDs that precede the restore.
	wakeup.Sleep(ctx, clustertime.MaxError)
	return r.baseVersion, nil
}

// beginRestore returns the state in a new epoch, which no other restore uses.
func beginRestore(ctx context.Context, log store.Log) (*pb.State, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	state, err := log.Update(ctx, &pb.Update{Kind: pb.Update_KIND_BEGIN_RESTORE})
	if errors.Is(err, txn.ErrFenced) && state.GetRestoring() {
		return nil, errors.New("the cluster has the partial data of another restore; restore into a new cluster")
	}
	return state.CloneVT(), err
}

type restorer struct {
	ctx context.Context
	log store.Log
	// state is the state after the batches sent so far.
	state          *pb.State
	baseVersion    uint64
	horizon        int64
	expiryClockLag int64
	// maxExpireTime is that of the rows that bypass the log, and step is Batch.BulkLoad of the next batch.
	maxExpireTime int64
	step          *pb.BulkLoad

	next          *pb.Dump
	nextBytes     int
	inFlightCount int
	results       chan error
}

func (r *restorer) addChunk(dump *pb.Dump) error {
	// The deletions of a batch apply before its rows.
	if len(dump.Deletions) > 0 && len(r.next.Rows)+len(r.next.PackedRows) > 0 {
		if err := r.sendBatch(); err != nil {
			return err
		}
	}
	for _, deletion := range dump.Deletions {
		r.next.Deletions = append(r.next.Deletions, deletion)
		if err := r.addBytes(deletion.SizeVT() + deletionCostBytes); err != nil {
			return err
		}
	}
	for _, row := range dump.Rows {
		if err := r.addBytes(r.addRow(row)); err != nil {
			return err
		}
	}
	for _, record := range dump.Outcomes {
		r.next.Outcomes = append(r.next.Outcomes, record)
		if err := r.addBytes(len(record)); err != nil {
			return err
		}
	}
	return r.ctx.Err()
}

// addRow adds row to the next batch, and returns its size there.
func (r *restorer) addRow(row *pb.Row) int {
	size := len(r.next.PackedRows)
	if size == 0 {
		r.next.PackedRows = make([]byte, 0, maxBatchBytes*9/8-r.nextBytes)
	}
	r.next.PackedRows = store.AppendPackedRow(r.next.PackedRows, row)
	return len(r.next.PackedRows) - size
}

func (r *restorer) addBytes(count int) error {
	r.nextBytes += count
	if r.nextBytes < maxBatchBytes {
		return nil
	}
	return r.sendBatch()
}

func (r *restorer) finish() error {
	// The restore time is that of the end, so it is read once everything else is committed.
	if err := r.waitForBatches(0); err != nil {
		return err
	}
	r.next.Last = true
	if err := r.sendBatch(); err != nil {
		return err
	}
	return r.waitForBatches(0)
}

// sendBatch waits for the first batch. Until that is committed, a late retransmission of BEGIN_RESTORE raises the epoch.
func (r *restorer) sendBatch() error {
	if r.state.Version != 0 {
		return r.startBatch()
	}
	first := r.next
	for attemptCount := 1; ; attemptCount++ {
		if err := r.startBatch(); err != nil {
			return err
		}
		err := r.waitForBatches(0)
		if !errors.Is(err, txn.ErrFenced) || attemptCount == maxBeginAttempts {
			return err
		} else if r.state, err = beginRestore(r.ctx, r.log); err != nil {
			return err
		}
		r.next, r.inFlightCount = first.CloneVT(), 0
	}
}

func (r *restorer) startBatch() error {
	if err := r.waitForBatches(maxBatchesInFlight - 1); err != nil {
		return err
	}
	// IDs have millisecond resolution, and one created just after the restore must not be expired.
	now := time.UnixMicro(r.log.Now()).Truncate(time.Millisecond).UnixMicro()
	r.next.RestoreTime = now
	batch := &pb.Batch{
		Epoch: r.state.Epoch, Sequence: r.state.Sequence + 1, FirstVersion: r.state.Version + 1,
		LastVersion: r.baseVersion,
		Time:        now, Horizon: r.horizon, MaxIdTime: max(r.state.MaxIdTime, now), Restore: r.next,
		MaxExpireTime: r.maxExpireTime, BulkLoad: r.step,
	}
	store.SetExpiryClockLag(batch, r.expiryClockLag)
	for _, record := range r.next.Outcomes {
		batch.MaxIdTime = max(batch.MaxIdTime, txn.Record(record).ID().Time())
	}
	if _, err := store.ApplyBatch(r.state, batch); err != nil {
		return err
	}
	r.next, r.nextBytes = &pb.Dump{}, 0
	r.inFlightCount++
	r.log.Commit(batch, func(err error) { r.results <- err })
	return nil
}

// waitForBatches waits until at most maxCount batches are in flight.
func (r *restorer) waitForBatches(maxCount int) error {
	for ; r.inFlightCount > maxCount; r.inFlightCount-- {
		select {
		case err := <-r.results:
			if err != nil {
				return err
			}
		case <-r.ctx.Done():
			return r.ctx.Err()
		case <-time.After(commitTimeout):
			return txn.ErrUnavailable.Withf("no batch was committed within %s", commitTimeout)
		}
	}
	return nil
}
