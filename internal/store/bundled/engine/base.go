package engine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/rowcache"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// baseSnapshot is a checkpoint in Pebble. The engine's base is the last checkpoint that is not
// newer than any readable snapshot. Rows written after it stay in memory, so whatever memory lacks
// is the same in the base and in every snapshot.
type baseSnapshot struct {
	stamp rowcache.Stamp
	// sequence is that of the last batch in the checkpoint.
	sequence uint64
	bulk     *BulkState
	data     *pebble.Snapshot
}

// advanceBase makes next the base, unless a concurrent call has installed a later one.
func (e *Engine) advanceBase(next *baseSnapshot) {
	e.baseMutex.Lock()
	obsolete := next
	if next.stamp > e.base.Load().stamp {
		obsolete = e.base.Swap(next)
	}
	e.baseMutex.Unlock()
	_ = obsolete.data.Close()
	wakeup.Notify(e.evictionSignal)
}

// storedReader reads one keyspace of a Pebble snapshot with one iterator.
type storedReader struct {
	keyspace keyspace
	iterator *pebble.Iterator
	// engine and base are set if the snapshot is a base.
	engine            *Engine
	base              *baseSnapshot
	lower, upper      []byte
	ignoresTombstones bool
	// isSequential is set for ascending ranges that are close to each other. Each change of the prefix filter
	// would discard the blocks that the iterator has read.
	isSequential bool
	// filter is that of the iterator, if its prefix is not empty.
	filter prefixFilter
}

func newStoredReader(data *pebble.Snapshot, space keyspace) (*storedReader, error) {
	iterator, err := data.NewIter(nil)
	return &storedReader{keyspace: space, iterator: iterator}, err
}

// openBase returns a reader for the current base. It must be called after the cache miss that it
// serves, because eviction may have removed rows that an earlier base does not have.
func (e *Engine) openBase(space keyspace) (*storedReader, error) {
	return e.openBaseFor(space, nil, rowcache.MaxKey)
}

// openBaseFor is openBase for a reader whose first read is of [start, end). Pebble builds an iterator again after each
// change of its filter.
func (e *Engine) openBaseFor(space keyspace, start, end []byte) (reader *storedReader, err error) {
	growStack(0)
	reader = &storedReader{keyspace: space, engine: e}
	reader.lower, reader.upper = space.appendKey(nil, start), space.appendEnd(nil, end)
	reader.updateFilter()
	e.baseMutex.RLock()
	defer e.baseMutex.RUnlock()
	reader.base = e.base.Load()
	reader.iterator, err = reader.base.data.NewIter(reader.getOptions())
	return reader, err
}

func (r *storedReader) close() { _ = r.iterator.Close() }

// applyBounds limits the iterator to [r.lower, r.upper), and to the tables that may have keys there.
func (r *storedReader) applyBounds() {
	if r.updateFilter() {
		r.iterator.SetOptions(r.getOptions())
	} else {
		r.iterator.SetBounds(r.lower, r.upper)
	}
}

// updateFilter sets the filter for [r.lower, r.upper), and reports whether that has changed it.
func (r *storedReader) updateFilter() bool {
	var prefix []byte
	if r.keyspace == rowKeyspace && !r.isSequential {
		prefix = findFilteredPrefix(r.lower, r.upper)
	}
	if bytes.Equal(prefix, r.filter.prefix) {
		return false
	}
	r.filter.prefix = append(r.filter.prefix[:0], prefix...)
	return true
}

func (r *storedReader) getOptions() *pebble.IterOptions {
	options := &pebble.IterOptions{LowerBound: r.lower, UpperBound: r.upper}
	if len(r.filter.prefix) > 0 {
		// Pebble appends a filter of its own.
		options.PointKeyFilters = append(make([]pebble.BlockPropertyFilter, 0, 2), &r.filter)
	}
	return options
}

// iterate calls visit for the rows in [start, end) until it returns false.
func (r *storedReader) iterate(
	start, end []byte,
	reverse bool,
	visit func(key, value []byte, version uint64) bool,
) error {
	if !rowcache.IsBelow(start, end) {
		return nil
	}
	r.lower, r.upper = r.keyspace.appendKey(r.lower[:0], start), r.keyspace.appendEnd(r.upper[:0], end)
	r.applyBounds()
	first, next := r.iterator.First, r.iterator.Next
	if reverse {
		first, next = r.iterator.Last, r.iterator.Prev
	}
	r.iterator.ResetStats()
	for isValid := first(); ; isValid = next() {
		if r.engine != nil && r.keyspace == rowKeyspace && !r.ignoresTombstones {
			r.reportTombstones(start, end, reverse)
		}
		if !isValid {
			return r.iterator.Error()
		}
		version, value, err := decodeStoredValue(r.iterator.Value())
		if err != nil || !visit(r.iterator.Key()[1:], value, version) {
			return err
		}
	}
}

// reportTombstones tells the engine if the iterator's last move within [start, end) passed a run of
// tombstones.
func (r *storedReader) reportTombstones(start, end []byte, reverse bool) {
	pointCount := r.iterator.Stats().InternalStats.PointCount
	r.iterator.ResetStats()
	if pointCount < rowcache.MinTombstoneRun {
		return
	}
	var key []byte
	if r.iterator.Valid() {
		key = r.iterator.Key()[1:]
	}
	r.engine.reportTombstones(getKeyInRun(key, start, end, reverse), tombstonesInPebble)
}

// get returns VersionAbsent for a missing key. The value is valid until the next call.
func (r *storedReader) get(key []byte) (version uint64, value []byte, err error) {
	r.lower = r.keyspace.appendKey(r.lower[:0], key)
	// The bounds keep Pebble from opening the next table of each level that has none for key.
	r.upper = append(append(r.upper[:0], r.lower...), 0)
	r.applyBounds()
	if !r.iterator.SeekPrefixGE(r.lower) {
		return rowcache.VersionAbsent, nil, r.iterator.Error()
	}
	return decodeStoredValue(r.iterator.Value())
}

// readKey fills w with key alone.
func (r *storedReader) readKey(w *rowcache.Window, key []byte) error {
	w.Reset()
	w.Start, w.End = key, rowcache.GetSuccessor(key)
	version, value, err := r.get(key)
	if version != rowcache.VersionAbsent {
		w.Append(key, value, version)
	}
	return err
}

// readWindow fills w from one end of [start, end). It stops after maxRows rows or once it has
// maxBytes, and narrows the bounds of w accordingly.
func (r *storedReader) readWindow(w *rowcache.Window, start, end []byte, reverse bool, maxRows, maxBytes int) error {
	w.Reset()
	w.Start, w.End = start, end
	return r.iterate(start, end, reverse, func(key, value []byte, version uint64) bool {
		switch {
		case w.GetRowCount() < maxRows && w.GetByteCount() < maxBytes:
			w.Append(key, value, version)
			return true
		case reverse:
			w.Start = bytes.Clone(w.GetKey(w.GetRowCount() - 1))
		default:
			w.End = bytes.Clone(key)
		}
		return false
	})
}
