package rowcache

import (
	"bytes"
	"encoding/binary"
)

// cursor points at one row of a table and holds the lock of its segment until release.
type cursor struct {
	table *Table
	// stamp is that of the snapshot to read, or stampLatest for a cursor that changes rows.
	stamp     Stamp
	segment   *segment
	leafIndex int
	leaf      *leaf
	slot      int
}

// lockSegment moves to the segment that the cursor's snapshot has for key.
func (c *cursor) lockSegment(key []byte, isStrict bool) {
	c.release()
	c.segment = c.table.lockSegment(key, isStrict)
	for c.stamp < c.segment.predecessorEnd {
		predecessor := c.segment.predecessor.findSegment(key, isStrict)
		c.release()
		predecessor.mutex.Lock()
		c.segment = predecessor
	}
}

func (c *cursor) release() {
	if c.segment != nil {
		c.segment.mutex.Unlock()
		c.segment = nil
	}
}

func (c *cursor) getRow() *row { return c.leaf.getRow(c.slot) }

// seek moves to the last row whose key is at most key, and reports whether it equals key.
func (c *cursor) seek(key []byte) bool {
	if c.segment == nil || IsBelow(key, c.segment.lower) || !IsBelow(key, c.segment.upper) {
		c.lockSegment(key, false)
	}
	return c.searchSegment(key, false)
}

// seekBelow moves to the last row whose key is below key, which is not empty.
func (c *cursor) seekBelow(key []byte) {
	c.lockSegment(key, true)
	c.searchSegment(key, true)
}

func (c *cursor) searchSegment(key []byte, isStrict bool) (isExact bool) {
	s := c.segment
	c.moveToLeaf(searchHeads(s.heads[:s.leafCount], key, s.prefixLength, isStrict,
		func(index int) []byte { return c.table.getFirstKey(s.leaves[index]) }))
	c.slot, isExact = c.leaf.search(key, isStrict)
	return isExact
}

func (c *cursor) moveToLeaf(index int) {
	c.leafIndex, c.leaf, c.slot = index, c.table.pool.getLeaf(c.segment.leaves[index]), 0
}

// moveForward moves to the next row. It returns false and stays at the end of the segment.
func (c *cursor) moveForward() bool {
	if c.slot+1 < c.leaf.getRowCount() {
		c.slot++
		return true
	}
	return c.moveToNextLeaf()
}

func (c *cursor) moveToNextLeaf() bool {
	if c.leafIndex+1 == c.segment.leafCount {
		return false
	}
	c.moveToLeaf(c.leafIndex + 1)
	return true
}

// moveBackward moves to the previous row. It returns false and stays at the start of the segment.
func (c *cursor) moveBackward() bool {
	if c.slot == 0 {
		if c.leafIndex == 0 {
			return false
		}
		c.moveToLeaf(c.leafIndex - 1)
		c.slot = c.leaf.getRowCount()
	}
	c.slot--
	return true
}

// getGapEnd returns the key at which the gap after the current row ends.
func (c *cursor) getGapEnd() []byte {
	switch {
	case c.slot+1 < c.leaf.getRowCount():
		return c.leaf.getRow(c.slot + 1).getKey()
	case c.leafIndex+1 < c.segment.leafCount:
		return c.table.getFirstKey(c.segment.leaves[c.leafIndex+1])
	default:
		return c.segment.upper
	}
}

// materialize moves to key, first giving it a row without a value if it lies in a gap.
func (c *cursor) materialize(key []byte) {
	if !c.seek(key) {
		c.store(false, c.getRow().deriveRow(), key, nil)
	}
}

// setGapUntil sets the state of the uncached gap after the current row, but only for keys below
// end. If the gap extends further, the cursor moves to a new row at end, and the result is true.
func (c *cursor) setGapUntil(end []byte, gap Stamp) bool {
	c.getRow().setGap(gap)
	if !IsBelow(end, c.getGapEnd()) {
		return false
	}
	c.store(false, newRow(VersionUncached, gapUncached), end, nil)
	return true
}

