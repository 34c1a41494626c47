package engine

import (
	"bytes"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/tableindex"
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
	data     *tableindex.Snapshot
}

func (e *Engine) newDataSnapshot() *tableindex.Snapshot { return e.tables.NewSnapshot(e.db) }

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

// storedReader reads one keyspace of a Pebble snapshot.
type storedReader struct {
	keyspace keyspace
	// iterator is nil until a reader of openForMiss needs it.
	iterator *pebble.Iterator
	// engine and base are set if the snapshot is a base.
	engine            *Engine
	base              *baseSnapshot
	lower, upper      []byte
	ignoresTombstones bool
	// usesIndex makes readWindow try view first.
	usesIndex bool
	view      tableindex.View
}

// newStoredReader requires that data stays open.
func newStoredReader(data *tableindex.Snapshot, space keyspace) (*storedReader, error) {
	iterator, err := data.NewIter(nil)
	return &storedReader{keyspace: space, iterator: iterator, view: data.GetView()}, err
}

// openBase returns a reader for the current base. It must be called after the cache miss that it
// serves, because eviction may have removed rows that an earlier base does not have.
func (e *Engine) openBase(space keyspace) (*storedReader, error) {
	reader := &storedReader{keyspace: space, engine: e}
	return reader, reader.openIterator()
}

// openIterator moves r to the current base.
func (r *storedReader) openIterator() (err error) {
	r.engine.baseMutex.RLock()
	defer r.engine.baseMutex.RUnlock()
	r.base = r.engine.base.Load()
	r.view = r.base.data.GetView()
	r.iterator, err = r.base.data.NewIter(nil)
	return err
}

func (r *storedReader) close() {
	if r.iterator != nil {
		_ = r.iterator.Close()
	}
	r.iterator, r.view = nil, tableindex.View{}
}

func (r *storedReader) setBounds(start, end []byte) {
	r.lower, r.upper = r.keyspace.appendKey(r.lower[:0], start), r.keyspace.appendEnd(r.upper[:0], end)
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
	if r.iterator == nil {
		if err := r.openIterator(); err != nil {
			return err
		}
	}
	r.setBounds(start, end)
	r.iterator.SetBounds(r.lower, r.upper)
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

// readKey fills w with key alone.
func (r *storedReader) readKey(w *rowcache.Window, key []byte) error {
	return r.readWindow(w, key, rowcache.GetSuccessor(key), false, 1, math.MaxInt)
}

// readWindow fills w from one end of [start, end). It stops after maxRows rows or once it has
// maxBytes, and narrows the bounds of w accordingly.
func (r *storedReader) readWindow(w *rowcache.Window, start, end []byte, reverse bool, maxRows, maxBytes int) error {
	w.Reset()
	w.Start, w.End = start, end
	if r.usesIndex && rowcache.IsBelow(start, end) {
		if r.readIndexedWindow(w, start, end, reverse, maxRows, maxBytes) {
			return nil
		}
		w.Reset()
		w.End = end
	}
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
