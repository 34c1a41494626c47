package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	temporaryPrefix = ".partial-"
	// maxTemporaryAge is the age at which a temporary file is taken to be from a process that crashed.
	maxTemporaryAge = time.Hour
	// minRemnantAge is that age for DeleteRemnants. A writer that has merely stalled for so long repeats its Put.
	minRemnantAge = 5 * time.Second
	// A store may share the disk, and the syncs of its log wait behind a large write. So an object is
	// written back in chunks of chunkBytes, one per chunkInterval at most. See journal/archive.md.
	chunkBytes    = 512 << 10
	chunkInterval = 4 * time.Millisecond
)

type directory struct{ root string }

func (d *directory) getPath(name string) string {
	return filepath.Join(d.root, filepath.FromSlash(name))
}

func (d *directory) Put(ctx context.Context, name string, data []byte) error {
	path := d.getPath(name)
	if err := dirsync.Create(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Close(), writePaced(ctx, file.Name(), data)); err == nil {
		err = os.Rename(file.Name(), path)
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

// writePaced writes data to the empty file at path, and syncs it.
func writePaced(ctx context.Context, path string, data []byte) (err error) {
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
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

func (d *directory) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(d.getPath(name))
}

func (d *directory) CheckExists(_ context.Context, name string) error {
	_, err := os.Stat(d.getPath(name))
	return err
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

func (d *directory) List(_ context.Context, directory, startAfter string) (names []string, err error) {
	err = d.visitFiles(directory, func(name string, isTemporary bool) error {
		if isTemporary {
			_ = d.removeIfIdle(name, maxTemporaryAge)
		} else if name > startAfter {
			names = append(names, name)
		}
		return nil
	})
	return names, err
}

func (d *directory) DeleteRemnants(_ context.Context, directory string, _ func(string, []byte) bool) error {
	return d.visitFiles(directory, func(name string, isTemporary bool) error {
		if !isTemporary {
			return nil
		}
		return d.removeIfIdle(name, minRemnantAge)
	})
}

func (d *directory) Delete(_ context.Context, name string) error {
	path := d.getPath(name)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if strings.Count(name, "/") > 1 {
		// This fails unless the subdirectory has become empty.
		_ = os.Remove(filepath.Dir(path))
	}
	return nil
}
