package tableindex

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

const (
	// maxSkippedKeys limits the deleted or invisible entries that one read passes, and its range tombstones.
	maxSkippedKeys = rowcache.MinTombstoneRun / 2
	// maxPooledBytes is the largest buffer of a cursor that is kept for the next read.
	maxPooledBytes = 256 << 10
)

// errUnsupported is the error of a read that Pebble does better.
var errUnsupported = errors.New("the read needs an iterator of Pebble")

// View reads one snapshot. All reads of the zero value fail.
type View struct {
	runs     *[]run
	sequence pebble.SeqNum
	// IsSequential makes Scan read many blocks at once, because it will reach the end of its range.
	IsSequential bool
}

// IsAbsent reports whether the filters in memory prove that key does not exist.
func (v View) IsAbsent(key []byte) bool {
	if v.runs == nil {
		return false
	}
	q := newKeyQuery(key)
	for _, r := range *v.runs {
		if index := r.search(key); index < len(r) {
			if t := &r[index]; t.minSequence < v.sequence && !rowcache.IsBelow(key, t.start) && t.file.mayMatch(&q) {
				return false
			}
		}
	}
	return true
}

// Scan calls visit for the rows from start on, in ascending order, until that returns false. visit must not retain its
// arguments. Scan ends at end, or earlier where a second table of a run begins, and returns that key.
func (v View) Scan(start, end []byte, visit func(key, value []byte) bool) (actualEnd []byte, err error) {
	if v.runs == nil {
		return nil, errUnsupported
	}
	for _, r := range *v.runs {
		if next := r.search(start) + 1; next < len(r) && rowcache.IsBelow(r[next].start, end) {
			end = r[next].start
		}
	}
	m := mergerPool.Get().(*merger)
	defer m.release()
	m.start, m.end, m.sequence, m.query = start, end, v.sequence, newQuery(start, end)
	if m.readLimit = shortReadLimit; v.IsSequential {
		m.readLimit = sequentialReadLimit
	}
	for _, r := range *v.runs {
		if index := r.search(start); index < len(r) && rowcache.IsBelow(r[index].start, end) {
			if isComplete, err := m.addTable(&r[index]); err != nil {
				return nil, err
			} else if isComplete {
				break
			}
		}
	}
	return end, m.visitRows(visit)
}

// Prefetch makes the kernel start the first disk reads of a Scan of [start, end), in the tables whose block index is in
// memory.
func (v View) Prefetch(start, end []byte) {
	if v.runs == nil {
		return
	}
	q := newQuery(start, end)
	for _, r := range *v.runs {
		if index := r.search(start); index < len(r) && rowcache.IsBelow(r[index].start, end) && r[index].file.mayMatch(&q) {
			r[index].file.prefetchBlocks(start, end)
		}
	}
}

// merger is the state of one Scan.
type merger struct {
	start, end []byte
	sequence   pebble.SeqNum
	query      query
	readLimit  readLimit
	// cursors has those that are at a key, from the newest table. Its capacity has others for reuse.
	cursors      []*cursor
	tombstones   []visibleTombstone
	skippedCount int
	key          []byte
}

// visibleTombstone deletes its range in all cursors after the one at cursorIndex, and the keys below its sequence
// number in that one.
type visibleTombstone struct {
	tombstone
	cursorIndex int
}

var mergerPool = sync.Pool{New: func() any { return new(merger) }}

func (m *merger) release() {
	cursors := m.cursors[:cap(m.cursors)]
	for index, c := range cursors {
		if c != nil && !c.reset() {
			cursors[index] = nil
		}
	}
	*m = merger{cursors: m.cursors[:0], key: m.key}
	mergerPool.Put(m)
}

