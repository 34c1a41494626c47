package tableindex

import (
	"encoding/binary"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// A table has one Bloom filter for keys and for ranges. A group is the keys with a prefix that ends in a separator, and
// its children are the keys for which that prefix is the longest. The filter has three kinds of elements:
//
//   - A small-group element for each group with 1 to maxSmallGroupKeys children, such as the items of a player.
//   - A key element for each child of a group that has more, such as idempotency keys.
//   - A large-group element for each group that has more, or that has keys other than children.
//
// So a player takes two or three elements however many rows it has, and a false positive only costs a read. Both
// elements of a group are in one cache line, which is all that most lookups touch.

const (
	// filterName is stored in the tables. It covers everything in this file but FilterPolicy.BitsPerElement.
	filterName        = "seqkv.groups.2"
	maxSmallGroupKeys = 32
	// maxPrefixCount limits the prefixes of one key, from the shortest.
	maxPrefixCount = 8
	// An element sets one bit in each word of one line.
	lineBytes, wordBytes = 64, 8

	groupSeed = 1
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
	// prefix is empty if the keys of the read have none in common.
	prefix             []byte
	groupHash, keyHash uint64
	isKey              bool
}

func newKeyQuery(key []byte) query {
	prefix := FindPrefix(key, key)
	return query{prefix: prefix, groupHash: xxh3.HashSeed(prefix, groupSeed), keyHash: xxh3.Hash(key), isKey: true}
}

func newQuery(start, end []byte) query {
	if (&rowcache.Window{Start: start, End: end}).HasOneKey() {
		return newKeyQuery(start)
	}
	prefix := FindPrefix(start, end)
	return query{prefix: prefix, groupHash: xxh3.HashSeed(prefix, groupSeed)}
}

// filter is a Bloom filter of one or more lines.
type filter []byte

type line [lineBytes]byte

// mixHash returns a hash whose bits are independent of the low 48 of hash.
func mixHash(hash uint64) uint64 { return hash * 0x9e3779b97f4a7c15 }

func getLargeGroupElement(groupHash uint64) uint64 {
	return mixHash(bits.ReverseBytes64(groupHash)) >> 16
}

func (f filter) findLine(hash uint64) *line {
	index, _ := bits.Mul64(mixHash(hash), uint64(len(f)/lineBytes))
	return (*line)(f[index*lineBytes:])
}

// addElement sets the bits that the low 48 of element select.
func (l *line) addElement(element uint64) {
	for offset := 0; offset < lineBytes; offset, element = offset+wordBytes, element>>6 {
		l[offset+int(element>>3&7)] |= 1 << (element & 7)
	}
}

// mayHaveElement has no branch on the content of l, so that the cache misses of several filters overlap.
func (l *line) mayHaveElement(element uint64) bool {
	isMatch := uint64(1)
	for offset := 0; offset < lineBytes; offset, element = offset+wordBytes, element>>6 {
		isMatch &= binary.LittleEndian.Uint64(l[offset:]) >> (element & 63)
	}
	return isMatch == 1
}

func (f filter) mayMatch(q *query) bool {
	groupLine := f.findLine(q.groupHash)
	return groupLine.mayHaveElement(q.groupHash) || (groupLine.mayHaveElement(getLargeGroupElement(q.groupHash)) &&
		(!q.isKey || f.findLine(q.keyHash).mayHaveElement(q.keyHash)))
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
	// hashes has the key and small-group elements.
	hashes, largeGroupHashes []uint64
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
		hash, isLarge := xxh3.HashSeed(w.lastKey[:group.prefixLength], groupSeed), group.childCount > maxSmallGroupKeys
		if group.childCount > 0 && !isLarge {
			w.hashes = append(w.hashes, hash)
		}
		if isLarge || group.hasSubgroup {
			w.largeGroupHashes = append(w.largeGroupHashes, hash)
		}
		w.groups = w.groups[:last]
	}
}

func (w *filterWriter) Finish(buffer []byte) []byte {
	w.closeGroups(-1)
	elementCount := len(w.hashes) + len(w.largeGroupHashes)
	f := make(filter, (elementCount*w.policy.BitsPerElement/(8*lineBytes)+1)*lineBytes)
	for _, hash := range w.hashes {
		f.findLine(hash).addElement(hash)
	}
	for _, hash := range w.largeGroupHashes {
		f.findLine(hash).addElement(getLargeGroupElement(hash))
	}
	*w = filterWriter{policy: w.policy, groups: append(w.groups, openGroup{})}
	return append(buffer, f...)
}
