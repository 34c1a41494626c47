package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble keeps each range tombstone on the heap, and a read of a table decodes all of that table's. So a checkpoint
// that has many deletes the stored rows of the small ones by key. See journal/small-range-deletes.md.

const (
	// maxBlindTombstones range tombstones of one checkpoint are written without a read.
	maxBlindTombstones = 1024
	// maxSmallRangeRows is the most stored rows that a small range has.
	maxSmallRangeRows = 256
)

// deleteSmallRange deletes the stored rows in [start, end) by key, unless it reports that a range tombstone should.
func (w *changeWriter) deleteSmallRange(start, end []byte) (isDeleted bool, err error) {
	if w.rangeCount++; w.rangeCount <= maxBlindTombstones {
		return false, nil
	}
	lower, upper := w.space.appendKey(nil, start), w.space.appendEnd(nil, end)
	if w.stored != nil {
		w.stored.SetBounds(lower, upper)
	} else if w.stored, err = w.files.engine.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}); err != nil {
		return false, err
	}
	var keys [][]byte
	for isValid := w.stored.First(); isValid && len(keys) <= maxSmallRangeRows; isValid = w.stored.Next() {
		keys = append(keys, bytes.Clone(w.stored.Key()[1:]))
	}
	// A range tombstone also deletes what cannot be read.
	isDeleted = len(keys) <= maxSmallRangeRows && w.stored.Error() == nil
	for index := 0; isDeleted && index < len(keys) && err == nil; index++ {
		err = w.files.delete(w.space, keys[index])
	}
	return isDeleted, err
}

func (w *changeWriter) closeIterator() {
	if w.stored != nil {
		_ = w.stored.Close()
	}
}
