package resp

import (
	"bytes"
	"strconv"

	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/txn"
)

var errReplyTooLarge = txn.ErrInvalidArgument.Withf("reply exceeds the limit of %d bytes of values", txn.MaxReadBytes)

// dependency is how much of the stored state of a key can affect a script.
type dependency uint8

const (
	dependsOnNothing dependency = iota
	dependsOnExistence
	dependsOnValue
)

// keyState is what a script knows about one key.
type keyState struct {
	dependency dependency
	// isOverwritten and isIncremented are used while planning.
	isOverwritten, isIncremented bool
	// isKnown is set if exists and value are valid at the current operation.
	isKnown, exists bool
	value           []byte
	expiry          expiry
	// lastAddIndex is the index in script.mutations of the last add to the key, if it has one.
	lastAddIndex int
}

// script is one attempt to run operations as one transaction. It reads only what the replies depend
// on, and leaves other increments to the sequencer, so that they cannot conflict.
type script struct {
	operations []operation
	// stateIndexes maps each key to its index in states and keys.
	stateIndexes map[string]int
	states       []keyState
	keys         [][]byte

	// snapshot is nil if the script reads nothing.
	snapshot  *txn.ReadResponse
	mutations []txn.Mutation
	// replies lacks the results of the adds, which belong at addOffsets.
	replies    encoder
	addOffsets []int
	valueBytes int
	// charge has the snapshot and the values in replies. err is why a value was not added to replies.
	charge *budget.Charge
	err    error
}

func (s *script) getState(key []byte) *keyState {
	index, ok := s.stateIndexes[string(key)]
	if !ok {
		index = len(s.states)
		s.stateIndexes[string(key)], s.states, s.keys = index, append(s.states, keyState{}), append(s.keys, key)
	}
	return &s.states[index]
}

// getDependency returns how the reply and the effect of o depend on the state of one of its keys.
func (o *operation) getDependency(state *keyState) dependency {
	switch {
	case state.isIncremented && o.isUnconditionalExpire():
		// The key exists after the add, which can also set the TTL.
		return dependsOnNothing
	case o.kind == operationGet || o.kind == operationGetMany || o.kind == operationWatch || o.returnsOldValue,
		o.kind == operationGetTTL || o.kind == operationExpire || o.keepsTTL || o.requiresEqual:
		return dependsOnValue
	case o.kind == operationExists || o.kind == operationDelete || o.requiresAbsent || o.requiresExists:
		return dependsOnExistence
	default:
		return dependsOnNothing
	}
}

// matchesValue reports whether state meets the IFEQ condition of o, if it has one.
func (o *operation) matchesValue(state *keyState) bool {
	return !o.requiresEqual || state.exists && bytes.Equal(state.value, o.expectedValue)
}

// planReads returns the keys that the script must read. With readsIncrements, they include every
// incremented key.
func (s *script) planReads(readsIncrements bool) (readKeys [][]byte) {
	keyCount := 0
	for index := range s.operations {
		keyCount += len(s.operations[index].keys)
	}
	keyCount = min(keyCount, txn.MaxOperations)
	s.stateIndexes = make(map[string]int, keyCount)
	s.states, s.keys = make([]keyState, 0, keyCount), make([][]byte, 0, keyCount)
	for index := range s.operations {
		o := &s.operations[index]
		overwrites := o.kind.canWrite() && o.kind != operationIncrement && o.kind != operationExpire &&
			!o.requiresAbsent && !o.requiresExists && !o.requiresEqual
		for _, key := range o.keys {
			if state := s.getState(key); !state.isOverwritten {
				state.dependency, state.isOverwritten = max(state.dependency, o.getDependency(state)), overwrites
				state.isIncremented = state.isIncremented || o.kind == operationIncrement
			}
		}
	}
	for index := range s.states {
		state := &s.states[index]
		if state.isIncremented && (readsIncrements || state.dependency != dependsOnNothing) {
			state.dependency = dependsOnValue
		}
		if state.dependency != dependsOnNothing {
			if readKeys == nil {
				readKeys = make([][]byte, 0, len(s.states)-index)
			}
			readKeys = append(readKeys, s.keys[index])
		}
	}
	return readKeys
}

// evaluate computes the mutations and the replies from the snapshot.
func (s *script) evaluate() error {
	if s.snapshot != nil {
		if err := s.charge.Add(getItemBytes(s.snapshot.Entries)); err != nil {
			return err
		}
		for _, item := range s.snapshot.Entries {
			state := s.getState(item.Key)
			state.isKnown, state.exists, state.value = true, item.Exists, item.Value
			state.expiry.expireTime = item.ExpireTime
		}
	}
	for index := range s.operations {
		s.evaluateOperation(&s.operations[index])
		if s.err != nil {
			return s.err
		}
		if len(s.mutations) > txn.MaxOperations {
			return txn.ErrInvalidArgument.Withf("transaction exceeds the limit of %d operations", txn.MaxOperations)
		}
	}
	return nil
}

