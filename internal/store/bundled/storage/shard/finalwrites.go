package shard

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// writeOverheadBytes is the memory of an element of finalWrites, without its key and value.
const writeOverheadBytes = 192

// writeTarget is a key, or the bounds of a range delete.
type writeTarget struct {
	start, end string
	isRange    bool
}

type orderedWrite struct {
	store.Write
	// index is the position among all writes that were added.
	index int
}

func (w *orderedWrite) getByteCount() int { return writeOverheadBytes + 2*len(w.Key) + len(w.Value) }

// finalWrites reduces a sequence of writes to the last one of each key and of each deleted range. It covers only
// keyRange, whose end it lowers to stay within maxBytes.
type finalWrites struct {
	keyRange                        txn.Range
	writes                          map[writeTarget]orderedWrite
	maxBytes, byteCount, addedCount int
}

func newFinalWrites(start []byte, maxBytes int) *finalWrites {
	return &finalWrites{keyRange: txn.Range{Start: start}, writes: map[writeTarget]orderedWrite{}, maxBytes: maxBytes}
}

// addWrites does not retain writes.
func (f *finalWrites) addWrites(writes []store.Write) {
	for _, write := range writes {
		f.addedCount++
		f.insertWrite(orderedWrite{Write: write, index: f.addedCount})
		for f.byteCount > f.maxBytes && f.halveRange() {
		}
	}
}

// insertWrite adds the part of write that is within f.keyRange.
func (f *finalWrites) insertWrite(write orderedWrite) {
	var target writeTarget
	if write.Kind == txn.MutationDeleteRange {
		deleted := txn.Range{Start: write.Key, End: write.Value}
		if !deleted.Overlaps(f.keyRange) {
			return
		}
		deleted = topology.IntersectRanges(deleted, f.keyRange)
		write.Key, write.Value, target = deleted.Start, deleted.End, writeTarget{end: string(deleted.End), isRange: true}
	} else if !f.keyRange.Contains(write.Key) {
		return
	}
	write.Key, write.Value, target.start = bytes.Clone(write.Key), bytes.Clone(write.Value), string(write.Key)
	if previous, isFound := f.writes[target]; isFound {
		f.byteCount -= previous.getByteCount()
	}
	f.writes[target], f.byteCount = write, f.byteCount+write.getByteCount()
}

// halveRange ends f.keyRange at the median of the keys and bounds inside it. It reports whether there is any.
func (f *finalWrites) halveRange() bool {
	var bounds []string
	for target := range f.writes {
		for _, bound := range []string{target.start, target.end} {
			if bound > string(f.keyRange.Start) && f.keyRange.Contains([]byte(bound)) {
				bounds = append(bounds, bound)
			}
		}
	}
	if len(bounds) == 0 {
		return false
	}
	slices.Sort(bounds)
	writes := f.sortWrites()
	f.keyRange.End, f.byteCount = []byte(bounds[len(bounds)/2]), 0
	clear(f.writes)
	for _, write := range writes {
		f.insertWrite(write)
	}
	return true
}

func (f *finalWrites) sortWrites() []orderedWrite {
	return slices.SortedFunc(maps.Values(f.writes), func(a, b orderedWrite) int { return cmp.Compare(a.index, b.index) })
}

// listWrites returns writes that have the same effect on f.keyRange as all that were added.
func (f *finalWrites) listWrites() (writes []store.Write) {
	for _, write := range f.sortWrites() {
		writes = append(writes, write.Write)
	}
	return writes
}
