package codec

import (
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// FormatVersion is the first byte of records, snapshots, the identity file and storage metadata.
const FormatVersion = 1

func AppendMessage(buffer []byte, message wire.Message) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, message.SizeVT())...)
	// Marshalling fails only for proto2 required fields, which no message has.
	_, _ = message.MarshalToSizedBufferVT(buffer[start:])
	return buffer
}

// Encode returns FormatVersion followed by message.
func Encode(message wire.Message) []byte { return AppendMessage([]byte{FormatVersion}, message) }

// Decode is the inverse of Encode. description names data in errors.
func Decode(description string, data []byte, message interface{ UnmarshalVT([]byte) error }) error {
	if len(data) == 0 || data[0] != FormatVersion {
		return txn.ErrIncompatible.Withf(
			"%s has format version %x, this binary reads version %d",
			description,
			data[:min(len(data), 1)],
			FormatVersion,
		)
	}
	if err := message.UnmarshalVT(data[1:]); err != nil {
		return txn.ErrMalformed.Withf("%s is malformed: %w", description, err)
	}
	return nil
}
