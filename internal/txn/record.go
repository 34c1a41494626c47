package txn

import "encoding/binary"

// Record is an encoded outcome, as stored and as returned by lookups:
//
//	ID (16) | Hash (16) | Status (1) | if committed: version, commit time (uvarints) | detail
//
// A record starts with its ID, so records sort by ID timestamp. The accessors require at least
// RecordHeaderBytes.
type Record []byte

// RecordHeaderBytes is the length of the shortest Record.
const RecordHeaderBytes = 33

// ID returns the transaction ID.
func (r Record) ID() ID { return ID(r[:16]) }

// Hash returns the content hash of the entry that was decided.
func (r Record) Hash() Hash { return Hash(r[16:32]) }

// Status returns the status of the outcome.
func (r Record) Status() Status { return Status(r[32]) }

// AppendRecord appends a Record. version and commitTime are used for StatusCommitted only, and
// detail is the output of AppendDetail.
func AppendRecord(
	buffer []byte,
	id ID,
	hash Hash,
	status Status,
	version uint64,
	commitTime int64,
	detail []byte,
) []byte {
	buffer = append(append(append(buffer, id[:]...), hash[:]...), byte(status))
	if status == StatusCommitted {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, version), uint64(commitTime))
	}
	return append(buffer, detail...)
}

// Split is the inverse of AppendRecord for the fields after the status.
func (r Record) Split() (version uint64, commitTime int64, detail []byte) {
	reader := NewReader(r[RecordHeaderBytes:])
	if r.Status() == StatusCommitted {
		version, commitTime = reader.ReadUvarint(), int64(reader.ReadUvarint())
	}
	return version, commitTime, reader.data
}

// NewExpiredRecord returns the answer for an ID that is older than outcome retention.
func NewExpiredRecord(id ID) Record { return AppendRecord(nil, id, Hash{}, StatusExpired, 0, 0, nil) }

// NewDeferredRecord returns the verdict that asks for a resend of the entry with id.
func NewDeferredRecord(id ID) Record { return AppendRecord(nil, id, Hash{}, StatusDeferred, 0, 0, nil) }

// AppendDetail appends the fields of outcome that depend on its status. The detail of a commit
// without adds or script and of most aborts is empty.
func AppendDetail(buffer []byte, outcome *Outcome) []byte {
	if outcome.Script != nil {
		buffer = appendScriptOutcome(buffer, outcome.Script)
	}
	switch outcome.Status {
	case StatusCommitted:
		for _, result := range outcome.AddResults {
			buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(result.Index)), result.Number)
		}
	case StatusDuplicate:
		buffer = binary.AppendUvarint(buffer, outcome.Version)
	case StatusConflict:
		conflict := outcome.Conflict
		buffer = binary.AppendUvarint(append(buffer, byte(conflict.Reason)), conflict.Version)
		switch conflict.Reason {
		case ConflictKey:
			buffer = AppendBytes(buffer, conflict.Key)
		case ConflictRange:
			buffer = AppendBytes(AppendBytes(buffer, conflict.Range.Start), conflict.Range.End)
		}
		if !conflict.WinnerID.IsZero() {
			buffer = append(buffer, conflict.WinnerID[:]...)
		}
	case StatusConditionFailed:
		for _, failure := range outcome.Failures {
			buffer = binary.AppendUvarint(append(buffer, byte(failure.Reason)), uint64(failure.Index))
			buffer = binary.AppendUvarint(AppendBytes(buffer, failure.Key), failure.Version)
			buffer = binary.AppendVarint(buffer, failure.Number)
		}
	}
	return buffer
}

// ReadAddResult reads one element of the detail of a commit.
func (r *Reader) ReadAddResult() AddResult {
	return AddResult{Index: r.readIndex(), Number: r.ReadVarint()}
}

func (r *Reader) readIndex() int {
	index := r.ReadUvarint()
	if index >= MaxOperations {
		r.fail()
		return 0
	}
	return int(index)
}

// Decode returns the outcome in r. Its keys alias r.
func (r Record) Decode() (*Outcome, error) {
	if len(r) < RecordHeaderBytes {
		return nil, ErrMalformed.Withf("outcome record has %d bytes, minimum is %d", len(r), RecordHeaderBytes)
	}
	outcome := &Outcome{ID: r.ID(), Status: r.Status()}
	reader := NewReader(r[RecordHeaderBytes:])
	switch outcome.Status {
	case StatusCommitted:
		outcome.Version, outcome.CommitTime = reader.ReadUvarint(), int64(reader.ReadUvarint())
		outcome.Script = reader.readScriptOutcome()
		for reader.Len() > 0 {
			outcome.AddResults = append(outcome.AddResults, reader.ReadAddResult())
		}
	case StatusDuplicate:
		outcome.Version = reader.ReadUvarint()
	case StatusConflict:
		outcome.Conflict = reader.readConflict()
	case StatusConditionFailed:
		outcome.Script = reader.readScriptOutcome()
		for reader.Len() > 0 {
			outcome.Failures = append(outcome.Failures, Failure{
				Reason: FailureReason(reader.ReadUint8()), Index: reader.readIndex(), Key: reader.ReadBytes(),
				Version: reader.ReadUvarint(), Number: reader.ReadVarint(),
			})
		}
	case StatusAborted:
		outcome.Script = reader.readScriptOutcome()
	case StatusExpired, StatusDeferred:
	default:
		reader.fail()
	}
	if reader.Failed() || reader.Len() > 0 {
		return nil, ErrMalformed.Withf("outcome record %s with %s has a malformed detail", outcome.ID, outcome.Status)
	}
	return outcome, nil
}

func (r *Reader) readConflict() *Conflict {
	conflict := &Conflict{Reason: ConflictReason(r.ReadUint8()), Version: r.ReadUvarint()}
	switch conflict.Reason {
	case ConflictKey:
		conflict.Key = r.ReadBytes()
	case ConflictRange:
		conflict.Range = Range{Start: r.ReadBytes(), End: r.ReadBytes()}
	case ConflictTooOld, ConflictFutureVersion:
	default:
		r.fail()
	}
	if r.Len() > 0 {
		copy(conflict.WinnerID[:], r.ReadFixed(uint64(len(ID{}))))
	}
	return conflict
}
