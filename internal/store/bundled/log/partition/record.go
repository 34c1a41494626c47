package partition

import (
	"encoding/binary"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// record is the data of one Raft entry, in little endian:
//
//	format (1) | kind (1) | cluster time (8) | element count (4) | length-prefixed elements
//
// The elements of recordEntries are queue entries, and recordCompressedEntries has them as one S2
// block. fragments.go describes recordFragment and recordAssembly. The other kinds have one protobuf message.
type record []byte

type recordKind byte

const (
	recordEntries recordKind = iota + 1
	recordBatch
	recordUpdate
	recordTopology
	recordCompressedEntries
	recordFragment
	recordAssembly
	// recordRecovery is a batch with a RecoverySnapshot. Only a forced recovery that can have lost commits writes it.
	recordRecovery

	recordHeaderBytes = 14
)

func newRecord(kind recordKind, capacity int) record {
	r := make(record, recordHeaderBytes, recordHeaderBytes+capacity)
	r[0], r[1] = codec.FormatVersion, byte(kind)
	return r
}

func newMessageRecord(kind recordKind, message wire.Message) record {
	element := codec.AppendMessage(nil, message)
	return newRecord(kind, len(element)+binary.MaxVarintLen32).appendElement(element)
}

func (r record) appendElement(element []byte) record {
	binary.LittleEndian.PutUint32(r[10:], r.getCount()+1)
	return txn.AppendBytes(r, element)
}

func (r record) hasEntries() bool {
	return r.getKind() == recordEntries || r.getKind() == recordCompressedEntries
}

func (r record) getKind() recordKind       { return recordKind(r[1]) }
func (r record) setKind(kind recordKind)   { r[1] = byte(kind) }
func (r record) getTime() int64            { return int64(binary.LittleEndian.Uint64(r[2:])) }
func (r record) setTime(clusterTime int64) { binary.LittleEndian.PutUint64(r[2:], uint64(clusterTime)) }
func (r record) getCount() uint32          { return binary.LittleEndian.Uint32(r[10:]) }
func (r record) getElements() txn.Reader   { return txn.NewReader(r[recordHeaderBytes:]) }

// decode checks the format of r and returns its message, which aliases r: a *pb.Batch, a
// *pb.Update, a *clusterpb.Topology, or nil for entries. It leaves the check of compressed entries
// to expand. The other methods require that decode has succeeded.
func (r record) decode() (wire.Unmarshaler, error) {
	if len(r) < recordHeaderBytes || r[0] != codec.FormatVersion || r.getCount() == 0 {
		return nil, txn.ErrMalformed.Withf(
			"log record of %d bytes has unknown header %x",
			len(r),
			[]byte(r[:min(len(r), recordHeaderBytes)]),
		)
	}
	elements := r.getElements()
	var message wire.Unmarshaler
	switch r.getKind() {
	case recordEntries:
		for range r.getCount() {
			if err := txn.Entry(elements.ReadBytes()).CheckHeader(); err != nil {
				return nil, err
			}
		}
	case recordCompressedEntries:
		if r.getExpandedBytes() < recordHeaderBytes+int(r.getCount()) {
			return nil, txn.ErrMalformed.Withf("compressed log record does not expand to %d elements within %d bytes",
				r.getCount(), maxExpandedBytes)
		}
		return nil, nil
	case recordFragment, recordAssembly:
		elements.ReadBytes()
		if r.getCount() != 1 || r.getExpandedBytes() == 0 {
			return nil, txn.ErrMalformed.Withf("log record of kind %d and %d bytes is malformed", r.getKind(), len(r))
		}
	case recordBatch, recordRecovery:
		message = &pb.Batch{}
	case recordUpdate:
		message = &pb.Update{}
	case recordTopology:
		message = &clusterpb.Topology{}
	default:
		return nil, txn.ErrMalformed.Withf("log record has unknown kind %d", r.getKind())
	}
	if message != nil {
		if err := message.UnmarshalVTUnsafe(elements.ReadBytes()); err != nil || r.getCount() != 1 {
			return nil, txn.ErrMalformed.Withf(
				"log record of kind %d with %d elements is malformed: %v",
				r.getKind(),
				r.getCount(),
				err,
			)
		}
	}
	if elements.Failed() || elements.Len() > 0 {
		return nil, txn.ErrMalformed.Withf("log record of %d bytes does not have %d elements", len(r), r.getCount())
	}
	return message, nil
}
