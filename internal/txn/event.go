package txn

import (
	"bytes"
	"encoding/binary"
)

const (
	// changeHasExpireTime is set in the kind byte of an encoded Change that has an ExpireTime.
	changeHasExpireTime = 0x80
	// changeHasPrevious is set in that of one with Previous. It occurs from cluster version 7.
	changeHasPrevious = 0x40
	// tagExpiryClockLag is no MutationKind. It occurs from cluster version 5.
	tagExpiryClockLag = 0x7f
	// tagLabel occurs from cluster version 7.
	tagLabel = 0x7e
)

// Event is a committed transaction in a change feed. Without Changes it is a progress mark: the feed
// has delivered everything through Version. Its encoding is part of the archive format:
//
//	version (uvarint) | unless it is a progress mark: ID (16), commit time (uvarint), lag, label, changes
//	lag, unless it is zero: tagExpiryClockLag (1) | ExpiryClockLag (uvarint)
//	label, unless it is empty: tagLabel (1) | Label
//	change: kind (1) | key | value or end, unless it is a delete | expire time (uvarint), if flagged | previous, if flagged
//	previous: exists (1) | if it exists: version (uvarint), expire time (uvarint), value
type Event struct {
	Version uint64
	ID      ID
	// CommitTime is in Unix microseconds.
	CommitTime int64
	// ExpiryClockLag is CommitTime minus the expiry clock, from which a TTL counts, in microseconds.
	ExpiryClockLag int64
	// Label is that of the transaction.
	Label string
	// Changes are in mutation order. A later change to a key wins.
	Changes []Change
}

// Change is a put, a delete or a range delete. An add appears as the put of its result.
type Change struct {
	Kind MutationKind
	// Key is the start of a range delete, and End its exclusive end. An empty End means no upper bound.
	Key, Value, End []byte
	// ExpireTime is when a put expires, in Unix microseconds, or zero.
	ExpireTime int64
	// Previous is nil unless it was requested and is known.
	Previous *PreviousValue
}

// PreviousValue is the state of a key just before a change.
type PreviousValue struct {
	Exists bool
	Value  []byte
	// Version is that of the commit that wrote Value, and ExpireTime its deadline or zero.
	Version    uint64
	ExpireTime int64
}

// GetSize returns the bytes of the keys and values of c.
func (c *Change) GetSize() int {
	size := len(c.Key) + len(c.Value) + len(c.End)
	if c.Previous != nil {
		size += len(c.Previous.Value)
	}
	return size
}

// Clip returns the part of c that is within keyRange, and whether there is one.
func (c Change) Clip(keyRange Range) (Change, bool) {
	if c.Kind != MutationDeleteRange {
		return c, keyRange.Contains(c.Key)
	}
	if bytes.Compare(keyRange.Start, c.Key) > 0 {
		c.Key = keyRange.Start
	}
	if len(keyRange.End) > 0 && (len(c.End) == 0 || bytes.Compare(keyRange.End, c.End) < 0) {
		c.End = keyRange.End
	}
	return c, len(c.End) == 0 || bytes.Compare(c.Key, c.End) < 0
}

// ClipChanges keeps the part of e.Changes within keyRange, and their previous values only if keepsPrevious is set.
func (e *Event) ClipChanges(keyRange Range, keepsPrevious bool) {
	kept := e.Changes[:0]
	for _, change := range e.Changes {
		if clipped, isInRange := change.Clip(keyRange); isInRange {
			if !keepsPrevious {
				clipped.Previous = nil
			}
			kept = append(kept, clipped)
		}
	}
	e.Changes = kept
}

