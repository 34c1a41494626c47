package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/platform/sharedfile"
)

// A backup is written to a partial file, whose name is that of the backup, partialInfix and a number. Its writer locks
// it before the first write, and until after the rename. So one that has content and no lock is abandoned.
const partialInfix = ".partial-"

// listPartialFiles returns the paths of the partial files of the backup at path that have content.
func listPartialFiles(path string) (paths []string, err error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		number, isPartial := strings.CutPrefix(entry.Name(), filepath.Base(path)+partialInfix)
		if !isPartial || number == "" || strings.Trim(number, "0123456789") != "" || !entry.Type().IsRegular() {
			continue
		}
		if info, err := entry.Info(); err != nil || info.Size() > 0 {
			paths = append(paths, filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
	return paths, err
}

// removeAbandonedFiles frees the space of killed backups of path. A failure does not prevent a new backup.
func removeAbandonedFiles(path string) {
	paths, _ := listPartialFiles(path)
	for _, partialPath := range paths {
		if file, err := sharedfile.OpenLockable(partialPath); err == nil {
			if sharedfile.TryLock(file) == nil {
				_ = os.Remove(partialPath)
			}
			_ = file.Close()
		}
	}
}

// erasePartialFiles waits for the running backups of path that may precede version, and deletes the files of killed
// ones. A writer without a lock loses its file, and so cannot complete its backup.
func (e *BackupEraser) erasePartialFiles(ctx context.Context, path string, version uint64, progressOutput io.Writer) error {
	paths, err := listPartialFiles(path)
	if err != nil || len(paths) == 0 {
		return err
	}
	for _, partialPath := range paths {
		if summary, err := readSummary(partialPath); err == nil && summary.ClusterID == e.summary.ClusterID &&
			summary.Version >= version {
			continue
		}
		file, err := sharedfile.OpenLocked(ctx, partialPath, 0)
		if errors.Is(err, sharedfile.ErrLocked) {
			fmt.Fprintf(progressOutput, "waiting: a backup is being written to %q\n", partialPath)
			file, err = sharedfile.OpenLocked(ctx, partialPath, e.timeout)
		}
		if err == nil {
			_ = file.Close()
			err = os.Remove(partialPath)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return dirsync.Sync(vfs.Default, filepath.Dir(path))
}