func (s *script) evaluateOperation(o *operation) {
	switch o.kind {
	case operationError:
		s.replies.writeRedisError(o.err)
	case operationEcho:
		if len(o.values) == 0 {
			s.replies.writeStatus("PONG")
		} else {
			s.replies.writeBulk(o.values[0])
		}
	case operationWatch, operationUnwatch:
		s.replies.writeStatus("OK")
	case operationGet:
		s.writeValue(o.keys[0])
	case operationGetMany:
		s.replies.writeArrayHeader(len(o.keys))
		for _, key := range o.keys {
			s.writeValue(key)
		}
	case operationExists, operationDelete:
		var count int64
		for _, key := range o.keys {
			if state := s.getState(key); state.exists && o.matchesValue(state) {
				count++
				if o.kind == operationDelete {
					s.deleteKey(key)
				}
			}
		}
		s.replies.writeInteger(count)
	case operationSet:
		s.evaluateSet(o)
	case operationSetMany:
		for index, key := range o.keys {
			s.putValue(key, o.values[index], expiry{})
		}
		s.replies.writeStatus("OK")
	case operationIncrement:
		s.evaluateIncrement(o)
	case operationGetTTL:
		s.evaluateGetTTL(o)
	case operationExpire:
		s.evaluateExpire(o)
	}
}

func (s *script) writeValue(key []byte) {
	state := s.getState(key)
	s.valueBytes += len(state.value)
	if s.valueBytes > txn.MaxReadBytes {
		s.err = errReplyTooLarge
	} else if s.err == nil {
		s.err = s.charge.Add(len(state.value))
	}
	if s.err == nil {
		s.replies.writeOptionalBulk(state.value, state.exists)
	}
}

func (s *script) deleteKey(key []byte) {
	state := s.getState(key)
	state.exists, state.value, state.expiry = false, nil, expiry{}
	s.mutations = append(s.mutations, txn.Mutation{Kind: txn.MutationDelete, Key: key})
}

func (s *script) putValue(key, value []byte, deadline expiry) {
	state := s.getState(key)
	state.isKnown, state.exists, state.value, state.expiry = true, true, value, deadline
	if s.mutations == nil {
		s.mutations = make([]txn.Mutation, 0, len(s.states))
	}
	s.mutations = append(s.mutations, txn.Mutation{
		Kind: txn.MutationPut, Key: key, Value: value, TTL: deadline.ttl, ExpireTime: deadline.expireTime,
	})
}

func (s *script) evaluateSet(o *operation) {
	state := s.getState(o.keys[0])
	isSkipped := o.requiresAbsent && state.exists || o.requiresExists && !state.exists || !o.matchesValue(state)
	switch {
	case o.returnsOldValue:
		s.writeValue(o.keys[0])
	case o.returnsCount && isSkipped:
		s.replies.writeInteger(0)
	case o.returnsCount:
		s.replies.writeInteger(1)
	case isSkipped:
		s.replies.writeNull('$')
	default:
		s.replies.writeStatus("OK")
	}
	deadline := expiry{ttl: o.ttl}
	if o.keepsTTL {
		deadline = state.expiry
	}
	if !isSkipped {
		s.putValue(o.keys[0], o.values[0], deadline)
	}
}

func (s *script) evaluateIncrement(o *operation) {
	add := txn.Mutation{Kind: txn.MutationAdd, Key: o.keys[0], Delta: o.delta}
	state := s.getState(add.Key)
	if state.isKnown {
		switch number, reason := add.EvaluateAdd(state.value, state.exists); reason {
		case txn.FailureNone:
			state.exists, state.value = true, strconv.AppendInt(nil, number, 10)
		case txn.FailureOverflow:
			s.replies.writeRedisError(redisError("ERR increment or decrement would overflow"))
			return
		default:
			s.replies.writeRedisError(errNotInteger)
			return
		}
	}
	state.lastAddIndex = len(s.mutations)
	s.mutations, s.addOffsets = append(s.mutations, add), append(s.addOffsets, len(s.replies.data))
}

// addChecks makes transaction fail unless the snapshot still has what the script depended on. A
// transaction has one read version, so values are checked by conditions if it has one already.
func (s *script) addChecks(transaction *txn.Transaction) {
	if s.snapshot == nil {
		return
	}
	ownsReadVersion := !transaction.HasReadVersion
	for _, item := range s.snapshot.Entries {
		condition := txn.Condition{Key: item.Key}
		switch dependency := s.getState(item.Key).dependency; {
		case dependency == dependsOnValue && ownsReadVersion:
			transaction.ReadVersion, transaction.HasReadVersion = s.snapshot.ReadVersion, true
			transaction.ReadKeys = append(transaction.ReadKeys, item.Key)
			continue
		case dependency == dependsOnValue:
			condition.Kind, condition.Version = txn.ConditionVersion, item.Version
		case item.Exists:
			condition.Kind = txn.ConditionExists
		default:
			condition.Kind = txn.ConditionAbsent
		}
		transaction.Conditions = append(transaction.Conditions, condition)
	}
}

// writeReplies appends the reply of each operation, given the results of the script's adds.
func (s *script) writeReplies(target *encoder, addResults []txn.AddResult) {
	start := 0
	for index, offset := range s.addOffsets {
		target.data = append(target.data, s.replies.data[start:offset]...)
		target.writeInteger(addResults[index].Number)
		start = offset
	}
	target.data = append(target.data, s.replies.data[start:]...)
}
