package txn

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"unsafe"
)

// Limits of a script. internal/script has those of its execution.
const (
	MaxScriptSourceBytes = 16 << 10
	MaxScriptKeys        = 64
	MaxScriptArguments   = 1024
	// MaxScriptArgumentBytes limits the arguments together.
	MaxScriptArgumentBytes = 512 << 10
	// MaxScriptWriteBytes limits the keys and values that a script writes. It counts toward MaxTransactionBytes.
	MaxScriptWriteBytes  = 512 << 10
	MaxScriptResultBytes = 64 << 10
)

// Script is Lua code that the sequencer runs once the reads, conditions and adds of its transaction have passed.
type Script struct {
	Source string
	// Keys are the only keys that the script can read and write. The transaction must not write them otherwise.
	Keys      [][]byte
	Arguments [][]byte
}

// ScriptOutcome is the part of an Outcome that a script has produced.
type ScriptOutcome struct {
	// Keys are those that the script declared.
	Keys [][]byte
	// Result is what the script returned or passed to seqkv.reject. With FailureScriptError it is the error message.
	Result []byte
}

// GetSize returns the bytes of the source, the keys and the arguments. s may be nil.
func (s *Script) GetSize() int {
	if s == nil {
		return 0
	}
	return len(s.Source) + sumLengths(s.Keys) + sumLengths(s.Arguments)
}

func sumLengths(elements [][]byte) (size int) {
	for _, element := range elements {
		size += len(element)
	}
	return size
}

// GetKeys returns s.Keys, or nil if s is nil.
func (s *Script) GetKeys() [][]byte {
	if s == nil {
		return nil
	}
	return s.Keys
}

func (t *Transaction) validateScript() error {
	s := t.Script
	switch {
	case s.Source == "":
		return ErrInvalidArgument.Withf("script.source is empty")
	case len(s.Source) > MaxScriptSourceBytes:
		return ErrInvalidArgument.Withf("script.source has %d bytes, limit is %d", len(s.Source), MaxScriptSourceBytes)
	case len(s.Keys) > MaxScriptKeys:
		return ErrInvalidArgument.Withf("script.keys has %d elements, limit is %d", len(s.Keys), MaxScriptKeys)
	case len(s.Arguments) > MaxScriptArguments:
		return ErrInvalidArgument.Withf("script.arguments has %d elements, limit is %d", len(s.Arguments),
			MaxScriptArguments)
	case sumLengths(s.Arguments) > MaxScriptArgumentBytes:
		return ErrInvalidArgument.Withf("script.arguments has %d bytes, limit is %d", sumLengths(s.Arguments),
			MaxScriptArgumentBytes)
	case t.GetSize() > MaxTransactionBytes-MaxScriptWriteBytes:
		return ErrInvalidArgument.Withf("transaction has %d bytes, limit with a script is %d", t.GetSize(),
			MaxTransactionBytes-MaxScriptWriteBytes)
	}
	for index, key := range s.Keys {
		if err := t.validateScriptKey(key); err != nil {
			return ErrInvalidArgument.Withf("script.keys[%d]: %w", index, err)
		}
	}
	return nil
}

func (t *Transaction) validateScriptKey(key []byte) error {
	if err := checkKey(key); err != nil {
		return err
	}
	if bytes.Equal(key, t.IdempotencyKey) {
		return fmt.Errorf("%.64q is also the idempotency key", key)
	}
	for index := range t.Mutations {
		if t.Mutations[index].writesKey(key) {
			return fmt.Errorf("%.64q is also written by mutations[%d]; write it in the script instead", key, index)
		}
	}
	return nil
}

// countScriptOperations returns what the script of t counts toward MaxOperations: it can write each key, and append to it.
func (t *Transaction) countScriptOperations() int { return 2 * len(t.Script.GetKeys()) }

func (e *bodyEncoder) writeScript(s *Script) {
	e.writeUvarint(uint64(len(s.Source)))
	e.buffer = append(e.buffer, s.Source...)
	e.writeUvarint(uint64(len(s.Keys)))
	for _, key := range s.Keys {
		e.writeKey(key)
	}
	e.writeUvarint(uint64(len(s.Arguments)))
	for _, argument := range s.Arguments {
		e.buffer = AppendBytes(e.buffer, argument)
	}
}

