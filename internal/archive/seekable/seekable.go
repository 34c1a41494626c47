// Package seekable encodes a table of the zstd frames of an object, by which a reader fetches only some of them. The table
// is a skippable frame before the others, so a reader of the whole object need not know about it.
package seekable

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/seqkv/seqkv/internal/txn"
)

// A table is
//
//	magic (4) | length of the rest (4) | CRC-32C of the object's label and the entries (4) | entries
//	entry: key | version (uvarint) | length (uvarint) | CRC-32C of the frame (4)
const (
	magic       = 0x184d2a5b
	headerBytes = 8
	entryOffset = headerBytes + crc32.Size
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// Frame is an entry of a table. The kind of object defines Key and Version.
type Frame struct {
	Key     []byte
	Version uint64
	// Offset is relative to the start of the table.
	Offset, Length int64
	checksum       uint32
}

// Matches reports whether data is the frame that f describes. It is not if the object has been replaced since.
func (f Frame) Matches(data []byte) bool { return crc32.Checksum(data, crcTable) == f.checksum }

// Builder collects frames. The zero Builder is ready to use.
type Builder struct{ entries, frames []byte }

// Add appends the compressed frame in data.
func (b *Builder) Add(key []byte, version uint64, data []byte) {
	b.entries = binary.AppendUvarint(binary.AppendUvarint(txn.AppendBytes(b.entries, key), version), uint64(len(data)))
	b.entries = binary.LittleEndian.AppendUint32(b.entries, crc32.Checksum(data, crcTable))
	b.frames = append(b.frames, data...)
}

// AppendTo appends the table for the object with label, and the frames.
func (b *Builder) AppendTo(buffer, label []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, magic)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(crc32.Size+len(b.entries)))
	buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(label, b.entries))
	return append(append(buffer, b.entries...), b.frames...)
}

func computeChecksum(label, entries []byte) uint32 {
	return crc32.Update(crc32.Checksum(label, crcTable), crcTable, entries)
}

// GetTableBytes returns the length of the table that data starts with, or 0 if there is none.
func GetTableBytes(data []byte) int64 {
	if len(data) < headerBytes || binary.LittleEndian.Uint32(data) != magic {
		return 0
	}
	return headerBytes + int64(binary.LittleEndian.Uint32(data[4:]))
}

// ParseTable returns nil unless data starts with a complete, intact table of the object with label. The keys alias data.
func ParseTable(data, label []byte) []Frame {
	frames := parseEntries(data)
	if frames == nil || binary.LittleEndian.Uint32(data[headerBytes:]) != computeChecksum(label, data[entryOffset:frames[0].Offset]) {
		return nil
	}
	return frames
}

// SplitFrames cuts data before each frame that its table lists, if it has one. It does not verify that.
func SplitFrames(data []byte) (pieces [][]byte) {
	for _, frame := range slices.Backward(parseEntries(data)) {
		if frame.Offset > 0 && frame.Offset < int64(len(data)) {
			pieces, data = append(pieces, data[frame.Offset:]), data[:frame.Offset]
		}
	}
	pieces = append(pieces, data)
	slices.Reverse(pieces)
	return pieces
}

func parseEntries(data []byte) (frames []Frame) {
	offset := GetTableBytes(data)
	if offset < entryOffset || offset > int64(len(data)) {
		return nil
	}
	for reader := txn.NewReader(data[entryOffset:offset]); reader.Len() > 0; {
		frame := Frame{Key: reader.ReadBytes(), Version: reader.ReadUvarint(), Offset: offset, Length: int64(reader.ReadUvarint())}
		checksum := reader.ReadFixed(crc32.Size)
		if reader.Failed() {
			return nil
		}
		frame.checksum = binary.LittleEndian.Uint32(checksum)
		frames, offset = append(frames, frame), offset+frame.Length
	}
	return frames
}
