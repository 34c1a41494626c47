package recent

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxBatchCount limits the batches of an Index: two seconds of a sharded layout.
	maxBatchCount = 1024
	// maxRangeBytes limits the replaced ranges of one batch, and those in one reply.
	maxRangeBytes = 16 << 10
	// bytesPerSlot divides the memory of an Index between the number and the size of its writes.
	bytesPerSlot = 160
	// loadGroupWrites is the number of writes whose buckets Add loads together. A whole batch would not stay in the CPU's cache.
	loadGroupWrites = 64
)

// slot describes one write. Writes have consecutive positions, and a link to an evicted one ends its chain.
type slot struct {
	// older is the previous write to the key in an earlier batch, if no other key of the bucket was written in between.
	// next is the rest of the bucket's chain. So a key that is written often costs other lookups one step.
	older, next uint64
	// The result of appendWrite is at [offset, offset+size) in Index.data.
	offset, size uint32
	hash         uint32
}

// bucket is the last write among the keys whose hashes share their low bits.
type bucket struct {
	position uint64
	hash     uint32
}

// indexedBatch describes one batch. Its writes follow those of the previous one.
type indexedBatch struct {
	partition.Head
	// endPosition and endOffset are Index.endPosition and Index.endOffset after the batch.
	endPosition, endOffset uint64
	horizon                int64
	// rowCount is the number of the writes to rows, which precede the outcomes.
	rowCount uint64
	// ranges has one appendRange record for each range that the batch replaces as a whole.
	ranges []byte

	sortOnce sync.Once
	// sorted is set by the first scan, or by Add while there are scans.
	sorted sortedWrites
}

// Index has the writes of the latest committed batches, in rings without pointers. It is safe for concurrent use.
type Index struct {
	// head is that of the last of batches.
	head atomic.Pointer[partition.Head]
	// isScanned tells Add to sort the batches before sortedThrough, since further scans are likely.
	isScanned     atomic.Bool
	sortedThrough uint64

	mutex sync.RWMutex
	// batches is consecutive and never empty. The first is the floor F, whose writes are gone, and the last is P.
	batches []*indexedBatch
	slots   []slot
	buckets []bucket
	data    []byte
	// endPosition is the position of the next write, and endOffset the number of bytes that data has ever taken.
	endPosition, endOffset uint64
	// wrapOffset is the value of endOffset at which data was last written from its start.
	wrapOffset uint64
	// hashes is reused by each call of Add.
	hashes []byte
}

// NewIndex returns an index of about capacityBytes that covers no batch, and continues after floor.
func NewIndex(capacityBytes int, floor partition.Head) *Index {
	slotCount := 1 << (bits.Len(uint(capacityBytes/bytesPerSlot)) - 1)
	x := &Index{slots: make([]slot, slotCount), buckets: make([]bucket, slotCount/2), endPosition: 1}
	x.data = make([]byte, capacityBytes-slotCount*int(unsafe.Sizeof(slot{})+unsafe.Sizeof(bucket{})/2))
	x.Reset(floor)
	return x
}

// Reset empties x, which then continues after floor.
func (x *Index) Reset(floor partition.Head) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.batches = []*indexedBatch{{Head: floor, endPosition: x.endPosition, endOffset: x.endOffset}}
	x.head.Store(&x.getLast().Head)
}

// GetHead returns the last batch of x, or its floor. It takes no lock, because the application of the log calls it.
func (x *Index) GetHead() partition.Head { return *x.head.Load() }

func (x *Index) getLast() *indexedBatch { return x.batches[len(x.batches)-1] }

// listReplacedRanges yields the ranges in which a batch changes keys that its writes do not name. A read that overlaps
// one waits until its copy has applied the batch.
func listReplacedRanges(changes *store.Changes) iter.Seq[txn.Range] {
	return func(yield func(txn.Range) bool) {
		if loaded, isActivation := store.GetActivatedRange(changes.Batch); isActivation && !yield(loaded) {
			return
		}
		for index := range changes.Writes {
			if write := &changes.Writes[index]; !isKeyWrite(write) && !yield(txn.Range{Start: write.Key, End: write.Value}) {
				return
			}
		}
	}
}

func isKeyWrite(write *store.Write) bool {
	return write.Kind == txn.MutationPut || write.Kind == txn.MutationDelete
}

// Add appends committed batches, and evicts the oldest ones to make room. It does not retain group. A batch that
// does not continue x, belongs to a restore or does not fit becomes the floor instead. One goroutine at a time may call it.
// Each call waits for the lookups in progress, so an index that is behind catches up only with several batches per call.
func (x *Index) Add(group ...*store.Changes) {
	batches := make([]*indexedBatch, len(group))
	for index, changes := range group {
		batch := changes.Batch
		batches[index] = &indexedBatch{Head: partition.Head{Sequence: batch.Sequence, Version: batch.LastVersion}, horizon: batch.Horizon}
	}
	if x.isScanned.Swap(false) {
		x.sortedThrough = batches[0].Sequence + maxScanBatches
	}
	if batches[0].Sequence < x.sortedThrough {
		finishSort := startSort(batches, group)
		defer finishSort()
	}
	x.hashChanges(group)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	hashes := x.hashes
	for index, changes := range group {
		x.addBatch(batches[index], changes, hashes)
		hashes = hashes[(len(changes.Writes)+len(changes.Outcomes))*hashBytes:]
	}
	x.head.Store(&x.getLast().Head)
}

