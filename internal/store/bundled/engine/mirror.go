package engine

import (
	"cmp"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only the manifest has the order of the tables, so one damaged bit in it would cost every row. Each manifest therefore
// has a mirror, which is written and synced with it. See journal/manifest-mirror.md.

const (
	manifestPrefix = "MANIFEST-"
	mirrorPrefix   = "mirror-"
)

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
		if mirrorCount, isIntact := countRecords(fs, mirrorPath); isIntact && mirrorCount > recordCount {
			e.options.Logger.Warn("replacing an incomplete manifest with its mirror", "path", path)
			if err := fs.Rename(mirrorPath, path); err != nil {
				return err
			}
		}
	}
	return nil
}

// countRecords returns the number of leading records that can be read at path, and whether the file ends after them.
func countRecords(fs vfs.FS, path string) (recordCount int, isIntact bool) {
	file, err := fs.Open(path)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; recordCount++ {
		next, err := records.Next()
		if err != nil {
			return recordCount, errors.Is(err, io.EOF)
		}
		if _, err := io.Copy(io.Discard, next); err != nil {
			return recordCount, false
		}
	}
}
