package txn

import (
	"bytes"
	"slices"
	"sort"
)

// RangeSet is non-empty ranges in key order, of which no two overlap or touch. Its methods do not modify it.
type RangeSet []Range

// IsEmpty reports whether r has no key.
func (r Range) IsEmpty() bool { return !r.Contains(r.Start) }

// NewRangeSet returns the union of ranges.
func NewRangeSet(ranges ...Range) (set RangeSet) {
	ranges = slices.DeleteFunc(slices.Clone(ranges), Range.IsEmpty)
	slices.SortFunc(ranges, func(a, b Range) int { return bytes.Compare(a.Start, b.Start) })
	for _, next := range ranges {
		last := len(set) - 1
		if last < 0 || (len(set[last].End) > 0 && bytes.Compare(set[last].End, next.Start) < 0) {
			set = append(set, next)
		} else if len(set[last].End) > 0 && next.Contains(set[last].End) {
			set[last].End = next.End
		}
	}
	return set
}

// Add returns the union of s and ranges.
func (s RangeSet) Add(ranges ...Range) RangeSet { return NewRangeSet(slices.Concat(s, ranges)...) }

// Subtract returns the keys of s that are not in other.
func (s RangeSet) Subtract(other RangeSet) (rest RangeSet) {
	for _, element := range s {
		isCovered := false
		for _, removed := range other.findOverlapping(element) {
			if bytes.Compare(element.Start, removed.Start) < 0 {
				rest = append(rest, Range{Start: element.Start, End: removed.Start})
			}
			element.Start, isCovered = removed.End, len(removed.End) == 0
		}
		if !isCovered && !element.IsEmpty() {
			rest = append(rest, element)
		}
	}
	return rest
}

// Intersect returns the keys that are in both s and other.
func (s RangeSet) Intersect(other RangeSet) RangeSet { return s.Subtract(s.Subtract(other)) }

// Covers reports whether s has every key of keyRange.
func (s RangeSet) Covers(keyRange Range) bool { return len(NewRangeSet(keyRange).Subtract(s)) == 0 }

// Overlaps reports whether s has a key of keyRange.
func (s RangeSet) Overlaps(keyRange Range) bool { return len(s.findOverlapping(keyRange)) > 0 }

// Contains reports whether key is in s.
func (s RangeSet) Contains(key []byte) bool {
	index := s.searchKey(key)
	return index < len(s) && s[index].Contains(key)
}

// searchKey returns the index of the first range that ends after key.
func (s RangeSet) searchKey(key []byte) int {
	return sort.Search(len(s), func(index int) bool { return len(s[index].End) == 0 || bytes.Compare(key, s[index].End) < 0 })
}

func (s RangeSet) findOverlapping(keyRange Range) RangeSet {
	start := s.searchKey(keyRange.Start)
	end := start
	for end < len(s) && s[end].Overlaps(keyRange) {
		end++
	}
	return s[start:end]
}
