package tableindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// This file locates the blocks of a table of format Pebblev4, which package sstable does only by reading all of its
// index. The blocks themselves are decoded by Pebble's packages.

const (
	// A footer has the checksum type, the handles of the metaindex and the index, padding, the version and the magic number.
	footerBytes         = 53
	filterBlockName     = "fullfilter." + filterName
	propertiesBlockName = "rocksdb.properties"
	tombstoneBlockName  = "rocksdb.range_del2"
	indexTypeProperty   = "rocksdb.block.based.table.index.type"
	twoLevelIndexType   = 2
)

var errMalformed = errors.New("table is malformed")

// metadata is the part of a table file that is always in memory. It is immutable, except for partition.blocks.
type metadata struct {
	// filterHandle has no length if the table has no filter.
	filterHandle block.Handle
	prefixFilter version5Filter
	partitions   []partition
	// tombstones is in key order. Two of them have the same bounds, or do not overlap.
	tombstones []tombstone
}

// partition is one index block.
type partition struct {
	// separator is at least each key of the partition's blocks, and at most each later key. It is nil if that is unknown.
	separator []byte
	handle    block.Handle
	// blocks is nil unless it is kept in memory.
	blocks atomic.Pointer[blockList]
}

type tombstone struct {
	start, end []byte
	sequence   pebble.SeqNum
}

// findPartitions returns the partitions from the first that may have a key from key on.
func (m *metadata) findPartitions(key []byte) []partition {
	return m.partitions[sort.Search(len(m.partitions), func(index int) bool {
		return m.partitions[index].separator == nil || bytes.Compare(m.partitions[index].separator, key) >= 0
	}):]
}

func (m *metadata) getByteCount() int {
	const entryBytes = 56
	byteCount := len(m.prefixFilter) + entryBytes*(len(m.partitions)+len(m.tombstones))
	for index := range m.partitions {
		byteCount += len(m.partitions[index].separator)
	}
	for _, t := range m.tombstones {
		byteCount += len(t.start) + len(t.end)
	}
	return byteCount
}

// blockReader reads blocks into buffers that it reuses.
type blockReader struct {
	// stored has the bytes of the file from storedOffset on.
	stored, decompressed []byte
	storedOffset         uint64
}

func getSpanBytes(first, last block.Handle) int64 {
	return int64(last.Offset + last.Length + block.TrailerLen - first.Offset)
}

// readSpan replaces r.stored with the blocks from first to last.
func (r *blockReader) readSpan(source io.ReaderAt, first, last block.Handle) error {
	length := int(getSpanBytes(first, last))
	r.stored, r.storedOffset = slices.Grow(r.stored[:0], length)[:length], first.Offset
	if actual, err := source.ReadAt(r.stored, int64(first.Offset)); actual < length {
		r.stored = r.stored[:0]
		return errors.Join(io.ErrUnexpectedEOF, err)
	}
	return nil
}

func (r *blockReader) hasBlock(handle block.Handle) bool {
	return handle.Offset >= r.storedOffset && handle.Offset+handle.Length < r.storedOffset+uint64(len(r.stored))
}

// decodeBlock verifies and decompresses a block of r.stored. The result is valid until the next call of r.
func (r *blockReader) decodeBlock(handle block.Handle) ([]byte, error) {
	stored := r.stored[handle.Offset-r.storedOffset:]
	content, trailer := stored[:handle.Length], stored[handle.Length:]
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	if checksummer.Checksum(content, trailer[0]) != binary.LittleEndian.Uint32(trailer[1:]) {
		return nil, fmt.Errorf("%w: block at offset %d has a wrong checksum", errMalformed, handle.Offset)
	}
	compression := block.CompressionIndicator(trailer[0])
	if compression == block.NoCompressionIndicator {
		return content, nil
	}
	length, err := block.DecompressedLen(compression, content)
	if err != nil {
		return nil, err
	}
	r.decompressed = slices.Grow(r.decompressed[:0], length)[:length]
	return r.decompressed, block.DecompressInto(compression, content, r.decompressed)
}

