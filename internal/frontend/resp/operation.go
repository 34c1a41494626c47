package resp

import (
	"math"
	"strconv"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

type operationKind uint8

const (
	// operationError replies with an error, like a Redis command that fails when it runs.
	operationError operationKind = iota
	operationEcho
	operationUnwatch
	operationWatch
	operationGet
	operationGetMany
	operationExists
	operationGetTTL
	// The remaining kinds can write.
	operationDelete
	operationSet
	operationSetMany
	operationIncrement
	operationExpire
)

func (k operationKind) canWrite() bool { return k >= operationDelete }

// operation is a Redis command that can be part of a transaction.
type operation struct {
	keys [][]byte
	// values correspond to keys. For operationEcho it has the message, if there is one.
	values [][]byte
	// expectedValue is what the key must have if requiresEqual is set.
	expectedValue []byte
	delta         int64
	// ttl is the unit of the reply for operationGetTTL.
	ttl  time.Duration
	err  error
	kind operationKind
	// These are the options of operationSet.
	requiresAbsent, requiresExists, returnsOldValue, returnsCount, keepsTTL bool
	// requiresEqual is an option of operationSet and operationDelete.
	requiresEqual bool
	// These are options of operationExpire, where requiresAbsent and requiresExists refer to the deadline.
	requiresLater, requiresEarlier bool
}

func newKeysParser(kind operationKind) func([][]byte) (operation, error) {
	return func(keys [][]byte) (operation, error) {
		return operation{kind: kind, keys: keys}, txn.ValidateKeys(keys)
	}
}

func parseEcho(arguments [][]byte) (operation, error) {
	return operation{kind: operationEcho, values: arguments}, nil
}

func parseSet(arguments [][]byte) (operation, error) {
	set := operation{kind: operationSet, keys: arguments[:1], values: arguments[1:2]}
	var ttlArgument []byte
	var unit time.Duration
	for index := 2; index < len(arguments); index++ {
		var upperName keyword
		option := arguments[index]
		switch name := string(upperName.convertToUpper(option)); name {
		case "EX", "PX":
			previousUnit := unit
			unit = time.Second
			if name == "PX" {
				unit = time.Millisecond
			}
			index++
			if index == len(arguments) || (previousUnit != 0 && previousUnit != unit) {
				return operation{err: errSyntax}, nil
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
				return operation{err: errSyntax}, nil
			}
			set.requiresEqual, set.expectedValue = true, arguments[index]
		case "EXAT", "PXAT":
			return set, txn.ErrInvalidArgument.Withf("option %s of SET is not supported", option)
		default:
			return operation{err: errSyntax}, nil
		}
	}
	if (set.requiresAbsent && set.requiresExists) || (set.keepsTTL && unit != 0) ||
		(set.requiresEqual && (set.requiresAbsent || set.requiresExists)) {
		return operation{err: errSyntax}, nil
	}
	if unit != 0 {
		return addTTL(set, "set", ttlArgument, unit), txn.ValidateKeys(set.keys)
	}
	return set, txn.ValidateKeys(set.keys)
}

func parseSetIfAbsent(arguments [][]byte) (operation, error) {
	set, err := parseSet(arguments)
	set.requiresAbsent, set.returnsCount = true, true
	return set, err
}

func parseDeleteIfEqual(arguments [][]byte) (operation, error) {
	o := operation{kind: operationDelete, keys: arguments[:1], requiresEqual: true, expectedValue: arguments[1]}
	return o, txn.ValidateKeys(o.keys)
}

func parseSetMany(arguments [][]byte) (operation, error) {
	if len(arguments)%2 != 0 {
		return operation{err: newArgumentCountError("mset")}, nil
	}
	count, reordered := len(arguments)/2, make([][]byte, len(arguments))
	set := operation{kind: operationSetMany, keys: reordered[:count], values: reordered[count:]}
	for index := range count {
		set.keys[index], set.values[index] = arguments[2*index], arguments[2*index+1]
	}
	return set, txn.ValidateKeys(set.keys)
}

// parseRedisInteger accepts only the canonical form of an int64, as Redis does.
func parseRedisInteger(argument []byte) (int64, bool) {
	number, err := strconv.ParseInt(string(argument), 10, 64)
	return number, err == nil && strconv.FormatInt(number, 10) == string(argument)
}

func newIncrementParser(sign int64) func([][]byte) (operation, error) {
	return func(arguments [][]byte) (operation, error) {
		amount, isValid := int64(1), true
		if len(arguments) > 1 {
			amount, isValid = parseRedisInteger(arguments[1])
		}
		switch {
		case !isValid:
			return operation{err: errNotInteger}, nil
		case sign < 0 && amount == math.MinInt64:
			return operation{err: redisError("ERR decrement would overflow")}, nil
		}
		increment := operation{kind: operationIncrement, keys: arguments[:1], delta: sign * amount}
		return increment, txn.ValidateKeys(increment.keys)
	}
}
