package bundled

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// quarantinePrefix starts the name of a storage directory that was set aside. A number follows.
const quarantinePrefix = storageDirectoryName + ".quarantined-"

// quarantineStorage renames the storage directory in dataDirectory to an unused name.
func quarantineStorage(fileSystem vfs.FS, dataDirectory string) error {
	for number := 1; ; number++ {
		target := fileSystem.PathJoin(dataDirectory, fmt.Sprint(quarantinePrefix, number))
		if _, err := fileSystem.Stat(target); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := fileSystem.Rename(fileSystem.PathJoin(dataDirectory, storageDirectoryName), target); err != nil {
			return err
		}
		return syncDirectory(fileSystem, dataDirectory)
	}
}

// removeQuarantinedStorage deletes every storage directory that was set aside in dataDirectory.
func removeQuarantinedStorage(fileSystem vfs.FS, dataDirectory string) error {
	names, err := fileSystem.List(dataDirectory)
	for _, name := range names {
		if strings.HasPrefix(name, quarantinePrefix) {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(dataDirectory, name)))
		}
	}
	return err
}
