package rowcache

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
)

// maxBlockSegments bounds the part of the directory that a split or a merge copies.
const maxBlockSegments = 128

// getHead returns the 8 bytes of key after offset as an integer that sorts like them.
func getHead(key []byte, offset int) uint64 {
	if len(key) >= offset+8 {
		return binary.BigEndian.Uint64(key[offset:])
	}
	var padded [8]byte
	copy(padded[:], key[offset:])
	return binary.BigEndian.Uint64(padded[:])
}

func GetCommonPrefixLength(a, b []byte) int {
	length := 0
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}

// searchHeads returns the last index whose key is at most key, or with isStrict below key. Index 0
// always qualifies. getKey is called only where heads cannot decide.
func searchHeads(heads []uint64, key []byte, prefixLength int, isStrict bool, getKey func(int) []byte) int {
	head := getHead(key, prefixLength)
	// This search has no branch on the data, which would be mispredicted half of the time.
	last := 0
	for length := len(heads); length > 1; length -= length / 2 {
		_, isAbove := bits.Sub64(head, heads[last+length/2], 0)
		last += length / 2 & (int(isAbove) - 1)
	}
	if heads[last] != head {
		return last
	}
	first := last
	for first > 0 && heads[first] == head {
		first--
	}
	return first + sort.Search(last-first, func(offset int) bool {
		order := bytes.Compare(getKey(first+1+offset), key)
		return order > 0 || (order == 0 && isStrict)
	})
}

// rangeList is an immutable list of items that cover consecutive key ranges.
type rangeList[T interface{ getLower() []byte }] struct {
	// prefix is common to the lower bounds of all items but the first, and heads follow it.
	prefix []byte
	heads  []uint64
	items  []T
	// These arrays back the slices if they fit, which saves a TLB miss each.
	shortPrefix [56]byte
	shortHeads  [maxBlockSegments]uint64
	shortItems  [maxBlockSegments]T
}

// block and directory are the two levels above the segments of a table.
type (
	block     = rangeList[*segment]
	directory = rangeList[*block]
)

func newRangeList[T interface{ getLower() []byte }](items ...T) *rangeList[T] {
	list := new(rangeList[T])
	list.items, list.heads = append(
		list.shortItems[:0],
		items...), append(
		list.shortHeads[:0],
		make([]uint64, len(items))...)
	if len(items) > 1 {
		second := items[1].getLower()
		list.prefix = append(
			list.shortPrefix[:0],
			second[:GetCommonPrefixLength(second, items[len(items)-1].getLower())]...)
	}
	for index := 1; index < len(items); index++ {
		list.heads[index] = getHead(items[index].getLower(), len(list.prefix))
	}
	return list
}

func (l *rangeList[T]) getLower() []byte { return l.items[0].getLower() }

// search returns the index of the item that contains key, or with isStrict the keys just below it.
func (l *rangeList[T]) search(key []byte, isStrict bool) int {
	switch bytes.Compare(key[:min(len(key), len(l.prefix))], l.prefix) {
	case -1:
		return 0
	case 1:
		return len(l.items) - 1
	}
	return searchHeads(
		l.heads,
		key,
		len(l.prefix),
		isStrict,
		func(index int) []byte { return l.items[index].getLower() },
	)
}

// replaceSegment returns a copy of root in which replacements take the position of old.
func replaceSegment(root *directory, old *segment, replacements ...*segment) *directory {
	blockIndex := root.search(old.lower, false)
	segments := root.items[blockIndex].items
	index := slices.Index(segments, old)
	segments = slices.Concat(segments[:index], replacements, segments[index+1:])
	var blocks []*block
	switch half := len(segments) / 2; {
	case len(segments) > maxBlockSegments:
		blocks = []*block{newRangeList(segments[:half]...), newRangeList(segments[half:]...)}
	case len(segments) > 0:
		blocks = []*block{newRangeList(segments...)}
	}
	return newRangeList(slices.Concat(root.items[:blockIndex], blocks, root.items[blockIndex+1:])...)
}
