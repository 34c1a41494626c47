package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/platform/sharedfile"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/txn"
)

var (
	errRowFound     = errors.New("the backup has an erased row")
	errFileReplaced = errors.New("the file was replaced during the erasure")
)

// BackupEraser is Eraser for a backup file.
type BackupEraser struct {
	path string
	// summary is that of the first chunk when the file was opened.
	summary Summary
	timeout time.Duration
}

// OpenBackupEraser returns an error unless the file at path begins like a backup. timeout limits each wait for another
// process that writes the backup.
func OpenBackupEraser(path string, timeout time.Duration) (*BackupEraser, error) {
	summary, err := readSummary(path)
	return &BackupEraser{path: path, summary: summary, timeout: timeout}, err
}

// IsBackupOrArchive reports whether path names a backup file or the directory of an archive.
func IsBackupOrArchive(ctx context.Context, path string) bool {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		_, err = readSummary(path)
		return err == nil
	}
	objects, err := objectstore.Open(filepath.Clean(path), objectstore.BucketOptions{})
	if err == nil {
		_, err = openRepository(ctx, objects)
	}
	return err == nil
}

// readSummary reads the backup at path through its first chunk, which has the version of the whole backup.
func readSummary(path string) (Summary, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return Summary{}, txn.ErrInvalidArgument.Withf("it is not a regular file")
	}
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	return readFirstChunk(file)
}

// GetClusterID returns the cluster that the backup belongs to.
func (e *BackupEraser) GetClusterID() string { return e.summary.ClusterID }

// GetLastVersion returns the version that the backup had when it was opened.
func (e *BackupEraser) GetLastVersion() uint64 { return e.summary.Version }

// EraseRows is Eraser.EraseRows. It replaces the file only if that has such a row and is sound.
func (e *BackupEraser) EraseRows(
	ctx context.Context, ranges []txn.Range, version uint64, progressOutput io.Writer,
) (rewrittenCount int, err error) {
	if err := e.erasePartialFiles(ctx, e.path, version, progressOutput); err != nil {
		return 0, err
	}
	// The replacement of a link would leave the data.
	path, err := filepath.EvalSymlinks(e.path)
	if err != nil {
		return 0, err
	} else if err := e.erasePartialFiles(ctx, path, version, progressOutput); err != nil {
		return 0, err
	}
	// The lock excludes an erasure that has lost its connections to the stores.
	file, err := sharedfile.OpenLocked(ctx, path, e.timeout)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	advance, finish := progress.Start(progressOutput, "erase backup", 0, progress.Bytes)
	defer finish()
	filter := rowFilter{ranges: ranges, version: version}
	header, err := Read(file, func(dump *pb.Dump, byteCount int) error {
		if advance(byteCount); filter.filterPage(dump) {
			return errRowFound
		}
		return ctx.Err()
	})
	if header.ClusterID != "" && header.ClusterID != e.summary.ClusterID {
		return 0, errFileReplaced
	} else if !errors.Is(err, errRowFound) {
		return 0, err
	} else if _, err := file.Seek(0, io.SeekStart); err != nil {
		return 0, err
	}
	return 1, replaceFile(path, file, func(output io.Writer) error {
		writer, err := newEncoder(output, header.ClusterID, header.Time)
		if err != nil {
			return err
		}
		_, err = Read(file, func(dump *pb.Dump, byteCount int) error {
			advance(byteCount)
			filter.filterPage(dump)
			return errors.Join(writer.writeChunk(dump), ctx.Err())
		})
		return err
	})
}
