package datadir

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// feedMarkerFileName is an empty file that exists while the log is kept for change feeds.
const feedMarkerFileName = "feed"

// HasFeedMarker reports whether the marker exists, or may exist.
func (d *Directory) HasFeedMarker() bool {
	_, err := d.FS.Stat(d.getPath(feedMarkerFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// SetFeedMarker durably creates or removes the marker.
func (d *Directory) SetFeedMarker(exists bool) error {
	path := d.getPath(feedMarkerFileName)
	if !exists {
		return d.Remove(path)
	}
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), dirsync.Sync(d.FS, d.path))
}
