//go:build unix

package faultfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// baseSyncDuration replaces the real fsync. Durability is decided by the undo logs alone.
const baseSyncDuration = time.Millisecond

// FS writes through to the operating system and logs how to undo everything that is not synced,
// so that DropUnsynced can simulate a power loss after the process is killed at any point.
type FS struct {
	vfs.FS
	directory string
	settings  atomic.Pointer[Settings]
	// usedBytes is the size of Settings.CountedDirectory at the last poll.
	usedBytes atomic.Uint64
	// inodeMutexes has a *sync.Mutex per inode, which orders its writes and syncs.
	inodeMutexes sync.Map
}

// New returns an FS that follows the settings in the control directory until the process exits.
func New(directory string) (*FS, error) {
	f := &FS{FS: vfs.Default, directory: directory}
	settings, err := readSettings(directory)
	if err != nil {
		return nil, err
	}
	f.settings.Store(settings)
	go func() {
		for range time.Tick(PollInterval) {
			if settings, err := readSettings(directory); err == nil {
				f.settings.Store(settings)
				if settings.CapacityBytes != 0 {
					f.usedBytes.Store(measureDirectory(settings.CountedDirectory))
				}
			}
		}
	}()
	return f, os.MkdirAll(filepath.Join(directory, undoDirectoryName), 0o700)
}

// Now returns the shifted wall clock, without a monotonic reading.
func (f *FS) Now() time.Time { return time.Now().Round(0).Add(f.settings.Load().ClockOffset) }

// GetBootCount returns Settings.BootCount.
func (f *FS) GetBootCount() uint64 { return f.settings.Load().BootCount }

func (f *FS) checkSpace(operation, path string) error {
	if settings := f.settings.Load(); settings.IsFull ||
		(settings.CapacityBytes != 0 && f.usedBytes.Load() >= settings.CapacityBytes) {
		return &fs.PathError{Op: operation, Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.checkSpace("create", name); err != nil {
		return nil, err
	}
	_, statError := os.Stat(name)
	inner, err := f.FS.Create(name, category)
	opened, err := f.wrapFile(name, inner, err)
	if err != nil {
		return nil, err
	}
	// The inode number may have belonged to a deleted file.
	err = errors.Join(os.RemoveAll(opened.undoPath), markNameDurable(f.directory, name))
	if err == nil && statError != nil {
		err = markNameUnsynced(f.directory, name)
	}
	return opened, err
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := os.Stat(name); err != nil {
		return f.Create(name, category)
	}
	inner, err := f.FS.OpenReadWrite(name, category, options...)
	return asFile(f.wrapFile(name, inner, err))
}

// Open implements vfs.FS. An fsync through a read-only descriptor counts too.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := f.FS.Open(name, options...)
	return asFile(f.wrapFile(name, inner, err))
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	inner, err := f.FS.OpenDir(name)
	return asFile(f.wrapFile(name, inner, err))
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// Rename implements vfs.FS. A rename is durable at once.
func (f *FS) Rename(oldName, newName string) error {
	if err := markNameDurable(f.directory, oldName); err != nil {
		return err
	}
	return f.FS.Rename(oldName, newName)
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	settings := f.settings.Load()
	if settings.CapacityBytes != 0 {
		usage.TotalBytes = settings.CapacityBytes
		usage.UsedBytes = min(measureDirectory(settings.CountedDirectory), usage.TotalBytes)
		usage.AvailBytes = usage.TotalBytes - usage.UsedBytes
	}
	if settings.IsFull {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// measureDirectory returns the size of the files under directory. It skips those that disappear.
func measureDirectory(directory string) (byteCount uint64) {
	_ = filepath.Walk(directory, func(_ string, info os.FileInfo, err error) error {
		if err == nil {
			byteCount += uint64(info.Size())
		}
		return nil
	})
	return byteCount
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

type file struct {
	vfs.File
	fs   *FS
	path string
	// undoPath is the undo log of a file, or the set of unsynced names of a directory.
	undoPath string
	mutex    *sync.Mutex
	// position is the offset of the next Read or Write.
	position int64
}

func asFile(opened *file, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (f *FS) wrapFile(path string, inner vfs.File, err error) (*file, error) {
	if err != nil {
		return nil, err
	}
	info, err := inner.Stat()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	undoPath := getUndoPath(f.directory, info)
	mutex, _ := f.inodeMutexes.LoadOrStore(undoPath, &sync.Mutex{})
	return &file{File: inner, fs: f, path: path, undoPath: undoPath, mutex: mutex.(*sync.Mutex)}, nil
}

func (f *file) Read(data []byte) (int, error) {
	count, err := f.File.Read(data)
	f.position += int64(count)
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if offset+int64(len(data)) > info.Size() {
		if err := f.fs.checkSpace("write", f.path); err != nil {
			return 0, err
		}
	}
	record := undoRecord{offset: offset, length: int64(len(data)), oldSize: info.Size()}
	record.oldData = make([]byte, max(0, min(record.length, info.Size()-offset)))
	if _, err := f.ReadAt(record.oldData, offset); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if err := appendUndoRecord(f.undoPath, record); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *file) Preallocate(_, _ int64) error { return f.fs.checkSpace("fallocate", f.path) }

func (f *file) Sync() error {
	start := time.Now()
	time.Sleep(baseSyncDuration)
	// The settings are reread so that a stalled fsync ends together with the fault.
	for time.Since(start) < f.fs.settings.Load().SyncDelay {
		time.Sleep(baseSyncDuration)
	}
	if f.fs.settings.Load().FailSync {
		return &fs.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return removeUndoPath(f.undoPath)
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo promises no durability, like sync_file_range.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// Fd hides the descriptor, so that no write bypasses the undo log.
func (f *file) Fd() uintptr { return vfs.InvalidFd }
