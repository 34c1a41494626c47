package recent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// While there are scans, every batch is sorted before it can answer one. So the sort compares integers and not keys.
// See journal/stalls-with-many-stores.md.

const (
	// A sort entry is abbreviationBytes of a key, followed by the offset of its write in the batch.
	abbreviationBytes = 6
	offsetBits        = 64 - 8*abbreviationBytes
	offsetMask        = 1<<offsetBits - 1
	// maxSortedWrites limits the writes of a batch that a scan visits.
	maxSortedWrites = 1 << (offsetBits - 1)
)

// sortedWrites has the last write to each key of a batch, in key order.
type sortedWrites struct {
	// prefix starts every key, and the abbreviations in entries follow it.
	prefix  []byte
	entries []uint64
}

// abbreviateKey returns a sort entry without an offset. It preserves the order of keys, except that they can become equal.
func abbreviateKey(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:abbreviationBytes], key)
	return binary.BigEndian.Uint64(padded[:])
}

// startSort sorts batches, whose changes are group, on another goroutine. So no scan does, which would keep the next Add
// waiting. finish does what that goroutine has not begun, after which group is no longer used.
func startSort(batches []*indexedBatch, group []*store.Changes) (finish func()) {
	finish = func() {
		for index, batch := range batches {
			batch.sortOnce.Do(func() {
				writes := group[index].Writes
				keys := make([][]byte, 0, len(writes))
				for index := range writes {
					if isKeyWrite(&writes[index]) {
						keys = append(keys, writes[index].Key)
					}
				}
				batch.sorted = sortKeys(keys)
			})
		}
	}
	go finish()
	return finish
}

// sortBatch sorts count writes from the position start.
func (x *Index) sortBatch(start, count uint64) sortedWrites {
	keys := make([][]byte, count)
	for offset := range count {
		keys[offset] = x.getKey(start + offset)
	}
	return sortKeys(keys)
}

// sortKeys takes the key of each write of a batch. It omits a batch above maxSortedWrites.
func sortKeys(keys [][]byte) sortedWrites {
	if len(keys) == 0 || len(keys) > maxSortedWrites {
		return sortedWrites{}
	}
	entries := make([]uint64, len(keys))
	for offset := range entries {
		entries[offset] = uint64(offset)
	}
	entries, prefixBytes := sortEntries(keys, entries, 0)
	return sortedWrites{prefix: bytes.Clone(keys[0][:prefixBytes]), entries: entries}
}

// sortEntries sorts entries in place, and returns the one with the highest offset for each key. Their keys, which the offsets
// index, share at least sharedBytes. The new abbreviations follow the prefixBytes that they share in fact.
func sortEntries(keys [][]byte, entries []uint64, sharedBytes int) (sorted []uint64, prefixBytes int) {
	getKey := func(entry uint64) []byte { return keys[entry&offsetMask] }
	prefix := getKey(entries[0])
	for _, entry := range entries[1:] {
		key, length := getKey(entry), sharedBytes
		for length < min(len(prefix), len(key)) && prefix[length] == key[length] {
			length++
		}
		prefix = prefix[:length]
	}
	for index, entry := range entries {
		entries[index] = abbreviateKey(getKey(entry)[len(prefix):]) | entry&offsetMask
	}
	slices.Sort(entries)
	sorted = entries[:0]
	for remaining := entries; len(remaining) > 0; {
		abbreviation, count := remaining[0]&^offsetMask, 1
		for count < len(remaining) && remaining[count]&^offsetMask == abbreviation {
			count++
		}
		run := remaining[:count]
		if remaining = remaining[count:]; count == len(entries) {
			// The keys are equal, or differ only after zero bytes that look like padding.
			run = selectLastWrites(run, getKey)
		} else if count > 1 {
			run, _ = sortEntries(keys, run, len(prefix))
		}
		for _, entry := range run {
			sorted = append(sorted, abbreviation|entry&offsetMask)
		}
	}
	return sorted, len(prefix)
}

// selectLastWrites sorts writes by key, and returns the highest one for each key.
func selectLastWrites(writes []uint64, getKey func(uint64) []byte) []uint64 {
	compareKeys := func(left, right uint64) int { return bytes.Compare(getKey(left), getKey(right)) }
	slices.SortFunc(writes, func(left, right uint64) int { return cmp.Or(compareKeys(left, right), cmp.Compare(right, left)) })
	return slices.CompactFunc(writes, func(left, right uint64) bool { return compareKeys(left, right) == 0 })
}

// findRange returns the entries in keyRange. getKey takes an entry.
func (s *sortedWrites) findRange(keyRange txn.Range, getKey func(uint64) []byte) []uint64 {
	start, end := s.searchKey(keyRange.Start, getKey), len(s.entries)
	if len(keyRange.End) > 0 {
		end = max(start, s.searchKey(keyRange.End, getKey))
	}
	return s.entries[start:end]
}

// searchKey returns the number of entries below key.
func (s *sortedWrites) searchKey(key []byte, getKey func(uint64) []byte) int {
	suffix, hasPrefix := bytes.CutPrefix(key, s.prefix)
	if !hasPrefix {
		if bytes.Compare(key, s.prefix) > 0 {
			return len(s.entries)
		}
		return 0
	}
	index, _ := slices.BinarySearchFunc(s.entries, abbreviateKey(suffix), func(entry, abbreviation uint64) int {
		if order := cmp.Compare(entry&^offsetMask, abbreviation); order != 0 {
			return order
		}
		return bytes.Compare(getKey(entry), key)
	})
	return index
}
