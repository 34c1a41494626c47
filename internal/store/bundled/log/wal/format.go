package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// A segment file is a header followed by records, in little endian:
//
//	header: magic (8) | format version (4) | checksum (4) | sequence (8) | salt (8) |
//	        previous salt (8) | previous length (8) | first live sequence (8)
//	record: checksum (4) | payload length (4) | kind (1) | payload
//
// A batch is any number of entry and snapshot records followed by one state record, and counts
// only if it is complete. Checksums are CRC-32C. Those of records start from the segment's random
// salt, so the old contents of a recycled file are invalid. File names carry no meaning.
const (
	segmentMagic         = "seqkvlog"
	segmentFormatVersion = 1
	segmentHeaderBytes   = 56
	recordHeaderBytes    = 9
	// entryHeaderBytes is the index and the term that precede the data of an entry.
	entryHeaderBytes = 16
	stateBytes       = 32
)

type recordKind uint8

const (
	recordEntry recordKind = iota + 1
	recordMembershipEntry
	// recordCompaction is a logpb.Snapshot that replaces the entries through its index.
	recordCompaction
	// recordReset is a logpb.Snapshot that replaces all entries.
	recordReset
	// recordState is term, vote, commit index and last index.
	recordState
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// errChecksum marks bytes that are unwritten, torn or damaged.
	errChecksum = errors.New("checksum mismatch")
)

type segmentHeader struct {
	sequence, salt uint64
	// previousSalt and previousLength identify the preceding segment and its end, which reveals a
	// missing, replaced or truncated file.
	previousSalt, previousLength uint64
	// firstSequence is the oldest segment that the log needed when this one was started.
	firstSequence uint64
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func readUint64s(data []byte, values ...*uint64) {
	for offset, value := range values {
		*value = binary.LittleEndian.Uint64(data[8*offset:])
	}
}

// computeHeaderChecksum covers the same bytes in every format version.
func computeHeaderChecksum(header []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:12], castagnoli), castagnoli, header[16:segmentHeaderBytes])
}

func encodeSegmentHeader(buffer []byte, header segmentHeader) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer[:0], segmentMagic...), segmentFormatVersion)
	buffer = appendUint64s(append(buffer, 0, 0, 0, 0),
		header.sequence, header.salt, header.previousSalt, header.previousLength, header.firstSequence)
	binary.LittleEndian.PutUint32(buffer[12:], computeHeaderChecksum(buffer))
	return buffer
}

func decodeSegmentHeader(data []byte) (header segmentHeader, err error) {
	if len(data) < segmentHeaderBytes || string(data[:8]) != segmentMagic ||
		binary.LittleEndian.Uint32(data[12:]) != computeHeaderChecksum(data) {
		return header, errChecksum
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version != segmentFormatVersion {
		return header, fmt.Errorf(
			"segment has format version %d, but this release reads version %d",
			version,
			segmentFormatVersion,
		)
	}
	readUint64s(
		data[16:],
		&header.sequence,
		&header.salt,
		&header.previousSalt,
		&header.previousLength,
		&header.firstSequence,
	)
	return header, nil
}

// appendRecord appends a record whose payload is numbers followed by data.
func appendRecord(buffer []byte, salt uint64, kind recordKind, data []byte, numbers ...uint64) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, 0, 0, 0, 0), uint32(8*len(numbers)+len(data)))
	buffer = append(appendUint64s(append(buffer, byte(kind)), numbers...), data...)
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Update(uint32(salt), castagnoli, buffer[start+4:]))
	return buffer
}

func appendWriteRecord(buffer []byte, salt uint64, change *Write) []byte {
	if entry := change.Entry; entry != nil {
		kind := recordEntry
		if entry.GetType() == raftpb.EntryConfChange {
			kind = recordMembershipEntry
		}
		return appendRecord(buffer, salt, kind, entry.Data, entry.GetIndex(), entry.GetTerm())
	}
	kind := recordCompaction
	if change.IsReset {
		kind = recordReset
	}
	data, _ := change.Snapshot.MarshalVT()
	return appendRecord(buffer, salt, kind, data)
}

func appendStateRecord(buffer []byte, salt uint64, state State) []byte {
	return appendRecord(buffer, salt, recordState, nil, state.Term, state.Vote, state.Commit, state.LastIndex)
}

// appendBatch appends the records of one batch to buffer, which starts at target.length in target.
// It sets the locations in writes.
func appendBatch(buffer []byte, target *segment, writes []Write, state State) []byte {
	for offset := range writes {
		change := &writes[offset]
		change.Location = Location{segment: target, offset: target.length + int64(len(buffer))}
		buffer = appendWriteRecord(buffer, target.salt, change)
		target.maxIndex = max(target.maxIndex, change.Entry.GetIndex())
	}
	return appendStateRecord(buffer, target.salt, state)
}

// record is a decoded record. Its kind says which other fields are set.
type record struct {
	kind recordKind
	// length includes the record header.
	length      int
	index, term uint64
	// data aliases the input.
	data     []byte
	snapshot *logpb.Snapshot
	state    State
}

// decodeRecord decodes the record at the start of data. Any error but errChecksum means that the
// record is intact and that this release cannot read it.
func decodeRecord(data []byte, salt uint64) (record, error) {
	if len(data) < recordHeaderBytes || data[8] == 0 {
		return record{}, errChecksum
	}
	length := recordHeaderBytes + int64(binary.LittleEndian.Uint32(data[4:]))
	if length > int64(len(data)) ||
		binary.LittleEndian.Uint32(data) != crc32.Update(uint32(salt), castagnoli, data[4:length]) {
		return record{}, errChecksum
	}
	decoded, payload := record{kind: recordKind(data[8]), length: int(length)}, data[recordHeaderBytes:length:length]
	isValid := false
	switch decoded.kind {
	case recordEntry, recordMembershipEntry:
		if len(payload) >= entryHeaderBytes {
			readUint64s(payload, &decoded.index, &decoded.term)
			decoded.data = payload[entryHeaderBytes:]
			isValid = decoded.index > 0 && len(decoded.data) <= MaxEntryBytes
		}
	case recordCompaction, recordReset:
		decoded.snapshot = &logpb.Snapshot{}
		isValid = decoded.snapshot.UnmarshalVT(payload) == nil && decoded.snapshot.Membership != nil
	case recordState:
		isValid = len(payload) == stateBytes
		if isValid {
			readUint64s(payload, &decoded.state.Term, &decoded.state.Vote, &decoded.state.Commit,
				&decoded.state.LastIndex)
		}
	}
	if !isValid {
		return record{}, fmt.Errorf("cannot decode record of kind %d with %d payload bytes", decoded.kind, len(payload))
	}
	return decoded, nil
}

// decodeEntry returns the data of the entry at the start of data, which must have index and term.
func decodeEntry(data []byte, salt, index, term uint64) ([]byte, error) {
	decoded, err := decodeRecord(data, salt)
	if err == nil && (decoded.index != index || decoded.term != term) {
		return nil, fmt.Errorf(
			"record has index %d and term %d, expected %d and %d",
			decoded.index,
			decoded.term,
			index,
			term,
		)
	}
	return decoded.data, err
}
