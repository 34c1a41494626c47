package engine

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/timing"
)

const (
	tableFileSuffix                          = ".sst"
	checkpointCategory vfs.DiskWriteCategory = "checkpoint"
	importCategory     vfs.DiskWriteCategory = "import"
	bulkCategory       vfs.DiskWriteCategory = "bulk"
	// compactionCategory is the name that Pebble uses.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

	// The Raft log shares the disk, and its syncs wait behind large writes and deletes. So table
	// files are written back every bytesPerSync, and written and deleted at a limited rate.
	bytesPerSync         = 512 << 10
	writeBytesPerSecond  = 128 << 20
	deleteBytesPerSecond = 256 << 20
	// The write rate is not limited for compactions once level 0 has urgentSublevels, or for
	// checkpoints once memory usage exceeds urgentPercent.
	urgentSublevels = 12
	urgentPercent   = 92

	// Work that nothing waits for also pauses before each write, so that it takes neither whole cores
	// nor the disk in bursts. A full pause lasts pauseFactor times as long as the work since the last
	// one, up to maxPause, and at least pausePerMiB. See journal/checkpoint-pacing.md.
	pauseFactor = 2
	maxPause    = 200 * time.Millisecond
	pausePerMiB = 16 * time.Millisecond
	// The pauses of compactions shrink from compactionSublevels on, and end at urgentSublevels.
	compactionSublevels = 8

	// writeBufferBytes saves system calls: Pebble writes one block at a time.
	writeBufferBytes = 128 << 10
)

// errOpening ends a compaction that has started during pebble.Open, which would wait for it, for up to 20 s. Pebble
// starts it again afterwards.
var errOpening = errors.New("storage is being opened")

// pacedFS buffers the writes to table files and limits their rate.
type pacedFS struct {
	vfs.FS
	engine  *Engine
	limiter *rate.Limiter
}

func (f *pacedFS) Unwrap() vfs.FS { return f.FS }

func (f *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, tableFileSuffix) {
		return f.createWithMirror(name, category)
	}
	if f.engine.isOpening.Load() {
		// Pebble would retry in a busy loop. The delay is short, because Open and Close wait for it.
		time.Sleep(timing.PollInterval)
		return nil, errOpening
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		// Pebble would retry a failed compaction in a busy loop.
		f.engine.sleep(timing.MaxRetryDelay)
		return nil, err
	}
	writer := &pacedWriter{file: file, fs: f, category: category, runStart: time.Now(), generation: f.engine.compactionGeneration.Load()}
	table := &bufferedFile{File: file, engine: f.engine, path: name}
	// The parity comes first, because vfs.File.Write may modify its argument.
	table.buffer = bufio.NewWriterSize(io.MultiWriter(&table.parity, writer), writeBufferBytes)
	return table, nil
}

type pacedWriter struct {
	file     vfs.File
	fs       *pacedFS
	category vfs.DiskWriteCategory
	// runStart is when the last wait ended.
	runStart time.Time
	// generation is Engine.compactionGeneration at the creation of file.
	generation int64
}

// getPauseShare returns how much of a full pause applies. It falls from 1 to 0 as the work
// approaches its deadline.
func (w *pacedWriter) getPauseShare() float64 {
	e := w.fs.engine
	if w.category == importCategory || w.category == bulkCategory {
		// The caller limits the rate of an import.
		return 0
	}
	if w.category != checkpointCategory {
		spareCount := urgentSublevels - max(e.sublevelCount.Load(), compactionSublevels)
		return float64(spareCount) / (urgentSublevels - compactionSublevels)
	}
	deadline := e.checkpointDeadline.Load()
	if deadline == nil {
		return 0
	}
	share := float64(time.Until(*deadline)) / float64(e.options.CheckpointInterval)
	if e.isUsageAbove(dirtyUsagePercent) {
		// The next checkpoint is then due once dirtyPercent of the pool is dirty.
		share = min(share, 1-float64(e.dirtyBytes.Load()*100)/float64(e.poolBytes*dirtyPercent))
	}
	return share
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	e := w.fs.engine
	// pebble.DB.Close waits for running compactions, which would keep the store down for seconds.
	if e.lifetime.Err() != nil {
		return 0, ErrClosed
	}
	counter, isUrgent := compactionBytesCounter, e.sublevelCount.Load() >= urgentSublevels
	switch w.category {
	case checkpointCategory, importCategory:
		counter, isUrgent = checkpointBytesCounter, e.isUsageAbove(urgentPercent)
	case bulkCategory:
		// Without commits there is no sync of the log to delay.
		counter, isUrgent = checkpointBytesCounter, e.history.isIdle()
	case compactionCategory:
		if w.generation != e.compactionGeneration.Load() {
			return 0, errStaleCompaction
		}
	}
	if !isUrgent && !e.options.isUnpaced {
		// Both waits end early when the engine closes.
		if share := w.getPauseShare(); share > 0 {
			pause := max(min(pauseFactor*time.Since(w.runStart), maxPause), time.Duration(len(data))*pausePerMiB>>20)
			e.sleep(time.Duration(share * float64(pause)))
		}
		_ = w.fs.limiter.WaitN(e.lifetime, min(len(data), w.fs.limiter.Burst()))
	}
	w.runStart = time.Now()
	length, err := w.file.Write(data)
	if err != nil {
		e.sleep(timing.MaxRetryDelay)
	}
	counter.Add(float64(length))
	return length, err
}

// bufferedFile is a table file that is only appended to.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
	engine *Engine
	path   string
	parity parityEncoder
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

func (f *bufferedFile) Close() error {
	err := errors.Join(f.buffer.Flush(), f.File.Close())
	if err == nil {
		f.engine.writeParity(f.path, &f.parity)
	}
	return err
}
