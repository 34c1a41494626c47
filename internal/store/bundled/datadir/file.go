package datadir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
)

// appendChecksum appends the CRC-32 of content.
func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// cutChecksum is the inverse of appendChecksum.
func cutChecksum(data []byte) (content []byte, isIntact bool) {
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, false
	}
	return data[:end], true
}

func (d *Directory) readFile(path string) ([]byte, error) {
	file, err := d.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// replaceFile is atomic and durable.
func (d *Directory) replaceFile(path string, data []byte) error {
	file, err := d.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.FS.Rename(path+".new", path); err != nil {
		return err
	}
	return dirsync.Sync(d.FS, d.FS.PathDir(path))
}
