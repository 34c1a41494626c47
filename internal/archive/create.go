package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/time/rate"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/clustercopy"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/platform/sharedfile"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// DefaultBytesPerSecond is below the rate at which a store writes at peak load. See journal/backup.md.
	DefaultBytesPerSecond = 32 << 20
	// syncIntervalBytes keeps each sync short, because a store may share the disk.
	syncIntervalBytes = 4 << 20
	// maxUnsyncedBytes are written during one sync, which matters only at a high rate.
	maxUnsyncedBytes = 32 << 20
	rateBurstBytes   = 1 << 20
	// maxBackupAttempts lets a backup find two faulty copies.
	maxBackupAttempts = 3
)

// Source is the part of the store client that a backup uses.
type Source interface {
	Now() int64
	GetStatus(ctx context.Context) (*pb.StoreStatus, error)
	Backup(ctx context.Context, emit func(*pb.Dump) error) error
}

var errRestoring = txn.ErrUnavailable.Withf(
	"the cluster is being restored, or its restore was interrupted, so its data is incomplete",
)

// errCorruptCopy matches the error of a store that has found damage on its disk.
var errCorruptCopy = &txn.Error{Reason: "STORAGE_CORRUPT"}

// Create writes a backup of source to path, which it replaces only once the backup is complete and
// synced. bytesPerSecond may be AutomaticRate, and zero means no limit.
func Create(
	ctx context.Context,
	source Source,
	path string,
	bytesPerSecond int64,
	progressOutput io.Writer,
) (summary Summary, err error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return Summary{}, txn.ErrInvalidArgument.Withf("output %q exists and is not a regular file", path)
	}
	removeAbandonedFiles(path)
	for attemptCount := 1; ; attemptCount++ {
		err = replaceFile(path, nil, func(output io.Writer) error {
			summary, err = Write(ctx, source, output, bytesPerSecond, progressOutput)
			return err
		})
		isStoreFaulty := errors.Is(err, errCorruptCopy) || errors.Is(err, txn.ErrUnavailable) ||
			errors.Is(err, txn.ErrSnapshotExpired)
		if !isStoreFaulty || ctx.Err() != nil || attemptCount == maxBackupAttempts {
			return summary, err
		}
		// The store is down, or now knows that it is damaged or slow, so the next snapshot is pinned on another copy.
		slog.Warn("a copy is damaged or unavailable, so the backup starts again", "error", err)
		if !wakeup.Sleep(ctx, retryDelay) {
			return Summary{}, ctx.Err()
		}
	}
}

// replaceFile atomically and durably makes path a file with what write writes, unless that fails. If original is not
// nil, path must still name that file, and keeps its owner.
func replaceFile(path string, original *os.File, write func(io.Writer) error) (err error) {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+partialInfix+"*")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = file.Close()
			_ = os.Remove(file.Name())
		}
	}()
	// Without the lock, an erasure makes this write fail instead of waiting for it.
	_ = sharedfile.TryLock(file)
	if original != nil {
		if info, err := original.Stat(); err != nil {
			return err
		} else if err := sharedfile.CopyOwner(file.Name(), info); err != nil {
			return err
		}
	}
	output := &syncingWriter{file: file}
	if err := errors.Join(write(output), output.waitForSync()); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return renameDurably(vfs.Default, path, func() error {
		// A scheduled backup may have replaced the file meanwhile, and must not be overwritten with an older one.
		if original != nil && !sharedfile.HasPath(original, path) {
			return errFileReplaced
		}
		return sharedfile.RenameAndClose(file, file.Name(), path)
	})
}

// renameDurably calls rename, which replaces path, and syncs the directory. It syncs that first too, so that a
// directory that cannot be synced keeps its earlier file.
func renameDurably(fileSystem vfs.FS, path string, rename func() error) error {
	if err := dirsync.Sync(fileSystem, filepath.Dir(path)); err != nil {
		return err
	} else if err := rename(); err != nil {
		return err
	} else if err := dirsync.Sync(fileSystem, filepath.Dir(path)); err != nil {
		return fmt.Errorf("%q is the complete new file, but a power loss may undo its rename: %w", path, err)
	}
	return nil
}

