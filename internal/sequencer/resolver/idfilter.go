package resolver

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// idBucketBits makes a bucket one cache line.
	idBucketBits    = 3
	fingerprintMask = 1<<16 - 1
)

// idFilter proves that a transaction ID is new. It never does so wrongly; for an ID that it cannot
// prove new, the store is asked.
//
// An ID is reduced to a tag: its timestamp followed by 16 bits of its hash. A bucket keeps its eight
// highest tags, so every tag that it has dropped is below all that it holds. The filter therefore
// needs no expiry, and an ID dated ahead occupies one slot without raising the floor of the others.
type idFilter struct {
	tags table
	seed uint64
	// floor is the highest timestamp of the IDs that had an outcome before the filter existed.
	floor int64
}

func (f *idFilter) hashID(id txn.ID) uint64 { return xxh3.HashSeed(id[:], f.seed) }

func (f *idFilter) getBucket(hash uint64) *[1 << idBucketBits]uint64 {
	return (*[1 << idBucketBits]uint64)(f.tags.slots[hash>>16<<idBucketBits&uint64(len(f.tags.slots)-1):])
}

// insert adds id, whose hashID is hash, and reports whether it is certainly new.
func (f *idFilter) insert(id txn.ID, hash uint64) bool {
	tag := binary.BigEndian.Uint64(id[:])&^fingerprintMask | hash&fingerprintMask
	bucket := f.getBucket(hash)
	lowestIndex, lowest := 0, bucket[0]
	for index, existing := range bucket {
		if existing == tag {
			return false
		}
		if existing < lowest {
			lowestIndex, lowest = index, existing
		}
	}
	if tag < lowest {
		return false
	}
	bucket[lowestIndex] = tag
	return id.Time() > f.floor
}
