package engine

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/timing"
)

const (
	// A checkpoint waits while level 0 has maxSublevels, which would make cache misses slow.
	maxSublevels         = 24
	sequentialBlockBytes = 64 << 10
)

// ingestChanges writes what changed between the last checkpoint and s as sorted files, and adds
// them to Pebble in one step together with the position.
func (e *Engine) ingestChanges(s *snapshot) error {
	for e.getSublevelCount() >= maxSublevels && e.lifetime.Err() == nil {
		e.sleep(timing.SlowPollInterval)
	}
	if importer := e.importer.Load(); importer != nil {
		importer.tables.ingest()
	}
	files := &runWriter{engine: e}
	defer files.removeFiles()
	var saved catalog
	steps := []func() error{
		func() error { return e.writeDeadlines(files, s) },
		func() (err error) {
			if files.getFileLimit, err = e.newOutcomeCutter(s); err != nil {
				return err
			}
			defer func() { files.getFileLimit = nil }()
			return e.writeTable(files, e.outcomes, encodeIDBound(s.Horizon), s.stamp)
		},
		func() error { return e.writeTable(files, e.rows, nil, s.stamp) },
		func() error {
			saved = e.saveRows(files, s)
			return cmp.Or(files.setPosition(s.Position), e.writeCatalog(files, saved, s.Position))
		},
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
		if err := files.finishFile(); err != nil {
			return err
		}
	}
	e.deadlineMutex.Lock()
	defer e.deadlineMutex.Unlock()
	if err := e.db.Ingest(e.lifetime, files.paths); err != nil {
		return err
	} else if e.isAbandoned.Load() {
		return ErrClosed
	}
	e.installCatalog(saved)
	e.trimmedThrough = max(e.trimmedThrough, s.expiredThrough)
	return nil
}

// writeTable writes the changes of the keys of t from start on.
func (e *Engine) writeTable(files *runWriter, t table, start []byte, until rowcache.Stamp) error {
	var changes rowcache.RowBuffer
	w := &changeWriter{files: files, space: t.keyspace}
	defer w.closeIterator()
	for rowcache.IsBelow(start, rowcache.MaxKey) {
		if err := e.lifetime.Err(); err != nil {
			return err
		}
		changes.Reset()
		start = t.CollectChanges(&changes, start, e.durableStamp, until)
		for index := range changes.GetRowCount() {
			if err := w.addChange(changes.GetKey(index), changes.GetValue(index),
				changes.GetVersion(index)); err != nil {
				return err
			}
		}
		if files.isFileFull() {
			if err := cmp.Or(w.finishTombstone(), files.finishFile()); err != nil {
				return err
			}
		}
	}
	return w.finishTombstone()
}

// changeWriter writes the results of CollectChanges. Each row that was written into a deleted range divides its gap.
// A range tombstone does not delete the rows of its own table, so one of them covers all the parts.
type changeWriter struct {
	files *runWriter
	space keyspace
	value []byte
	// start and end are the bounds of the tombstone that may still be extended. end is empty if there is none.
	start, end []byte
	// rangeCount is the number of deleted ranges so far, and stored reads their rows. It is nil until that is needed.
	rangeCount int
	stored     *pebble.Iterator
	// extraBytes is the size of the point tombstones that replace ranges, less that of their bounds.
	extraBytes int
}

func (w *changeWriter) addChange(key, value []byte, version uint64) error {
	isAdjacent := len(w.end) > 0 && bytes.Equal(key, w.end)
	if !isAdjacent {
		if err := w.finishTombstone(); err != nil {
			return err
		}
	}
	switch {
	case version == rowcache.VersionDeletedGap:
		if !isAdjacent {
			if isDeleted, err := w.deleteSmallRange(key, value); isDeleted || err != nil {
				return err
			}
			w.start = append(w.start[:0], key...)
		}
		w.end = append(w.end[:0], value...)
		return nil
	case isAdjacent:
		w.end = append(w.end, 0)
		if version == rowcache.VersionAbsent {
			return nil
		}
	case version == rowcache.VersionAbsent:
		return w.files.delete(w.space, key)
	}
	w.value = appendStoredValue(w.value[:0], version, value)
	return w.files.set(w.space, key, w.value)
}