// AppendEvent appends the encoding of event.
func AppendEvent(buffer []byte, event *Event) []byte {
	buffer = binary.AppendUvarint(buffer, event.Version)
	if len(event.Changes) == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(append(buffer, event.ID[:]...), uint64(event.CommitTime))
	if event.ExpiryClockLag != 0 {
		buffer = binary.AppendUvarint(append(buffer, tagExpiryClockLag), uint64(event.ExpiryClockLag))
	}
	if event.Label != "" {
		buffer = AppendBytes(append(buffer, tagLabel), []byte(event.Label))
	}
	for index := range event.Changes {
		change := &event.Changes[index]
		tag := byte(change.Kind)
		if change.ExpireTime != 0 {
			tag |= changeHasExpireTime
		}
		buffer = AppendBytes(append(buffer, tag|selectFlag(change.Previous != nil, changeHasPrevious)), change.Key)
		switch change.Kind {
		case MutationPut:
			buffer = AppendBytes(buffer, change.Value)
		case MutationDeleteRange:
			buffer = AppendBytes(buffer, change.End)
		}
		if change.ExpireTime != 0 {
			buffer = binary.AppendUvarint(buffer, uint64(change.ExpireTime))
		}
		if change.Previous != nil {
			buffer = AppendPreviousValue(buffer, change.Previous)
		}
	}
	return buffer
}

// AppendPreviousValue appends the encoding of previous.
func AppendPreviousValue(buffer []byte, previous *PreviousValue) []byte {
	if !previous.Exists {
		return append(buffer, 0)
	}
	buffer = binary.AppendUvarint(append(buffer, 1), previous.Version)
	return AppendBytes(binary.AppendUvarint(buffer, uint64(previous.ExpireTime)), previous.Value)
}

// ReadPreviousValue is the inverse of AppendPreviousValue.
func (r *Reader) ReadPreviousValue() *PreviousValue {
	if r.ReadUint8() == 0 {
		return &PreviousValue{}
	}
	return &PreviousValue{Exists: true, Version: r.ReadUvarint(), ExpireTime: int64(r.ReadUvarint()), Value: r.ReadBytes()}
}

// DecodeEvent is Event.Decode for a new Event. It allocates the changes of a usual transaction once.
func DecodeEvent(encoded []byte) (*Event, error) {
	const usualChangeCount = 16
	var buffer [usualChangeCount]Change
	changes, event, err := decodeEvent(encoded, buffer[:0])
	event.Changes = append([]Change(nil), changes...)
	return &event, err
}

// Decode is the inverse of AppendEvent. It reuses the memory of e.Changes, which alias encoded.
func (e *Event) Decode(encoded []byte) error {
	changes, event, err := decodeEvent(encoded, e.Changes[:0])
	*e = event
	e.Changes = changes
	return err
}

// decodeEvent returns the changes apart from the event, so that their buffer can be on the stack.
func decodeEvent(encoded []byte, changes []Change) (_ []Change, e Event, _ error) {
	reader := NewReader(encoded)
	e.Version = reader.ReadUvarint()
	if reader.Len() > 0 {
		copy(e.ID[:], reader.ReadFixed(uint64(len(e.ID))))
		e.CommitTime = int64(reader.ReadUvarint())
		if reader.Len() > 0 && reader.data[0] == tagExpiryClockLag {
			reader.ReadUint8()
			e.ExpiryClockLag = int64(reader.ReadUvarint())
		}
		if reader.Len() > 0 && reader.data[0] == tagLabel {
			reader.ReadUint8()
			e.Label = string(reader.ReadBytes())
		}
		if reader.Len() == 0 {
			reader.fail()
		}
	}
	for reader.Len() > 0 {
		tag := reader.ReadUint8()
		change := Change{Kind: MutationKind(tag &^ (changeHasExpireTime | changeHasPrevious)), Key: reader.ReadBytes()}
		switch change.Kind {
		case MutationPut:
			change.Value = reader.ReadBytes()
		case MutationDeleteRange:
			change.End = reader.ReadBytes()
		case MutationDelete:
		default:
			reader.fail()
		}
		if tag&changeHasExpireTime != 0 {
			change.ExpireTime = int64(reader.ReadUvarint())
		}
		if tag&changeHasPrevious != 0 {
			change.Previous = reader.ReadPreviousValue()
		}
		changes = append(changes, change)
	}
	if reader.Failed() {
		return changes, e, ErrMalformed.Withf("event of %d bytes with version %d is malformed", len(encoded), e.Version)
	}
	return changes, e, nil
}
