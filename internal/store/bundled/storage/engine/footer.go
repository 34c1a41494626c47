package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table ends with its format version and a magic number. Every release has written the same format, whose footer has
// no checksum. Pebble panics if damage turns that version into one with columnar blocks.
var footerMagic, footerVersion = sstable.TableFormatPebblev4.AsTuple()

// openTable opens a table file. A read of its footer returns errPebbleCorruption if that has a wrong format version.
func openTable(fileSystem vfs.FS, path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fileSystem.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return footerCheckedFile{file}, nil
}

type footerCheckedFile struct{ vfs.File }

func (f footerCheckedFile) ReadAt(data []byte, offset int64) (int, error) {
	const versionBytes = 4
	length, err := f.File.ReadAt(data, offset)
	footer, hasMagic := bytes.CutSuffix(data[:max(length, 0)], []byte(footerMagic))
	if !hasMagic || len(footer) < versionBytes {
		return length, err
	}
	if version := binary.LittleEndian.Uint32(footer[len(footer)-versionBytes:]); version != footerVersion {
		// A value can contain the magic number too.
		if info, statErr := f.Stat(); statErr != nil {
			return 0, statErr
		} else if info.Size() == offset+int64(length) {
			return 0, fmt.Errorf("%w: table has format version %d, expected %d", errPebbleCorruption, version, footerVersion)
		}
	}
	return length, err
}