func (w *changeWriter) finishTombstone() error {
	end := w.end
	w.end = w.end[:0]
	return w.files.deleteRange(w.space, w.start, end)
}

// runWriter writes ascending keys to a sequence of files.
type runWriter struct {
	engine *Engine
	// category is checkpointCategory if it is empty.
	category vfs.DiskWriteCategory
	// isSequential is set for files that are only read in key order, and so need no filters.
	isSequential bool
	paths        []string
	// spans has the keys of each finished file, and byteCount is their size.
	spans     []keySpan
	byteCount uint64
	writer    *sstable.Writer
	key, end  []byte
	// getFileLimit, if set, returns the key before which a file that begins with start must end.
	getFileLimit func(start []byte) []byte
	fileLimit    []byte
}

// prepare opens a file if none is open, and sets w.key.
func (w *runWriter) prepare(space keyspace, key []byte) error {
	w.key = space.appendKey(w.key[:0], key)
	if w.writer != nil && (w.getFileLimit == nil || rowcache.IsBelow(w.key, w.fileLimit)) {
		return nil
	}
	if err := w.finishFile(); err != nil {
		return err
	}
	if w.getFileLimit != nil {
		w.fileLimit = w.getFileLimit(w.key)
	}
	e := w.engine
	path := e.fs.PathJoin(e.getStagingDirectory(), fmt.Sprintf("%06d%s", e.stagedFileCount.Add(1), tableFileSuffix))
	w.paths = append(w.paths, path)
	file, err := e.fs.Create(path, cmp.Or(w.category, checkpointCategory))
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	level := 0
	// Pebble may move these tables to the last level without rewriting them.
	if space == outcomeKeyspace || w.category == importCategory {
		level = len(e.pebbleOptions.Levels) - 1
	}
	options := e.pebbleOptions.MakeWriterOptions(level, e.db.TableFormat())
	if w.isSequential {
		options.FilterPolicy, options.BlockSize = nil, sequentialBlockBytes
	}
	w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

func (w *runWriter) set(space keyspace, key, value []byte) error {
	if err := w.prepare(space, key); err != nil {
		return err
	}
	return w.writer.Set(w.key, value)
}

func (w *runWriter) delete(space keyspace, key []byte) error {
	if err := w.prepare(space, key); err != nil {
		return err
	}
	return w.writer.Delete(w.key)
}

func (w *runWriter) deleteRange(space keyspace, start, end []byte) error {
	if !rowcache.IsBelow(start, end) {
		return nil
	}
	if err := w.prepare(space, start); err != nil {
		return err
	}
	w.end = space.appendEnd(w.end[:0], end)
	return w.writer.DeleteRange(w.key, w.end)
}

// finishFile syncs and closes the open file, if any.
func (w *runWriter) finishFile() error {
	writer := w.writer
	w.writer = nil
	if writer == nil {
		return nil
	}
	if err := writer.Close(); err != nil {
		return err
	}
	written, err := writer.Metadata()
	if err != nil {
		return err
	}
	var span keySpan
	if written.HasPointKeys {
		span = keySpan{start: written.SmallestPoint.UserKey, end: rowcache.GetSuccessor(written.LargestPoint.UserKey)}
	}
	if written.HasRangeDelKeys {
		span = span.extend(keySpan{start: written.SmallestRangeDel.UserKey, end: written.LargestRangeDel.UserKey})
	}
	w.spans, w.byteCount = append(w.spans, span), w.byteCount+written.Size
	return nil
}

// getFileBytes returns the estimated size of the open file, or 0.
func (w *runWriter) getFileBytes() uint64 {
	if w.writer == nil {
		return 0
	}
	return w.writer.Raw().EstimatedSize()
}

func (w *runWriter) isFileFull() bool { return w.getFileBytes() >= w.engine.options.getTableBytes() }

// finishFullFile finishes the open file if it has the size of a table.
func (w *runWriter) finishFullFile() error {
	if !w.isFileFull() {
		return nil
	}
	return w.finishFile()
}

// removeFiles removes the files that Pebble has not taken.
func (w *runWriter) removeFiles() {
	_ = w.finishFile()
	for _, path := range w.paths {
		_ = w.engine.fs.Remove(path)
	}
	w.paths, w.spans, w.byteCount = nil, nil, 0
}
