package engine

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only the manifest has the order of the tables, so one damaged bit in it would cost every row. Each manifest therefore
// has a mirror, which is written and synced with it. See journal/bugs/manifest-mirror.md.

const (
	manifestPrefix = "MANIFEST-"
	mirrorPrefix   = "mirror-"
)

// ErrIncompleteManifest marks an ErrCorrupt that a power loss can cause too, so every table may be intact.
var ErrIncompleteManifest = errors.New("the manifest has invalid bytes")

// getMirrorPath returns "" unless path is that of a manifest.
func getMirrorPath(fs vfs.FS, path string) string {
	if name := fs.PathBase(path); strings.HasPrefix(name, manifestPrefix) {
		return fs.PathJoin(fs.PathDir(path), mirrorPrefix+name)
	}
	return ""
}

// createWithMirror is createMetadataFile, with a mirror if path is that of a manifest.
func (f *pacedFS) createWithMirror(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.createMetadataFile(path, category)
	mirrorPath := getMirrorPath(f, path)
	if err != nil || mirrorPath == "" {
		return file, err
	}
	mirror, err := f.createMetadataFile(mirrorPath, category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &mirroredFile{File: file, mirror: mirror}, nil
}

type mirroredFile struct {
	vfs.File
	mirror vfs.File
}

func (f *mirroredFile) Write(data []byte) (int, error) {
	// vfs.File.Write may modify its argument.
	if _, err := f.mirror.Write(append([]byte(nil), data...)); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *mirroredFile) Sync() error { return cmp.Or(f.File.Sync(), f.mirror.Sync()) }

func (f *mirroredFile) Close() error { return errors.Join(f.File.Close(), f.mirror.Close()) }

// restoreManifests replaces each manifest that has fewer readable records than its intact mirror. If a crash caused the
// difference, Pebble had not acted on the further record, and either file is valid.
func (e *Engine) restoreManifests() error {
	fs, directory := e.options.FS, e.options.Dir
	// Pebble creates the directory, or reports why it cannot be listed.
	names, _ := fs.List(directory)
	for _, mirrorName := range names {
		if !strings.HasPrefix(mirrorName, mirrorPrefix+manifestPrefix) {
			continue
		}
		mirrorPath, path := fs.PathJoin(directory, mirrorName), fs.PathJoin(directory, mirrorName[len(mirrorPrefix):])
		recordCount, _ := countRecords(fs, path)
		if mirrorCount, err := countRecords(fs, mirrorPath); err == nil && mirrorCount > recordCount {
			e.options.Logger.Warn("replacing an incomplete manifest with its mirror", "path", path)
			if err := fs.Rename(mirrorPath, path); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkManifest returns an ErrCorrupt if neither the current manifest nor its mirror can be read to its end. Pebble
// would take the damage for an interrupted write, and delete the tables of all later records. Repair lets it do so, after
// the caller has set them aside.
func (e *Engine) checkManifest() error {
	fs := e.options.FS
	// pebble.Open reports all other errors.
	description, _ := pebble.Peek(e.options.Dir, fs)
	if description == nil || !description.Exists {
		return nil
	}
	path := description.ManifestFilename
	recordCount, err := countRecords(fs, path)
	if !errors.Is(err, ErrIncompleteManifest) {
		return nil
	}
	if mirrorCount, mirrorErr := countRecords(fs, getMirrorPath(fs, path)); mirrorErr == nil && mirrorCount >= recordCount {
		return nil
	}
	return ErrCorrupt.Withf("storage is corrupt: %s: %w after record %d", path, err, recordCount)
}

// countRecords returns the number of leading records that can be read at path, and ErrIncompleteManifest if other bytes
// follow them.
func countRecords(fs vfs.FS, path string) (recordCount int, _ error) {
	content, err := readWholeFile(fs, path)
	if err != nil {
		return 0, err
	}
	for records := record.NewReader(bytes.NewReader(content), 0); ; recordCount++ {
		if records.Offset() == int64(len(content)) {
			return recordCount, nil
		}
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return recordCount, ErrIncompleteManifest
		}
	}
}
