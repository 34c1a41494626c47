package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/platform/sharedfile"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	temporaryPrefix = ".partial-"
	// maxTemporaryAge is the age at which a temporary file is taken to be from a process that crashed.
	maxTemporaryAge = time.Hour
	// minRemnantAge is that age for DeleteRemnants. A writer that has merely stalled for so long repeats its Put.
	minRemnantAge = 5 * time.Second
	// lockTimeout limits the wait for another Replace of the same object.
	lockTimeout = time.Minute
	// A store may share the disk, and the syncs of its log wait behind a large write. So an object is
	// written back in chunks of chunkBytes, one per chunkInterval at most. See journal/archive.md.
	chunkBytes    = 512 << 10
	chunkInterval = 4 * time.Millisecond
)

type directory struct {
	root string
	// callCount is the number of calls of runFileCall that are running, abandoned ones included.
	callCount atomic.Int32
}

func (d *directory) getPath(name string) string {
	return filepath.Join(d.root, filepath.FromSlash(name))
}

func (d *directory) Put(ctx context.Context, name string, data []byte) error {
	return d.putFile(ctx, name, data, skipCheck, os.Rename)
}

func (d *directory) putFile(
	ctx context.Context, name string, data []byte, checkAttempt func() error, renameFile func(from, to string) error,
) error {
	return d.runCall(ctx, func() error {
		path := d.getPath(name)
		if err := d.createDirectory(filepath.Dir(filepath.FromSlash(name))); err != nil {
			return err
		}
		return writeFile(ctx, path, data, checkAttempt, func(temporaryPath string) error {
			d.inheritOwner(temporaryPath)
			return renameFile(temporaryPath, path)
		})
	})
}

func (d *directory) Rename(ctx context.Context, oldName, newName string) error {
	return d.runCall(ctx, func() error {
		path := d.getPath(newName)
		if err := os.Rename(d.getPath(oldName), path); err != nil {
			return err
		}
		return dirsync.Sync(vfs.Default, filepath.Dir(path))
	})
}

// createDirectory creates the directory at relativePath below the root, and its missing parents.
func (d *directory) createDirectory(relativePath string) error {
	path := filepath.Join(d.root, relativePath)
	if _, err := os.Stat(path); relativePath == "." || !errors.Is(err, fs.ErrNotExist) {
		return dirsync.Create(vfs.Default, path)
	} else if err := cmp.Or(d.createDirectory(filepath.Dir(relativePath)), dirsync.Create(vfs.Default, path)); err != nil {
		return err
	}
	d.inheritOwner(path)
	return nil
}

// inheritOwner gives what the superuser has created at path to the owner of the archive, if the file system allows
// that. The root directory can be a mount point with another owner and unrelated entries, so only the archive's head
// and the directory of its marker count.
func (d *directory) inheritOwner(path string) {
	if os.Geteuid() != 0 {
		return
	}
	for _, name := range []string{"head", "cluster"} {
		if info, err := os.Lstat(d.getPath(name)); err == nil {
			_ = sharedfile.CopyOwner(path, info)
			return
		}
	}
}

func (d *directory) Replace(ctx context.Context, name string, previous, data []byte) error {
	return d.runCall(ctx, func() error {
		path := d.getPath(name)
		locked, err := sharedfile.OpenLocked(ctx, path, lockTimeout)
		if err != nil {
			return err
		}
		defer locked.Close()
		info, err := locked.Stat()
		if err != nil {
			return err
		} else if current, err := io.ReadAll(locked); err != nil {
			return err
		} else if !bytes.Equal(current, previous) {
			return ErrChanged
		}
		return writeFile(ctx, path, data, skipCheck, func(temporaryPath string) error {
			if err := sharedfile.CopyOwner(temporaryPath, info); err != nil {
				return err
			}
			return sharedfile.RenameAndClose(locked, temporaryPath, path)
		})
	})
}

