package wal

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxSegmentBytes is the length after which a growing segment is ended.
	maxSegmentBytes = 32 << 20
	// maxRetainedBufferBytes is the largest write buffer that is kept for reuse.
	maxRetainedBufferBytes = 16 << 20
	// cachedSegmentCount is the number of newest segments that stay in the page cache, for a replica
	// that catches up and for a restart. See journal/checkpoint-pacing.md.
	cachedSegmentCount = 48
	// pageBytes is the unit of the page cache.
	pageBytes = 4096
	// maxGapBytes limits the other records, such as the end of a batch, between two entries of one read.
	maxGapBytes = 1024
)

// segment is one use of a file. Recycling the file creates a new segment.
type segment struct {
	segmentHeader
	file *segmentFile
	// length is the end of its last complete batch, and maxIndex the highest index in it.
	length   int64
	maxIndex uint64
}

// Location is the record of one entry. The zero value is that of an entry that is not synced.
type Location struct {
	segment *segment
	offset  int64
}

// ReadEntry returns the size bytes of the entry with index and term. It may run beside any method of
// WAL, and fails if the file has been recycled.
func (l Location) ReadEntry(index, term uint64, size int) ([]byte, error) {
	data := make([]byte, l.getEndOffset(size)-l.offset)
	err := l.segment.file.readAt(data, l.offset)
	if err == nil {
		if data, err = decodeEntry(data, l.segment.salt, index, term); err == nil {
			return data, nil
		}
	}
	return nil, fmt.Errorf("read entry %d at offset %d of %s: %w",
		index, l.offset, l.segment.file.path, err)
}

// IsFollowedBy reports whether at most maxGapBytes lie between the entry at l, which has size bytes, and next.
func (l Location) IsFollowedBy(next Location, size int) bool {
	gapBytes := next.offset - l.getEndOffset(size)
	return next.segment == l.segment && 0 <= gapBytes && gapBytes <= maxGapBytes
}

func (l Location) getEndOffset(size int) int64 {
	return l.offset + int64(recordHeaderBytes+entryHeaderBytes+size)
}

// ReadEntries is ReadEntry with one read for entries, which start at firstIndex and each satisfy IsFollowedBy for the
// next. It returns the data of the leading ones that are intact.
func ReadEntries(firstIndex uint64, entries []StoredEntry) (loaded [][]byte) {
	first, last := entries[0].Location, entries[len(entries)-1]
	buffer := make([]byte, last.Location.getEndOffset(last.Size)-first.offset)
	if first.segment.file.readAt(buffer, first.offset) != nil {
		return nil
	}
	for offset, entry := range entries {
		data, err := decodeEntry(
			buffer[entry.Location.offset-first.offset:], first.segment.salt, firstIndex+uint64(offset), entry.Term)
		if err != nil {
			break
		}
		loaded = append(loaded, data)
	}
	return loaded
}

// segmentFile is an open file that may be read while it is being closed.
type segmentFile struct {
	path string
	// size is the number of bytes that can be overwritten without a change to file metadata.
	size int64
	// generation is that of the pool when it opened the file.
	generation uint64

	mutex  sync.RWMutex
	handle vfs.File // Nil once closed.
}

func (f *segmentFile) readAt(buffer []byte, offset int64) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.handle == nil {
		return os.ErrClosed
	}
	_, err := io.ReadFull(io.NewSectionReader(f.handle, offset, int64(len(buffer))), buffer)
	if errors.Is(err, syscall.EIO) {
		return &UnreadableError{path: f.path, cause: err}
	}
	return err
}

// writeAndSync may be repeated after a failure: it dirties every page again, so it does not rely
// on what a failed sync has left in the page cache.
func (f *segmentFile) writeAndSync(data []byte, offset int64) error {
	if _, err := f.handle.WriteAt(data, offset); err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	if err := f.handle.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", f.path, err)
	}
	f.size = max(f.size, offset+int64(len(data)))
	return nil
}

func (f *segmentFile) close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	handle := f.handle
	f.handle = nil
	return handle.Close()
}

