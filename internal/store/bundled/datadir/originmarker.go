package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// originMarkerFileName is a file that contains its own creation time, so that a copy differs from the original.
const originMarkerFileName = "origin"

// IsCopy reports whether the files of d were copied since the last MarkOriginal. It is false if that is unknown, and
// for a snapshot of the whole volume.
func (d *Directory) IsCopy() bool {
	path := d.getPath(originMarkerFileName)
	data, _ := d.readFile(path)
	_, isIntact := cutChecksum(data)
	return isIntact && !bytes.Equal(data, d.encodeBirthTime(path))
}

// MarkOriginal makes IsCopy false for d, and true for its later copies. It creates a new file, so IsCopy is also true
// after an earlier copy has been written over the files of d.
func (d *Directory) MarkOriginal() error {
	path := d.getPath(originMarkerFileName)
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(d.encodeBirthTime(path))
	return errors.Join(err, file.Sync(), file.Close(), dirsync.Sync(d.FS, d.path))
}

// encodeBirthTime returns the content of an original marker at path.
func (d *Directory) encodeBirthTime(path string) []byte {
	var birthTime int64
	// A file system in memory has no Sys.
	if info, err := d.FS.Stat(path); err == nil && info.Sys() != nil {
		birthTime = platform.ReadBirthTime(path)
	}
	return appendChecksum(binary.LittleEndian.AppendUint64(nil, uint64(birthTime)))
}
