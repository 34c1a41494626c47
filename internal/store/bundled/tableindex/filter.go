package tableindex

import (
	"encoding/binary"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/rowcache"
)

// A table has one Bloom filter for keys and for ranges. A group is the keys with a prefix that ends in a separator, and
// its children are the keys for which that prefix is the longest. The filter has three kinds of elements:
//
//   - A small-group element for each group with 1 to maxSmallGroupKeys children, such as the items of a player.
//   - A key element for each child of a group that has more, such as idempotency keys.
//   - A large-group element for each group that has more, or that has keys other than children.
//
// So a player takes two or three elements however many rows it has, and a false positive only costs a read.

const (
	// filterName is stored in the tables. It covers everything in this file but FilterPolicy.BitsPerElement.
	filterName        = "seqkv.groups.1"
	maxSmallGroupKeys = 32
	// maxPrefixCount limits the prefixes of one key, from the shortest.
	maxPrefixCount = 8
	// An element sets one bit in each word of one line.
	lineBytes, wordBytes = 64, 8

	smallGroupSeed, largeGroupSeed = 1, 2
)

func isSeparator(character byte) bool { return character == '/' || character == ':' }

// FindPrefix returns the longest prefix in the filters that all keys in [start, end) have, or nil.
func FindPrefix(start, end []byte) (prefix []byte) {
	commonLength, count := rowcache.GetCommonPrefixLength(start, end), 0
	for index := 0; index < len(start) && index <= commonLength && count < maxPrefixCount; index++ {
		if isSeparator(start[index]) && (index < commonLength || (len(end) == index+1 && end[index] == start[index]+1)) {
			prefix, count = start[:index+1], count+1
		}
	}
	return prefix
}

// query is what a read looks up in each filter.
type query struct {
	// A table whose filter has neither of hashes has no key of the read.
	hashes [2]uint64
	// prefix is empty if the keys of the read have none in common.
	prefix []byte
	isKey  bool
}

func newKeyQuery(key []byte) query {
	prefix := FindPrefix(key, key)
	return query{hashes: [2]uint64{xxh3.Hash(key), xxh3.HashSeed(prefix, smallGroupSeed)}, prefix: prefix, isKey: true}
}

func newQuery(start, end []byte) query {
	if (&rowcache.Window{Start: start, End: end}).HasOneKey() {
		return newKeyQuery(start)
	}
	prefix := FindPrefix(start, end)
	return query{
		hashes: [2]uint64{xxh3.HashSeed(prefix, largeGroupSeed), xxh3.HashSeed(prefix, smallGroupSeed)}, prefix: prefix,
	}
}

// filter is a Bloom filter of one or more lines.
type filter []byte

// findLine returns the line of hash. The high bits of hash select it, and the low 48 its bits.
func (f filter) findLine(hash uint64) *[lineBytes]byte {
	// The multiplication makes the line independent of those bits.
	index, _ := bits.Mul64(hash*0x9e3779b97f4a7c15, uint64(len(f)/lineBytes))
	return (*[lineBytes]byte)(f[index*lineBytes:])
}

func (f filter) addElement(hash uint64) {
	line := f.findLine(hash)
	for offset := 0; offset < lineBytes; offset, hash = offset+wordBytes, hash>>6 {
		line[offset+int(hash>>3&7)] |= 1 << (hash & 7)
	}
}

func (f filter) mayHaveElement(hash uint64) bool {
	line := f.findLine(hash)
	for offset := 0; offset < lineBytes; offset, hash = offset+wordBytes, hash>>6 {
		if binary.LittleEndian.Uint64(line[offset:])>>(hash&63)&1 == 0 {
			return false
		}
	}
	return true
}

func (f filter) mayMatch(q *query) bool {
	return f.mayHaveElement(q.hashes[0]) || f.mayHaveElement(q.hashes[1])
}

// FilterPolicy makes Pebble write the filter into each table. A release that does not know its name ignores it.
type FilterPolicy struct {
	// Keyspace is the first byte of the keys that the filter covers.
	Keyspace byte
	// An element matches falsely with a probability of 0.4% at 12 bits, and 0.09% at 16.
	BitsPerElement int
}

func (FilterPolicy) Name() string { return filterName }

// MayContain serves Pebble's own reads of single keys.
func (p FilterPolicy) MayContain(_ pebble.FilterType, content, key []byte) bool {
	return key[0] != p.Keyspace || filter(content).mayMatch(new(newKeyQuery(key)))
}

func (p FilterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter {
	return &filterWriter{policy: p, groups: make([]openGroup, 1, maxPrefixCount+1)}
}

// openGroup is a group of the last key that was added.
type openGroup struct {
	prefixLength, childCount int
	hasSubgroup              bool
	// childHashes has the key elements of the first children, which are needed only if more follow.
	childHashes [maxSmallGroupKeys]uint64
}

type filterWriter struct {
	policy  FilterPolicy
	lastKey []byte
	// groups is ordered by prefix length, and starts with the empty prefix.
	groups []openGroup
	hashes []uint64
}

// AddKey gets the keys in ascending order, also those of deletes.
func (w *filterWriter) AddKey(key []byte) {
	if key[0] != w.policy.Keyspace {
		return
	}
	commonLength := rowcache.GetCommonPrefixLength(w.lastKey, key)
	w.closeGroups(commonLength)
	for index := commonLength; index < len(key) && len(w.groups) <= maxPrefixCount; index++ {
		if isSeparator(key[index]) {
			w.groups[len(w.groups)-1].hasSubgroup = true
			w.groups = w.groups[:len(w.groups)+1]
			group := &w.groups[len(w.groups)-1]
			group.prefixLength, group.childCount, group.hasSubgroup = index+1, 0, false
		}
	}
	w.lastKey = append(w.lastKey[:commonLength], key[commonLength:]...)
	switch group, hash := &w.groups[len(w.groups)-1], xxh3.Hash(key); {
	case group.childCount < maxSmallGroupKeys:
		group.childHashes[group.childCount] = hash
		group.childCount++
	case group.childCount == maxSmallGroupKeys:
		w.hashes = append(append(w.hashes, group.childHashes[:]...), hash)
		group.childCount++
	default:
		w.hashes = append(w.hashes, hash)
	}
}

// closeGroups adds the elements of the groups whose prefix is longer than prefixLength.
func (w *filterWriter) closeGroups(prefixLength int) {
	for last := len(w.groups) - 1; last >= 0 && w.groups[last].prefixLength > prefixLength; last-- {
		group := &w.groups[last]
		prefix, isLarge := w.lastKey[:group.prefixLength], group.childCount > maxSmallGroupKeys
		if group.childCount > 0 && !isLarge {
			w.hashes = append(w.hashes, xxh3.HashSeed(prefix, smallGroupSeed))
		}
		if isLarge || group.hasSubgroup {
			w.hashes = append(w.hashes, xxh3.HashSeed(prefix, largeGroupSeed))
		}
		w.groups = w.groups[:last]
	}
}

func (w *filterWriter) Finish(buffer []byte) []byte {
	w.closeGroups(-1)
	start, lineCount := len(buffer), len(w.hashes)*w.policy.BitsPerElement/(8*lineBytes)+1
	buffer = append(buffer, make([]byte, lineCount*lineBytes)...)
	for _, hash := range w.hashes {
		filter(buffer[start:]).addElement(hash)
	}
	w.hashes, w.lastKey, w.groups = w.hashes[:0], w.lastKey[:0], append(w.groups, openGroup{})
	return buffer
}
