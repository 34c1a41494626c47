package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// Pebble keeps each range tombstone on the heap, and a read of a table decodes all of that table's. So a checkpoint
// that has many deletes the stored rows of the small ones by key. See journal/bugs/small-range-deletes.md.

const (
	// maxBlindTombstones range tombstones of one checkpoint are written without a read.
	maxBlindTombstones = 1024
	// maxFullDiskBlindTombstones replaces it on a full disk, where checkpoints follow each other without a pause.
	maxFullDiskBlindTombstones = 16
	// maxSmallRangeRows is the most stored rows that a small range has.
	maxSmallRangeRows = 256
	// The reserve of the disk counts only the bounds of a deleted range. So the point tombstones of a checkpoint exceed
	// those by at most maxExtraTombstoneBytes, and on a full disk by at most extraBytesPerRange for each range.
	maxExtraTombstoneBytes = 32 << 20
	extraBytesPerRange     = 128
	// Each key counts keyOverheadBytes more. A table omits the prefix that a key shares with the previous one, except in
	// one of keysPerFullKey.
	keyOverheadBytes = 16
	keysPerFullKey   = 16
)

// deleteSmallRange deletes the stored rows in [start, end) by key, unless it reports that a range tombstone should.
func (w *changeWriter) deleteSmallRange(start, end []byte) (isDeleted bool, err error) {
	w.rangeCount++
	maxBlindCount, maxExtraBytes := maxBlindTombstones, maxExtraTombstoneBytes
	if e := w.files.engine; e.IsDiskFull() {
		maxExtraBytes = 0
	} else if e.isSpaceLow() {
		maxBlindCount, maxExtraBytes = maxFullDiskBlindTombstones, min(w.rangeCount*extraBytesPerRange, maxExtraBytes)
	}
	if w.rangeCount <= maxBlindCount {
		return false, nil
	}
	lower, upper := w.space.appendKey(nil, start), w.space.appendEnd(nil, end)
	if w.stored != nil {
		w.stored.SetBounds(lower, upper)
	} else if w.stored, err = w.files.engine.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}); err != nil {
		return false, err
	}
	var keys [][]byte
	extraBytes := w.extraBytes - len(lower) - len(upper) - 2*keyOverheadBytes
	for isValid := w.stored.First(); isValid; isValid = w.stored.Next() {
		key := w.stored.Key()[1:]
		extraBytes += len(key) + keyOverheadBytes
		if len(keys)%keysPerFullKey != 0 {
			extraBytes -= rowcache.GetCommonPrefixLength(keys[len(keys)-1], key)
		}
		if len(keys) == maxSmallRangeRows || extraBytes > maxExtraBytes {
			return false, nil
		}
		keys = append(keys, bytes.Clone(key))
	}
	// A range tombstone also deletes what cannot be read.
	isDeleted, w.extraBytes = w.stored.Error() == nil, extraBytes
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
