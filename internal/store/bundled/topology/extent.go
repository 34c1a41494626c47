package topology

import (
	"bytes"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// slotCount is the size of the space into which transaction IDs are hashed.
const slotCount = 1 << 32

// GetSlot returns the outcome slot of a transaction ID. The function is part of the stored format.
func GetSlot(id []byte) uint64 { return xxh3.Hash(id) % slotCount }

func GetRange(extent *clusterpb.Extent) txn.Range {
	return txn.Range{Start: extent.Start, End: extent.End}
}

func ContainsSlot(extent *clusterpb.Extent, slot uint64) bool {
	return extent.SlotStart <= slot && slot < extent.SlotEnd
}

func ContainsRange(outer, inner txn.Range) bool {
	return bytes.Compare(outer.Start, inner.Start) <= 0 &&
		(len(outer.End) == 0 || (len(inner.End) > 0 && bytes.Compare(inner.End, outer.End) <= 0))
}

// IntersectRanges requires that first and second overlap.
func IntersectRanges(first, second txn.Range) txn.Range {
	if bytes.Compare(second.Start, first.Start) > 0 {
		first.Start = second.Start
	}
	if len(first.End) == 0 || (len(second.End) > 0 && bytes.Compare(second.End, first.End) < 0) {
		first.End = second.End
	}
	return first
}

// FindExtent returns nil unless extents contain all keys and all slots of inner. After a merge and a split, those can
// be in different elements. The result has the highest FromSequence and FromVersion of the elements with either.
func FindExtent(extents ExtentSet, inner *clusterpb.Extent) *clusterpb.Extent {
	found := extents.FindRange(GetRange(inner))
	if found == nil {
		return nil
	}
	for slot, index := inner.SlotStart, extents.SearchSlot(inner.SlotStart); slot < inner.SlotEnd; index++ {
		if index == len(extents) || slot < extents[index].SlotStart {
			return nil
		}
		next := extents[index]
		if next.FromSequence > found.FromSequence || next.FromVersion > found.FromVersion {
			found = found.CloneVT()
			found.FromSequence = max(found.FromSequence, next.FromSequence)
			found.FromVersion = max(found.FromVersion, next.FromVersion)
		}
		slot = next.SlotEnd
	}
	return found
}

// ExtentSet is disjoint extents in key order, which is also slot order.
type ExtentSet []*clusterpb.Extent

// SearchKey returns the index of the first extent that ends after key.
func (s ExtentSet) SearchKey(key []byte) int {
	return sort.Search(
		len(s),
		func(index int) bool { return len(s[index].End) == 0 || bytes.Compare(key, s[index].End) < 0 },
	)
}

// SearchSlot returns the index of the first extent that ends after slot.
func (s ExtentSet) SearchSlot(slot uint64) int {
	return sort.Search(len(s), func(index int) bool { return slot < s[index].SlotEnd })
}

// FindKey returns the extent that contains key, or nil.
func (s ExtentSet) FindKey(key []byte) *clusterpb.Extent {
	if index := s.SearchKey(key); index < len(s) && bytes.Compare(s[index].Start, key) <= 0 {
		return s[index]
	}
	return nil
}

// FindRange returns the element of s that contains keyRange, or nil. If adjacent elements contain it together, as after
// a merge, it returns the union of their keys, which may be read when all of them may.
func (s ExtentSet) FindRange(keyRange txn.Range) *clusterpb.Extent {
	index := s.SearchKey(keyRange.Start)
	if index == len(s) || bytes.Compare(keyRange.Start, s[index].Start) < 0 {
		return nil
	}
	union := s[index]
	for !ContainsRange(GetRange(union), keyRange) {
		index++
		if index == len(s) || !bytes.Equal(s[index].Start, union.End) {
			return nil
		}
		next := s[index]
		union = &clusterpb.Extent{
			Start: union.Start, End: next.End,
			FromSequence: max(union.FromSequence, next.FromSequence),
			FromVersion:  max(union.FromVersion, next.FromVersion),
		}
	}
	return union
}

func (s ExtentSet) ContainsID(id []byte) bool {
	slot := GetSlot(id)
	index := s.SearchSlot(slot)
	return index < len(s) && ContainsSlot(s[index], slot)
}

// FindOverlapping returns the extents that have a key in common with keyRange.
func (s ExtentSet) FindOverlapping(keyRange txn.Range) ExtentSet {
	start := s.SearchKey(keyRange.Start)
	end := start
	for end < len(s) && GetRange(s[end]).Overlaps(keyRange) {
		end++
	}
	return s[start:end]
}

// IsEverything reports whether s contains all keys and all slots.
func (s ExtentSet) IsEverything() bool {
	previous := &clusterpb.Extent{}
	for _, extent := range s {
		if !bytes.Equal(extent.Start, previous.End) || extent.SlotStart != previous.SlotEnd {
			return false
		}
		previous = extent
	}
	return len(previous.End) == 0 && previous.SlotEnd >= slotCount
}

// Merge returns the union of s and other, which must be disjoint.
func (s ExtentSet) Merge(other ...*clusterpb.Extent) ExtentSet {
	merged := append(append(ExtentSet{}, s...), other...)
	sort.Slice(merged, func(i, j int) bool { return bytes.Compare(merged[i].Start, merged[j].Start) < 0 })
	return merged
}
