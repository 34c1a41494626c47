package resp

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// maxKeywordBytes exceeds the longest name of a command, a statement or an option.
const maxKeywordBytes = 24

// keyword holds the upper-case form of an argument without an allocation.
type keyword [maxKeywordBytes]byte

// convertToUpper returns argument in upper case, or nothing if it is too long to be a keyword.
func (k *keyword) convertToUpper(argument []byte) []byte {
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

// commandSpec describes a command. The argument counts exclude its name, and so do the arguments
// of its functions. It has parse, serve or serveNative.
type commandSpec struct {
	minArguments, maxArguments int
	// parse makes the command an operation, which can be merged with its neighbors or queued by MULTI.
	parse func(arguments [][]byte) (operation, error)
	// serve runs after all earlier commands. It either writes one reply or returns an error.
	serve func(c *connection, arguments [][]byte) error
	// serveNative is like serve, but uses no state of the connection.
	serveNative nativeHandler
	// isOutcomeQuery gives the command budget.PriorityOutcome.
	isOutcomeQuery bool
	// isPublic allows the command before AUTH, and isTransactionControl lets it run inside MULTI.
	isPublic, isTransactionControl bool
}

const unlimited = math.MaxInt

const asyncCommandName = "SEQKV.ASYNC"

var commandSpecs = map[string]*commandSpec{
	"GET":    {minArguments: 1, maxArguments: 1, parse: newKeysParser(operationGet)},
	"MGET":   {minArguments: 1, maxArguments: unlimited, parse: newKeysParser(operationGetMany)},
	"EXISTS": {minArguments: 1, maxArguments: unlimited, parse: newKeysParser(operationExists)},
	"DEL":    {minArguments: 1, maxArguments: unlimited, parse: newKeysParser(operationDelete)},
	"UNLINK": {minArguments: 1, maxArguments: unlimited, parse: newKeysParser(operationDelete)},
	"SET":    {minArguments: 2, maxArguments: unlimited, parse: parseSet},
	"SETNX":  {minArguments: 2, maxArguments: 2, parse: parseSetIfAbsent},
	"MSET":   {minArguments: 2, maxArguments: unlimited, parse: parseSetMany},
	"INCR":   {minArguments: 1, maxArguments: 1, parse: newIncrementParser(1)},
	"DECR":   {minArguments: 1, maxArguments: 1, parse: newIncrementParser(-1)},
	"INCRBY": {minArguments: 2, maxArguments: 2, parse: newIncrementParser(1)},
	"DECRBY": {minArguments: 2, maxArguments: 2, parse: newIncrementParser(-1)},
	"PING":   {maxArguments: 1, parse: parseEcho},
	"ECHO":   {minArguments: 1, maxArguments: 1, parse: parseEcho},
	"SCAN":   {minArguments: 1, maxArguments: unlimited, serve: (*connection).serveScan},

	"DELIFEQ": {minArguments: 2, maxArguments: 2, parse: parseDeleteIfEqual},

	"SETEX":   {minArguments: 3, maxArguments: 3, parse: newSetWithTTLParser("setex", time.Second)},
	"PSETEX":  {minArguments: 3, maxArguments: 3, parse: newSetWithTTLParser("psetex", time.Millisecond)},
	"EXPIRE":  {minArguments: 2, maxArguments: unlimited, parse: newExpireParser("expire", time.Second)},
	"PEXPIRE": {minArguments: 2, maxArguments: unlimited, parse: newExpireParser("pexpire", time.Millisecond)},
	"PERSIST": {minArguments: 1, maxArguments: 1, parse: newKeysParser(operationExpire)},
	"TTL":     {minArguments: 1, maxArguments: 1, parse: newGetTTLParser(time.Second)},
	"PTTL":    {minArguments: 1, maxArguments: 1, parse: newGetTTLParser(time.Millisecond)},

	"WATCH":   {minArguments: 1, maxArguments: unlimited, parse: newKeysParser(operationWatch)},
	"UNWATCH": {parse: newKeysParser(operationUnwatch)},
	"MULTI":   {serve: (*connection).serveMulti, isTransactionControl: true},
	"EXEC":    {serve: (*connection).serveExec, isTransactionControl: true},
	"DISCARD": {serve: (*connection).serveDiscard, isTransactionControl: true},
	"WAITAOF": {minArguments: 3, maxArguments: 3, serve: (*connection).serveWaitForSync},

	"HELLO":  {maxArguments: unlimited, serve: (*connection).serveHello, isPublic: true},
	"AUTH":   {minArguments: 1, maxArguments: 2, serve: (*connection).serveAuth, isPublic: true},
	"QUIT":   {maxArguments: unlimited, serve: (*connection).serveQuit, isPublic: true, isTransactionControl: true},
	"CLIENT": {minArguments: 1, maxArguments: unlimited, serve: (*connection).serveClient},
	"SELECT": {minArguments: 1, maxArguments: 1, serve: (*connection).serveSelect},
	"INFO":   {maxArguments: unlimited, serve: (*connection).serveInfo},
	"CONFIG": {minArguments: 2, maxArguments: unlimited, serve: (*connection).serveConfig},

	"SEQKV.READ":          {minArguments: 1, maxArguments: unlimited, serveNative: serveNativeRead},
	"SEQKV.SCAN":          {maxArguments: unlimited, serveNative: serveNativeScan},
	"SEQKV.COMMIT":        {minArguments: 1, maxArguments: unlimited, serveNative: serveCommit},
	"SEQKV.GETOUTCOME":    {minArguments: 1, maxArguments: 1, serveNative: serveGetOutcome, isOutcomeQuery: true},
	"SEQKV.LOOKUPOUTCOME": {minArguments: 1, maxArguments: 1, serveNative: serveLookupOutcome},
	"SEQKV.WATCH":         {maxArguments: unlimited, serveNative: serveNativeWatch},
	"SEQKV.NEWID":         {serveNative: serveNewID},

	"SEQKV.CREATESNAPSHOT":  {serveNative: serveCreateSnapshot},
	"SEQKV.RELEASESNAPSHOT": {minArguments: 1, maxArguments: 1, serveNative: serveReleaseSnapshot},
}

// scriptCommands get errNoScripts. Lock libraries send them to release a lock.
var scriptCommands = []string{"EVAL", "EVAL_RO", "EVALSHA", "EVALSHA_RO", "SCRIPT", "FCALL", "FCALL_RO", "FUNCTION"}

const errNoScripts redisError = "ERR seqkv does not run scripts; release a lock with 'DELIFEQ key token', renew it " +
	"with 'SET key token IFEQ token PX milliseconds', and use WATCH and MULTI for other logic"

func newArgumentCountError(name string) error {
	return redisError(fmt.Sprintf("ERR wrong number of arguments for '%s' command", strings.ToLower(name)))
}

// findCommand returns the spec of a command, if it has one, and the reason why it cannot run.
func findCommand(arguments [][]byte, limitErr error) (*commandSpec, error) {
	if len(arguments) == 0 {
		return nil, limitErr
	}
	var name keyword
	upperName := name.convertToUpper(arguments[0])
	spec := commandSpecs[string(upperName)]
	switch count := len(arguments) - 1; {
	case limitErr != nil:
		return spec, limitErr
	case spec == nil && slices.Contains(scriptCommands, string(upperName)):
		return nil, errNoScripts
	case spec == nil:
		return nil, redisError(fmt.Sprintf("ERR unknown command %.64q; seqkv supports a subset of Redis", arguments[0]))
	case count < spec.minArguments || count > spec.maxArguments:
		return spec, newArgumentCountError(string(arguments[0]))
	}
	return spec, nil
}

// dispatch executes parsed, or adds it to the pipeline or to the open transaction.
func (c *connection) dispatch(parsed *command) {
	var name keyword
	if len(parsed.arguments) > 1 && string(name.convertToUpper(parsed.arguments[0])) == asyncCommandName {
		c.startAsync(parsed)
		return
	}
	spec, err := findCommand(parsed.arguments, parsed.err)
	isNative := spec != nil && spec.serveNative != nil
	if !c.isAuthenticated && !isNative && (spec == nil || !spec.isPublic) {
		err = errNoAuth
	}
	if err == nil && spec.parse != nil {
		if err = c.addOperation(spec, parsed); err == nil {
			return
		}
	}
	c.executePipeline()
	switch {
	case err != nil:
		c.failTransaction(parsed)
	case c.multi.isOpen && !spec.isTransactionControl:
		c.failTransaction(parsed)
		err = redisError(fmt.Sprintf("ERR command %q is not supported inside MULTI", parsed.arguments[0]))
	case isNative:
		err = c.serveOrderedNative(spec, parsed.arguments[1:])
	default:
		err = spec.serve(c, parsed.arguments[1:])
	}
	if err != nil && isNative {
		c.replies.writeNativeError(err)
	} else if err != nil {
		c.replies.writeRedisError(err)
	}
}
