package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// QuarantinePrefix starts the name of a storage directory that was set aside. A number follows.
const QuarantinePrefix = StorageDirectoryName + ".quarantined-"

// findQuarantinePath returns an unused path.
func (d *Directory) findQuarantinePath() (string, error) {
	for number := 1; ; number++ {
		path := d.getPath(fmt.Sprint(QuarantinePrefix, number))
		if _, err := d.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
	}
}

// QuarantineStorage renames the storage directory to an unused name.
func (d *Directory) QuarantineStorage() error { return d.quarantinePath(d.GetStoragePath()) }

func (d *Directory) quarantinePath(path string) error {
	target, err := d.findQuarantinePath()
	if err == nil {
		err = d.FS.Rename(path, target)
	}
	if err != nil {
		return err
	}
	return dirsync.Sync(d.FS, d.path)
}

// QuarantineStorageCopy copies the files of the closed storage engine to a directory with an unused name.
// Table files never change, so they are linked and take no space until the engine deletes them.
// It returns the path of that directory.
func (d *Directory) QuarantineStorageCopy() (string, error) {
	target, err := d.findQuarantinePath()
	if err != nil {
		return "", err
	}
	if err := d.copyStorage(target); err != nil {
		return "", errors.Join(err, d.FS.RemoveAll(target))
	}
	return target, nil
}

func (d *Directory) copyStorage(target string) error {
	names, err := d.FS.List(d.GetStoragePath())
	if err == nil {
		err = dirsync.Create(d.FS, target)
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		path, copyFile := d.FS.PathJoin(d.GetStoragePath(), name), vfs.Copy
		if strings.HasSuffix(name, ".sst") {
			copyFile = vfs.LinkOrCopy
		}
		info, err := d.FS.Stat(path)
		if err == nil && !info.IsDir() {
			err = copyFile(d.FS, path, d.FS.PathJoin(target, name))
		}
		if err != nil {
			return err
		}
	}
	return dirsync.Sync(d.FS, target)
}

// RemoveQuarantinedStorage deletes every storage directory that was set aside.
func (d *Directory) RemoveQuarantinedStorage() error {
	names, err := d.FS.List(d.path)
	for _, name := range names {
		if strings.HasPrefix(name, QuarantinePrefix) {
			err = errors.Join(err, d.FS.RemoveAll(d.FS.PathJoin(d.path, name)))
		}
	}
	return err
}
