package reservation

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxOperations limits the read keys, the read ranges and the writes of a footprint, each. Later
	// ones of a transaction are not reserved.
	maxOperations = 1024
	// operationBytes is the memory of an operation in a footprint, apart from its keys.
	operationBytes = 56
)

// Attempt is a queue entry that the sequencer executes. A Table does not retain it.
type Attempt struct {
	Origin      uint64
	Transaction *txn.Transaction
	// ReadHashes and MutationHashes have a hash of each read key and of the Key of each mutation.
	ReadHashes, MutationHashes []uint64
	// Signatures is set by ComputeSignatures.
	Signatures signatures
	// IsNew says that no earlier entry had the ID of Transaction.
	IsNew bool
	// isFormerLoser says that only formerLosers has kept it from being refused.
	isFormerLoser bool
	// ReadVersionAge is the time since the commit of the read version. Only AddLoss needs it.
	ReadVersionAge time.Duration
}

// maxSignatures is the number of signatures of an attempt that reads both keys and ranges.
const maxSignatures = 3

// signatures are the values by which a later attempt is recognized.
type signatures struct {
	values [maxSignatures]uint64
	count  int
}

func (s *signatures) add(value uint64) {
	s.values[s.count] = value
	s.count++
}

func (s *signatures) getValues() []uint64 { return s.values[:s.count] }

// minDistinctReadCount is the number of reads from which equal sets are taken for one transaction,
// even from different origins. Many callers share a smaller set, such as one counter.
const minDistinctReadCount = 4

var rangeSeed = maphash.MakeSeed()

// ComputeSignatures identifies a transaction across attempts, which have different IDs. The first read depends on no
// data. It is the first key or the first range, and an entry does not say which. The set of reads does not depend on
// their order or on the node. A wrong match only changes the order of retries. It needs no Table, so it runs outside
// the serial stage.
func (a *Attempt) ComputeSignatures() {
	a.Signatures = signatures{}
	var sum uint64
	for index, keyRange := range a.Transaction.ReadRanges {
		hash := maphash.Bytes(rangeSeed, keyRange.Start)
		if sum += hash; index == 0 {
			a.Signatures.add(hash + a.Origin)
		}
	}
	for index, hash := range a.ReadHashes {
		if sum += hash; index == 0 {
			a.Signatures.add(hash + a.Origin)
		}
	}
	if len(a.ReadHashes)+len(a.Transaction.ReadRanges) < minDistinctReadCount {
		sum += a.Origin
	}
	a.Signatures.add(^sum)
}

func getIDSignature(id txn.ID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

// write is a key that a reservation writes. A range delete is represented by its start.
type write struct {
	hashNode
	key []byte
}

// footprint has the keys of one attempt.
type footprint struct {
	readHashes []uint64
	// readKeys is in key order. It is set only if the reads can be indexed.
	readKeys   [][]byte
	readRanges []txn.Range
	writes     []write
	keyBytes   []byte
	size       int
}

// footprintMemory holds the footprint of a typical transaction next to its reservation, in one page.
type footprintMemory struct {
	readRanges [2]txn.Range
	readHashes [20]uint64
	writes     [12]write
	keyBytes   [320]byte
	waiters    [4]*Reservation
	readNodes  [20]hashNode
}

func (m *footprintMemory) getFootprint() footprint {
	return footprint{
		readHashes: m.readHashes[:0], readRanges: m.readRanges[:0], writes: m.writes[:0], keyBytes: m.keyBytes[:0],
	}
}

func truncate[T any](list []T) []T { return list[:min(len(list), maxOperations)] }

// copyFootprint replaces the footprint of r, which must be in no index.
func (r *Reservation) copyFootprint(attempt *Attempt) {
	r.footprint = r.memory.getFootprint()
	ranges, mutations := truncate(attempt.Transaction.ReadRanges), truncate(attempt.Transaction.Mutations)
	byteCount := 0
	for _, keyRange := range ranges {
		byteCount += len(keyRange.Start) + len(keyRange.End)
	}
	for index := range mutations {
		byteCount += len(mutations[index].Key)
	}
	r.keyBytes = slices.Grow(r.keyBytes, byteCount)
	copyKey := func(key []byte) []byte {
		r.keyBytes = append(r.keyBytes, key...)
		return r.keyBytes[len(r.keyBytes)-len(key):]
	}
	r.readHashes = append(r.readHashes, truncate(attempt.ReadHashes)...)
	r.writes = slices.Grow(r.writes, len(mutations))
	for index := range mutations {
		node := hashNode{hash: attempt.MutationHashes[index], owner: r}
		r.writes = append(r.writes, write{hashNode: node, key: copyKey(mutations[index].Key)})
	}
	for _, keyRange := range ranges {
		r.readRanges = append(r.readRanges, txn.Range{Start: copyKey(keyRange.Start), End: copyKey(keyRange.End)})
	}
	r.size = byteCount + operationBytes*(len(r.readHashes)+len(ranges)+len(mutations))
}

// copyReadKeys adds the read keys of attempt to f, and returns the increase of f.size.
func (f *footprint) copyReadKeys(attempt *Attempt) int {
	f.readKeys = slices.Clone(truncate(attempt.Transaction.ReadKeys))
	slices.SortFunc(f.readKeys, bytes.Compare)
	buffer := bytes.Join(f.readKeys, nil)
	byteCount := len(buffer)
	for index, key := range f.readKeys {
		f.readKeys[index], buffer = buffer[:len(key)], buffer[len(key):]
	}
	f.size += byteCount
	return byteCount
}

func (f *footprint) hasReadKeyIn(keyRange txn.Range) bool {
	index, _ := slices.BinarySearchFunc(f.readKeys, keyRange.Start, bytes.Compare)
	return index < len(f.readKeys) && keyRange.Contains(f.readKeys[index])
}
