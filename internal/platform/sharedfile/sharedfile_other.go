//go:build !unix

package sharedfile

import (
	"errors"
	"io/fs"
	"os"
)

// TryLock returns errors.ErrUnsupported.
func TryLock(*os.File) error { return errors.ErrUnsupported }

// RenameAndClose closes locked first, because Windows does not rename an open file.
func RenameAndClose(locked *os.File, source, target string) error {
	if err := locked.Close(); err != nil {
		return err
	}
	return os.Rename(source, target)
}

// CopyOwner does nothing, because a new file inherits the access rights of its directory.
func CopyOwner(string, fs.FileInfo) error { return nil }
