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
)

const (
	temporaryPrefix = ".partial-"
	// maxTemporaryAge is the age at which a temporary file is taken to be from a process that crashed.
	maxTemporaryAge = time.Hour
)

type directory struct{ root string }

func (d *directory) getPath(name string) string {
	return filepath.Join(d.root, filepath.FromSlash(name))
}

func (d *directory) Put(_ context.Context, name string, data []byte) error {
	path := d.getPath(name)
	if err := dirsync.Create(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return err
	}
	return dirsync.Sync(vfs.Default, filepath.Dir(path))
}

func (d *directory) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(d.getPath(name))
}

func (d *directory) List(_ context.Context, directory string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(d.root), directory, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil || entry.IsDir():
			return err
		case !strings.HasPrefix(entry.Name(), temporaryPrefix):
			names = append(names, name)
		default:
			if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxTemporaryAge {
				_ = os.Remove(d.getPath(name))
			}
		}
		return nil
	})
	return names, err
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