// writeFile writes data to a temporary file, which renameFile moves to path.
func writeFile(
	ctx context.Context, path string, data []byte, checkAttempt func() error, renameFile func(temporaryPath string) error,
) error {
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Close(), writePaced(ctx, file.Name(), data, checkAttempt)); err == nil {
		err = renameFile(file.Name())
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return err
	}
	return dirsync.Sync(vfs.Default, filepath.Dir(path))
}

func (d *directory) Overwrite(ctx context.Context, name string, data []byte) error {
	return d.Put(ctx, name, data)
}

// writePaced writes data to the empty file at path, and syncs it. checkAttempt follows the last open, which may create the
// file, so that the removal of the file cancels any write that has passed its check.
func writePaced(ctx context.Context, path string, data []byte, checkAttempt func() error) (err error) {
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := checkAttempt(); err != nil {
		return err
	}
	for offset := 0; offset < len(data); offset += chunkBytes {
		start, end := time.Now(), min(offset+chunkBytes, len(data))
		if _, err := file.Write(data[offset:end]); err != nil {
			return err
		} else if end == len(data) {
			break
		} else if _, err := file.SyncTo(int64(end)); err != nil {
			return err
		} else if !wakeup.Sleep(ctx, chunkInterval-time.Since(start)) {
			return ctx.Err()
		}
	}
	return file.Sync()
}

func (d *directory) Get(ctx context.Context, name string) ([]byte, error) {
	return runFileCall(ctx, d, func() ([]byte, error) {
		return os.ReadFile(d.getPath(name))
	})
}

func (d *directory) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return runFileCall(ctx, d, func() ([]byte, error) {
		file, err := os.Open(d.getPath(name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, length)
		count, err := file.ReadAt(data, offset)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return data[:count], err
	})
}

func (d *directory) CheckExists(ctx context.Context, name string) error {
	return d.runCall(ctx, func() error {
		_, err := os.Stat(d.getPath(name))
		return err
	})
}

// visitFiles passes visit each file in directory and below it, and whether it is temporary.
func (d *directory) visitFiles(directory string, visit func(name string, isTemporary bool) error) error {
	return fs.WalkDir(os.DirFS(d.root), directory, func(name string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || entry.IsDir() {
			return err
		}
		return visit(name, strings.HasPrefix(entry.Name(), temporaryPrefix))
	})
}

// removeIfIdle removes the file with name unless it was modified within minAge.
func (d *directory) removeIfIdle(name string, minAge time.Duration) error {
	info, err := os.Stat(d.getPath(name))
	if err == nil && time.Since(info.ModTime()) > minAge {
		err = os.Remove(d.getPath(name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directory) List(ctx context.Context, directory, startAfter string) ([]string, error) {
	return runFileCall(ctx, d, func() (names []string, err error) {
		err = d.visitFiles(directory, func(name string, isTemporary bool) error {
			if isTemporary {
				_ = d.removeIfIdle(name, maxTemporaryAge)
			} else if name > startAfter {
				names = append(names, name)
			}
			return nil
		})
		return names, err
	})
}

func (d *directory) DeleteRemnants(ctx context.Context, directory string, _ func(string, []byte) bool) error {
	return d.runCall(ctx, func() error {
		return d.visitFiles(directory, func(name string, isTemporary bool) error {
			if !isTemporary {
				return nil
			}
			// The writer of a recent file may have crashed too, and a modification time may be in the future.
			for start := time.Now(); ctx.Err() == nil; wakeup.Sleep(ctx, timing.SlowPollInterval) {
				info, err := os.Stat(d.getPath(name))
				if err == nil && max(time.Since(info.ModTime()), time.Since(start)) > minRemnantAge {
					err = cmp.Or(os.Remove(d.getPath(name)), dirsync.Sync(vfs.Default, filepath.Dir(d.getPath(name))))
				}
				if errors.Is(err, fs.ErrNotExist) {
					return nil
				} else if err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	})
}

func (d *directory) Delete(ctx context.Context, name string) error {
	return d.runCall(ctx, func() error {
		path := d.getPath(name)
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if strings.Count(name, "/") > 1 {
			// This fails unless the subdirectory has become empty.
			_ = os.Remove(filepath.Dir(path))
		}
		return nil
	})
}
