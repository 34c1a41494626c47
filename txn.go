package seqkv

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/overlay"
)

const (
	minArenaBytes = 4 << 10
	// Buffers larger than these are not reused.
	maxPooledArenaBytes = 64 << 10
	maxPooledOperations = 256
)

// Txn is one attempt of a transaction. All its reads see one snapshot and its own earlier writes.
// Writes and conditions are buffered until the commit, which also checks their limits.
//
// A Txn copies its arguments, and the caller owns what it returns. Once a read has failed, the
// attempt cannot commit. A Txn is not safe for concurrent use, and must not be used after the
// transaction function returns: a read then fails, and a write panics.
type Txn struct {
	db *DB
	*txnBuffers
	id ID
	// err is the first failed read.
	err error
	// localOutcome is set, with err, when a read has decided the transaction.
	localOutcome *Outcome
	// writes indexes the mutations. It is created by the first read that follows one.
	writes                 *overlay.Index
	isIdempotencyKeyUnread bool
	isRetry                bool
	// startTime precedes the first attempt. expiryCutoff is a lower bound of the expiry clock at that time, or zero
	// before the first read.
	startTime    time.Time
	expiryCutoff int64
	// expiredItems, which have no values, were read with a deadline at or before expiryCutoff.
	expiredItems []Item
	// reservation is nil unless the transaction has waited for admission.
	reservation *flow.Reservation
	// mayBeInUse is set after a failed call, whose transport may still refer to txnBuffers.
	mayBeInUse bool
	// callState is the number of calls in progress, plus returnedFlag once the transaction function has returned.
	callState atomic.Int32
}

const returnedFlag = 1 << 30

// beginCall keeps a goroutine that outlives the transaction function from changing the request during its commit,
// or the buffers while another Txn has them. endCall must follow unless it fails.
func (tx *Txn) beginCall() error {
	if tx.callState.Add(1)&returnedFlag != 0 {
		tx.endCall()
		return ErrInvalidArgument.Withf("transaction was used after its function had returned")
	}
	return nil
}

func (tx *Txn) mustBeginCall() {
	if err := tx.beginCall(); err != nil {
		panic(err)
	}
}

func (tx *Txn) endCall() { tx.callState.Add(-1) }

// refuseCalls makes every later beginCall fail.
func (tx *Txn) refuseCalls() (hasActiveCall bool) {
	return tx.callState.Or(returnedFlag)&^returnedFlag > 0
}

// txnBuffers is the memory of a Txn that the caller never sees and the next Txn can reuse.
type txnBuffers struct {
	request *Transaction
	// arena holds the bytes that request refers to.
	arena []byte
	// fetchKeys is the Keys of the current read request.
	fetchKeys [][]byte
}

var txnBufferPool = sync.Pool{New: func() any { return &txnBuffers{request: &Transaction{}} }}

func newTxn(db *DB, idempotencyKey []byte) *Txn {
	tx := &Txn{db: db, txnBuffers: txnBufferPool.Get().(*txnBuffers), isIdempotencyKeyUnread: len(idempotencyKey) > 0}
	tx.request.IdempotencyKey = tx.copyBytes(idempotencyKey)
	return tx
}

func (tx *Txn) releaseBuffers() {
	if tx.refuseCalls() {
		return
	}
	buffers, request := tx.txnBuffers, tx.request
	tx.txnBuffers = nil
	operationCount := len(request.ReadKeys) + len(request.ReadRanges) + len(request.Conditions) + len(request.Mutations)
	if tx.mayBeInUse || cap(buffers.arena) > maxPooledArenaBytes || operationCount > maxPooledOperations {
		return
	}
	*request = Transaction{
		ReadKeys: request.ReadKeys[:0], ReadRanges: request.ReadRanges[:0],
		Conditions: request.Conditions[:0], Mutations: request.Mutations[:0],
	}
	buffers.arena = buffers.arena[:0]
	txnBufferPool.Put(buffers)
}

// copyBytes returns a copy of data in the arena. A full arena is replaced, not moved.
func (b *txnBuffers) copyBytes(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	if len(data) > cap(b.arena)-len(b.arena) {
		b.arena = make([]byte, 0, max(len(data), minArenaBytes, min(2*cap(b.arena), MaxValueBytes)))
	}
	start := len(b.arena)
	b.arena = append(b.arena, data...)
	return slices.Clip(b.arena[start:])
}

// ID returns the ID under which this attempt commits. Every attempt has its own.
func (tx *Txn) ID() ID {
	if tx.id.IsZero() {
		tx.id = tx.db.backend.NewID()
	}
	return tx.id
}

// Put sets key to value. Without [WithTTL] or [WithExpireTime], the key no longer expires.
func (tx *Txn) Put(key, value []byte, options ...PutOption) {
	tx.mustBeginCall()
	defer tx.endCall()
	mutation := Mutation{Kind: MutationPut, Key: tx.copyBytes(key), Value: tx.copyBytes(value)}
	for _, option := range options {
		mutation.TTL, mutation.ExpireTime = option.ttl, option.expireTime
		if option.err != nil && tx.err == nil {
			tx.err = option.err
		}
	}
	tx.addMutation(mutation)
}

// Delete removes key.
func (tx *Txn) Delete(key []byte) {
	tx.mustBeginCall()
	defer tx.endCall()
	tx.addMutation(Mutation{Kind: MutationDelete, Key: tx.copyBytes(key)})
}

