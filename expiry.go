package seqkv

import (
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// The range of a TTL.
const (
	MinTTL = txn.MinTTL
	MaxTTL = txn.MaxTTL
)

// PutOption is an option of [Txn.Put]. The last one applies.
type PutOption struct {
	ttl        time.Duration
	expireTime int64
	err        error
}

// WithTTL makes the key expire ttl after the commit. The transaction fails with [ErrInvalidArgument]
// unless ttl is from [MinTTL] to [MaxTTL]. The deadline is unknown before the commit, so the
// transaction itself reads the key with an Item.ExpireTime of 0.
func WithTTL(ttl time.Duration) PutOption {
	return PutOption{ttl: ttl, err: txn.ValidateTTL("ttl", ttl)}
}

// WithExpireTime makes the key expire at expireTime, in Unix microseconds of the expiry clock, or never if
// that is 0. So WithExpireTime(item.ExpireTime) keeps the deadline of an item that was read.
func WithExpireTime(expireTime int64) PutOption { return PutOption{expireTime: expireTime} }

// WithIdempotencyTTL makes the key of [WithIdempotencyKey] expire ttl after the commit. After that,
// the operation can be committed again.
func WithIdempotencyTTL(ttl time.Duration) TransactionOption {
	return TransactionOption{idempotencyTTL: ttl, hasIdempotencyTTL: true}
}
