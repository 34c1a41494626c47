// Package overlay lays the buffered mutations of a transaction over the results of its reads.
package overlay

import (
	"bytes"
	"iter"
	"strconv"

	"github.com/tidwall/btree"

	"github.com/seqkv/seqkv/internal/txn"
)

// Index lets a transaction read its own mutations. Each mutation is indexed once, so any mix
// of n reads and writes takes O(n log n) time.
type Index struct {
	mutations []txn.Mutation
	// keys has the point mutations that no later range deletion has overwritten.
	keys btree.Map[string, *pendingWrite]
	// deletedRanges maps the start of each maximal deleted range to its end.
	deletedRanges btree.Map[string, string]
}

// pendingWrite is the state of one key: a base value followed by adds.
type pendingWrite struct {
	// hasBase is set once exists and value replace the stored state of the key.
	hasBase, exists bool
	value           []byte
	expireTime      int64
	// baseVersion is the version of the stored row that has become the base, or 0.
	baseVersion uint64
	// addIndexes are the adds that have not been applied to the base yet.
	addIndexes []int
}

// Update indexes the mutations that were appended since the last call.
func (w *Index) Update(mutations []txn.Mutation) {
	indexedCount := len(w.mutations)
	w.mutations = mutations
	for index := indexedCount; index < len(mutations); index++ {
		mutation := &mutations[index]
		key := string(mutation.Key)
		switch mutation.Kind {
		case txn.MutationPut, txn.MutationDelete:
			isPut := mutation.Kind == txn.MutationPut
			w.keys.Set(key, &pendingWrite{
				hasBase: true, exists: isPut, value: mutation.Value, expireTime: mutation.ExpireTime,
			})
		case txn.MutationDeleteRange:
			w.deleteRange(key, string(mutation.End))
		case txn.MutationAdd:
			write, ok := w.keys.Get(key)
			if !ok {
				write = &pendingWrite{hasBase: w.isDeleted(key)}
				w.keys.Set(key, write)
			}
			write.addIndexes = append(write.addIndexes, index)
		}
	}
}

func (w *Index) deleteRange(start, end string) {
	if start >= end {
		return
	}
	var overwrittenKeys []string
	w.keys.Ascend(start, func(key string, _ *pendingWrite) bool {
		if key < end {
			overwrittenKeys = append(overwrittenKeys, key)
		}
		return key < end
	})
	for _, key := range overwrittenKeys {
		w.keys.Delete(key)
	}
	for {
		otherStart, otherEnd := w.findDeletedRange(end)
		if otherEnd == "" || otherEnd < start {
			break
		}
		w.deletedRanges.Delete(otherStart)
		start, end = min(start, otherStart), max(end, otherEnd)
	}
	w.deletedRanges.Set(start, end)
}

// findDeletedRange returns the last deleted range that starts at or before key, or empty strings.
func (w *Index) findDeletedRange(key string) (start, end string) {
	w.deletedRanges.Descend(key, func(foundStart, foundEnd string) bool {
		start, end = foundStart, foundEnd
		return false
	})
	return start, end
}

func (w *Index) isDeleted(key string) bool {
	_, end := w.findDeletedRange(key)
	return key < end
}

// NeedsStoredValue reports whether the value of key depends on the snapshot.
func (w *Index) NeedsStoredValue(key []byte) bool {
	if write, ok := w.keys.Get(string(key)); ok {
		return !write.hasBase
	}
	return !w.isDeleted(string(key))
}

// GetBaseVersion returns the version of the stored row of key to which ApplyTo has applied adds, or 0.
func (w *Index) GetBaseVersion(key []byte) uint64 {
	if write, ok := w.keys.Get(string(key)); ok {
		return write.baseVersion
	}
	return 0
}

// ApplyTo turns item, the stored state of its key, into its state after the indexed mutations. It
// returns the failure of the first add that fails.
func (w *Index) ApplyTo(item *txn.Item) *txn.Failure {
	write, ok := w.keys.Get(string(item.Key))
	if !ok {
		if w.isDeleted(string(item.Key)) {
			*item = txn.Item{Key: item.Key}
		}
		return nil
	}
	if !write.hasBase {
		write.hasBase, write.exists, write.value, write.expireTime = true, item.Exists, item.Value, item.ExpireTime
		write.baseVersion = item.Version
	}
	for _, index := range write.addIndexes {
		number, reason := w.mutations[index].EvaluateAdd(write.value, write.exists)
		if reason != txn.FailureNone {
			return &txn.Failure{Reason: reason, Index: index, Key: item.Key, Version: item.Version, Number: number}
		}
		write.exists, write.value = true, strconv.AppendInt(nil, number, 10)
	}
	write.addIndexes = nil
	*item = txn.Item{Key: item.Key, Value: bytes.Clone(write.value), Exists: write.exists, ExpireTime: write.expireTime}
	return nil
}

// splitRange divides keyRange at the continueKey of a stored page into the part that the page
// answers and the rest. If the transaction deleted the stored rows that come next, the first part
// extends over them, so that they are never fetched.
func (w *Index) splitRange(
	keyRange txn.Range, continueKey []byte, reverse bool,
) (answered, rest txn.Range, isExhausted bool) {
	start, end := w.findDeletedRange(string(continueKey))
	if string(continueKey) < end {
		continueKey = []byte(end)
		if reverse {
			continueKey = []byte(start)
		}
	}
	if !keyRange.Contains(continueKey) || reverse && bytes.Equal(continueKey, keyRange.Start) {
		return keyRange, txn.Range{}, true
	}
	lower, upper := txn.Range{Start: keyRange.Start, End: continueKey}, txn.Range{Start: continueKey, End: keyRange.End}
	if reverse {
		return upper, lower, false
	}
	return lower, upper, false
}

// mergeKeys yields, in scan order, storedItems and an absent Item for every other written key in keyRange.
func (w *Index) mergeKeys(storedItems []txn.Item, keyRange txn.Range, reverse bool) iter.Seq[txn.Item] {
	return func(yield func(txn.Item) bool) {
		direction, isStopped := 1, false
		visitKey := func(text string, _ *pendingWrite) bool {
			key := []byte(text)
			if !keyRange.Contains(key) {
				// Descend starts at the exclusive end itself.
				return reverse && bytes.Equal(key, keyRange.End)
			}
			for len(storedItems) > 0 && direction*bytes.Compare(storedItems[0].Key, key) < 0 && !isStopped {
				isStopped, storedItems = !yield(storedItems[0]), storedItems[1:]
			}
			if !isStopped && (len(storedItems) == 0 || !bytes.Equal(storedItems[0].Key, key)) {
				isStopped = !yield(txn.Item{Key: key})
			}
			return !isStopped
		}
		if reverse {
			direction = -1
		}
		switch {
		case !reverse:
			w.keys.Ascend(string(keyRange.Start), visitKey)
		case len(keyRange.End) == 0:
			w.keys.Reverse(visitKey)
		default:
			w.keys.Descend(string(keyRange.End), visitKey)
		}
		for len(storedItems) > 0 && !isStopped {
			isStopped, storedItems = !yield(storedItems[0]), storedItems[1:]
		}
	}
}
