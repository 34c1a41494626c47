package txn

import (
	"bytes"
	"cmp"
	"fmt"
)

// Validate returns ErrInvalidArgument, naming the field, the value and the limit, unless t is
// well formed. It does not check the timestamp of the ID, which needs cluster time.
func (t *Transaction) Validate() error {
	if err := t.ID.Validate(); err != nil {
		return err
	}
	readCount := len(t.ReadKeys) + len(t.ReadRanges)
	if count := readCount + len(t.Conditions) + len(t.Mutations) + t.countScriptOperations(); count > MaxOperations {
		return ErrInvalidArgument.Withf("transaction has %d operations, limit is %d", count, MaxOperations)
	}
	if readCount > 0 && !t.HasReadVersion {
		return ErrInvalidArgument.Withf("read_keys and read_ranges require read_version")
	}
	if t.IdempotencyKey != nil {
		if err := ValidateIdempotencyKey(t.IdempotencyKey); err != nil {
			return err
		}
	}
	if err := cmp.Or(t.validateIdempotencyTTL(), ValidateLabel(t.Label)); err != nil {
		return err
	}
	for index, key := range t.ReadKeys {
		if err := checkKey(key); err != nil {
			return ErrInvalidArgument.Withf("read_keys[%d]: %w", index, err)
		}
	}
	for index, keyRange := range t.ReadRanges {
		if err := keyRange.Validate(); err != nil {
			return ErrInvalidArgument.Withf("read_ranges[%d]: %w", index, err)
		}
	}
	for index := range t.Conditions {
		condition := &t.Conditions[index]
		if err := condition.validate(); err != nil {
			return ErrInvalidArgument.Withf("conditions[%d]: %w", index, err)
		}
	}
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		if err := mutation.validate(); err != nil {
			return ErrInvalidArgument.Withf("mutations[%d]: %w", index, err)
		}
		if t.IdempotencyKey != nil && mutation.writesKey(t.IdempotencyKey) {
			return ErrInvalidArgument.Withf("mutations[%d] writes idempotency_key %.64q, where the commit stores "+
				"its transaction ID; use another idempotency key", index, t.IdempotencyKey)
		}
	}
	if size := t.GetSize(); size > MaxTransactionBytes {
		return ErrInvalidArgument.Withf("transaction has %d bytes of keys and values, limit is %d", size,
			MaxTransactionBytes)
	}
	if t.Script != nil {
		return t.validateScript()
	}
	return nil
}

// GetSize returns the bytes of t that count toward MaxTransactionBytes.
func (t *Transaction) GetSize() int {
	size := len(t.IdempotencyKey) + t.Script.GetSize()
	for _, key := range t.ReadKeys {
		size += len(key)
	}
	for _, keyRange := range t.ReadRanges {
		size += len(keyRange.Start) + len(keyRange.End)
	}
	for index := range t.Conditions {
		size += len(t.Conditions[index].Key) + len(t.Conditions[index].Value)
	}
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		size += len(mutation.Key) + len(mutation.Value) + len(mutation.End)
	}
	return size
}

// ValidateKeys checks the keys of a read request.
func ValidateKeys(keys [][]byte) error {
	if len(keys) > MaxOperations {
		return ErrInvalidArgument.Withf("keys has %d elements, limit is %d", len(keys), MaxOperations)
	}
	for index, key := range keys {
		if err := checkKey(key); err != nil {
			return ErrInvalidArgument.Withf("keys[%d]: %w", index, err)
		}
	}
	return nil
}

// Validate checks the length and the order of the bounds of r.
func (r Range) Validate() error {
	if err := checkLength("start", r.Start, maxBoundBytes); err != nil {
		return err
	}
	if err := checkLength("end", r.End, maxBoundBytes); err != nil {
		return err
	}
	if len(r.End) > 0 && bytes.Compare(r.Start, r.End) > 0 {
		return ErrInvalidArgument.Withf("start %.64q is after end %.64q", r.Start, r.End)
	}
	return nil
}

func (c *Condition) validate() error {
	if c.Kind < ConditionVersion || c.Kind > ConditionValue {
		return fmt.Errorf("kind %d is not one of version, exists or value", c.Kind)
	}
	if err := checkKey(c.Key); err != nil {
		return err
	}
	return checkLength("value", c.Value, MaxValueBytes)
}

func (m *Mutation) validate() error {
	if m.HasExpiry() {
		if err := m.validateExpiry(); err != nil {
			return err
		}
	}
	switch {
	case m.Kind < MutationPut || m.Kind > MutationAdd:
		return fmt.Errorf("kind %d is not one of put, delete, delete_range or add", m.Kind)
	case m.Kind == MutationDeleteRange && len(m.End) == 0:
		// An omitted field must not delete the rest of the keyspace.
		return ErrInvalidArgument.Withf("delete_range requires a non-empty end")
	case m.Kind == MutationDeleteRange:
		return Range{Start: m.Key, End: m.End}.Validate()
	case m.HasMin && m.HasMax && m.Min > m.Max:
		return fmt.Errorf("min %d is greater than max %d", m.Min, m.Max)
	}
	if err := checkKey(m.Key); err != nil {
		return err
	}
	return checkLength("value", m.Value, MaxValueBytes)
}

func checkKey(key []byte) error {
	if len(key) == 0 {
		return ErrInvalidArgument.Withf("key is empty")
	}
	return checkLength("key", key, MaxKeyBytes)
}

func checkLength(field string, data []byte, limit int) error {
	if len(data) > limit {
		return ErrInvalidArgument.Withf("%s has %d bytes, limit is %d", field, len(data), limit)
	}
	return nil
}
