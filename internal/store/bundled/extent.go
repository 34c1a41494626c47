package bundled

import (
	"bytes"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// slotCount is the size of the space into which transaction IDs are hashed.
const slotCount = 1 << 32

// getSlot returns the outcome slot of a transaction ID. The function is part of the stored format.
func getSlot(id []byte) uint64 { return xxh3.Hash(id) % slotCount }

func getRange(extent *clusterpb.Extent) txn.Range {
	return txn.Range{Start: extent.Start, End: extent.End}
}

func containsSlot(extent *clusterpb.Extent, slot uint64) bool {
	return extent.SlotStart <= slot && slot < extent.SlotEnd
}

func containsRange(outer, inner txn.Range) bool {
	return bytes.Compare(outer.Start, inner.Start) <= 0 && (len(outer.End) == 0 || (len(inner.End) > 0 && bytes.Compare(inner.End, outer.End) <= 0))
}

// intersectRanges requires that first and second overlap.
func intersectRanges(first, second txn.Range) txn.Range {
	if bytes.Compare(second.Start, first.Start) > 0 {
		first.Start = second.Start
	}
	if len(first.End) == 0 || (len(second.End) > 0 && bytes.Compare(second.End, first.End) < 0) {
		first.End = second.End
	}
	return first
}

// findExtent returns the element of extents that contains inner, or nil.
func findExtent(extents extentSet, inner *clusterpb.Extent) *clusterpb.Extent {
	extent := extents.findKey(inner.Start)
	if extent == nil || !containsRange(getRange(extent), getRange(inner)) || inner.SlotStart < extent.SlotStart || extent.SlotEnd < inner.SlotEnd {
		return nil
	}
	return extent
}

// extentSet is disjoint extents in key order, which is also slot order.
type extentSet []*clusterpb.Extent

// searchKey returns the index of the first extent that ends after key.
func (s extentSet) searchKey(key []byte) int {
	return sort.Search(len(s), func(index int) bool { return len(s[index].End) == 0 || bytes.Compare(key, s[index].End) < 0 })
}

// searchSlot returns the index of the first extent that ends after slot.
func (s extentSet) searchSlot(slot uint64) int {
	return sort.Search(len(s), func(index int) bool { return slot < s[index].SlotEnd })
}

// findKey returns the extent that contains key, or nil.
func (s extentSet) findKey(key []byte) *clusterpb.Extent {
	if index := s.searchKey(key); index < len(s) && bytes.Compare(s[index].Start, key) <= 0 {
		return s[index]
	}
	return nil
}

func (s extentSet) containsID(id []byte) bool {
	slot := getSlot(id)
	index := s.searchSlot(slot)
	return index < len(s) && containsSlot(s[index], slot)
}

// findOverlapping returns the extents that have a key in common with keyRange.
func (s extentSet) findOverlapping(keyRange txn.Range) extentSet {
	start := s.searchKey(keyRange.Start)
	end := start
	for end < len(s) && getRange(s[end]).Overlaps(keyRange) {
		end++
	}
	return s[start:end]
}

// isEverything reports whether s contains all keys, and therefore all slots.
func (s extentSet) isEverything() bool {
	var end []byte
	for _, extent := range s {
		if !bytes.Equal(extent.Start, end) {
			return false
		}
		end = extent.End
	}
	return len(s) > 0 && len(end) == 0
}

// merge returns the union of s and other, which must be disjoint.
func (s extentSet) merge(other ...*clusterpb.Extent) extentSet {
	merged := append(append(extentSet{}, s...), other...)
	sort.Slice(merged, func(i, j int) bool { return bytes.Compare(merged[i].Start, merged[j].Start) < 0 })
	return merged
}
