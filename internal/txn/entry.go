package txn

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Entry is an encoded queue entry:
//
//	format (1) | kind (1) | ID (16) | Hash (16) | origin (8) | body
//
// The body of a transaction is canonical, and Hash is the first 16 bytes of its SHA-256 without the label. Each key
// in the body is stored as the length shared with the previous key and the remaining suffix.
// An outcome query has no body and a zero Hash. Accessors require a successful CheckHeader.
type Entry []byte

const (
	entryFormat      = 1
	entryHeaderBytes = 42

	kindTransaction = 1
	kindQuery       = 2
	// flagNeedsOutcome is in the byte of the kind. Like the origin, it is not part of the content.
	flagNeedsOutcome = 1 << 7

	flagReadVersion    = 1 << 0
	flagIdempotencyKey = 1 << 1
	flagIdempotencyTTL = 1 << 2
	flagScript         = 1 << 3
	flagLabel          = 1 << 4

	mutationKindMask = 0x0f
	flagMin          = 1 << 4
	flagMax          = 1 << 5
	flagClamp        = 1 << 6
	// flagExpiry marks a put whose value is followed by its TTL and its ExpireTime, or an add whose
	// operands are followed by its TTL.
	flagExpiry = 1 << 7
)

// CheckHeader returns ErrMalformed unless e has a complete header of a known format.
func (e Entry) CheckHeader() error {
	if len(e) < entryHeaderBytes || e[0] != entryFormat ||
		(e.getKind() != kindTransaction && !e.IsQuery() && !isJobKind(e.getKind())) {
		return ErrMalformed.Withf("queue entry of %d bytes has unknown header %x", len(e), []byte(e[:min(len(e), 2)]))
	}
	return nil
}

// IsQuery reports whether e is an outcome query, which aborts its ID if that is undecided.
func (e Entry) IsQuery() bool { return e[1] == kindQuery }

func (e Entry) getKind() byte { return e[1] &^ flagNeedsOutcome }

// RequireOutcome returns a copy of e, which is not a query, that the sequencer does not refuse. That requires cluster
// version 7.
func (e Entry) RequireOutcome() Entry {
	e = slices.Clone(e)
	e[1] |= flagNeedsOutcome
	return e
}

// NeedsOutcome reports whether e is a result of RequireOutcome.
func (e Entry) NeedsOutcome() bool { return e[1]&flagNeedsOutcome != 0 }

// ID returns the transaction ID.
func (e Entry) ID() ID { return ID(e[2:18]) }

// Hash returns the content hash.
func (e Entry) Hash() Hash { return Hash(e[18:34]) }

// Origin identifies the node, or the connection of a store process, that waits for the verdict.
func (e Entry) Origin() uint64 { return binary.LittleEndian.Uint64(e[34:42]) }

// SetOrigin replaces the origin, which Hash does not cover.
func (e Entry) SetOrigin(origin uint64) { binary.LittleEndian.PutUint64(e[34:42], origin) }

func appendEntryHeader(buffer []byte, kind byte, id ID, origin uint64) []byte {
	buffer = append(append(buffer, entryFormat, kind), id[:]...)
	buffer = append(buffer, make([]byte, len(Hash{}))...)
	return binary.LittleEndian.AppendUint64(buffer, origin)
}

// EncodeQuery returns the entry of an outcome query.
func EncodeQuery(id ID, origin uint64) Entry { return appendEntryHeader(nil, kindQuery, id, origin) }

// EncodeEntry returns the entry of t, which must be valid, without its label.
func EncodeEntry(t *Transaction, origin uint64) Entry { return EncodeEntryInto(nil, t, origin) }

// EncodeEntryInto is EncodeEntry, but overwrites buffer if that is large enough.
func EncodeEntryInto(buffer []byte, t *Transaction, origin uint64) Entry {
	estimate := entryHeaderBytes + 64 + 8*len(t.ReadKeys) + t.Script.GetSize()
	for index := range t.Mutations {
		estimate += len(t.Mutations[index].Value) + 16
	}
	entry := appendBody(appendEntryHeader(slices.Grow(buffer[:0], estimate), kindTransaction, t.ID, origin), t)
	digest := sha256.Sum256(entry[entryHeaderBytes:])
	copy(entry[18:34], digest[:])
	return entry
}

// AppendWithBody appends an entry with the header of e, including its Hash, and the body of t.
func (e Entry) AppendWithBody(buffer []byte, t *Transaction) []byte {
	buffer = append(buffer, e[:entryHeaderBytes]...)
	if e.IsQuery() {
		return buffer
	}
	return appendBody(buffer, t)
}

