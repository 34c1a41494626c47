package txn

import "time"

// Decoder decodes entries into reusable slabs, so that decoding does not allocate in the steady
// state. Decoded transactions stay valid until Reset, and their values alias the entries.
// The zero Decoder is ready to use. It is not safe for concurrent use.
type Decoder struct {
	keyBytes   []byte
	keys       [][]byte
	ranges     []Range
	conditions []Condition
	mutations  []Mutation
	scripts    []Script

	reader      Reader
	previousKey []byte

	// isScanning is set during DecodeWithoutKeys, which leaves the values that summaries replace in longValues.
	isScanning bool
	longValues []valueField
}

// valueField is a value in an entry. Its length prefix starts startOffset bytes before the end of the entry, and the value
// ends endOffset bytes before that.
type valueField struct {
	value                  []byte
	startOffset, endOffset int
}

// Reset invalidates every transaction decoded so far and reuses its memory.
func (d *Decoder) Reset() {
	d.keyBytes, d.keys, d.ranges = d.keyBytes[:0], d.keys[:0], d.ranges[:0]
	d.conditions, d.mutations, d.scripts = d.conditions[:0], d.mutations[:0], d.scripts[:0]
}

// allocate returns count elements of slab. A full slab is replaced instead of copied, because
// earlier transactions still refer to it.
func allocate[T any](slab *[]T, count int) []T {
	if count == 0 {
		return nil
	}
	if cap(*slab)-len(*slab) < count {
		*slab = make([]T, 0, max(2*cap(*slab), count, 16))
	}
	start := len(*slab)
	*slab = (*slab)[:start+count]
	return (*slab)[start : start+count : start+count]
}

// Decode overwrites t with the content of entry, which excludes the label. A query decodes to its ID alone. Decode checks
// the encoding; Transaction.Validate checks the limits.
func (d *Decoder) Decode(entry Entry, t *Transaction) error { return d.decode(entry, t, false) }

// DecodeWrites is Decode without Script, ReadKeys, ReadRanges and Conditions, for which it retains no memory.
func (d *Decoder) DecodeWrites(entry Entry, t *Transaction) error { return d.decode(entry, t, true) }

// DecodeWithoutKeys is DecodeWrites, but neither builds nor checks the keys, which are nil.
func (d *Decoder) DecodeWithoutKeys(entry Entry, t *Transaction) error {
	d.isScanning, d.longValues = true, d.longValues[:0]
	err := d.decode(entry, t, true)
	d.isScanning = false
	return err
}

func (d *Decoder) readValue() []byte {
	startOffset := d.reader.Len()
	value := d.reader.ReadBytes()
	if d.isScanning && len(value) > maxIntegerBytes {
		d.longValues = append(d.longValues, valueField{value: value, startOffset: startOffset, endOffset: d.reader.Len()})
	}
	return value
}

func (d *Decoder) decode(entry Entry, t *Transaction, isWritesOnly bool) error {
	if err := entry.CheckHeader(); err != nil {
		return err
	}
	*t = Transaction{ID: entry.ID()}
	d.reader, d.previousKey = NewReader(entry[entryHeaderBytes:]), d.keyBytes[:0]
	if !entry.IsQuery() {
		d.readBody(t, isWritesOnly)
	}
	if d.reader.Failed() || d.reader.Len() > 0 {
		return ErrMalformed.Withf("queue entry %s of %d bytes has a malformed body", t.ID, len(entry))
	}
	return nil
}

func (d *Decoder) readBody(t *Transaction, isWritesOnly bool) {
	flags := d.reader.ReadUint8()
	if flags&^(flagReadVersion|flagIdempotencyKey|flagIdempotencyTTL|flagScript|flagLabel) != 0 {
		d.reader.fail()
	} else if flags&flagLabel != 0 && len(d.reader.ReadBytes()) > MaxLabelBytes {
		d.reader.fail()
	}
	t.HasReadVersion = flags&flagReadVersion != 0
	if t.HasReadVersion {
		t.ReadVersion = d.reader.ReadUvarint()
	}
	if flags&flagIdempotencyKey != 0 {
		t.IdempotencyKey = d.readKey()
	}
	if flags&flagIdempotencyTTL != 0 {
		t.IdempotencyTTL = time.Duration(d.reader.ReadVarint())
	}
	if flags&flagScript != 0 && isWritesOnly {
		d.skipScript()
	} else if flags&flagScript != 0 {
		t.Script = d.readScript()
	}
	if isWritesOnly {
		d.skipReadsAndConditions()
	} else {
		d.readReadsAndConditions(t)
	}
	t.Mutations = allocate(&d.mutations, d.reader.readCount())
	for index := range t.Mutations {
		d.readMutation(&t.Mutations[index])
	}
}

