// Package dirsync makes changes to directories survive a power loss. It is apart from package platform,
// so that programs that only embed a node do not link Pebble's file system.
package dirsync

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Create creates path and its missing parents so that they survive a power loss.
func Create(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := Create(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return Sync(fileSystem, parent)
}

// Sync makes the entries of the directory at path durable.
func Sync(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