// readScript returns a script whose source and arguments alias the entry.
func (d *Decoder) readScript() *Script {
	s, source := &allocate(&d.scripts, 1)[0], d.reader.ReadBytes()
	s.Source, s.Keys = unsafe.String(unsafe.SliceData(source), len(source)), allocate(&d.keys, d.reader.readCount())
	for index := range s.Keys {
		s.Keys[index] = d.readKey()
	}
	s.Arguments = allocate(&d.keys, d.reader.readCount())
	for index := range s.Arguments {
		s.Arguments[index] = d.reader.ReadBytes()
	}
	return s
}

// skipScript retains no memory for the keys.
func (d *Decoder) skipScript() {
	d.reader.ReadBytes()
	for range d.reader.readCount() {
		d.releaseKey(d.readKey())
	}
	for range d.reader.readCount() {
		d.reader.ReadBytes()
	}
}

// AppendScriptWrites appends the encoding of writes, which is empty if there are none.
func AppendScriptWrites(buffer []byte, writes []Mutation) []byte {
	if len(writes) == 0 {
		return buffer
	}
	return AppendMutations(binary.AppendUvarint(buffer, uint64(len(writes))), writes)
}

// DecodeScriptWrites is the inverse of AppendScriptWrites for valid puts and deletes. The mutations stay valid until
// Reset, and their values alias data.
func (d *Decoder) DecodeScriptWrites(data []byte) ([]Mutation, error) {
	if len(data) == 0 {
		return nil, nil
	}
	d.reader, d.previousKey = NewReader(data), d.keyBytes[:0]
	writes := allocate(&d.mutations, d.reader.readCount())
	for index := range writes {
		if d.readMutation(&writes[index]); writes[index].Kind > MutationDelete || writes[index].validate() != nil {
			d.reader.fail()
		}
	}
	if d.reader.Failed() || d.reader.Len() > 0 {
		return nil, ErrMalformed.Withf("script writes of %d bytes are malformed", len(data))
	}
	return writes, nil
}

// scriptMarker starts the detail of an outcome that has a ScriptOutcome, which the rest of the detail follows:
//
//	marker | length | result | keys
//
// It is neither the index of an add nor a failure reason.
const scriptMarker = "\xff\x7f"

func appendScriptOutcome(buffer []byte, outcome *ScriptOutcome) []byte {
	size := getUvarintLength(len(outcome.Result)) + len(outcome.Result)
	for _, key := range outcome.Keys {
		size += getUvarintLength(len(key)) + len(key)
	}
	buffer = AppendBytes(binary.AppendUvarint(append(buffer, scriptMarker...), uint64(size)), outcome.Result)
	for _, key := range outcome.Keys {
		buffer = AppendBytes(buffer, key)
	}
	return buffer
}

func getUvarintLength(value int) int { return (bits.Len(uint(value)|1) + 6) / 7 }

// cutScriptOutcome consumes and returns the encoded ScriptOutcome at the start of a detail, or nil.
func (r *Reader) cutScriptOutcome() []byte {
	if len(r.data) < len(scriptMarker) || string(r.data[:len(scriptMarker)]) != scriptMarker {
		return nil
	}
	r.data = r.data[len(scriptMarker):]
	return r.ReadBytes()
}

// NewAddResultReader returns a Reader over the add results in the detail of a commit.
func NewAddResultReader(detail []byte) Reader {
	reader := NewReader(detail)
	reader.cutScriptOutcome()
	return reader
}

func (r *Reader) readScriptOutcome() *ScriptOutcome {
	data := r.cutScriptOutcome()
	if data == nil {
		return nil
	}
	fields := NewReader(data)
	outcome := &ScriptOutcome{Result: fields.ReadBytes()}
	for fields.Len() > 0 {
		outcome.Keys = append(outcome.Keys, fields.ReadBytes())
	}
	if fields.Failed() {
		r.fail()
	}
	return outcome
}
