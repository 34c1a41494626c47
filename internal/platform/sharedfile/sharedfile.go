// Package sharedfile lets several processes, also of different users, replace the same files.
package sharedfile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// ErrLocked is the error of TryLock while another open file has the lock.
var ErrLocked = errors.New("another process is writing it")

// OpenLocked opens the file at path, and waits up to timeout for its lock. If the holder replaces the file, it opens the
// new one. On a file system without locks the result is unlocked.
func OpenLocked(ctx context.Context, path string, timeout time.Duration) (*os.File, error) {
	for deadline := time.Now().Add(timeout); ; {
		file, err := OpenLockable(path)
		if err != nil {
			return nil, err
		} else if !errors.Is(TryLock(file), ErrLocked) && HasPath(file, path) {
			return file, nil
		}
		_ = file.Close()
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("%q: timeout after %s: %w", path, timeout, ErrLocked)
		} else if !wakeup.Sleep(ctx, timing.SlowPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// OpenLockable opens path for reading, and if possible for writing, which NFS requires for a lock.
func OpenLockable(path string) (*os.File, error) {
	if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		return file, nil
	}
	return os.Open(path)
}

// HasPath reports whether path still names file.
func HasPath(file *os.File, path string) bool {
	opened, openedErr := file.Stat()
	current, currentErr := os.Stat(path)
	return openedErr == nil && currentErr == nil && os.SameFile(opened, current)
}
