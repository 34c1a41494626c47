package txn

import "bytes"

// idTextBytes is the length of ID.String.
const idTextBytes = 36

// IsIDText reports whether value is what a commit writes to its idempotency key: a UUIDv7 in lower
// case with hyphens. Any other value is ordinary data.
func IsIDText(value []byte) bool {
	if len(value) != idTextBytes {
		return false
	}
	id, err := ParseID(string(value))
	return err == nil && id.String() == string(value)
}

// ValidateIdempotencyKey checks an idempotency key that the caller has given.
func ValidateIdempotencyKey(key []byte) error {
	if err := checkKey(key); err != nil {
		return ErrInvalidArgument.Withf("idempotency_key: %w", err)
	}
	return nil
}

// NewIdempotencyKeyDataError returns the error for an idempotency key whose value is not IsIDText.
func NewIdempotencyKeyDataError(key []byte) *Error {
	return ErrInvalidArgument.Withf("idempotency_key %.64q holds ordinary data, not a transaction ID; "+
		"the transaction had no effect; use a key that stores nothing else", key)
}

// writesKey reports whether the valid mutation m puts, deletes or adds to key.
func (m *Mutation) writesKey(key []byte) bool {
	if m.Kind == MutationDeleteRange {
		return Range{Start: m.Key, End: m.End}.Contains(key)
	}
	return bytes.Equal(m.Key, key)
}