// syncingWriter syncs its file in the background, one call at a time.
type syncingWriter struct {
	file *os.File
	// unsyncedBytes were written since the last sync began.
	unsyncedBytes int
	// syncResult is nil unless a sync has begun whose result has not been taken.
	syncResult chan error
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	w.unsyncedBytes += count
	isSyncing := w.syncResult != nil && len(w.syncResult) == 0
	if err != nil || w.unsyncedBytes < syncIntervalBytes || (isSyncing && w.unsyncedBytes < maxUnsyncedBytes) {
		return count, err
	} else if err := w.waitForSync(); err != nil {
		return count, err
	}
	result := make(chan error, 1)
	w.unsyncedBytes, w.syncResult = 0, result
	go func() { result <- w.file.Sync() }()
	return count, nil
}

// waitForSync returns the error of the last sync, which a later one would not repeat.
func (w *syncingWriter) waitForSync() (err error) {
	if w.syncResult != nil {
		err, w.syncResult = <-w.syncResult, nil
	}
	return err
}

// Write writes a backup of source to output. After an error the output lacks the end marker.
func Write(
	ctx context.Context,
	source Source,
	output io.Writer,
	bytesPerSecond int64,
	progressOutput io.Writer,
) (Summary, error) {
	status, err := source.GetStatus(ctx)
	if err != nil {
		return Summary{}, err
	}
	if status.GetState().GetRestoring() {
		return Summary{}, errRestoring
	}
	e, err := newEncoder(output, status.ClusterId, source.Now())
	if err != nil {
		return Summary{}, err
	}
	snapshot, err := openSnapshot(ctx, source, clustercopy.Options{})
	bytesPerSecond = chooseRate(bytesPerSecond, DefaultBytesPerSecond, snapshot)
	if snapshot != nil {
		defer snapshot.Close()
		err = e.writeSnapshot(ctx, snapshot, status.State, bytesPerSecond, progressOutput)
	} else if err == nil {
		err = e.writeStream(ctx, source, status.State, bytesPerSecond, progressOutput)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("backup failed after %d bytes: %w", e.summary.ByteCount, err)
	}
	return e.summary, nil
}

// writeStream is writeSnapshot for a source that sends everything through one store.
func (e *encoder) writeStream(
	ctx context.Context, source Source, state *pb.State, bytesPerSecond int64, progressOutput io.Writer,
) error {
	limiter := newRateLimiter(bytesPerSecond)
	var previousBytes int64
	var advance func(int)
	finish := func() {}
	defer func() { finish() }()
	return source.Backup(ctx, func(dump *pb.Dump) error {
		if advance == nil {
			advance, finish = progress.Start(progressOutput, "backup", int64(dump.EstimatedBytes), progress.Bytes)
		}
		// Another restore time means that a restore began after the status was read.
		if dump.Last && dump.RestoreTime != state.GetRestoreTime() {
			return errRestoring
		}
		dump.ExpiryClockLag = state.GetCommitClock().GetLag()
		if err := e.writeChunk(dump); err != nil {
			return err
		}
		// Waiting here stops the reading of the stream, which in turn stops the store.
		byteCount := int(e.summary.ByteCount - previousBytes)
		previousBytes = e.summary.ByteCount
		advance(byteCount)
		return waitForBytes(ctx, limiter, byteCount)
	})
}

// newRateLimiter returns a limiter for waitForBytes. A bytesPerSecond of zero means no limit.
func newRateLimiter(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, rateBurstBytes)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), rateBurstBytes)
}

func waitForBytes(ctx context.Context, limiter *rate.Limiter, byteCount int) error {
	for ; byteCount > 0; byteCount -= rateBurstBytes {
		if err := limiter.WaitN(ctx, min(byteCount, rateBurstBytes)); err != nil {
			return err
		}
	}
	return nil
}