func (c *cursor) recordWrite(s Stamp) {
	c.leaf.lastWrite, c.segment.lastWrite = max(c.leaf.lastWrite, s), max(c.segment.lastWrite, s)
}

// store replaces the current row, or else inserts a row after it and moves there. It sets the
// lengths in header. key and value must not alias a page. The lock of key's segment is held
// throughout, even across a split.
func (c *cursor) store(isReplacement bool, header row, key, value []byte) {
	header.setKeyLength(len(key))
	header.flagsAndValueLength = header.flagsAndValueLength&flagAccessed | uint32(len(value))
	var chain [chainHeaderBytes]byte
	if header.getSize() > maxRowBytes {
		binary.LittleEndian.PutUint32(chain[:], uint32(c.table.pool.writeChain(value)))
		header.flagsAndValueLength |= flagOverflow
		value, c.segment.mayOverflow = chain[:], true
	}
	size, target := header.getSize(), c.getRow()
	if oldSize := target.getSize(); isReplacement && size <= oldSize {
		c.leaf.garbageBytes += uint16(oldSize - size)
	} else {
		c.makeRoom(size)
		if isReplacement {
			c.leaf.garbageBytes += uint16(oldSize)
			target = c.leaf.relocate(c.slot, size)
		} else {
			c.slot++
			target = c.leaf.insert(c.slot, size)
		}
		copy(target.getBytes(size)[rowHeaderBytes:], key)
	}
	*target = header
	copy(target.getPayload(), value)
}

// makeRoom compacts or splits the current leaf until it has room. The current row stays current.
func (c *cursor) makeRoom(size int) {
	for !c.leaf.hasRoom(size) {
		switch {
		case c.leaf.hasRoom(size - int(c.leaf.garbageBytes)):
			c.leaf.truncate(c.leaf.getRowCount())
		case c.segment.leafCount == maxSegmentLeaves:
			c.splitSegment(maxSegmentLeaves / 2)
		default:
			c.splitLeaf(c.leaf.chooseSplit(c.slot))
		}
	}
}

// splitAt moves to key, and makes it the lower bound of a segment.
func (c *cursor) splitAt(key []byte) {
	c.materialize(key)
	if c.slot > 0 {
		if c.segment.leafCount == maxSegmentLeaves {
			c.splitSegment(maxSegmentLeaves / 2)
		}
		c.splitLeaf(c.slot)
	}
	if c.leafIndex > 0 {
		c.splitSegment(c.leafIndex)
	}
}

// splitSegment moves the leaves from leafIndex on to a new segment. The current row stays current.
func (c *cursor) splitSegment(leafIndex int) {
	kept, other := c.table.splitSegment(c.segment, leafIndex)
	if c.leafIndex >= kept.leafCount {
		c.leafIndex -= kept.leafCount
		kept, other = other, kept
	}
	other.mutex.Unlock()
	c.segment = kept
}

// splitLeaf moves the rows from the slot split on to a new leaf. The current row stays current.
func (c *cursor) splitLeaf(split int) {
	s, index := c.segment, c.leafIndex+1
	id := c.table.pool.allocate()
	right := c.table.pool.getLeaf(id)
	right.copyRows(c.leaf, split, c.leaf.getRowCount())
	c.leaf.truncate(split)
	copy(s.heads[index+1:], s.heads[index:s.leafCount])
	copy(s.leaves[index+1:], s.leaves[index:s.leafCount])
	s.heads[index], s.leaves[index] = getHead(right.getRow(0).getKey(), s.prefixLength), id
	s.leafCount++
	if c.slot >= split {
		c.leafIndex, c.leaf, c.slot = index, right, c.slot-split
	}
}

// GetSuccessor returns the lowest key above key, in new memory.
func GetSuccessor(key []byte) []byte { return append(bytes.Clone(key), 0) }
