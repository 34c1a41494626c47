package resolver

import (
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// BuildWriteFilter returns the Batch.write_filter of b, which must be resolved: the keys that its
// winners write or that expire, or nil if it has no version or a winner that deletes a range.
func (b *Batch) BuildWriteFilter() store.WriteFilter {
	if len(b.winners) == 0 && len(b.ExpiredKeys) == 0 {
		return nil
	}
	keyCount := len(b.ExpiredKeys)
	for _, t := range b.winners {
		keyCount += len(t.Mutations) + min(len(t.IdempotencyKey), 1)
	}
	filter := store.NewWriteFilter(keyCount)
	for _, key := range b.ExpiredKeys {
		filter.Add(store.HashFilterKey(key))
	}
	for _, t := range b.winners {
		for index := range t.Mutations {
			if t.Mutations[index].Kind == txn.MutationDeleteRange {
				return nil
			}
			filter.Add(store.HashFilterKey(t.Mutations[index].Key))
		}
		if len(t.IdempotencyKey) > 0 {
			filter.Add(store.HashFilterKey(t.IdempotencyKey))
		}
	}
	return filter
}