func (d *Decoder) readReadsAndConditions(t *Transaction) {
	t.ReadKeys = allocate(&d.keys, d.reader.readCount())
	for index := range t.ReadKeys {
		t.ReadKeys[index] = d.readKey()
	}
	t.ReadRanges = allocate(&d.ranges, d.reader.readCount())
	for index := range t.ReadRanges {
		t.ReadRanges[index] = Range{Start: d.readKey(), End: d.readKey()}
	}
	t.Conditions = allocate(&d.conditions, d.reader.readCount())
	for index := range t.Conditions {
		d.readCondition(&t.Conditions[index])
	}
}

func (d *Decoder) skipReadsAndConditions() {
	for range d.reader.readCount() {
		d.releaseKey(d.readKey())
	}
	for range 2 * d.reader.readCount() {
		d.releaseKey(d.readKey())
	}
	var condition Condition
	for range d.reader.readCount() {
		d.readCondition(&condition)
		d.releaseKey(condition.Key)
	}
}

// releaseKey returns key, the last result of readKey, to the slab. It stays d.previousKey: the next key overwrites it in
// place, which preserves their shared prefix.
func (d *Decoder) releaseKey(key []byte) { d.keyBytes = d.keyBytes[:len(d.keyBytes)-len(key)] }

// shortKeyBytes is the longest key that readKey builds with copies of a constant size, which
// compile to a few instructions instead of calls.
const shortKeyBytes = 32

func (d *Decoder) readKey() []byte {
	if d.isScanning {
		d.reader.ReadUvarint()
		d.reader.ReadBytes()
		return nil
	}
	data, start := d.reader.data, len(d.keyBytes)
	if len(data) < 2+shortKeyBytes || cap(d.keyBytes)-start < 2*shortKeyBytes {
		return d.readAnyKey()
	}
	shared, suffixLength := int(data[0]), int(data[1])
	length := shared + suffixLength
	if length == 0 || length > shortKeyBytes || shared > len(d.previousKey) || cap(d.previousKey) < shortKeyBytes {
		return d.readAnyKey()
	}
	// The bytes copied beyond the key are overwritten by the next one.
	key := d.keyBytes[start : start+2*shortKeyBytes]
	prefix, suffix := [shortKeyBytes]byte(d.previousKey[:shortKeyBytes]), [shortKeyBytes]byte(data[2:])
	*(*[shortKeyBytes]byte)(key) = prefix
	*(*[shortKeyBytes]byte)(key[shared:]) = suffix
	d.keyBytes, d.previousKey, d.reader.data = d.keyBytes[:start+length], key[:length], data[2+suffixLength:]
	return key[:length:length]
}

func (d *Decoder) readAnyKey() []byte {
	shared := d.reader.ReadUvarint()
	suffix := d.reader.ReadBytes()
	if shared > uint64(len(d.previousKey)) || int(shared)+len(suffix) > maxBoundBytes {
		d.reader.fail()
		return nil
	}
	key := allocate(&d.keyBytes, int(shared)+len(suffix))
	copy(key, d.previousKey[:shared])
	copy(key[shared:], suffix)
	// previousKey keeps the capacity of the slab, for readKey.
	d.previousKey = d.keyBytes[len(d.keyBytes)-len(key):]
	return key
}

func (d *Decoder) readCondition(condition *Condition) {
	*condition = Condition{Kind: ConditionKind(d.reader.ReadUint8()), Key: d.readKey()}
	switch condition.Kind {
	case ConditionVersion:
		condition.Version = d.reader.ReadUvarint()
	case ConditionValue:
		condition.Value = d.readValue()
	case ConditionExists, ConditionAbsent:
	default:
		d.reader.fail()
	}
}

func (d *Decoder) readMutation(m *Mutation) {
	tag := d.reader.ReadUint8()
	*m = Mutation{Kind: MutationKind(tag & mutationKindMask), Key: d.readKey()}
	switch MutationKind(tag &^ (flagMin | flagMax | flagClamp)) {
	case MutationPut:
		m.Value = d.readValue()
	case MutationPut | flagExpiry:
		m.Value, m.TTL, m.ExpireTime = d.readValue(), time.Duration(d.reader.ReadVarint()), d.reader.ReadVarint()
	case MutationDelete:
	case MutationDeleteRange:
		m.End = d.readKey()
	case MutationAdd, MutationAdd | flagExpiry:
		m.HasMin, m.HasMax, m.Clamp = tag&flagMin != 0, tag&flagMax != 0, tag&flagClamp != 0
		m.Delta = d.reader.ReadVarint()
		if m.HasMin {
			m.Min = d.reader.ReadVarint()
		}
		if m.HasMax {
			m.Max = d.reader.ReadVarint()
		}
		if tag&flagExpiry != 0 {
			m.TTL = time.Duration(d.reader.ReadVarint())
			m.isExpiringAdd = m.TTL != 0
		}
	default:
		d.reader.fail()
	}
}