// addBatch requires x.mutex. hashes starts with those of changes.
func (x *Index) addBatch(added *indexedBatch, changes *store.Changes, hashes []byte) {
	batch, last := changes.Batch, x.getLast()
	isIndexed := batch.Sequence == last.Sequence+1 && batch.FirstVersion == last.Version+1 && batch.Restore == nil &&
		added.setRanges(changes) && x.addChanges(added, changes, hashes)
	if !isIndexed {
		x.batches, added.ranges = nil, nil
	} else if len(x.batches) > maxBatchCount {
		x.evictBatch()
	}
	added.endPosition, added.endOffset = x.endPosition, x.endOffset
	x.batches = append(x.batches, added)
}

// setRanges returns false if the ranges exceed maxRangeBytes.
func (b *indexedBatch) setRanges(changes *store.Changes) bool {
	for keyRange := range listReplacedRanges(changes) {
		if b.ranges = appendRange(b.ranges, b.Sequence, keyRange); len(b.ranges) > maxRangeBytes {
			return false
		}
	}
	return true
}

func (x *Index) evictBatch() { x.batches[0], x.batches = nil, x.batches[1:] }

// hashChanges sets x.hashes. It needs no lock, because only Add uses those.
func (x *Index) hashChanges(group []*store.Changes) {
	x.hashes = x.hashes[:0]
	for _, changes := range group {
		for index := range changes.Writes {
			x.hashes = binary.LittleEndian.AppendUint32(x.hashes, hashKey(changes.Writes[index].Key))
		}
		for _, record := range changes.Outcomes {
			x.hashes = binary.LittleEndian.AppendUint32(x.hashes, hashID(record[:len(txn.ID{})]))
		}
	}
}

// addChanges returns false if changes do not fit.
func (x *Index) addChanges(added *indexedBatch, changes *store.Changes, hashes []byte) bool {
	getHash := func(index int) uint32 {
		remaining := hashes[index*hashBytes:]
		if index%loadGroupWrites == 0 {
			x.loadBuckets(remaining[:min(len(remaining), loadGroupWrites*hashBytes)])
		}
		return binary.LittleEndian.Uint32(remaining)
	}
	batchStart := x.endPosition
	for index := range changes.Writes {
		if write := &changes.Writes[index]; isKeyWrite(write) && !x.addWrite(write, getHash(index), batchStart) {
			return false
		}
	}
	added.rowCount = x.endPosition - batchStart
	for index, record := range changes.Outcomes {
		write := store.Write{Kind: txn.MutationPut, Key: record[:len(txn.ID{})], Value: record}
		if !x.addWrite(&write, getHash(len(changes.Writes)+index), batchStart) {
			return false
		}
	}
	return true
}

// loadBuckets brings the buckets of hashes into the CPU's cache. Its loads do not depend on each other, so their misses
// overlap. The result only keeps the compiler from removing them.
//
//go:noinline
func (x *Index) loadBuckets(hashes []byte) (sum uint32) {
	for ; len(hashes) >= hashBytes; hashes = hashes[hashBytes:] {
		sum += x.getBucket(binary.LittleEndian.Uint32(hashes)).hash
	}
	return sum
}

// loadSlots is loadBuckets for the first slot of each bucket, unless that is before start.
//
//go:noinline
func (x *Index) loadSlots(hashes []byte, start uint64) (sum uint32) {
	for ; len(hashes) >= hashBytes; hashes = hashes[hashBytes:] {
		// Without a branch, a misprediction cannot keep the misses from overlapping.
		sum += x.getSlot(max(x.getBucket(binary.LittleEndian.Uint32(hashes)).position, start)).hash
	}
	return sum
}

// addWrite returns false if write does not fit beside the earlier ones of its batch, which start at batchStart.
func (x *Index) addWrite(write *store.Write, hash uint32, batchStart uint64) bool {
	maxSize, capacity := uint64(getMaxWriteBytes(write)), uint64(len(x.data))
	if x.endOffset+maxSize > x.wrapOffset+capacity {
		x.wrapOffset += capacity
		x.endOffset = x.wrapOffset
	}
	for x.endOffset+maxSize-x.batches[0].endOffset > capacity ||
		x.endPosition-x.batches[0].endPosition >= uint64(len(x.slots)) {
		if len(x.batches) == 1 {
			return false
		}
		x.evictBatch()
	}
	offset := x.endOffset - x.wrapOffset
	size := len(appendWrite(x.data[offset:offset], write))
	x.linkWrite(slot{offset: uint32(offset), size: uint32(size), hash: hash}, write.Key, batchStart)
	x.endOffset += uint64(size)
	return true
}

// linkWrite gives added the next position, and makes it the first of its bucket.
func (x *Index) linkWrite(added slot, key []byte, batchStart uint64) {
	first := x.getBucket(added.hash)
	added.next = first.position
	if first.hash == added.hash && first.position >= x.batches[0].endPosition &&
		bytes.Equal(x.getKey(first.position), key) {
		previous := x.getSlot(first.position)
		added.older, added.next = first.position, previous.next
		if first.position >= batchStart {
			added.older = previous.older
		}
	}
	*x.getSlot(x.endPosition), *first = added, bucket{position: x.endPosition, hash: added.hash}
	x.endPosition++
}

func (x *Index) getBucket(hash uint32) *bucket { return &x.buckets[int(hash)&(len(x.buckets)-1)] }

func (x *Index) getSlot(position uint64) *slot { return &x.slots[position&uint64(len(x.slots)-1)] }

// getWrite returns the result of appendWrite for position.
func (x *Index) getWrite(position uint64) []byte {
	described := x.getSlot(position)
	return x.data[described.offset:][:described.size]
}

func (x *Index) getKey(position uint64) []byte {
	reader := txn.NewReader(x.getWrite(position))
	return reader.ReadBytes()
}
