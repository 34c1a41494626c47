package rediscommand

import (
	"math"
	"strconv"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// Kind selects what an Operation does.
type Kind uint8

// Kinds of an Operation.
const (
	// KindError replies with an error, like a Redis command that fails when it runs.
	KindError Kind = iota
	KindEcho
	KindUnwatch
	KindWatch
	KindGet
	KindGetMany
	KindExists
	KindGetTTL
	// The remaining kinds can write.
	KindDelete
	KindSet
	KindSetMany
	KindIncrement
	KindExpire
)

// CanWrite reports whether an operation of kind k may write its keys.
func (k Kind) CanWrite() bool { return k >= KindDelete }

// Operation is a Redis command that can be part of a transaction.
type Operation struct {
	Keys [][]byte
	// values correspond to Keys. For KindEcho it has the message, if there is one.
	values [][]byte
	// expectedValue is what the key must have if requiresEqual is set.
	expectedValue []byte
	Delta         int64
	// TTL is the unit of the reply for KindGetTTL.
	TTL  time.Duration
	err  error
	Kind Kind
	// These are the options of KindSet.
	requiresAbsent, requiresExists, returnsOldValue, returnsCount, keepsTTL bool
	// requiresEqual is an option of KindSet and KindDelete.
	requiresEqual bool
	// These are options of KindExpire, where requiresAbsent and requiresExists refer to the deadline.
	requiresLater, requiresEarlier bool
}

func newKeysParser(kind Kind) func([][]byte) (Operation, error) {
	return func(keys [][]byte) (Operation, error) {
		return Operation{Kind: kind, Keys: keys}, txn.ValidateKeys(keys)
	}
}

func parseEcho(arguments [][]byte) (Operation, error) {
	return Operation{Kind: KindEcho, values: arguments}, nil
}

func parseSet(arguments [][]byte) (Operation, error) {
	set := Operation{Kind: KindSet, Keys: arguments[:1], values: arguments[1:2]}
	var ttlArgument []byte
	var unit time.Duration
	for index := 2; index < len(arguments); index++ {
		var upperName Keyword
		option := arguments[index]
		switch name := string(upperName.ConvertToUpper(option)); name {
		case "EX", "PX":
			previousUnit := unit
			unit = time.Second
			if name == "PX" {
				unit = time.Millisecond
			}
			index++
			if index == len(arguments) || (previousUnit != 0 && previousUnit != unit) {
				return Operation{err: ErrSyntax}, nil
			}
			ttlArgument = arguments[index]
		case "KEEPTTL":
			set.keepsTTL = true
		case "NX":
			set.requiresAbsent = true
		case "XX":
			set.requiresExists = true
		case "GET":
			set.returnsOldValue = true
		case "IFEQ":
			index++
			if index == len(arguments) || set.requiresEqual {
				return Operation{err: ErrSyntax}, nil
			}
			set.requiresEqual, set.expectedValue = true, arguments[index]
		case "EXAT", "PXAT":
			return set, txn.ErrInvalidArgument.Withf("option %s of SET is not supported", option)
		default:
			return Operation{err: ErrSyntax}, nil
		}
	}
	if (set.requiresAbsent && set.requiresExists) || (set.keepsTTL && unit != 0) ||
		(set.requiresEqual && (set.requiresAbsent || set.requiresExists)) {
		return Operation{err: ErrSyntax}, nil
	}
	if unit != 0 {
		return addTTL(set, "set", ttlArgument, unit), txn.ValidateKeys(set.Keys)
	}
	return set, txn.ValidateKeys(set.Keys)
}

func parseSetIfAbsent(arguments [][]byte) (Operation, error) {
	set, err := parseSet(arguments)
	set.requiresAbsent, set.returnsCount = true, true
	return set, err
}

func parseDeleteIfEqual(arguments [][]byte) (Operation, error) {
	o := Operation{Kind: KindDelete, Keys: arguments[:1], requiresEqual: true, expectedValue: arguments[1]}
	return o, txn.ValidateKeys(o.Keys)
}

func parseSetMany(arguments [][]byte) (Operation, error) {
	if len(arguments)%2 != 0 {
		return Operation{err: NewArgumentCountError("mset")}, nil
	}
	count, reordered := len(arguments)/2, make([][]byte, len(arguments))
	set := Operation{Kind: KindSetMany, Keys: reordered[:count], values: reordered[count:]}
	for index := range count {
		set.Keys[index], set.values[index] = arguments[2*index], arguments[2*index+1]
	}
	return set, txn.ValidateKeys(set.Keys)
}

// ParseInteger accepts only the canonical form of an int64, as Redis does.
func ParseInteger(argument []byte) (int64, bool) {
	number, err := strconv.ParseInt(string(argument), 10, 64)
	return number, err == nil && strconv.FormatInt(number, 10) == string(argument)
}

func newIncrementParser(sign int64) func([][]byte) (Operation, error) {
	return func(arguments [][]byte) (Operation, error) {
		amount, isValid := int64(1), true
		if len(arguments) > 1 {
			amount, isValid = ParseInteger(arguments[1])
		}
		switch {
		case !isValid:
			return Operation{err: ErrNotInteger}, nil
		case sign < 0 && amount == math.MinInt64:
			return Operation{err: Error("ERR decrement would overflow")}, nil
		}
		increment := Operation{Kind: KindIncrement, Keys: arguments[:1], Delta: sign * amount}
		return increment, txn.ValidateKeys(increment.Keys)
	}
}
