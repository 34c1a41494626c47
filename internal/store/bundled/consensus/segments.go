package consensus

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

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
)

// segment is one use of a file. Recycling the file creates a new segment.
type segment struct {
	segmentHeader
	file *segmentFile
	// length is the end of its last complete batch, and maxIndex the highest index in it.
	length   int64
	maxIndex uint64
}

// location is the record of one entry.
type location struct {
	segment *segment
	offset  int64
}

// segmentFile is an open file that may be read while it is being closed.
type segmentFile struct {
	path string
	// size is the number of bytes that can be overwritten without a change to file metadata.
	size int64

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

// readEntry returns the data of the entry that is expected at stored.
func readEntry(stored location, expected position, size int) ([]byte, error) {
	buffer := make([]byte, recordHeaderBytes+entryHeaderBytes+size)
	err := stored.segment.file.readAt(buffer, stored.offset)
	if err == nil {
		var decoded record
		if decoded, err = decodeRecord(buffer, stored.segment.salt); err == nil && decoded.position == expected {
			return decoded.data, nil
		}
	}
	return nil, fmt.Errorf("read entry %d at offset %d of %s: %w",
		expected.index, stored.offset, stored.segment.file.path, errors.Join(errChecksum, err))
}

// diskLog appends batches to a chain of segments. One goroutine at a time may call its methods.
type diskLog struct {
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

// writeBatch stores and syncs a batch and sets the locations of its entries. After an error it may
// be called again with the same batch.
func (d *diskLog) writeBatch(next *batch) error {
	if len(d.unconfirmedTail) > 0 {
		last := d.segments[len(d.segments)-1]
		if err := last.file.writeAndSync(d.unconfirmedTail, last.length-int64(len(d.unconfirmedTail))); err != nil {
			return err
		}
		d.unconfirmedTail = nil
	}
	current, err := d.selectSegment(next.weight)
	if err != nil {
		return err
	}
	buffer := d.buffer[:0]
	if current.length == 0 {
		buffer = encodeSegmentHeader(buffer, current.segmentHeader)
	}
	for offset := range next.writes {
		change := &next.writes[offset]
		change.location = location{segment: current, offset: current.length + int64(len(buffer))}
		buffer = appendWriteRecord(buffer, current.salt, change)
		current.maxIndex = max(current.maxIndex, change.entry.GetIndex())
	}
	buffer = appendStateRecord(buffer, current.salt, next.state)
	// A write that ends within an uncached page of a recycled file would read that page first.
	end := current.length + int64(len(buffer))
	padded := append(buffer, make([]byte, max(0, min(-end&(pageBytes-1), current.file.size-end)))...)
	if cap(padded) <= maxRetainedBufferBytes {
		d.buffer = padded
	}
	if err := current.file.writeAndSync(padded, current.length); err != nil {
		return err
	}
	current.length += int64(len(buffer))
	d.liveBytes.Add(int64(len(buffer)))
	d.pool.writtenBytes.Add(int64(len(buffer)))
	for _, change := range next.writes {
		if change.snapshot != nil {
			d.releaseSegments(countObsoleteSegments(d.segments, change.snapshot.Index, change.isReset))
		}
	}
	return nil
}

// selectSegment returns the segment for a batch of about batchBytes. Overwriting a spare file is
// preferred to growing the current one, because its sync needs no journal commit.
func (d *diskLog) selectSegment(batchBytes int64) (*segment, error) {
	header := segmentHeader{sequence: d.lastSequence + 1, firstSequence: d.lastSequence + 1}
	var last *segment
	if len(d.segments) > 0 {
		last = d.segments[len(d.segments)-1]
		if d.isAppendable && (last.length == 0 || last.length+batchBytes <= last.file.size) {
			return last, nil
		}
		header.previousSalt, header.previousLength, header.firstSequence = last.salt, uint64(last.length), d.segments[0].sequence
	}
	file := d.pool.takeSpare()
	if file == nil && d.isAppendable && last.length < maxSegmentBytes {
		return last, nil
	}
	if file == nil {
		var err error
		if file, err = d.pool.createFile(); err != nil {
			return nil, err
		}
	}
	header.salt = rand.Uint64() | 1
	d.segments = append(d.segments, &segment{segmentHeader: header, file: file})
	d.lastSequence, d.isAppendable = header.sequence, true
	if index := len(d.segments) - 1 - cachedSegmentCount; index >= 0 {
		// This takes milliseconds, and nothing depends on it.
		go d.segments[index].file.dropCachedPages()
	}
	return d.segments[len(d.segments)-1], nil
}

// countObsoleteSegments returns the length of the prefix that a snapshot in the last segment replaces.
func countObsoleteSegments(segments []*segment, snapshotIndex uint64, isReset bool) int {
	count := 0
	for count < len(segments)-1 && (isReset || segments[count].maxIndex <= snapshotIndex) {
		count++
	}
	return count
}

func (d *diskLog) releaseSegments(count int) {
	for _, obsolete := range d.segments[:count] {
		d.liveBytes.Add(-obsolete.length)
		d.pool.addSpare(obsolete.file)
	}
	d.segments = d.segments[count:]
}

func (d *diskLog) close() error {
	d.releaseSegments(len(d.segments))
	return d.pool.close()
}
