package txn

import (
	"errors"
	"fmt"
	"time"
)

// HasExpiry reports whether m gives its key a deadline.
func (m *Mutation) HasExpiry() bool { return m.TTL != 0 || m.ExpireTime != 0 }

// HasExpiry reports whether t gives any key a deadline.
func (t *Transaction) HasExpiry() bool {
	for index := range t.Mutations {
		if t.Mutations[index].HasExpiry() {
			return true
		}
	}
	return t.IdempotencyTTL != 0
}

// NewExpiringAdd returns an add that also replaces the deadline of key.
func NewExpiringAdd(key []byte, delta int64, ttl time.Duration) Mutation {
	return Mutation{Kind: MutationAdd, Key: key, Delta: delta, TTL: ttl, isExpiringAdd: true}
}

// ValidateTTL checks a TTL that the caller has given in field.
func ValidateTTL(field string, ttl time.Duration) error {
	if ttl < MinTTL || ttl > MaxTTL {
		return ErrInvalidArgument.Withf("%s is %s, expected %s to %s", field, ttl, MinTTL, MaxTTL)
	}
	return nil
}

func (t *Transaction) validateIdempotencyTTL() error {
	switch {
	case t.IdempotencyTTL == 0:
		return nil
	case t.IdempotencyKey == nil:
		return ErrInvalidArgument.Withf("idempotency_ttl requires idempotency_key")
	}
	return ValidateTTL("idempotency_ttl", t.IdempotencyTTL)
}

func (m *Mutation) validateExpiry() error {
	switch {
	case m.Kind != MutationPut && !m.isExpiringAdd:
		return errors.New("ttl and expire_time are valid only in a put")
	case m.TTL != 0 && m.ExpireTime != 0:
		return errors.New("ttl cannot be combined with expire_time")
	case m.TTL != 0:
		return ValidateTTL("ttl", m.TTL)
	case m.ExpireTime < 0 || m.ExpireTime > MaxExpireTime:
		return fmt.Errorf("expire_time is %d microseconds after 1970, expected 1 to %d", m.ExpireTime, MaxExpireTime)
	}
	return nil
}
