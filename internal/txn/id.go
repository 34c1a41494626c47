// Package txn defines transactions, outcomes, their limits and their frozen encodings.
// All times are Unix microseconds of cluster time.
package txn

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/google/uuid"
)

// ID is a transaction ID, a UUIDv7.
type ID [16]byte

// Hash identifies the content of a transaction. The zero Hash belongs to an abort made by an
// outcome query and matches any content.
type Hash [16]byte

// NewID returns a random ID dated clusterTime.
func NewID(clusterTime int64) ID {
	var id ID
	binary.BigEndian.PutUint64(id[:8], uint64(clusterTime/1000)<<16|0x7000|rand.Uint64()&0x0fff)
	binary.BigEndian.PutUint64(id[8:], rand.Uint64()>>2|1<<63)
	return id
}

// ParseID parses the text form of a UUIDv7.
func ParseID(text string) (ID, error) {
	parsed, err := uuid.Parse(text)
	if err != nil {
		return ID{}, ErrInvalidArgument.Withf("transaction_id %.64q is not a UUID", text)
	}
	return ID(parsed), ID(parsed).Validate()
}

// Validate returns an error unless id is a UUIDv7.
func (id ID) Validate() error {
	if id[6]>>4 != 7 || id[8]>>6 != 2 {
		return ErrInvalidArgument.Withf("transaction_id %s is not a UUIDv7", id)
	}
	return nil
}

// Time returns the timestamp of id, which has millisecond resolution.
func (id ID) Time() int64 { return int64(binary.BigEndian.Uint64(id[:8])>>16) * 1000 }

// IsZero reports whether id is unset.
func (id ID) IsZero() bool { return id == ID{} }

func (id ID) String() string { return uuid.UUID(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return uuid.UUID(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error { return (*uuid.UUID)(id).UnmarshalText(text) }
