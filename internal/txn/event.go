package txn

import (
	"bytes"
	"encoding/binary"
)

const (
	// changeHasExpireTime is set in the kind byte of an encoded Change that has an ExpireTime.
	changeHasExpireTime = 0x80
	// tagExpiryClockLag is no MutationKind. It occurs from cluster version 5.
	tagExpiryClockLag = 0x7f
)

// Event is a committed transaction in a change feed. Without Changes it is a progress mark: the feed
// has delivered everything through Version. Its encoding is part of the archive format:
//
//	version (uvarint) | unless it is a progress mark: ID (16), commit time (uvarint), lag, changes
//	lag, unless it is zero: tagExpiryClockLag (1) | ExpiryClockLag (uvarint)
//	change: kind (1) | key | value or end, unless it is a delete | expire time (uvarint), if flagged
type Event struct {
	Version uint64
	ID      ID
	// CommitTime is in Unix microseconds.
	CommitTime int64
	// ExpiryClockLag is CommitTime minus the expiry clock, from which a TTL counts, in microseconds.
	ExpiryClockLag int64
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
	for index := range event.Changes {
		change := &event.Changes[index]
		tag := byte(change.Kind)
		if change.ExpireTime != 0 {
			tag |= changeHasExpireTime
		}
		buffer = AppendBytes(append(buffer, tag), change.Key)
		switch change.Kind {
		case MutationPut:
			buffer = AppendBytes(buffer, change.Value)
		case MutationDeleteRange:
			buffer = AppendBytes(buffer, change.End)
		}
		if change.ExpireTime != 0 {
			buffer = binary.AppendUvarint(buffer, uint64(change.ExpireTime))
		}
	}
	return buffer
}

// Decode is the inverse of AppendEvent. It reuses the memory of e.Changes, which alias encoded.
func (e *Event) Decode(encoded []byte) error {
	reader := NewReader(encoded)
	*e = Event{Version: reader.ReadUvarint(), Changes: e.Changes[:0]}
	if reader.Len() > 0 {
		copy(e.ID[:], reader.ReadFixed(uint64(len(e.ID))))
		e.CommitTime = int64(reader.ReadUvarint())
		if reader.Len() > 0 && reader.data[0] == tagExpiryClockLag {
			reader.ReadUint8()
			e.ExpiryClockLag = int64(reader.ReadUvarint())
		}
		if reader.Len() == 0 {
			reader.fail()
		}
	}
	for reader.Len() > 0 {
		tag := reader.ReadUint8()
		change := Change{Kind: MutationKind(tag &^ changeHasExpireTime), Key: reader.ReadBytes()}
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
		e.Changes = append(e.Changes, change)
	}
	if reader.Failed() {
		return ErrMalformed.Withf("event of %d bytes with version %d is malformed", len(encoded), e.Version)
	}
	return nil
}