// DeleteRange removes the keys from start up to but excluding end, which must not be empty.
// [PrefixRange] gives the bounds of a prefix.
func (tx *Txn) DeleteRange(start, end []byte) {
	tx.mustBeginCall()
	defer tx.endCall()
	tx.addMutation(Mutation{Kind: MutationDeleteRange, Key: tx.copyBytes(start), End: tx.copyBytes(end)})
}

// AddOption is an option of [Txn.Add].
type AddOption struct {
	bound                 int64
	isMin, isMax, isClamp bool
}

// WithMin fails the transaction if the sum is below minimum.
func WithMin(minimum int64) AddOption { return AddOption{bound: minimum, isMin: true} }

// WithMax fails the transaction if the sum is above maximum.
func WithMax(maximum int64) AddOption { return AddOption{bound: maximum, isMax: true} }

// WithClamp stops the sum at the bound of WithMin or WithMax instead of failing.
func WithClamp() AddOption { return AddOption{isClamp: true} }

// Add adds delta to the decimal int64 at key; an absent key counts as 0. The sequencer evaluates
// it, so it never conflicts unless the transaction also reads key. The sum is in Outcome.AddResults.
func (tx *Txn) Add(key []byte, delta int64, options ...AddOption) {
	tx.mustBeginCall()
	defer tx.endCall()
	mutation := Mutation{Kind: MutationAdd, Key: tx.copyBytes(key), Delta: delta}
	for _, option := range options {
		switch {
		case option.isMin:
			mutation.Min, mutation.HasMin = option.bound, true
		case option.isMax:
			mutation.Max, mutation.HasMax = option.bound, true
		case option.isClamp:
			mutation.Clamp = true
		}
	}
	tx.addMutation(mutation)
}

func (tx *Txn) addMutation(mutation Mutation) {
	tx.request.Mutations = append(tx.request.Mutations, mutation)
}

// RequireVersion fails the transaction unless key has version. An absent key has version 0.
// Like all conditions, it is checked against the state just before the transaction, without the
// transaction's own writes, and version may come from a read of any age.
func (tx *Txn) RequireVersion(key []byte, version uint64) {
	tx.mustBeginCall()
	defer tx.endCall()
	tx.addCondition(Condition{Kind: ConditionVersion, Key: tx.copyBytes(key), Version: version})
}

// RequireExists fails the transaction unless key exists.
func (tx *Txn) RequireExists(key []byte) {
	tx.mustBeginCall()
	defer tx.endCall()
	tx.addCondition(Condition{Kind: ConditionExists, Key: tx.copyBytes(key)})
}

// RequireAbsent fails the transaction if key exists.
func (tx *Txn) RequireAbsent(key []byte) {
	tx.mustBeginCall()
	defer tx.endCall()
	tx.addCondition(Condition{Kind: ConditionAbsent, Key: tx.copyBytes(key)})
}

// RequireValue fails the transaction unless key exists with value.
func (tx *Txn) RequireValue(key, value []byte) {
	tx.mustBeginCall()
	defer tx.endCall()
	tx.addCondition(Condition{Kind: ConditionValue, Key: tx.copyBytes(key), Value: tx.copyBytes(value)})
}

func (tx *Txn) addCondition(condition Condition) {
	tx.request.Conditions = append(tx.request.Conditions, condition)
}

// compactReadKeys removes repeated read keys if they would put the transaction over MaxOperations.
func (tx *Txn) compactReadKeys() {
	request := tx.request
	if len(request.ReadKeys)+len(request.ReadRanges)+len(request.Conditions)+len(request.Mutations) > MaxOperations {
		slices.SortFunc(request.ReadKeys, bytes.Compare)
		request.ReadKeys = slices.CompactFunc(request.ReadKeys, bytes.Equal)
	}
}

// ReadVersion returns the version of the snapshot, and false before the first read.
func (tx *Txn) ReadVersion() (uint64, bool) { return tx.request.ReadVersion, tx.request.HasReadVersion }

// Request returns a copy of the commit request that tx has built so far, for logs and tests.
func (tx *Txn) Request() *Transaction {
	tx.mustBeginCall()
	defer tx.endCall()
	tx.request.ID = tx.ID()
	request := *tx.request
	request.IdempotencyKey, request.Script = bytes.Clone(request.IdempotencyKey), copyScript(request.Script, bytes.Clone)
	request.ReadKeys, request.ReadRanges, request.Conditions, request.Mutations = nil, nil, nil, nil
	for _, key := range tx.request.ReadKeys {
		request.ReadKeys = append(request.ReadKeys, bytes.Clone(key))
	}
	for _, keyRange := range tx.request.ReadRanges {
		request.ReadRanges = append(request.ReadRanges,
			Range{Start: bytes.Clone(keyRange.Start), End: bytes.Clone(keyRange.End)})
	}
	for _, condition := range tx.request.Conditions {
		condition.Key, condition.Value = bytes.Clone(condition.Key), bytes.Clone(condition.Value)
		request.Conditions = append(request.Conditions, condition)
	}
	for _, mutation := range tx.request.Mutations {
		mutation.Key, mutation.Value, mutation.End = bytes.Clone(mutation.Key), bytes.Clone(mutation.Value),
			bytes.Clone(mutation.End)
		request.Mutations = append(request.Mutations, mutation)
	}
	return &request
}
