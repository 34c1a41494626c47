package txn

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"
)

// StatusRefused is no outcome. It is the verdict for an entry that the sequencer has discarded because a key that it
// reads has a full queue of retries. It is never stored, and needs cluster version 6.
const StatusRefused = StatusDeferred + 1

// Refusal is the detail of a verdict with StatusRefused. The entry had a conflict, so no copy of it can ever commit.
type Refusal struct {
	// Key is the read key, or the start of the read range, whose queue is full.
	Key     []byte
	IsRange bool
	// Duration is the time for which the queue is expected to stay full.
	Duration time.Duration
}

// NewRefusedRecord returns the verdict that refuses the entry with id and hash.
func NewRefusedRecord(id ID, hash Hash, refusal Refusal) Record {
	reason := ConflictKey
	if refusal.IsRange {
		reason = ConflictRange
	}
	record := AppendRecord(make([]byte, 0, RecordHeaderBytes+8+len(refusal.Key)), id, hash, StatusRefused, 0, 0, nil)
	record = binary.AppendUvarint(append(record, byte(reason)), uint64(refusal.Duration.Microseconds()))
	return AppendBytes(record, refusal.Key)
}

// DecodeRefusal returns the detail of r, which has StatusRefused. Its key aliases r.
func (r Record) DecodeRefusal() (*Refusal, error) {
	reader := NewReader(r[RecordHeaderBytes:])
	reason := ConflictReason(reader.ReadUint8())
	microseconds := min(reader.ReadUvarint(), uint64(RefusalDelay.Microseconds()))
	refusal := &Refusal{
		Key: reader.ReadBytes(), IsRange: reason == ConflictRange, Duration: time.Duration(microseconds) * time.Microsecond,
	}
	if reader.Failed() || reader.Len() > 0 || reason != ConflictKey && reason != ConflictRange {
		return nil, ErrMalformed.Withf("refusal of transaction %s has a malformed detail", r.ID())
	}
	return refusal, nil
}

// maxNamedKeyBytes truncates the key in a message, which must fit the metadata of a gRPC response.
const maxNamedKeyBytes = 256

const contentionPrefix = "admission is limited by contention on "

// IsContention reports whether err is that of a Refusal.
func IsContention(err error) bool {
	return errors.Is(err, ErrOverloaded) && strings.HasPrefix(AsError(err).Message, contentionPrefix)
}

// NewError returns the ErrOverloaded that reports r to a caller.
func (r *Refusal) NewError() *Error {
	subject := "key"
	if r.IsRange {
		subject = "the range from"
	}
	err := *ErrOverloaded
	err.Message = fmt.Sprintf(contentionPrefix+"%s %q: its queue of retries is full; "+
		"the request has no effect", subject, r.Key[:min(len(r.Key), maxNamedKeyBytes)])
	return &err
}
