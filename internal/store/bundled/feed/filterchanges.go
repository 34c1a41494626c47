package feed

import (
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// filterChanges removes the writes and outcomes that extents do not contain. It uses spare as the
// new c.Writes and returns the old one.
func filterChanges(c *store.Changes, extents topology.ExtentSet, spare []store.Write) []store.Write {
	writes := spare[:0]
	for _, write := range c.Writes {
		if write.Kind != txn.MutationDeleteRange {
			if extents.FindKey(write.Key) != nil {
				writes = append(writes, write)
			}
			continue
		}
		deleted := txn.Range{Start: write.Key, End: write.Value}
		for _, extent := range extents.FindOverlapping(deleted) {
			part := topology.IntersectRanges(deleted, topology.GetRange(extent))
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
