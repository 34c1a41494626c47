package rowcache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// A dump is the latest state of a table as a sequence of blocks, without undo records and without the unused bytes of
// pages, which may have erased values. It records of each stamp only whether it follows the base. Each row of a block is
// a byte of flags, the length of the prefix that its key shares with the previous one, the rest of the key, the version
// and the value.

// DumpFormat changes with the encoding of blocks and with the meaning of rows and gaps.
const DumpFormat = 1

// RestoredStamp is the stamp of the restored rows and gaps that the base lacks.
const RestoredStamp Stamp = 1

const (
	dumpIsDirty = 1 << iota
	dumpIsAccessed
	dumpStartsLeaf
	dumpIsGapUncached
	dumpIsGapDeleted
)

const (
	// Restored segments and blocks leave room to grow.
	restoredSegmentLeaves = maxSegmentLeaves * 3 / 4
	restoredBlockSegments = maxBlockSegments / 2
	// maxRowKeyBytes is the length of the longest entry of the expiry index.
	maxRowKeyBytes = MaxBoundBytes + 16
)

var errMalformedDump = errors.New("the dump of a table is malformed")

// DumpPart is adjacent segments of a table that nothing changes any more. It is not safe for concurrent use.
type DumpPart struct {
	table *Table
	base  Stamp
	// leaves are those that remain.
	leaves []pageID
	// isGapUncached is set if the gap after the last encoded row is uncached. It is false before the first row.
	isGapUncached bool
	prefetcher    prefetcher
}

// DivideForDump returns parts of about partBytes that cover t, in key order. The rows up to base are on disk.
func (t *Table) DivideForDump(base Stamp, partBytes int) (parts []*DumpPart) {
	for _, segments := range t.root.Load().items {
		for _, s := range segments.items {
			if len(parts) == 0 || len(parts[len(parts)-1].leaves)*PageBytes >= partBytes {
				parts = append(parts, &DumpPart{table: t, base: base})
			}
			last := parts[len(parts)-1]
			last.leaves = append(last.leaves, s.leaves[:s.leafCount]...)
		}
	}
	return parts
}

// IsEncoded reports whether AppendBlock has reached the end of p.
func (p *DumpPart) IsEncoded() bool { return len(p.leaves) == 0 }

// AppendBlock appends the rows of the next leaves until buffer has minBytes. With omitsCleanRows, the rows that the base
// has become uncached.
func (p *DumpPart) AppendBlock(buffer []byte, minBytes int, omitsCleanRows bool) []byte {
	pool := p.table.pool
	var previousKey []byte
	for count := 0; len(p.leaves) > 0 && len(buffer) < minBytes; count, p.leaves = count+1, p.leaves[1:] {
		if count%maxPrefetchedLeaves == 0 {
			p.prefetcher.loadLeaves(pool, p.leaves[:min(len(p.leaves), maxPrefetchedLeaves)])
		}
		l := pool.getLeaf(p.leaves[0])
		for slot := range l.getRowCount() {
			r := l.getRow(slot)
			key, flags, content := r.getKey(), p.getFlags(r), r
			if !omitsCleanRows && slot == 0 {
				flags |= dumpStartsLeaf
			} else if omitsCleanRows && flags&dumpIsGapDeleted == 0 {
				flags |= dumpIsGapUncached
			}
			if omitsCleanRows && flags&dumpIsDirty == 0 {
				if p.isGapUncached && flags&dumpIsGapUncached != 0 {
					continue
				}
				content = &uncachedRow
			}
			sharedLength := GetCommonPrefixLength(previousKey, key)
			buffer = txn.AppendBytes(binary.AppendUvarint(append(buffer, flags), uint64(sharedLength)), key[sharedLength:])
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, content.version), uint64(content.getValueLength()))
			buffer, previousKey, p.isGapUncached = pool.appendValue(buffer, content), key, flags&dumpIsGapUncached != 0
		}
	}
	return buffer
}

func (p *DumpPart) getFlags(r *row) (flags byte) {
	if r.getStamp() > p.base {
		flags |= dumpIsDirty
	}
	if r.isAccessed() {
		flags |= dumpIsAccessed
	}
	if gap := r.getGap(); gap == gapUncached {
		flags |= dumpIsGapUncached
	} else if gap > p.base {
		flags |= dumpIsGapDeleted
	}
	return flags
}

