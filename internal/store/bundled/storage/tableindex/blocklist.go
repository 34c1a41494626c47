package tableindex

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
)

// readLimit limits one read of adjacent blocks.
type readLimit struct {
	blockCount int
	byteCount  uint32
}

var (
	// shortReadLimit serves a range that crosses the border of two blocks.
	shortReadLimit      = readLimit{blockCount: 2, byteCount: 32 << 10}
	sequentialReadLimit = readLimit{blockCount: 64, byteCount: 128 << 10}
)

// blockList has the data blocks of one partition, in less than half of the size of its index block. It is immutable.
// The separator of a block is at least each of its keys, and at most each later key.
type blockList struct {
	// The separator at index is prefix followed by suffixes[suffixOffsets[index]:suffixOffsets[index+1]].
	prefix, suffixes []byte
	suffixOffsets    []uint16
	// The block at index lies between blockOffsets[index] and the next element.
	blockOffsets []uint32
}

func (l *blockList) getBlockCount() int { return len(l.blockOffsets) - 1 }

func (l *blockList) getByteCount() int {
	const headerBytes = 96
	return headerBytes + cap(l.prefix) + cap(l.suffixes) + 2*cap(l.suffixOffsets) + 4*cap(l.blockOffsets)
}

func (l *blockList) getHandle(index int) block.Handle {
	start, end := uint64(l.blockOffsets[index]), uint64(l.blockOffsets[index+1])
	return block.Handle{Offset: start, Length: end - start - block.TrailerLen}
}

// isSeparatorBelow reports whether the block at index has only keys below key, and the next block may have some.
func (l *blockList) isSeparatorBelow(index int, key []byte) bool {
	suffix, hasPrefix := bytes.CutPrefix(key, l.prefix)
	if !hasPrefix {
		return rowcache.IsBelow(l.prefix, key)
	}
	return rowcache.IsBelow(l.suffixes[l.suffixOffsets[index]:l.suffixOffsets[index+1]], suffix)
}

// search returns the index of the first block that may have a key from key on, or getBlockCount.
func (l *blockList) search(key []byte) int {
	return sort.Search(l.getBlockCount(), func(index int) bool { return !l.isSeparatorBelow(index, key) })
}

// findLastOfRead returns the last block that a range which ends at end should read together with the block at first.
func (l *blockList) findLastOfRead(first int, end []byte, limit readLimit) block.Handle {
	last := first
	for last+1 < min(l.getBlockCount(), first+limit.blockCount) && l.isSeparatorBelow(last, end) &&
		l.blockOffsets[last+2]-l.blockOffsets[first] <= limit.byteCount {
		last++
	}
	return l.getHandle(last)
}

func (r *blockReader) readBlockList(source io.ReaderAt, indexBlock block.Handle) (*blockList, error) {
	var separators [][]byte
	var handles []block.Handle
	if err := r.visitBlock(source, indexBlock, func(stored, value []byte) {
		separator, _ := splitInternalKey(stored)
		separators, handles = append(separators, bytes.Clone(separator)), append(handles, decodeHandle(value))
	}); err != nil {
		return nil, err
	} else if len(handles) == 0 {
		return nil, fmt.Errorf("%w: index block at offset %d is empty", errMalformed, indexBlock.Offset)
	}
	prefixLength := rowcache.GetCommonPrefixLength(separators[0], separators[len(separators)-1])
	l := &blockList{
		prefix:        separators[0][:prefixLength],
		suffixOffsets: make([]uint16, 1, len(handles)+1), blockOffsets: make([]uint32, 1, len(handles)+1),
	}
	l.blockOffsets[0] = uint32(handles[0].Offset)
	var suffixes []byte
	for index, handle := range handles {
		suffixes = append(suffixes, separators[index][prefixLength:]...)
		end := handle.Offset + handle.Length + block.TrailerLen
		if handle.Offset != uint64(l.blockOffsets[index]) || end > math.MaxUint32 || len(suffixes) > math.MaxUint16 {
			return nil, errUnsupported
		}
		l.suffixOffsets, l.blockOffsets = append(l.suffixOffsets, uint16(len(suffixes))), append(l.blockOffsets, uint32(end))
	}
	l.suffixes = bytes.Clone(suffixes)
	return l, nil
}
