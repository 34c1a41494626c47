package rowcache

import (
	"bytes"
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Stamp numbers the snapshots of one run of the engine. It has 48 bits. Data that was read from
// Pebble has stamp 0.
type Stamp uint64

// stampLatest is above the stamp of every snapshot.
const stampLatest Stamp = 1<<48 - 1

// A gap is the keys between a row and the next row in memory. Its state is the first stamp at
// which the rows that Pebble has in the gap are invisible: the stamp of a range delete, or one of
// these constants.
const (
	// gapEmpty means that the gap has no rows.
	gapEmpty Stamp = 0
	// gapUncached means that Pebble must be read.
	gapUncached = stampLatest
)

// Versions of rows without a value.
const (
	VersionAbsent = 0
	// VersionUncached means that Pebble must be read. Such a row marks the boundary of a gap.
	VersionUncached = math.MaxUint64
)

// Values of the undo offset when the undo page is zero: the previous state needs no record.
const (
	undoAbsent   = 0
	undoUncached = 1
)

const (
	rowHeaderBytes = int(unsafe.Sizeof(row{}))
	// maxRowBytes lets any two rows share a leaf. A longer row has its value in an overflow chain.
	maxRowBytes = 2032
	// MaxBoundBytes is the length of the successor of the longest key.
	MaxBoundBytes = txn.MaxKeyBytes + 1

	flagOverflow = 1 << 31
	// flagAccessed is the reference bit of the CLOCK eviction policy.
	flagAccessed    = 1 << 30
	valueLengthMask = flagAccessed - 1
)

// MaxKey is above every key and range bound. It stands for an unbounded end.
var MaxKey = bytes.Repeat([]byte{0xff}, MaxBoundBytes+store.ExpireTimeBytes+8)

func NormalizeEnd(end []byte) []byte {
	if len(end) == 0 {
		return MaxKey
	}
	return end
}

// row is the header of the latest state of a key in a leaf, or of an earlier state in an undo
// page. It is followed by the key (in a leaf only) and the payload, which is the value or the ID of
// its overflow chain, and padded to a multiple of 8 bytes.
type row struct {
	version             uint64
	stampAndKeyLength   uint64
	gapAndUndoOffset    uint64
	undoPage            pageID
	flagsAndValueLength uint32
}

var (
	absentRow   = row{version: VersionAbsent}
	uncachedRow = row{version: VersionUncached}
)

func getAccessedFlag(isAccessed bool) uint32 {
	if isAccessed {
		return flagAccessed
	}
	return 0
}

// newRow returns a header with stamp 0 and no history.
func newRow(version uint64, gap Stamp) row {
	return row{version: version, gapAndUndoOffset: uint64(gap) << 16}
}

func (r *row) getStamp() Stamp { return Stamp(r.stampAndKeyLength >> 16) }

func (r *row) setStamp(s Stamp) { r.stampAndKeyLength = uint64(s)<<16 | r.stampAndKeyLength&0xffff }

func (r *row) getGap() Stamp { return Stamp(r.gapAndUndoOffset >> 16) }

func (r *row) setGap(gap Stamp) { r.gapAndUndoOffset = uint64(gap)<<16 | r.gapAndUndoOffset&0xffff }

func (r *row) getUndoOffset() int { return int(uint16(r.gapAndUndoOffset)) }

func (r *row) setUndo(id pageID, offset int) {
	r.undoPage, r.gapAndUndoOffset = id, r.gapAndUndoOffset&^0xffff|uint64(offset)
}

func (r *row) getKeyLength() int { return int(uint16(r.stampAndKeyLength)) }

func (r *row) setKeyLength(length int) {
	r.stampAndKeyLength = r.stampAndKeyLength&^0xffff | uint64(length)
}

func (r *row) getValueLength() int { return int(r.flagsAndValueLength & valueLengthMask) }

func (r *row) hasValue() bool { return r.version != VersionAbsent && r.version != VersionUncached }

func (r *row) hasOverflow() bool { return r.flagsAndValueLength&flagOverflow != 0 }

func (r *row) isAccessed() bool { return r.flagsAndValueLength&flagAccessed != 0 }

// markAccessed avoids the store if possible, so that reads do not invalidate other cores' caches.
func (r *row) markAccessed() {
	if !r.isAccessed() {
		r.flagsAndValueLength |= flagAccessed
	}
}

func (r *row) getPayloadLength() int {
	if r.hasOverflow() {
		return chainHeaderBytes
	}
	return r.getValueLength()
}

func (r *row) getSize() int {
	return (rowHeaderBytes + r.getKeyLength() + r.getPayloadLength() + 7) &^ 7
}

func (r *row) getBytes(length int) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(r)), length) }

func (r *row) getKey() []byte { return r.getBytes(rowHeaderBytes + r.getKeyLength())[rowHeaderBytes:] }

func (r *row) getPayload() []byte {
	start := rowHeaderBytes + r.getKeyLength()
	return r.getBytes(start + r.getPayloadLength())[start:]
}

func (r *row) getChain() pageID { return pageID(binary.LittleEndian.Uint32(r.getPayload())) }

// deriveRow returns the state of a key that lies in the gap after r.
func (r *row) deriveRow() row {
	switch gap := r.getGap(); gap {
	case gapEmpty:
		return newRow(VersionAbsent, gap)
	case gapUncached:
		return newRow(VersionUncached, gap)
	default:
		deleted := newRow(VersionAbsent, gap)
		deleted.setStamp(gap)
		deleted.setUndo(0, undoUncached)
		return deleted
	}
}

// findState returns the state that r had in the snapshot with stamp at, which must be pinned.
func (p *pagePool) findState(r *row, at Stamp) *row {
	for r.getStamp() > at {
		switch {
		case r.undoPage != 0:
			r = (*row)(unsafe.Pointer(&p.getPage(r.undoPage)[r.getUndoOffset()]))
		case r.getUndoOffset() == undoAbsent:
			return &absentRow
		default:
			return &uncachedRow
		}
	}
	return r
}
