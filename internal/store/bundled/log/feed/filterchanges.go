package feed

import (
	"bytes"
	"sort"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// filterChanges removes the writes and outcomes that extents do not contain. It uses spare as the
// new c.Writes and returns the old one. A range delete yields one write per extent, except where a later one of the
// batch deletes the whole extent. So the writes number at most two per range delete plus one per extent.
func filterChanges(c *store.Changes, extents topology.ExtentSet, spare []store.Write) []store.Write {
	writes := spare[:0]
	var lastDeletes []int
	for writeIndex, write := range c.Writes {
		if write.Kind != txn.MutationDeleteRange {
			if extents.FindKey(write.Key) != nil {
				writes = append(writes, write)
			}
			continue
		}
		deleted := txn.Range{Start: write.Key, End: write.Value}
		first, end := findOverlappingIndexes(extents, deleted)
		if end-first > 1 && lastDeletes == nil {
			lastDeletes = findLastFullDeletes(c.Writes, extents)
		}
		for index := first; index < end; index++ {
			if lastDeletes != nil && writeIndex < lastDeletes[index] {
				continue
			}
			part := topology.IntersectRanges(deleted, topology.GetRange(extents[index]))
			write.Key, write.Value = part.Start, part.End
			writes = append(writes, write)
		}
	}
	outcomes := c.Outcomes[:0]
	for _, outcome := range c.Outcomes {
		if extents.ContainsID(outcome[:len(txn.ID{})]) {
			outcomes = append(outcomes, outcome)
		}
	}
	spare, c.Writes, c.Outcomes = c.Writes, writes, outcomes
	return spare
}

// findOverlappingIndexes returns the bounds of extents.FindOverlapping(keyRange), in logarithmic time.
func findOverlappingIndexes(extents topology.ExtentSet, keyRange txn.Range) (first, end int) {
	first = extents.SearchKey(keyRange.Start)
	return first, first + sort.Search(len(extents)-first, func(offset int) bool {
		return !topology.GetRange(extents[first+offset]).Overlaps(keyRange)
	})
}

// findLastFullDeletes returns for each extent the index of the last of writes that deletes all its keys, or 0.
func findLastFullDeletes(writes []store.Write, extents topology.ExtentSet) []int {
	lastDeletes := make([]int, len(extents))
	for writeIndex, write := range writes {
		if write.Kind != txn.MutationDeleteRange {
			continue
		}
		deleted := txn.Range{Start: write.Key, End: write.Value}
		first, end := findOverlappingIndexes(extents, deleted)
		for index := first; index < end; index++ {
			if (index > first && index < end-1) || containsRange(deleted, topology.GetRange(extents[index])) {
				lastDeletes[index] = writeIndex
			}
		}
	}
	return lastDeletes
}

func containsRange(outer, inner txn.Range) bool {
	part := topology.IntersectRanges(outer, inner)
	return bytes.Equal(part.Start, inner.Start) && bytes.Equal(part.End, inner.End)
}
