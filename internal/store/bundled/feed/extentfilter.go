package feed

import (
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// entryFilter reduces queue entries to what the holder of extents needs for store.Changes.Expand.
type entryFilter struct {
	extents     topology.ExtentSet
	decoder     txn.Decoder
	transaction txn.Transaction
}

// appendFiltered appends the reduced form of entry, or nothing if extents contain neither its
// outcome nor any of its writes.
func (f *entryFilter) appendFiltered(buffer []byte, entry txn.Entry) ([]byte, error) {
	f.decoder.Reset()
	t := &f.transaction
	if err := f.decoder.Decode(entry, t); err != nil {
		return buffer, err
	}
	reduced := txn.Transaction{Mutations: t.Mutations[:0]}
	if len(t.IdempotencyKey) > 0 && f.extents.FindKey(t.IdempotencyKey) != nil {
		reduced.IdempotencyKey, reduced.IdempotencyTTL = t.IdempotencyKey, t.IdempotencyTTL
	}
	isNeeded := reduced.IdempotencyKey != nil || f.extents.ContainsID(t.ID[:])
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		isOwned := f.extents.FindKey(mutation.Key) != nil
		if mutation.Kind == txn.MutationDeleteRange {
			isOwned = len(f.extents.FindOverlapping(txn.Range{Start: mutation.Key, End: mutation.End})) > 0
		}
		// The results of adds are matched by position, so all adds stay.
		if isOwned || mutation.Kind == txn.MutationAdd {
			reduced.Mutations = append(reduced.Mutations, *mutation)
		}
		isNeeded = isNeeded || isOwned
	}
	if !isNeeded {
		return buffer, nil
	}
	return entry.AppendWithBody(buffer, &reduced), nil
}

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