// WAL appends batches to a chain of segments. One goroutine at a time may call WriteBatch, and another
// MaintainSpares. Close must follow both.
type WAL struct {
	pool *filePool
	// segments are those that the log needs, oldest first.
	segments     []*segment
	lastSequence uint64
	// isAppendable is false until this process has started a segment. A loaded one may have torn
	// records after its end, which an append could make valid again.
	isAppendable bool
	// unconfirmedTail is the last batch of the last loaded segment. It may be only in the page
	// cache, even marked clean after a failed sync, so it is written again before anything else.
	unconfirmedTail []byte
	buffer          []byte
	liveBytes       atomic.Int64
}

// WriteBatch stores and syncs a batch of about batchBytes and sets the locations in writes. After an
// error it may be called again with the same batch.
func (w *WAL) WriteBatch(writes []Write, state State, batchBytes int64) error {
	if len(w.unconfirmedTail) > 0 {
		last := w.segments[len(w.segments)-1]
		if err := last.file.writeAndSync(w.unconfirmedTail, last.length-int64(len(w.unconfirmedTail))); err != nil {
			return err
		}
		w.unconfirmedTail = nil
	}
	current, err := w.selectSegment(batchBytes)
	if err != nil {
		return err
	}
	buffer := w.buffer[:0]
	if current.length == 0 {
		buffer = encodeSegmentHeader(buffer, current.segmentHeader)
	}
	buffer = appendBatch(buffer, current, writes, state)
	// A write that ends within an uncached page of a recycled file would read that page first.
	end := current.length + int64(len(buffer))
	padded := append(buffer, make([]byte, max(0, min(-end&(pageBytes-1), current.file.size-end)))...)
	if cap(padded) <= maxRetainedBufferBytes {
		w.buffer = padded
	}
	if err := current.file.writeAndSync(padded, current.length); err != nil {
		return err
	}
	current.length += int64(len(buffer))
	w.liveBytes.Add(int64(len(buffer)))
	w.pool.writtenBytes.Add(int64(len(buffer)))
	for _, change := range writes {
		if change.Snapshot != nil {
			w.releaseSegments(countObsoleteSegments(w.segments, change.Snapshot.Index, change.IsReset))
		}
	}
	return nil
}

// selectSegment returns the segment for a batch of about batchBytes. Overwriting a spare file is
// preferred to growing the current one, because its sync needs no journal commit.
func (w *WAL) selectSegment(batchBytes int64) (*segment, error) {
	header := segmentHeader{sequence: w.lastSequence + 1, firstSequence: w.lastSequence + 1}
	var last *segment
	if len(w.segments) > 0 {
		last = w.segments[len(w.segments)-1]
		// A segment without a batch has no header yet, so the chain cannot continue after it.
		w.isAppendable = w.isAppendable && (last.length == 0 || !w.pool.isRetired(last.file))
		if w.isAppendable && (last.length == 0 || last.length+batchBytes <= last.file.size) {
			return last, nil
		}
		header.previousSalt, header.previousLength = last.salt, uint64(last.length)
		header.firstSequence = w.segments[0].sequence
	}
	file := w.pool.takeSpare()
	if file == nil && w.isAppendable && last.length < maxSegmentBytes {
		return last, nil
	}
	if file == nil {
		var err error
		if file, err = w.pool.createFile(); err != nil {
			return nil, err
		}
	}
	header.salt = rand.Uint64() | 1
	w.segments = append(w.segments, &segment{segmentHeader: header, file: file})
	w.lastSequence, w.isAppendable = header.sequence, true
	if index := len(w.segments) - 1 - cachedSegmentCount; index >= 0 {
		// This takes milliseconds, and nothing depends on it.
		go w.segments[index].file.dropCachedPages()
	}
	return w.segments[len(w.segments)-1], nil
}

// countObsoleteSegments returns the length of the prefix that a snapshot in the last segment replaces.
func countObsoleteSegments(segments []*segment, snapshotIndex uint64, isReset bool) int {
	count := 0
	for count < len(segments)-1 && (isReset || segments[count].maxIndex <= snapshotIndex) {
		count++
	}
	return count
}

func (w *WAL) releaseSegments(count int) {
	for _, obsolete := range w.segments[:count] {
		w.liveBytes.Add(-obsolete.length)
		w.pool.addSpare(obsolete.file)
	}
	w.segments = w.segments[count:]
}

// Close closes the files and releases the lock.
func (w *WAL) Close() error {
	w.releaseSegments(len(w.segments))
	return w.pool.close()
}