func (r *blockReader) readBlock(source io.ReaderAt, handle block.Handle) ([]byte, error) {
	if err := r.readSpan(source, handle, handle); err != nil {
		return nil, err
	}
	return r.decodeBlock(handle)
}

// visitBlock calls visit for the entries of a block, whose keys and values it must not retain.
func (r *blockReader) visitBlock(source io.ReaderAt, handle block.Handle, visit func(key, value []byte)) error {
	content, err := r.readBlock(source, handle)
	if err != nil {
		return err
	}
	entries, err := rowblk.NewRawIter(bytes.Compare, content)
	if err != nil {
		return err
	}
	for key, value := range entries.All() {
		visit(key, value)
	}
	return nil
}

// splitInternalKey removes the trailer from a stored key. The bits below the sequence number are its kind.
func splitInternalKey(stored []byte) (key []byte, sequence pebble.SeqNum) {
	const trailerBytes = 8
	length := len(stored) - trailerBytes
	return stored[:length], pebble.SeqNum(binary.LittleEndian.Uint64(stored[length:]) >> 8)
}

func decodeHandle(encoded []byte) block.Handle {
	handle, _ := block.DecodeHandle(encoded)
	return handle
}

// readFooter returns the handles in the footer, which has no checksum.
func readFooter(source io.ReaderAt, fileBytes int64) (metaindex, index block.Handle, err error) {
	footer := make([]byte, footerBytes)
	if length, err := source.ReadAt(footer, max(fileBytes-footerBytes, 0)); length < footerBytes {
		return metaindex, index, errors.Join(io.ErrUnexpectedEOF, err)
	}
	magic, version := sstable.TableFormatPebblev4.AsTuple()
	metaindex, length := block.DecodeHandle(footer[1:])
	index = decodeHandle(footer[1+length:])
	if block.ChecksumType(footer[0]) != block.ChecksumTypeCRC32c ||
		!bytes.HasSuffix(footer, append(binary.LittleEndian.AppendUint32(nil, version), magic...)) ||
		max(metaindex.Offset, metaindex.Length, index.Offset, index.Length) > uint64(fileBytes) ||
		min(metaindex.Length, index.Length) == 0 {
		return metaindex, index, fmt.Errorf("%w: footer is %x", errMalformed, footer)
	}
	return metaindex, index, nil
}

func readMetadata(source io.ReaderAt, fileBytes int64) (*metadata, error) {
	metaindex, index, err := readFooter(source, fileBytes)
	if err != nil {
		return nil, err
	}
	var r blockReader
	handles := map[string]block.Handle{}
	err = r.visitBlock(source, metaindex, func(name, value []byte) { handles[string(name)] = decodeHandle(value) })
	if err != nil {
		return nil, err
	}
	m, isTwoLevel := &metadata{filterHandle: handles[filterBlockName]}, false
	if err := r.visitBlock(source, handles[propertiesBlockName], func(name, value []byte) {
		switch string(name) {
		case indexTypeProperty:
			isTwoLevel = binary.LittleEndian.Uint32(value) == twoLevelIndexType
		case version5FilterProperty:
			m.prefixFilter = decodeVersion5Filter(value)
		}
	}); err != nil {
		return nil, err
	}
	if handle, hasTombstones := handles[tombstoneBlockName]; hasTombstones {
		if err := r.visitBlock(source, handle, func(stored, end []byte) {
			start, sequence := splitInternalKey(stored)
			m.tombstones = append(m.tombstones, tombstone{bytes.Clone(start), bytes.Clone(end), sequence})
		}); err != nil {
			return nil, err
		}
	}
	if !isTwoLevel {
		m.partitions = []partition{{handle: index}}
		return m, nil
	}
	return m, r.visitBlock(source, index, func(stored, value []byte) {
		separator, _ := splitInternalKey(stored)
		m.partitions = append(m.partitions, partition{separator: bytes.Clone(separator), handle: decodeHandle(value)})
	})
}
