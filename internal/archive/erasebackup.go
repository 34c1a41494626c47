package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/progress"
	"github.com/seqkv/seqkv/internal/txn"
)

var errRowFound = errors.New("the backup has an erased row")

// BackupEraser is Eraser for a backup file.
type BackupEraser struct{ path, clusterID string }

// OpenBackupEraser returns an error unless the file at path begins like a backup.
func OpenBackupEraser(path string) (*BackupEraser, error) {
	// The replacement of a link would leave the data.
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	} else if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, txn.ErrInvalidArgument.Withf("it is not a regular file")
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	d := &decoder{input: file}
	err = d.readHeader()
	return &BackupEraser{path: path, clusterID: d.summary.ClusterID}, err
}

// GetClusterID returns the cluster that the backup belongs to.
func (e *BackupEraser) GetClusterID() string { return e.clusterID }

// EraseRows is Eraser.EraseRows. It replaces the file only if that has such a row and is sound.
func (e *BackupEraser) EraseRows(
	ctx context.Context, ranges []txn.Range, version uint64, progressOutput io.Writer,
) (rewrittenCount int, err error) {
	file, err := os.Open(e.path)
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
	if !errors.Is(err, errRowFound) {
		return 0, err
	} else if _, err := file.Seek(0, io.SeekStart); err != nil {
		return 0, err
	}
	return 1, replaceFile(e.path, func(output io.Writer) error {
		writer, err := newEncoder(output, header.ClusterID, header.Time)
		if err != nil {
			return err
		}
		_, err = Read(file, func(dump *pb.Dump, byteCount int) error {
			advance(byteCount)
			filter.filterPage(dump)
			return errors.Join(writer.writeChunk(dump), ctx.Err())
		})
		if err != nil {
			return err
		}
		// A scheduled backup may have replaced the file meanwhile, and must not be overwritten with an older one.
		opened, err := file.Stat()
		if current, statErr := os.Stat(e.path); err == nil && (statErr != nil || !os.SameFile(opened, current)) {
			err = errors.New("the file was replaced during the erasure")
		}
		return err
	})
}
