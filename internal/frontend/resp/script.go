package resp

import (
	"github.com/seqkv/seqkv/internal/budget"
	"github.com/seqkv/seqkv/internal/rediscommand"
	"github.com/seqkv/seqkv/internal/txn"
)

var errReplyTooLarge = txn.ErrInvalidArgument.Withf("reply exceeds the limit of %d bytes of values", txn.MaxReadBytes)

type operation = rediscommand.Operation

// keyState is what a script knows about one key.
type keyState struct {
	dependency rediscommand.Dependency
	// isOverwritten and isIncremented are used while planning.
	isOverwritten, isIncremented bool
	// isKnown is set if State is valid at the current operation.
	isKnown bool
	rediscommand.State
	// lastAddIndex is the index in script.mutations of the last add to the key, if it has one.
	lastAddIndex int
}

// script is one attempt to run operations as one transaction. It reads only what the replies depend
// on, and leaves other increments to the sequencer, so that they cannot conflict.
type script struct {
	operations []operation
	commands   []pipelinedCommand
	// stateIndexes maps each key to its index in states and keys.
	stateIndexes map[string]int
	states       []keyState
	keys         [][]byte

	// snapshot is nil if the script reads nothing.
	snapshot  *txn.ReadResponse
	mutations []txn.Mutation
	// hasBulkCommand says that the mutations of one command are a bulk write by themselves.
	hasBulkCommand bool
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

// planReads returns the keys that the script must read. With readsIncrements, they include every
// incremented key.
func (s *script) planReads(readsIncrements bool) (readKeys [][]byte) {
	keyCount := 0
	for index := range s.operations {
		keyCount += len(s.operations[index].Keys)
	}
	keyCount = min(keyCount, txn.MaxOperations)
	s.stateIndexes = make(map[string]int, keyCount)
	s.states, s.keys = make([]keyState, 0, keyCount), make([][]byte, 0, keyCount)
	for index := range s.operations {
		o := &s.operations[index]
		for _, key := range o.Keys {
			if state := s.getState(key); !state.isOverwritten {
				// The key exists after an add, which can also set the TTL.
				if !state.isIncremented || !o.IsUnconditionalExpire() {
					state.dependency = max(state.dependency, o.GetDependency())
				}
				state.isOverwritten = o.Overwrites()
				state.isIncremented = state.isIncremented || o.Kind == rediscommand.KindIncrement
			}
		}
	}
	for index := range s.states {
		state := &s.states[index]
		if state.isIncremented && (readsIncrements || state.dependency != rediscommand.DependsOnNothing) {
			state.dependency = rediscommand.DependsOnValue
		}
		if state.dependency != rediscommand.DependsOnNothing {
			if readKeys == nil {
				readKeys = make([][]byte, 0, len(s.states)-index)
			}
			readKeys = append(readKeys, s.keys[index])
		}
	}
	return readKeys
}

// listValueIndexes returns the indexes of the keys whose values the script needs, in the result of planReads.
func (s *script) listValueIndexes() (indexes []int) {
	readIndex := 0
	for index := range s.states {
		if dependency := s.states[index].dependency; dependency != rediscommand.DependsOnNothing {
			if dependency == rediscommand.DependsOnValue {
				indexes = append(indexes, readIndex)
			}
			readIndex++
		}
	}
	return indexes
}

// evaluate computes the mutations and the replies from the snapshot.
func (s *script) evaluate() error {
	if s.snapshot != nil {
		if err := s.charge.Add(getItemBytes(s.snapshot.Entries)); err != nil {
			return err
		}
		for _, item := range s.snapshot.Entries {
			state := s.getState(item.Key)
			state.isKnown, state.Exists, state.Value = true, item.Exists, item.Value
			state.Expiry.ExpireTime = item.ExpireTime
		}
	}
	index := 0
	for _, command := range s.commands {
		s.replies.data = append(s.replies.data, command.precedingReplies...)
		if command.isExec {
			s.replies.writeArrayHeader(command.operationCount)
		}
		firstMutationIndex := len(s.mutations)
		for end := index + command.operationCount; index < end; index++ {
			s.evaluateOperation(&s.operations[index])
			if s.err != nil {
				return s.err
			}
			if len(s.mutations) > txn.MaxOperations {
				return txn.ErrInvalidArgument.Withf("transaction exceeds the limit of %d operations", txn.MaxOperations)
			}
		}
		written := txn.Transaction{Mutations: s.mutations[firstMutationIndex:]}
		s.hasBulkCommand = s.hasBulkCommand || txn.IsBulkWrite(len(written.Mutations), written.GetSize())
	}
	return nil
}

func (s *script) evaluateOperation(o *operation) {
	switch {
	case o.Kind == rediscommand.KindIncrement:
		s.evaluateIncrement(o)
	case o.Kind == rediscommand.KindExpire && !s.getState(o.Keys[0]).isKnown:
		// The plan reads every key but one that was incremented before.
		add := &s.mutations[s.getState(o.Keys[0]).lastAddIndex]
		*add = txn.NewExpiringAdd(add.Key, add.Delta, o.TTL)
		s.replies.writeInteger(1)
	default:
		o.Evaluate(s)
	}
}

func (s *script) evaluateIncrement(o *operation) {
	state := s.getState(o.Keys[0])
	if state.isKnown {
		if _, err := o.Increment(&state.State); err != nil {
			s.replies.writeRedisError(err)
			return
		}
	}
	state.lastAddIndex = len(s.mutations)
	s.mutations = append(s.mutations, txn.Mutation{Kind: txn.MutationAdd, Key: o.Keys[0], Delta: o.Delta})
	s.addOffsets = append(s.addOffsets, len(s.replies.data))
}

// These methods implement rediscommand.Target.

func (s *script) GetState(key []byte) rediscommand.State { return s.getState(key).State }
func (s *script) GetExpiryClock() int64                  { return s.snapshot.GetExpiryClock() }
func (s *script) WriteStatus(status string)              { s.replies.writeStatus(status) }
func (s *script) WriteInteger(number int64)              { s.replies.writeInteger(number) }
func (s *script) WriteArrayHeader(count int)             { s.replies.writeArrayHeader(count) }
func (s *script) WriteError(err error)                   { s.replies.writeRedisError(err) }

func (s *script) WriteValue(state rediscommand.State) {
	s.valueBytes += len(state.Value)
	if s.valueBytes > txn.MaxReadBytes {
		s.err = errReplyTooLarge
	} else if s.err == nil {
		s.err = s.charge.Add(len(state.Value))
	}
	if s.err == nil {
		s.replies.writeOptionalBulk(state.Value, state.Exists)
	}
}

func (s *script) SetState(key []byte, written rediscommand.State) {
	state := s.getState(key)
	state.isKnown, state.State = true, written
	mutation := txn.Mutation{Kind: txn.MutationDelete, Key: key}
	if written.Exists {
		mutation.Kind, mutation.Value = txn.MutationPut, written.Value
		mutation.TTL, mutation.ExpireTime = written.Expiry.TTL, written.Expiry.ExpireTime
	}
	if s.mutations == nil {
		s.mutations = make([]txn.Mutation, 0, len(s.states))
	}
	s.mutations = append(s.mutations, mutation)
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
		case dependency >= rediscommand.DependsOnVersion && ownsReadVersion:
			transaction.ReadVersion, transaction.HasReadVersion = s.snapshot.ReadVersion, true
			transaction.ReadKeys = append(transaction.ReadKeys, item.Key)
			continue
		case dependency >= rediscommand.DependsOnVersion:
			condition.Kind, condition.Version = txn.ConditionVersion, item.Version
		case item.Exists:
			condition.Kind = txn.ConditionExists
		default:
			condition.Kind = txn.ConditionAbsent
		}
		transaction.Conditions = append(transaction.Conditions, condition)
	}
}

// writeReplies appends the reply of each command, given the results of the script's adds.
func (s *script) writeReplies(target *encoder, addResults []txn.AddResult) {
	start := 0
	for index, offset := range s.addOffsets {
		target.data = append(target.data, s.replies.data[start:offset]...)
		target.writeInteger(addResults[index].Number)
		start = offset
	}
	target.data = append(target.data, s.replies.data[start:]...)
}
