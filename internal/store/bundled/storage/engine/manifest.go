package engine

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/timing"
)

// Pebble treats a failed write to its manifest as fatal, so on a full disk such a write waits. That includes
// the new manifest of pebble.Open, during which no log is applied, so probeSpace precedes it.
//
// If the engine closes during such a wait, it abandons its directory: that write and all later changes report success
// without an effect. The files are then as after a crash.

const (
	probeFileName = "space-probe"
	// probeMarginBytes covers the other files that pebble.Open writes.
	probeMarginBytes = 16 << 10
)

// probeSpace writes and deletes a file that is larger than the manifest and its mirror in directory, which need not exist.
func probeSpace(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if err != nil {
		directory = fs.PathDir(directory)
	}
	var manifestBytes int64
	for _, name := range names {
		if strings.HasPrefix(name, manifestPrefix) {
			if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil {
				manifestBytes = max(manifestBytes, info.Size())
			}
		}
	}
	path := fs.PathJoin(directory, probeFileName)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, 2*manifestBytes+probeMarginBytes))
	return errors.Join(err, file.Close(), fs.Remove(path))
}

// isDiskFull reports whether err means that the file system or the user's quota has no space.
func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// waitForSpace reports whether the operation that returned err should be repeated.
func (f *pacedFS) waitForSpace(err error) bool {
	if !isDiskFull(err) {
		return false
	}
	f.engine.sleep(timing.MaxRetryDelay)
	if f.engine.lifetime.Err() != nil {
		f.engine.isAbandoned.Store(true)
	}
	return true
}

// changeUnlessAbandoned runs change, which writes, renames or removes a file.
func (f *pacedFS) changeUnlessAbandoned(change func() error) error {
	if f.engine.isAbandoned.Load() {
		return nil
	}
	return change()
}

func (f *pacedFS) Remove(name string) error {
	return f.changeUnlessAbandoned(func() error {
		if mirrorPath := getMirrorPath(f, name); mirrorPath != "" {
			// A manifest of an earlier release has none. One that remains becomes an obsolete manifest at the next start.
			_ = f.FS.Remove(mirrorPath)
		}
		f.engine.tables.ReleaseFile(name)
		err := f.removeWithParity(name)
		if err == nil || errors.Is(err, os.ErrNotExist) {
			f.engine.undeletedTables.Delete(name)
		} else if strings.HasSuffix(name, tableFileSuffix) {
			f.engine.undeletedTables.Store(name, nil)
		}
		return err
	})
}

// changeWithSpace is changeUnlessAbandoned, and repeats change while the disk is full.
func (f *pacedFS) changeWithSpace(change func() error) error {
	for {
		if err := f.changeUnlessAbandoned(change); !f.waitForSpace(err) {
			return err
		}
	}
}

func (f *pacedFS) Rename(source, target string) error {
	// If pebble.Open failed at its rename, a compaction that it has started would panic.
	return f.changeWithSpace(func() error { return f.FS.Rename(source, target) })
}

func (f *pacedFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &metadataDirectory{File: directory, fs: f}, nil
}

// metadataDirectory has Pebble's marker files. Pebble panics if it cannot sync a new one.
type metadataDirectory struct {
	vfs.File
	fs *pacedFS
}

func (d *metadataDirectory) Sync() error { return d.fs.changeWithSpace(d.File.Sync) }

// createMetadataFile creates a manifest, a marker or another file that is not a table.
func (f *pacedFS) createMetadataFile(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for !f.engine.isAbandoned.Load() {
		file, err := f.FS.Create(name, category)
		if err == nil {
			return &metadataFile{File: file, fs: f}, nil
		}
		if !f.waitForSpace(err) {
			return nil, err
		}
	}
	return vfs.NewMem().Create(f.PathBase(name), category)
}

type metadataFile struct {
	vfs.File
	fs *pacedFS
	// unsynced was written after the first syncedBytes.
	unsynced    []byte
	syncedBytes int64
}

// Sync writes the data again after a failure, which may have left its pages marked as clean.
func (f *metadataFile) Sync() error {
	err := f.File.Sync()
	for f.fs.waitForSpace(err) {
		err = f.fs.changeUnlessAbandoned(func() error {
			if _, err := f.WriteAt(slices.Clone(f.unsynced), f.syncedBytes); err != nil {
				return err
			}
			return f.File.Sync()
		})
	}
	f.syncedBytes, f.unsynced = f.syncedBytes+int64(len(f.unsynced)), nil
	return err
}

func (f *metadataFile) Write(data []byte) (int, error) {
	f.unsynced = append(f.unsynced, data...)
	for writtenBytes := 0; !f.fs.engine.isAbandoned.Load(); {
		length, err := f.File.Write(data[writtenBytes:])
		writtenBytes += length
		if !f.fs.waitForSpace(err) {
			return writtenBytes, err
		}
	}
	return len(data), nil
}