// addTable adds t, which is older than the previous tables, and reports whether still older ones are irrelevant.
func (m *merger) addTable(t *table) (isComplete bool, err error) {
	if t.minSequence >= m.sequence {
		return false, nil
	}
	metadata, err := t.file.loadMetadata()
	if err != nil {
		return false, err
	}
	// The file of a virtual table has other keys too.
	start, end := getMaxKey(m.start, t.start), getMinKey(m.end, t.end)
	cursorIndex := len(m.cursors)
	if t.file.mayMatch(&m.query) {
		m.cursors = slices.Grow(m.cursors, 1)[:cursorIndex+1]
		if m.cursors[cursorIndex] == nil {
			m.cursors[cursorIndex] = new(cursor)
		}
		c := m.cursors[cursorIndex]
		if err := c.seek(m, t, metadata, start, end); err != nil {
			return false, err
		} else if !c.isValid {
			m.cursors = m.cursors[:cursorIndex]
		}
	}
	hasCursor := len(m.cursors) > cursorIndex
	isComplete = hasCursor && m.query.isKey
	tombstones := metadata.tombstones
	first := sort.Search(len(tombstones), func(index int) bool { return rowcache.IsBelow(start, tombstones[index].end) })
	for _, stored := range tombstones[first:] {
		if !rowcache.IsBelow(stored.start, end) {
			break
		} else if err := m.countSkippedKey(); err != nil {
			return false, err
		}
		clipped := tombstone{getMaxKey(stored.start, start), getMinKey(stored.end, end), t.getSequence(stored.sequence)}
		if clipped.sequence >= m.sequence {
			continue
		}
		isComplete = isComplete || (bytes.Equal(clipped.start, m.start) && bytes.Equal(clipped.end, m.end))
		if !hasCursor {
			// It deletes nothing in the last cursor, which is newer.
			clipped.sequence = 0
		}
		m.tombstones = append(m.tombstones, visibleTombstone{clipped, len(m.cursors) - 1})
	}
	return isComplete, nil
}

// getSequence returns the sequence number of an entry of t. Those of an ingested table are stored as zero.
func (t *table) getSequence(stored pebble.SeqNum) pebble.SeqNum {
	if t.minSequence == t.maxSequence {
		return t.minSequence
	}
	return stored
}

func getMinKey(a, b []byte) []byte {
	if rowcache.IsBelow(a, b) {
		return a
	}
	return b
}

func getMaxKey(a, b []byte) []byte {
	if rowcache.IsBelow(a, b) {
		return b
	}
	return a
}

func (m *merger) countSkippedKey() error {
	if m.skippedCount++; m.skippedCount > maxSkippedKeys {
		return errUnsupported
	}
	return nil
}

// isDeleted reports whether a range tombstone covers the key of the cursor at cursorIndex.
func (m *merger) isDeleted(cursorIndex int) bool {
	c := m.cursors[cursorIndex]
	return slices.ContainsFunc(m.tombstones, func(t visibleTombstone) bool {
		return (t.cursorIndex < cursorIndex || (t.cursorIndex == cursorIndex && t.sequence > c.sequence)) &&
			!rowcache.IsBelow(c.key, t.start) && rowcache.IsBelow(c.key, t.end)
	})
}

func (m *merger) visitRows(visit func(key, value []byte) bool) error {
	for {
		lowest := -1
		for index, c := range m.cursors {
			if c.isValid && (lowest < 0 || rowcache.IsBelow(c.key, m.cursors[lowest].key)) {
				lowest = index
			}
		}
		if lowest < 0 {
			return nil
		}
		value, exists, err := m.cursors[lowest].getValue()
		m.key = append(m.key[:0], m.cursors[lowest].key...)
		switch {
		case err != nil:
		case !exists || m.isDeleted(lowest):
			err = m.countSkippedKey()
		case !visit(m.key, value):
			return nil
		}
		if err != nil || m.query.isKey {
			return err
		}
		for _, c := range m.cursors[lowest:] {
			for c.isValid && bytes.Equal(c.key, m.key) {
				if err := c.moveForward(); err != nil {
					return err
				}
			}
		}
	}
}