// RestoredPart has the leaves of one DumpPart. It is not safe for concurrent use.
type RestoredPart struct {
	table  *Table
	leaves []pageID
	// hasDelete and hasOverflow describe the whole part.
	hasDelete, hasOverflow bool
	dirtyBytes             int64
	key                    []byte
}

// NewRestoredPart returns an empty part. After an error of that part, the cache must be closed.
func (t *Table) NewRestoredPart() *RestoredPart { return &RestoredPart{table: t} }

// AddBlock adds the rows of the next result of DumpPart.AppendBlock, which the caller has verified.
func (p *RestoredPart) AddBlock(block []byte) error {
	pool := p.table.pool
	var target *leaf
	if len(p.leaves) > 0 {
		target = pool.getLeaf(p.leaves[len(p.leaves)-1])
	}
	for reader := txn.NewReader(block); reader.Len() > 0; {
		flags := reader.ReadUint8()
		p.key = append(reader.ReadPrefixOf(p.key), reader.ReadBytes()...)
		header, value := newRow(reader.ReadUvarint(), gapEmpty), reader.ReadBytes()
		if reader.Failed() || len(p.key) > maxRowKeyBytes || len(value) > valueLengthMask {
			return errMalformedDump
		}
		header.setKeyLength(len(p.key))
		header.flagsAndValueLength = getAccessedFlag(flags&dumpIsAccessed != 0) | uint32(len(value))
		if flags&dumpIsDirty != 0 {
			header.setStamp(RestoredStamp)
			p.dirtyBytes += int64(rowHeaderBytes + len(p.key) + len(value))
			p.hasDelete = p.hasDelete || header.version == VersionAbsent
		}
		if flags&dumpIsGapUncached != 0 {
			header.setGap(gapUncached)
		} else if flags&dumpIsGapDeleted != 0 {
			header.setGap(RestoredStamp)
		}
		var chain [chainHeaderBytes]byte
		if header.getSize() > maxRowBytes {
			binary.LittleEndian.PutUint32(chain[:], uint32(pool.writeChain(value)))
			header.flagsAndValueLength |= flagOverflow
			value, p.hasOverflow = chain[:], true
		}
		size := header.getSize()
		if target == nil || flags&dumpStartsLeaf != 0 || !target.hasRoom(size) {
			p.leaves = append(p.leaves, pool.allocate())
			target = pool.getLeaf(p.leaves[len(p.leaves)-1])
			target.reset(0)
		}
		if flags&(dumpIsDirty|dumpIsGapDeleted) != 0 {
			target.lastWrite = RestoredStamp
		}
		r := target.insert(target.getRowCount(), size)
		*r = header
		copy(r.getKey(), p.key)
		copy(r.getPayload(), value)
	}
	return nil
}

// Restore replaces the content of t, which has not been used, with all parts of a dump in their order. After an error
// the cache must be closed.
func (c *Cache) Restore(t *Table, parts []*RestoredPart) error {
	if len(parts) == 0 || slices.ContainsFunc(parts, func(p *RestoredPart) bool { return len(p.leaves) == 0 }) ||
		len(t.getFirstKey(parts[0].leaves[0])) > 0 {
		return errMalformedDump
	}
	var segments []*segment
	upper := MaxKey
	for _, part := range slices.Backward(parts) {
		c.writers.writers[0].dirtiedBytes += part.dirtyBytes
		for _, leaves := range slices.Backward(slices.Collect(slices.Chunk(part.leaves, restoredSegmentLeaves))) {
			lower := t.getFirstKey(leaves[0])
			if bytes.Compare(lower, upper) >= 0 {
				return errMalformedDump
			}
			s := t.newLockedSegment(lower, upper, leaves)
			for _, id := range leaves {
				s.lastWrite = max(s.lastWrite, t.pool.getLeaf(id).lastWrite)
			}
			if s.mayOverflow = part.hasOverflow; part.hasDelete {
				s.lastDelete = s.lastWrite
			}
			s.mutex.Unlock()
			segments, upper = append(segments, s), s.lower
		}
	}
	slices.Reverse(segments)
	var blocks []*block
	for group := range slices.Chunk(segments, restoredBlockSegments) {
		blocks = append(blocks, newRangeList(group...))
	}
	t.pool.free(t.root.Swap(newRangeList(blocks...)).items[0].items[0].leaves[0])
	return nil
}

// GetDirtiedBytes returns the WriteResult.DirtiedBytes that a write without changes would have.
func (c *Cache) GetDirtiedBytes() int64 { return c.FinishWrite().DirtiedBytes }