// AppendWithoutMutations is AppendWithBody for a t without mutations, but keeps the label of e, and leaves the entry
// open for mutationCount mutations from AppendMutations.
func (e Entry) AppendWithoutMutations(buffer []byte, t *Transaction, mutationCount int) []byte {
	start := len(buffer)
	if buffer = e.AppendWithBody(buffer, t); e.IsQuery() {
		return buffer
	} else if label := e.GetLabel(); label != nil {
		buffer = insertLabel(buffer, start, label)
	}
	// The body ends with its count of mutations, which has one byte.
	return binary.AppendUvarint(buffer[:len(buffer)-1], uint64(mutationCount))
}

// AppendMutations appends mutations in a form that may follow any others in an entry.
func AppendMutations(buffer []byte, mutations []Mutation) []byte {
	e := bodyEncoder{buffer: buffer}
	for index := range mutations {
		e.writeMutation(&mutations[index])
	}
	return e.buffer
}

type bodyEncoder struct {
	buffer, previousKey []byte
}

func (e *bodyEncoder) writeUvarint(value uint64) { e.buffer = binary.AppendUvarint(e.buffer, value) }
func (e *bodyEncoder) writeVarint(value int64)   { e.buffer = binary.AppendVarint(e.buffer, value) }

func (e *bodyEncoder) writeKey(key []byte) {
	shared, limit := 0, min(len(key), len(e.previousKey))
	for shared < limit && key[shared] == e.previousKey[shared] {
		shared++
	}
	e.writeUvarint(uint64(shared))
	e.buffer = AppendBytes(e.buffer, key[shared:])
	e.previousKey = key
}

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendBody(buffer []byte, t *Transaction) []byte {
	flags := selectFlag(t.HasReadVersion, flagReadVersion) | selectFlag(len(t.IdempotencyKey) > 0, flagIdempotencyKey)
	flags |= selectFlag(t.IdempotencyTTL != 0, flagIdempotencyTTL) | selectFlag(t.Script != nil, flagScript)
	e := bodyEncoder{buffer: append(buffer, flags)}
	if t.HasReadVersion {
		e.writeUvarint(t.ReadVersion)
	}
	if len(t.IdempotencyKey) > 0 {
		e.writeKey(t.IdempotencyKey)
	}
	if t.IdempotencyTTL != 0 {
		e.writeVarint(int64(t.IdempotencyTTL))
	}
	if t.Script != nil {
		e.writeScript(t.Script)
	}
	e.writeUvarint(uint64(len(t.ReadKeys)))
	for _, key := range t.ReadKeys {
		e.writeKey(key)
	}
	e.writeUvarint(uint64(len(t.ReadRanges)))
	for _, keyRange := range t.ReadRanges {
		e.writeKey(keyRange.Start)
		e.writeKey(keyRange.End)
	}
	e.writeUvarint(uint64(len(t.Conditions)))
	for index := range t.Conditions {
		e.writeCondition(&t.Conditions[index])
	}
	e.writeUvarint(uint64(len(t.Mutations)))
	for index := range t.Mutations {
		e.writeMutation(&t.Mutations[index])
	}
	return e.buffer
}

func (e *bodyEncoder) writeCondition(condition *Condition) {
	e.buffer = append(e.buffer, byte(condition.Kind))
	e.writeKey(condition.Key)
	switch condition.Kind {
	case ConditionVersion:
		e.writeUvarint(condition.Version)
	case ConditionValue:
		e.buffer = AppendBytes(e.buffer, condition.Value)
	}
}

func (e *bodyEncoder) writeMutation(m *Mutation) {
	tag := byte(m.Kind) | selectFlag(m.HasExpiry(), flagExpiry)
	if m.Kind == MutationAdd {
		tag |= selectFlag(m.HasMin, flagMin) | selectFlag(m.HasMax, flagMax) | selectFlag(m.Clamp, flagClamp)
	}
	e.buffer = append(e.buffer, tag)
	e.writeKey(m.Key)
	switch m.Kind {
	case MutationPut:
		e.buffer = AppendBytes(e.buffer, m.Value)
		if m.HasExpiry() {
			e.writeVarint(int64(m.TTL))
			e.writeVarint(m.ExpireTime)
		}
	case MutationDeleteRange:
		e.writeKey(m.End)
	case MutationAdd:
		e.writeVarint(m.Delta)
		if m.HasMin {
			e.writeVarint(m.Min)
		}
		if m.HasMax {
			e.writeVarint(m.Max)
		}
		if m.HasExpiry() {
			e.writeVarint(int64(m.TTL))
		}
	}
}
