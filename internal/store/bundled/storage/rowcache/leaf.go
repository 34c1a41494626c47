package rowcache

import (
	"bytes"
	"slices"
	"unsafe"
)

const (
	leafHeaderBytes = 16
	slotBytes       = 2
)

// leaf is a slotted page of rows. The offsets grow from the front in key order, and the rows grow
// from the back in insertion order. A leaf in a segment is never empty.
type leaf struct {
	// lastWrite is at least the stamp of every row and range delete in the leaf.
	lastWrite Stamp
	rowCount  uint16
	heapStart uint16
	// garbageBytes is the space after heapStart that no row uses.
	garbageBytes uint16
	_            uint16
	offsets      [(PageBytes - leafHeaderBytes) / slotBytes]uint16
}

func (l *leaf) reset(lastWrite Stamp) {
	l.lastWrite, l.rowCount, l.heapStart, l.garbageBytes = lastWrite, 0, PageBytes, 0
}

func (l *leaf) getRowCount() int { return int(l.rowCount) }

func (l *leaf) getRow(slot int) *row { return (*row)(unsafe.Add(unsafe.Pointer(l), l.offsets[slot])) }

func (l *leaf) hasRoom(size int) bool {
	return leafHeaderBytes+(l.getRowCount()+1)*slotBytes+size <= int(l.heapStart)
}

// search returns the last slot whose key is at most key, or with isStrict below key. The first
// row must qualify.
func (l *leaf) search(key []byte, isStrict bool) (slot int, isExact bool) {
	low, high := 0, l.getRowCount()
	for low < high {
		middle := (low + high) / 2
		order := bytes.Compare(l.getRow(middle).getKey(), key)
		if order == 0 && !isStrict {
			return middle, true
		}
		if order < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1, false
}

// insert reserves size bytes for a new row at slot. The leaf must have room.
func (l *leaf) insert(slot, size int) *row {
	copy(l.offsets[slot+1:l.rowCount+1], l.offsets[slot:l.rowCount])
	l.rowCount++
	return l.relocate(slot, size)
}

// relocate points slot at size new bytes. The leaf must have room.
func (l *leaf) relocate(slot, size int) *row {
	l.heapStart -= uint16(size)
	l.offsets[slot] = l.heapStart
	return l.getRow(slot)
}

// appendRow copies r, whose key is above all keys in the leaf.
func (l *leaf) appendRow(r *row) *row {
	size := r.getSize()
	clone := l.insert(l.getRowCount(), size)
	copy(clone.getBytes(size), r.getBytes(size))
	return clone
}

// copyRows replaces the content of l with the slots [start, end) of source, which is another leaf.
func (l *leaf) copyRows(source *leaf, start, end int) {
	l.reset(source.lastWrite)
	for slot := start; slot < end; slot++ {
		l.appendRow(source.getRow(slot))
	}
}

// truncate keeps the first rowCount rows and removes all garbage.
func (l *leaf) truncate(rowCount int) {
	source := *l
	l.copyRows(&source, 0, rowCount)
}

// chooseSplit returns the first slot of the right half for an insertion after slot. A run of
// ascending insertions leaves full leaves behind, and anything else halves the leaf.
func (l *leaf) chooseSplit(slot int) int {
	rowCount := l.getRowCount()
	if slot >= rowCount*3/4 && l.offsets[slot] == slices.Min(l.offsets[:rowCount]) {
		return min(slot+1, rowCount-1)
	}
	return rowCount / 2
}
