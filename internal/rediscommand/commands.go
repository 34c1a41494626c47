// Package rediscommand parses and evaluates the Redis commands on keys, for the RESP listener and for redis.call in
// scripts. It does no I/O.
package rediscommand

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// Error is an error reply whose text, including its first word, is that of Redis.
type Error string

func (e Error) Error() string { return string(e) }

// Errors that several commands have.
const (
	ErrSyntax     Error = "ERR syntax error"
	ErrNotInteger Error = "ERR value is not an integer or out of range"
)

// NewArgumentCountError returns the error for the command name.
func NewArgumentCountError(name string) error {
	return Error(fmt.Sprintf("ERR wrong number of arguments for '%s' command", strings.ToLower(name)))
}

// maxKeywordBytes exceeds the longest name of a command, a statement or an option.
const maxKeywordBytes = 24

// Keyword holds the upper-case form of an argument without an allocation.
type Keyword [maxKeywordBytes]byte

// ConvertToUpper returns argument in upper case, or nothing if it is too long to be a keyword.
func (k *Keyword) ConvertToUpper(argument []byte) []byte {
	if len(argument) > len(k) {
		return nil
	}
	for index, letter := range argument {
		if 'a' <= letter && letter <= 'z' {
			letter -= 'a' - 'A'
		}
		k[index] = letter
	}
	return k[:len(argument)]
}

// Spec describes a command. The argument counts exclude its name, and so do the arguments of Parse.
type Spec struct {
	MinArguments, MaxArguments int
	// Parse returns an error for a command that Redis would not queue. The operation aliases the arguments.
	Parse func(arguments [][]byte) (Operation, error)
}

const unlimited = math.MaxInt

// Specs has the commands by their names in upper case.
var Specs = map[string]Spec{
	"GET":    {MinArguments: 1, MaxArguments: 1, Parse: newKeysParser(KindGet)},
	"MGET":   {MinArguments: 1, MaxArguments: unlimited, Parse: newKeysParser(KindGetMany)},
	"EXISTS": {MinArguments: 1, MaxArguments: unlimited, Parse: newKeysParser(KindExists)},
	"DEL":    {MinArguments: 1, MaxArguments: unlimited, Parse: newKeysParser(KindDelete)},
	"UNLINK": {MinArguments: 1, MaxArguments: unlimited, Parse: newKeysParser(KindDelete)},
	"SET":    {MinArguments: 2, MaxArguments: unlimited, Parse: parseSet},
	"SETNX":  {MinArguments: 2, MaxArguments: 2, Parse: parseSetIfAbsent},
	"MSET":   {MinArguments: 2, MaxArguments: unlimited, Parse: parseSetMany},
	"INCR":   {MinArguments: 1, MaxArguments: 1, Parse: newIncrementParser(1)},
	"DECR":   {MinArguments: 1, MaxArguments: 1, Parse: newIncrementParser(-1)},
	"INCRBY": {MinArguments: 2, MaxArguments: 2, Parse: newIncrementParser(1)},
	"DECRBY": {MinArguments: 2, MaxArguments: 2, Parse: newIncrementParser(-1)},
	"PING":   {MaxArguments: 1, Parse: parseEcho},
	"ECHO":   {MinArguments: 1, MaxArguments: 1, Parse: parseEcho},

	"DELIFEQ": {MinArguments: 2, MaxArguments: 2, Parse: parseDeleteIfEqual},

	"SETEX":   {MinArguments: 3, MaxArguments: 3, Parse: newSetWithTTLParser("setex", time.Second)},
	"PSETEX":  {MinArguments: 3, MaxArguments: 3, Parse: newSetWithTTLParser("psetex", time.Millisecond)},
	"EXPIRE":  {MinArguments: 2, MaxArguments: unlimited, Parse: newExpireParser("expire", time.Second)},
	"PEXPIRE": {MinArguments: 2, MaxArguments: unlimited, Parse: newExpireParser("pexpire", time.Millisecond)},
	"PERSIST": {MinArguments: 1, MaxArguments: 1, Parse: newKeysParser(KindExpire)},
	"TTL":     {MinArguments: 1, MaxArguments: 1, Parse: newGetTTLParser(time.Second)},
	"PTTL":    {MinArguments: 1, MaxArguments: 1, Parse: newGetTTLParser(time.Millisecond)},

	"WATCH":   {MinArguments: 1, MaxArguments: unlimited, Parse: newKeysParser(KindWatch)},
	"UNWATCH": {Parse: newKeysParser(KindUnwatch)},
}
