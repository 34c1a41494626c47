package storage

import (
	"bufio"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	tableFileSuffix                          = ".sst"
	checkpointCategory vfs.DiskWriteCategory = "checkpoint"

	// The Raft log shares the disk, and its syncs wait behind large writes and deletes. So table
	// files are written back every bytesPerSync, and written and deleted at a limited rate.
	bytesPerSync         = 512 << 10
	writeBytesPerSecond  = 128 << 20
	deleteBytesPerSecond = 256 << 20
	// The write rate is not limited for compactions once level 0 has urgentSublevels, or for
	// checkpoints once memory usage exceeds urgentPercent.
	urgentSublevels = 12
	urgentPercent   = 92

	// writeBufferBytes saves system calls: Pebble writes one block at a time.
	writeBufferBytes = 128 << 10
	// writeErrorDelay keeps Pebble from retrying a failed compaction in a busy loop.
	writeErrorDelay = 200 * time.Millisecond
)

// pacedFS buffers the writes to table files and limits their rate.
type pacedFS struct {
	vfs.FS
	engine  *Engine
	limiter *rate.Limiter
	// isOpen is set once pebble.Open, which reports a full disk as an error, has returned.
	isOpen atomic.Bool
}

func (f *pacedFS) Unwrap() vfs.FS { return f.FS }

func (f *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, tableFileSuffix) {
		return f.createMetadataFile(name, category)
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		f.engine.sleep(writeErrorDelay)
		return nil, err
	}
	writer := &pacedWriter{file: file, fs: f, isCheckpoint: category == checkpointCategory}
	return &bufferedFile{File: file, buffer: bufio.NewWriterSize(writer, writeBufferBytes)}, nil
}

type pacedWriter struct {
	file         vfs.File
	fs           *pacedFS
	isCheckpoint bool
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	e := w.fs.engine
	// pebble.DB.Close waits for running compactions, which would keep the store down for seconds.
	if e.lifetime.Err() != nil {
		return 0, ErrClosed
	}
	counter, isUrgent := compactionBytesCounter, e.sublevelCount.Load() >= urgentSublevels
	if w.isCheckpoint {
		counter, isUrgent = checkpointBytesCounter, e.isUsageAbove(urgentPercent)
	}
	if !isUrgent {
		// The wait ends early when the engine closes.
		_ = w.fs.limiter.WaitN(e.lifetime, min(len(data), w.fs.limiter.Burst()))
	}
	length, err := w.file.Write(data)
	if err != nil {
		e.sleep(writeErrorDelay)
	}
	counter.Add(float64(length))
	return length, err
}

// bufferedFile is a file that is only appended to.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *bufferedFile) flushBefore(sync func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return sync()
}

func (f *bufferedFile) Sync() error { return f.flushBefore(f.File.Sync) }

func (f *bufferedFile) SyncData() error { return f.flushBefore(f.File.SyncData) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
