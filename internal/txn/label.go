package txn

import (
	"slices"
	"unicode/utf8"
)

// A label follows the flags of an entry's body, but Hash is that of the body without it. So a resend has the same
// content through a node that drops the label, as all do before cluster version 7. See journal/history-index.md.

// MaxLabelBytes limits the label of a transaction.
const MaxLabelBytes = 128

// ValidateLabel returns ErrInvalidArgument unless label is UTF-8 text of up to MaxLabelBytes.
func ValidateLabel(label string) error {
	if len(label) > MaxLabelBytes {
		return ErrInvalidArgument.Withf("label has %d bytes, limit is %d", len(label), MaxLabelBytes)
	} else if !utf8.ValidString(label) {
		return ErrInvalidArgument.Withf("label is %q, expected UTF-8 text", label)
	}
	return nil
}

// InsertLabel returns e, which is no query and has no label, with label. That requires cluster version 7.
func (e Entry) InsertLabel(label string) Entry { return insertLabel(e, 0, []byte(label)) }

// insertLabel is InsertLabel for the entry at offset in buffer.
func insertLabel(buffer []byte, offset int, label []byte) []byte {
	var field [2 + MaxLabelBytes]byte
	buffer[offset+entryHeaderBytes] |= flagLabel
	return slices.Insert(buffer, offset+entryHeaderBytes+1, AppendBytes(field[:0], label)...)
}

// GetLabel returns the argument of InsertLabel, or nil. It aliases e.
func (e Entry) GetLabel() []byte {
	if reader := NewReader(e[entryHeaderBytes:]); reader.ReadUint8()&flagLabel != 0 {
		return reader.ReadBytes()
	}
	return nil
}
