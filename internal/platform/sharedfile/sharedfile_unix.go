//go:build unix

package sharedfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// TryLock takes an exclusive advisory lock, which lasts until file is closed.
func TryLock(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// RenameAndClose renames source to target, and closes locked, which is one of them.
func RenameAndClose(locked *os.File, source, target string) error {
	return errors.Join(os.Rename(source, target), locked.Close())
}

// CopyOwner gives the file or directory at path the user and the group of source, unless it has that user.
func CopyOwner(path string, source fs.FileInfo) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if owner := source.Sys().(*syscall.Stat_t); owner.Uid != info.Sys().(*syscall.Stat_t).Uid {
		if err := os.Lchown(path, int(owner.Uid), int(owner.Gid)); err != nil {
			return fmt.Errorf("%q belongs to user %d; run the command as that user: %w", source.Name(), owner.Uid, err)
		}
	}
	return nil
}
