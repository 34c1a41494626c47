package recent

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// The formats are part of protocol version 6. Numbers are varints, and byte strings have a length prefix.
//
//	query:  after | version + 1, or 0 for the head | hashes of the keys and IDs | if it has a scan: start | end
//	answer: floor sequence | writes to the keys | writes to the range, in key order; or empty if there is none
//	write:  key | version | kind (1 byte) | if it is a put: deadline | value
//	        An outcome is the put of its record to its ID, with version 0. No write to a row has that version.
//	range:  sequence | start | end

const (
	// MaxQueryKeys limits the keys and IDs of a Query.
	MaxQueryKeys = 1024
	// hashBytes is the size of a key in a query. An answer has whole keys, so a collision only lengthens it.
	hashBytes = 4
	// maxValueBytes is the largest value that an Index holds. A read of a larger recent one waits for its copy.
	maxValueBytes = 8 << 10
)

type writeKind = uint8

const (
	writePut writeKind = iota
	writeDelete
	// writeOmitted is a put of more than maxValueBytes.
	writeOmitted
)

func hashKey(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

// hashID differs from hashKey for the same bytes, so the index never takes an outcome for a write to a row.
func hashID(id []byte) uint32 { return ^hashKey(id) }

// Query asks for the recent writes to the keys and the range of one read, and for its recent outcomes.
type Query struct {
	// After is a batch that the copies are expected to have applied. It only shortens the answer.
	After uint64
	// Version is that of the snapshot, or nil for the head of the log.
	Version          *uint64
	Keys, OutcomeIDs [][]byte
	// Scan may be nil.
	Scan *pb.ScanRange
}

// Encode returns q as an element of clusterpb.Probe.Queries.
func (q Query) Encode() []byte {
	var encodedVersion uint64
	if q.Version != nil {
		encodedVersion = *q.Version + 1
	}
	byteCount := hashBytes * (len(q.Keys) + len(q.OutcomeIDs))
	encoded := make([]byte, 0, 3*binary.MaxVarintLen64+byteCount+q.Scan.SizeVT())
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, q.After), encodedVersion)
	encoded = binary.AppendUvarint(encoded, uint64(byteCount))
	for _, key := range q.Keys {
		encoded = binary.LittleEndian.AppendUint32(encoded, hashKey(key))
	}
	for _, id := range q.OutcomeIDs {
		encoded = binary.LittleEndian.AppendUint32(encoded, hashID(id))
	}
	if q.Scan != nil {
		encoded = txn.AppendBytes(txn.AppendBytes(encoded, q.Scan.Start), q.Scan.End)
	}
	return encoded
}

// decodedQuery aliases a result of Query.Encode.
type decodedQuery struct {
	after, version uint64
	hashes         []byte
	hasScan        bool
	keyRange       txn.Range
}

func decodeQuery(encoded []byte, headVersion uint64) (query decodedQuery, isValid bool) {
	reader := txn.NewReader(encoded)
	query.after, query.version = reader.ReadUvarint(), headVersion
	if encodedVersion := reader.ReadUvarint(); encodedVersion > 0 {
		query.version = encodedVersion - 1
	}
	query.hashes = reader.ReadBytes()
	if query.hasScan = reader.Len() > 0; query.hasScan {
		query.keyRange = txn.Range{Start: reader.ReadBytes(), End: reader.ReadBytes()}
	}
	return query, !reader.Failed() && reader.Len() == 0 && len(query.hashes)%hashBytes == 0
}

// getMaxWriteBytes returns an upper bound of what appendWrite appends.
func getMaxWriteBytes(write *store.Write) int {
	return len(write.Key) + min(len(write.Value), maxValueBytes) + 3*binary.MaxVarintLen64
}

// appendWrite appends write, which is a put or a delete.
func appendWrite(buffer []byte, write *store.Write) []byte {
	buffer = binary.AppendUvarint(txn.AppendBytes(buffer, write.Key), write.Version)
	switch {
	case write.Kind == txn.MutationDelete:
		return append(buffer, writeDelete)
	case len(write.Value) > maxValueBytes:
		return append(buffer, writeOmitted)
	default:
		return txn.AppendBytes(binary.AppendUvarint(append(buffer, writePut), uint64(write.ExpireTime)), write.Value)
	}
}

// decodedWrite aliases a result of appendWrite.
type decodedWrite struct {
	key, value []byte
	version    uint64
	expireTime int64
	kind       writeKind
}

func readWrite(reader *txn.Reader) decodedWrite {
	write := decodedWrite{key: reader.ReadBytes(), version: reader.ReadUvarint(), kind: reader.ReadUint8()}
	if write.kind == writePut {
		write.expireTime, write.value = int64(reader.ReadUvarint()), reader.ReadBytes()
	}
	return write
}

func appendRange(buffer []byte, sequence uint64, keyRange txn.Range) []byte {
	return txn.AppendBytes(txn.AppendBytes(binary.AppendUvarint(buffer, sequence), keyRange.Start), keyRange.End)
}

func readRange(reader *txn.Reader) (sequence uint64, keyRange txn.Range) {
	return reader.ReadUvarint(), txn.Range{Start: reader.ReadBytes(), End: reader.ReadBytes()}
}
