package resolver

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/seqkv/seqkv/internal/platform/offheap"
	"github.com/seqkv/seqkv/internal/store"
)

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// record is one element of a recordLog, followed by the rest of its page:
//
//	distance to the previous record of the chain, or 0 (4) | key length (2) | value length (2) |
//	version (8) | key | value
//
// The version and the value of a put are in the form of store.PackValue.
type record []byte

const (
	recordHeaderBytes = 16
	// absentFlag, in the value length, marks a record that says that its key has no value.
	absentFlag = 1 << 15
	// unlinkDistance is how far back append looks for a superseded record of the same key. Records
	// this recent are in the CPU cache, and unlinking them keeps a hot key from filling its chain.
	unlinkDistance = 256 << 10
	maxSparePages  = 8
	// loadedChainRecords covers most chains of a full window.
	loadedChainRecords = 3
)

func (r record) getDistance() uint64 { return uint64(binary.LittleEndian.Uint32(r)) }
func (r record) getVersion() uint64  { return store.UnpackVersion(r.getPackedVersion()) }
func (r record) isAbsent() bool      { return binary.LittleEndian.Uint16(r[6:])&absentFlag != 0 }

func (r record) getPackedVersion() uint64 { return binary.LittleEndian.Uint64(r[8:]) }

func (r record) setVersion(version uint64) { binary.LittleEndian.PutUint64(r[8:], version) }

func (r record) getKey() []byte {
	return r[recordHeaderBytes : recordHeaderBytes+int(binary.LittleEndian.Uint16(r[4:]))]
}

func (r record) getValue() []byte {
	start := recordHeaderBytes + int(binary.LittleEndian.Uint16(r[4:]))
	return r[start : start+int(binary.LittleEndian.Uint16(r[6:])&^absentFlag)]
}

// recordLog is an append-only sequence of records with a hash index. A position is a byte offset
// that only grows; 0 means no record. The records of one hash bucket form a chain from the newest
// to the oldest, so a search stops at the first position that is too old, and expiry needs no
// deletion. A log must hold less than 2 GiB.
type recordLog struct {
	// heads has the position of the newest record of each bucket.
	heads table
	// start and end bound the positions that can be read.
	start, end uint64
	pageBits   uint
	// pages[0] is page number firstPage.
	pages      []offheap.Block
	firstPage  uint64
	sparePages []offheap.Block
	// packed is the buffer for store.PackValue.
	packed []byte
}

func newRecordLog(bucketBits, pageBits int) recordLog {
	return recordLog{
		heads: allocateTable(bucketBits), start: 1 << pageBits, end: 1 << pageBits,
		pageBits: uint(pageBits), firstPage: 1,
	}
}

func (l *recordLog) getRecord(position uint64) record {
	return l.pages[position>>l.pageBits-l.firstPage].Bytes[position&(1<<l.pageBits-1):]
}

// widen returns the position whose low 32 bits are given. It must be within 4 GiB of the end.
func (l *recordLog) widen(low uint32) uint64 { return l.end - uint64(uint32(l.end)-low) }

// appendUnindexed appends a record that find does not return.
func (l *recordLog) appendUnindexed(key, value []byte, version uint64, isAbsent bool) (uint64, record) {
	size := uint64(recordHeaderBytes + len(key) + len(value))
	if limit := (l.firstPage + uint64(len(l.pages))) << l.pageBits; l.end+size > limit {
		l.end = limit
		l.addPage()
	}
	position := l.end
	l.end += size
	r := l.getRecord(position)
	lengths := uint64(len(key))<<32 | uint64(len(value))<<48
	if isAbsent {
		lengths |= absentFlag << 48
	}
	binary.LittleEndian.PutUint64(r, lengths)
	r.setVersion(version)
	copy(r[recordHeaderBytes:], key)
	copy(r[recordHeaderBytes+len(key):], value)
	return position, r
}

// append appends a record for key, whose hashKey is hash, and returns its position.
func (l *recordLog) append(hash uint64, key, value []byte, version uint64, isAbsent bool) uint64 {
	position, r := l.appendUnindexed(key, value, version, isAbsent)
	head := l.heads.getSlot(hash)
	previous := *head
	*head = position
	if previous >= l.start && position-previous < unlinkDistance {
		if superseded := l.getRecord(previous); string(superseded.getKey()) == string(key) {
			previous = getPrevious(previous, superseded)
		}
	}
	if previous >= l.start {
		binary.LittleEndian.PutUint32(r, uint32(position-previous))
	}
	return position
}

func getPrevious(position uint64, r record) uint64 {
	if distance := r.getDistance(); distance != 0 {
		return position - distance
	}
	return 0
}

// find returns the position of the newest record of key at or after from, or 0. from must be at
// least l.start.
func (l *recordLog) find(hash uint64, key []byte, from uint64) uint64 {
	for position := *l.heads.getSlot(hash); position >= from; {
		r := l.getRecord(position)
		if string(r.getKey()) == string(key) {
			return position
		}
		position = getPrevious(position, r)
	}
	return 0
}

// loadChains brings the first records of the chains of hashes into the CPU cache, and overwrites hashes. Each
// pass makes independent loads, so their cache misses overlap.
func (l *recordLog) loadChains(hashes []uint64) {
	positions := hashes
	for index, hash := range hashes {
		positions[index] = *l.heads.getSlot(hash)
	}
	for range loadedChainRecords {
		positions = slices.DeleteFunc(positions, func(position uint64) bool { return position < l.start })
		for index, position := range positions {
			positions[index] = getPrevious(position, l.getRecord(position))
		}
	}
}

func (l *recordLog) addPage() {
	if last := len(l.sparePages) - 1; last >= 0 {
		l.pages, l.sparePages = append(l.pages, l.sparePages[last]), l.sparePages[:last]
		return
	}
	l.pages = append(l.pages, offheap.Allocate(1<<l.pageBits))
}

// truncate discards the records before position.
func (l *recordLog) truncate(position uint64) {
	l.start = max(l.start, position)
	for ; l.firstPage < l.start>>l.pageBits; l.firstPage++ {
		if len(l.sparePages) < maxSparePages {
			l.sparePages = append(l.sparePages, l.pages[0])
		} else {
			l.pages[0].Free()
		}
		l.pages[0] = offheap.Block{}
		l.pages = l.pages[1:]
	}
}

func (l *recordLog) free() {
	for _, page := range append(l.pages, l.sparePages...) {
		page.Free()
	}
	l.pages, l.sparePages = nil, nil
	l.heads.free()
}
