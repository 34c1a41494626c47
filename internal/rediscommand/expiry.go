package rediscommand

import (
	"fmt"
	"math"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// parseTTL parses the argument of commandName, which counts unit. It returns -1 for a number below 1.
func parseTTL(commandName string, argument []byte, unit time.Duration) (time.Duration, error) {
	switch count, isValid := ParseInteger(argument); {
	case !isValid:
		return 0, ErrNotInteger
	case count > int64(txn.MaxTTL/unit) || count < math.MinInt64/int64(unit/time.Millisecond):
		return 0, newExpireTimeError(commandName)
	case count < 1:
		return -1, nil
	default:
		return time.Duration(count) * unit, nil
	}
}

func newExpireTimeError(commandName string) error {
	return Error(fmt.Sprintf("ERR invalid expire time in '%s' command", commandName))
}

// addTTL returns set with the TTL in argument, or an operation that replies with an error.
func addTTL(set Operation, commandName string, argument []byte, unit time.Duration) Operation {
	var err error
	if set.TTL, err = parseTTL(commandName, argument, unit); err != nil {
		return Operation{err: err}
	} else if set.TTL < 0 {
		return Operation{err: newExpireTimeError(commandName)}
	}
	return set
}

// newSetWithTTLParser returns the parser of SETEX or PSETEX.
func newSetWithTTLParser(commandName string, unit time.Duration) func([][]byte) (Operation, error) {
	return func(arguments [][]byte) (Operation, error) {
		set := Operation{Kind: KindSet, Keys: arguments[:1], values: arguments[2:]}
		return addTTL(set, commandName, arguments[1], unit), txn.ValidateKeys(set.Keys)
	}
}

// newGetTTLParser returns the parser of TTL or PTTL.
func newGetTTLParser(unit time.Duration) func([][]byte) (Operation, error) {
	return func(keys [][]byte) (Operation, error) {
		return Operation{Kind: KindGetTTL, Keys: keys, TTL: unit}, txn.ValidateKeys(keys)
	}
}

// newExpireParser returns the parser of EXPIRE or PEXPIRE.
func newExpireParser(commandName string, unit time.Duration) func([][]byte) (Operation, error) {
	return func(arguments [][]byte) (Operation, error) {
		o := Operation{Kind: KindExpire, Keys: arguments[:1]}
		for _, option := range arguments[2:] {
			var name Keyword
			switch string(name.ConvertToUpper(option)) {
			case "NX":
				o.requiresAbsent = true
			case "XX":
				o.requiresExists = true
			case "GT":
				o.requiresLater = true
			case "LT":
				o.requiresEarlier = true
			default:
				return Operation{err: Error(fmt.Sprintf("ERR Unsupported option %.64s", option))}, nil
			}
		}
		var err error
		switch {
		case o.requiresAbsent && (o.requiresExists || o.requiresLater || o.requiresEarlier):
			err = Error("ERR NX and XX, GT or LT options at the same time are not compatible")
		case o.requiresLater && o.requiresEarlier:
			err = Error("ERR GT and LT options at the same time are not compatible")
		default:
			o.TTL, err = parseTTL(commandName, arguments[1], unit)
		}
		if err != nil {
			return Operation{err: err}, nil
		}
		return o, txn.ValidateKeys(o.Keys)
	}
}
