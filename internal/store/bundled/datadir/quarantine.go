package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// QuarantinePrefix starts the name of a storage directory that was set aside. A number follows.
const QuarantinePrefix = StorageDirectoryName + ".quarantined-"

// QuarantineStorage renames the storage directory to an unused name.
func (d *Directory) QuarantineStorage() error {
	for number := 1; ; number++ {
		target := d.FS.PathJoin(d.path, fmt.Sprint(QuarantinePrefix, number))
		if _, err := d.FS.Stat(target); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := d.FS.Rename(d.FS.PathJoin(d.path, StorageDirectoryName), target); err != nil {
			return err
		}
		return Sync(d.FS, d.path)
	}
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
