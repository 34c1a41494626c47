package storage

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// At each read of a damaged block, Pebble searches for a flipped bit, which takes seconds if the
// block is large. Readers of one block take turns, and Close waits for all of them. So once the
// engine is known to be corrupt, it reads no table file.

func (f *pacedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, tableFileSuffix) {
		return file, err
	}
	return &tableFile{File: file, engine: f.engine}, nil
}

// tableFile is a table file that is open for reading.
type tableFile struct {
	vfs.File
	engine *Engine
}

func (f *tableFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.engine.isCorrupt.Load() {
		return 0, ErrCorrupt
	}
	return f.File.ReadAt(data, offset)
}
