package reservation

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sort"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxOperations limits the read keys, the read ranges and the writes of a footprint, each. Later
	// ones of a transaction are not reserved.
	maxOperations = 1024
	filterBits    = 1024
	counterSlots  = 1 << 15
	// operationBytes is the memory of an operation in a footprint, apart from its keys.
	operationBytes = 48
)

// Attempt is a queue entry that the sequencer executes. A Table does not retain it.
type Attempt struct {
	Origin      uint64
	Transaction *txn.Transaction
	// ReadHashes and MutationHashes have a hash of each read key and of the Key of each mutation.
	ReadHashes, MutationHashes []uint64
}

// signatures are the values by which a later attempt is recognized. Zero is no signature.
type signatures [2]uint64

// minDistinctReadCount is the number of reads from which equal sets are taken for one transaction,
// even from different origins. Many callers share a smaller set, such as one counter.
const minDistinctReadCount = 4

var rangeSeed = maphash.MakeSeed()

// getSignatures identifies a transaction across attempts, which have different IDs. The first read
// depends on no data, and the set of reads does not depend on their order or on the node. A wrong
// match only changes the order of retries.
func (a *Attempt) getSignatures() signatures {
	var first, sum uint64
	for _, keyRange := range slices.Backward(a.Transaction.ReadRanges) {
		first = maphash.Bytes(rangeSeed, keyRange.Start)
		sum += first
	}
	for _, hash := range slices.Backward(a.ReadHashes) {
		first = hash
		sum += hash
	}
	if len(a.ReadHashes)+len(a.Transaction.ReadRanges) < minDistinctReadCount {
		sum += a.Origin
	}
	return signatures{first + a.Origin, ^sum}
}

func getIDSignature(id txn.ID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

// footprint has the keys of one attempt. A range delete is represented by its start.
type footprint struct {
	// readFilter has one bit for each of readHashes, which is sorted.
	readFilter [filterBits / 64]uint64
	readHashes []uint64
	// readRanges is sorted and has no overlaps.
	readRanges  []txn.Range
	writeHashes []uint64
	writeKeys   [][]byte
	readCount   int
	size        int
}

func truncate[T any](list []T) []T { return list[:min(len(list), maxOperations)] }

func (f *footprint) copyFrom(attempt *Attempt) {
	ranges, mutations := truncate(attempt.Transaction.ReadRanges), truncate(attempt.Transaction.Mutations)
	keyBytes := 0
	for _, keyRange := range ranges {
		keyBytes += len(keyRange.Start) + len(keyRange.End)
	}
	for index := range mutations {
		keyBytes += len(mutations[index].Key)
	}
	buffer := make([]byte, 0, keyBytes)
	copyKey := func(key []byte) []byte {
		buffer = append(buffer, key...)
		return buffer[len(buffer)-len(key):]
	}
	*f = footprint{
		readHashes:  append(f.readHashes[:0], truncate(attempt.ReadHashes)...),
		writeHashes: append(f.writeHashes[:0], truncate(attempt.MutationHashes)...),
		writeKeys:   slices.Grow(f.writeKeys[:0], len(mutations)),
	}
	slices.Sort(f.readHashes)
	for _, hash := range f.readHashes {
		f.readFilter[hash%filterBits/64] |= 1 << (hash % 64)
	}
	for index := range mutations {
		f.writeKeys = append(f.writeKeys, copyKey(mutations[index].Key))
	}
	for _, keyRange := range ranges {
		f.readRanges = append(f.readRanges, txn.Range{Start: copyKey(keyRange.Start), End: copyKey(keyRange.End)})
	}
	f.readRanges = mergeRanges(f.readRanges)
	f.readCount = len(f.readHashes) + len(ranges)
	f.size = keyBytes + operationBytes*(f.readCount+len(mutations))
}

// mergeRanges sorts ranges in place and joins those that overlap.
func mergeRanges(ranges []txn.Range) []txn.Range {
	slices.SortFunc(ranges, func(a, b txn.Range) int { return bytes.Compare(a.Start, b.Start) })
	merged := ranges[:0]
	for _, next := range ranges {
		last := len(merged) - 1
		switch {
		case last < 0 || !merged[last].Contains(next.Start):
			merged = append(merged, next)
		case len(merged[last].End) > 0 && next.Contains(merged[last].End):
			merged[last].End = next.End
		}
	}
	return merged
}

// hasRead reports whether f reads key, whose hash is given.
func (f *footprint) hasRead(key []byte, hash uint64) bool {
	if f.readFilter[hash%filterBits/64]&(1<<(hash%64)) != 0 {
		if _, isFound := slices.BinarySearch(f.readHashes, hash); isFound {
			return true
		}
	}
	if len(f.readRanges) == 0 {
		return false
	}
	index := sort.Search(len(f.readRanges), func(index int) bool {
		return bytes.Compare(f.readRanges[index].Start, key) > 0
	})
	return index > 0 && f.readRanges[index-1].Contains(key)
}

// readsWriteOf reports whether f reads a key that other writes.
func (f *footprint) readsWriteOf(other *footprint) bool {
	for index, hash := range other.writeHashes {
		if f.hasRead(other.writeKeys[index], hash) {
			return true
		}
	}
	return false
}

// isWrittenBy reports whether attempt writes a key that f reads.
func (f *footprint) isWrittenBy(attempt *Attempt) bool {
	for index, hash := range attempt.MutationHashes {
		if f.hasRead(attempt.Transaction.Mutations[index].Key, hash) {
			return true
		}
	}
	return false
}

// readCounter is a counting filter of the reads of several footprints. It spares most attempts a
// comparison with each of them.
type readCounter struct {
	keyCount, rangeCount int
	countByHash          [counterSlots]int16
}

// add counts the reads of f if delta is 1, and removes them if it is -1.
func (c *readCounter) add(f *footprint, delta int) {
	c.keyCount += delta * len(f.readHashes)
	c.rangeCount += delta * len(f.readRanges)
	for _, hash := range f.readHashes {
		c.countByHash[hash%counterSlots] += int16(delta)
	}
}

// mayBeWrittenBy returns false only if attempt writes no key that a counted footprint reads.
func (c *readCounter) mayBeWrittenBy(attempt *Attempt) bool {
	return c.rangeCount > 0 || c.keyCount > 0 && slices.ContainsFunc(attempt.MutationHashes, func(hash uint64) bool {
		return c.countByHash[hash%counterSlots] != 0
	})
}
