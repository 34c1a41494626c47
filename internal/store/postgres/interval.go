package postgres

import (
	"sort"

	"github.com/tidwall/btree"
)

// copiedNodeBytes estimates the tree nodes that the first range delete of a batch copies.
const copiedNodeBytes = 4 << 10

// rangeDelete is the last range delete that covers an interval.
type rangeDelete struct {
	sequence uint64
	// writeCount is the number of point writes of the segment that came before this delete.
	writeCount int32
}

// intervalMap maps a key to the range delete, or nil, of the keys from it up to the next one.
type intervalMap = btree.Map[string, *rangeDelete]

// intervalVersion has the range deletes of a segment up to one batch. Versions share their nodes.
type intervalVersion struct {
	sequence  uint64
	intervals *intervalMap
}

// getIntervals returns the range deletes up to batch sequence. The caller must not change them.
func (s *segment) getIntervals(sequence uint64) *intervalMap {
	versions := s.intervalVersions
	count := sort.Search(len(versions), func(index int) bool { return versions[index].sequence > sequence })
	if count == 0 {
		return &intervalMap{}
	}
	return versions[count-1].intervals
}

// deleteRange replaces the intervals that it covers, so its cost does not grow with their history.
func (s *segment) deleteRange(start, end string, sequence uint64) {
	if start >= end {
		return
	}
	intervals := s.getIntervals(sequence)
	if count := len(s.intervalVersions); count == 0 || s.intervalVersions[count-1].sequence != sequence {
		intervals = intervals.Copy()
		s.intervalVersions = append(s.intervalVersions, intervalVersion{sequence, intervals})
		s.byteCount += copiedNodeBytes
	}
	_, following := findInterval(intervals, end)
	var covered []string
	intervals.Ascend(start, func(key string, _ *rangeDelete) bool {
		if key < end {
			covered = append(covered, key)
		}
		return key < end
	})
	for _, key := range covered {
		intervals.Delete(key)
	}
	intervals.Set(start, &rangeDelete{sequence, int32(len(s.writes))})
	intervals.Set(end, following)
	s.byteCount += 2 * indexBytes
}

// findInterval returns the start and the range delete of the interval that contains key.
func findInterval(intervals *intervalMap, key string) (start string, deleted *rangeDelete) {
	intervals.Descend(key, func(foundStart string, found *rangeDelete) bool {
		start, deleted = foundStart, found
		return false
	})
	return start, deleted
}
