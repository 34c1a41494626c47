package tableindex

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// cursor moves through the visible entries of one table, in ascending order.
type cursor struct {
	merger *merger
	table  *table
	end    []byte
	// partitions starts with that of blocks, and nextBlock is the index of the block after that of rows.
	partitions []partition
	blocks     *blockList
	nextBlock  int
	// isLastBlock is set if no key below end follows the block of rows.
	isLastBlock bool
	rows        rowblk.Iter
	reader      blockReader

	// The remaining fields describe the current entry.
	isValid    bool
	key, value []byte
	sequence   pebble.SeqNum
	kind       pebble.InternalKeyKind
}

// reset drops the references of c to its read, and reports whether c is worth reusing.
func (c *cursor) reset() bool {
	c.merger, c.table, c.end, c.partitions, c.blocks = nil, nil, nil, nil, nil
	return max(cap(c.reader.stored), cap(c.reader.decompressed)) <= maxPooledBytes
}

// seek moves to the first entry of t in [start, end).
func (c *cursor) seek(m *merger, t *table, metadata *metadata, start, end []byte) error {
	c.merger, c.table, c.end, c.isValid, c.isLastBlock = m, t, end, false, false
	if c.partitions = metadata.findPartitions(start); len(c.partitions) == 0 {
		return nil
	}
	if err := c.openPartition(); err != nil {
		return err
	}
	if c.nextBlock = c.blocks.search(start); !c.hasNextBlock() {
		return nil
	}
	if err := c.openNextBlock(); err != nil {
		return err
	}
	if row := c.rows.SeekGE(start, 0); row != nil {
		c.setEntry(row.K, row.InPlaceValue())
	}
	err := c.skipInvisible()
	if !c.isValid && t.file.emptyReadCount.Add(1) == minEmptyReads {
		wakeup.Notify(t.file.index.loadSignal)
	}
	return err
}

func (c *cursor) openPartition() (err error) {
	c.blocks, err = c.table.file.loadBlockList(&c.reader, &c.partitions[0])
	c.nextBlock, c.reader.stored = 0, c.reader.stored[:0]
	return err
}

func (c *cursor) hasNextBlock() bool { return c.nextBlock < c.blocks.getBlockCount() }

func (c *cursor) openNextBlock() error {
	handle := c.blocks.getHandle(c.nextBlock)
	c.isLastBlock = !c.blocks.isSeparatorBelow(c.nextBlock, c.end)
	if !c.reader.hasBlock(handle) {
		last := c.blocks.findLastOfRead(c.nextBlock, c.end, c.merger.readLimit)
		if err := c.reader.readSpan(c.table.file, handle, last); err != nil {
			return err
		}
	}
	c.nextBlock++
	content, err := c.reader.decodeBlock(handle)
	if err != nil {
		return err
	}
	comparer := pebble.DefaultComparer
	return c.rows.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, content, block.NoTransforms)
}

func (c *cursor) setEntry(key pebble.InternalKey, value []byte) {
	c.isValid, c.key, c.value = true, key.UserKey, value
	c.sequence, c.kind = c.table.getSequence(key.SeqNum()), key.Kind()
}

func (c *cursor) moveWithinBlock() {
	c.isValid = false
	if row := c.rows.Next(); row != nil {
		c.setEntry(row.K, row.InPlaceValue())
	}
}

func (c *cursor) moveForward() error {
	c.moveWithinBlock()
	return c.skipInvisible()
}

// skipInvisible moves to the first entry that the snapshot has, from the current one or the end of the block.
func (c *cursor) skipInvisible() error {
	for {
		switch {
		case c.isValid && (c.sequence < c.merger.sequence || !rowcache.IsBelow(c.key, c.end)):
			c.isValid = rowcache.IsBelow(c.key, c.end)
			return nil
		case c.isValid:
			if err := c.merger.countSkippedKey(); err != nil {
				return err
			}
			c.moveWithinBlock()
		case c.isLastBlock || (!c.hasNextBlock() && len(c.partitions) == 1):
			return nil
		case !c.hasNextBlock():
			c.partitions = c.partitions[1:]
			if err := c.openPartition(); err != nil {
				return err
			}
		default:
			if err := c.openNextBlock(); err != nil {
				return err
			}
			if row := c.rows.First(); row != nil {
				c.setEntry(row.K, row.InPlaceValue())
			}
		}
	}
}

// getValue returns the value of the current entry, or false if that is a delete.
func (c *cursor) getValue() (value []byte, exists bool, err error) {
	switch c.kind {
	case pebble.InternalKeyKindSet:
		// An older version of a key can have its value in another block.
		if block.ValuePrefix(c.value[0]).IsInPlaceValue() {
			return c.value[1:], true, nil
		}
	case pebble.InternalKeyKindSetWithDelete:
		return c.value, true, nil
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
		return nil, false, nil
	}
	return nil, false, errUnsupported
}
