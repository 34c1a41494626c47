package rediscommand

import (
	"bytes"
	"math"
	"strconv"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// Replies of TTL and PTTL.
const (
	replyNoDeadline = -1
	replyAbsent     = -2
)

// Expiry is the deadline of a key: none, a stored one, or a TTL that the transaction has set.
type Expiry struct {
	ExpireTime int64
	TTL        time.Duration
}

// State is the state of a key.
type State struct {
	Exists bool
	Value  []byte
	Expiry Expiry
}

// Target has the keys of an operation, and receives its reply.
type Target interface {
	GetState(key []byte) State
	// SetState puts key, or deletes it unless state.Exists.
	SetState(key []byte, state State)
	// GetExpiryClock is called only if a key has an ExpireTime.
	GetExpiryClock() int64

	WriteStatus(status string)
	WriteInteger(number int64)
	// WriteValue writes the value of state, or null.
	WriteValue(state State)
	// WriteArrayHeader starts an array of the next count values.
	WriteArrayHeader(count int)
	WriteError(err error)
}

// Dependency is how much of the stored state of a key can affect an operation.
type Dependency uint8

// Dependencies, in ascending order.
const (
	DependsOnNothing Dependency = iota
	DependsOnExistence
	// DependsOnVersion includes the deadline.
	DependsOnVersion
	DependsOnValue
)

// GetDependency returns how the reply and the effect of o depend on the state of its keys. An increment depends on
// nothing, because the sequencer can evaluate it.
func (o *Operation) GetDependency() Dependency {
	switch {
	case o.Kind == KindGet || o.Kind == KindGetMany || o.returnsOldValue || o.Kind == KindExpire || o.requiresEqual:
		return DependsOnValue
	case o.Kind == KindWatch || o.Kind == KindGetTTL || o.keepsTTL:
		return DependsOnVersion
	case o.Kind == KindExists || o.Kind == KindDelete || o.requiresAbsent || o.requiresExists:
		return DependsOnExistence
	default:
		return DependsOnNothing
	}
}

// Overwrites reports whether the state of the keys after o is independent of that before.
func (o *Operation) Overwrites() bool {
	return o.Kind.CanWrite() && o.Kind != KindIncrement && o.Kind != KindExpire &&
		!o.requiresAbsent && !o.requiresExists && !o.requiresEqual
}

// IsUnconditionalExpire reports whether o gives any existing key a TTL.
func (o *Operation) IsUnconditionalExpire() bool {
	return o.Kind == KindExpire && o.TTL > 0 &&
		!o.requiresAbsent && !o.requiresExists && !o.requiresLater && !o.requiresEarlier
}

// matchesValue reports whether state meets the IFEQ condition of o, if it has one.
func (o *Operation) matchesValue(state State) bool {
	return !o.requiresEqual || state.Exists && bytes.Equal(state.Value, o.expectedValue)
}

// Evaluate applies o to target and writes one reply.
func (o *Operation) Evaluate(target Target) {
	switch o.Kind {
	case KindError:
		target.WriteError(o.err)
	case KindEcho:
		if len(o.values) == 0 {
			target.WriteStatus("PONG")
		} else {
			target.WriteValue(State{Exists: true, Value: o.values[0]})
		}
	case KindWatch, KindUnwatch:
		target.WriteStatus("OK")
	case KindGet:
		target.WriteValue(target.GetState(o.Keys[0]))
	case KindGetMany:
		target.WriteArrayHeader(len(o.Keys))
		for _, key := range o.Keys {
			target.WriteValue(target.GetState(key))
		}
	case KindExists, KindDelete:
		var count int64
		for _, key := range o.Keys {
			if state := target.GetState(key); state.Exists && o.matchesValue(state) {
				count++
				if o.Kind == KindDelete {
					target.SetState(key, State{})
				}
			}
		}
		target.WriteInteger(count)
	case KindSet:
		o.evaluateSet(target)
	case KindSetMany:
		for index, key := range o.Keys {
			target.SetState(key, State{Exists: true, Value: o.values[index]})
		}
		target.WriteStatus("OK")
	case KindIncrement:
		state := target.GetState(o.Keys[0])
		if sum, err := o.Increment(&state); err != nil {
			target.WriteError(err)
		} else {
			target.SetState(o.Keys[0], state)
			target.WriteInteger(sum)
		}
	case KindGetTTL:
		o.evaluateGetTTL(target)
	case KindExpire:
		o.evaluateExpire(target)
	}
}

// Increment applies o, which has KindIncrement, to state.
func (o *Operation) Increment(state *State) (sum int64, err error) {
	add := txn.Mutation{Kind: txn.MutationAdd, Delta: o.Delta}
	switch sum, reason := add.EvaluateAdd(state.Value, state.Exists); reason {
	case txn.FailureNone:
		state.Exists, state.Value = true, strconv.AppendInt(nil, sum, 10)
		return sum, nil
	case txn.FailureOverflow:
		return 0, Error("ERR increment or decrement would overflow")
	default:
		return 0, ErrNotInteger
	}
}

func (o *Operation) evaluateSet(target Target) {
	state := target.GetState(o.Keys[0])
	isSkipped := o.requiresAbsent && state.Exists || o.requiresExists && !state.Exists || !o.matchesValue(state)
	switch {
	case o.returnsOldValue:
		target.WriteValue(state)
	case o.returnsCount && isSkipped:
		target.WriteInteger(0)
	case o.returnsCount:
		target.WriteInteger(1)
	case isSkipped:
		target.WriteValue(State{})
	default:
		target.WriteStatus("OK")
	}
	if !o.keepsTTL {
		state.Expiry = Expiry{TTL: o.TTL}
	}
	if !isSkipped {
		target.SetState(o.Keys[0], State{Exists: true, Value: o.values[0], Expiry: state.Expiry})
	}
}

func (e Expiry) isSet() bool { return e != Expiry{} }

// getRemainingTime returns the time until the deadline e, which must be set.
func (e Expiry) getRemainingTime(target Target) time.Duration {
	if e.TTL != 0 {
		return e.TTL
	}
	// The limit keeps the product within a time.Duration.
	milliseconds := (e.ExpireTime - target.GetExpiryClock()) / 1000
	return time.Duration(min(max(milliseconds, 0), math.MaxInt64/int64(time.Second)*999)) * time.Millisecond
}

func (o *Operation) evaluateGetTTL(target Target) {
	switch state, unit := target.GetState(o.Keys[0]), o.TTL; {
	case !state.Exists:
		target.WriteInteger(replyAbsent)
	case !state.Expiry.isSet():
		target.WriteInteger(replyNoDeadline)
	default:
		target.WriteInteger(int64(state.Expiry.getRemainingTime(target).Round(unit) / unit))
	}
}

// evaluateExpire writes the value again with another deadline. PERSIST is an operation without a TTL.
func (o *Operation) evaluateExpire(target Target) {
	state := target.GetState(o.Keys[0])
	hasDeadline, remaining := state.Expiry.isSet(), time.Duration(math.MaxInt64)
	if hasDeadline {
		remaining = state.Expiry.getRemainingTime(target)
	}
	if !state.Exists || (o.requiresAbsent && hasDeadline) || ((o.requiresExists || o.TTL == 0) && !hasDeadline) ||
		(o.requiresLater && o.TTL <= remaining) || (o.requiresEarlier && o.TTL >= remaining) {
		target.WriteInteger(0)
		return
	}
	if state.Expiry = (Expiry{TTL: o.TTL}); o.TTL < 0 {
		state = State{}
	}
	target.SetState(o.Keys[0], state)
	target.WriteInteger(1)
}
