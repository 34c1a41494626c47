package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// The entries of a data directory. The log of partition N is in "log-N".
const (
	lockFileName         = "LOCK"
	IdentityFileName     = "identity"
	StorageDirectoryName = "storage"
	// removedSuffix ends the name of an entry while it is being deleted.
	removedSuffix = ".removed"
)

// The reserve is the free space below which the disk counts as full. See journal/full-disk.md.
const (
	// minReserveBytes lets storage make a checkpoint, after which the log can be truncated.
	minReserveBytes = 256 << 20
	// exhaustedBytes is the end of the reserve, which is left to batches and lease updates.
	exhaustedBytes = 32 << 20
	// deleteReserveBytes is for the log, the outcomes and the tombstones of deletes during a compaction.
	deleteReserveBytes = 128 << 20
)

// unknownFreeBytes is the free space of a file system that does not report it.
const unknownFreeBytes = 1 << 60

// Directory is the locked data directory of one store process.
type Directory struct {
	FS              vfs.FS
	path, storeName string
	lock            io.Closer
	freeBytes       atomic.Int64
	compactionBytes atomic.Int64
	logReserveBytes atomic.Int64

	lacksIdentity  atomic.Bool
	identityFormat atomic.Uint32
}

// Open creates and locks the directory at path for the store with storeName. It returns the
// topology in the identity file, or nil if that file is absent or damaged.
func Open(fileSystem vfs.FS, path, storeName string) (*Directory, *clusterpb.Topology, error) {
	if err := dirsync.Create(fileSystem, filepath.Clean(path)); err != nil {
		return nil, nil, fmt.Errorf("cannot create data directory %q: %w", path, err)
	}
	d := &Directory{FS: fileSystem, path: path, storeName: storeName}
	d.freeBytes.Store(unknownFreeBytes)
	var err error
	if d.lock, err = fileSystem.Lock(d.getPath(lockFileName)); err != nil {
		return nil, nil, fmt.Errorf("cannot lock data directory %q, which another process may be using: %w", path, err)
	}
	identity, err := d.readIdentity()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		d.lacksIdentity.Store(d.mayHaveData())
		return d, nil, nil
	case errors.Is(err, txn.ErrMalformed) || errors.Is(err, syscall.EIO):
		d.lacksIdentity.Store(true)
		slog.Warn("ignoring damaged identity file; the log or a peer has the topology", "error", err)
		return d, nil, nil
	case err == nil && identity.Name != storeName:
		err = fmt.Errorf("data directory %q belongs to store %q, not %q", path, identity.Name, storeName)
	}
	if err != nil {
		return nil, nil, errors.Join(err, d.Close())
	}
	return d, identity.Topology, nil
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// MeasureUsage updates the results of GetFreeBytes and IsFull.
func (d *Directory) MeasureUsage() {
	if usage, err := d.FS.GetDiskUsage(d.path); err == nil {
		d.freeBytes.Store(int64(min(usage.AvailBytes, unknownFreeBytes)))
		d.logReserveBytes.Store(int64(GetLogReserveBytes(usage.TotalBytes)))
	}
}

// SetCompactionBytes makes the reserve include the space that a compaction takes before it frees any.
func (d *Directory) SetCompactionBytes(byteCount int64) { d.compactionBytes.Store(byteCount) }

// GetReserveBytes returns the free space below which the disk counts as full.
func (d *Directory) GetReserveBytes() int64 {
	return max(minReserveBytes, d.compactionBytes.Load()+deleteReserveBytes)
}

// IsFull reports whether the last measurement found less than the reserve. It does no I/O.
func (d *Directory) IsFull() bool { return d.GetFreeBytes() < d.GetReserveBytes() }

// IsExhausted reports whether the disk is too full even for deletes. It does no I/O.
func (d *Directory) IsExhausted() bool { return d.GetFreeBytes() < exhaustedBytes }

// FindFreeBytes is GetFreeBytes for a report. It returns nil if the file system does not tell.
func (d *Directory) FindFreeBytes() *uint64 {
	if freeBytes := d.GetFreeBytes(); freeBytes < unknownFreeBytes {
		return new(uint64(max(freeBytes, 0)))
	}
	return nil
}

// GetFreeBytes returns the free space at the last measurement. It does no I/O.
func (d *Directory) GetFreeBytes() int64 { return d.freeBytes.Load() }

func (d *Directory) getPath(name string) string { return d.FS.PathJoin(d.path, name) }

func (d *Directory) GetStoragePath() string { return d.getPath(StorageDirectoryName) }

func (d *Directory) GetLogPath(partition uint32) string {
	return d.getPath(fmt.Sprintf("log-%d", partition))
}

// Remove deletes path so that a crash cannot leave a part of it under that name.
func (d *Directory) Remove(path string) error {
	removed := path + removedSuffix
	if err := d.FS.RemoveAll(removed); err != nil {
		return err
	}
	if err := d.FS.Rename(path, removed); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := dirsync.Sync(d.FS, d.path); err != nil {
		return err
	}
	return d.FS.RemoveAll(removed)
}
