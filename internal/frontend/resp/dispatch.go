package resp

import (
	"fmt"
	"math"

	"github.com/seqkv/seqkv/internal/rediscommand"
)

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
	// joinsPipeline says that serve can run before earlier commands, because it orders its reply after theirs.
	joinsPipeline bool
}

type keyword = rediscommand.Keyword

const unlimited = math.MaxInt

const asyncCommandName = "SEQKV.ASYNC"

var commandSpecs = addOperationSpecs(map[string]*commandSpec{
	"SCAN": {minArguments: 1, maxArguments: unlimited, serve: (*connection).serveScan},

	"EVAL":    {minArguments: 2, maxArguments: unlimited, serve: (*connection).serveEval},
	"EVALSHA": {minArguments: 2, maxArguments: unlimited, serve: (*connection).serveEvalByDigest},
	"SCRIPT":  {minArguments: 1, maxArguments: unlimited, serve: (*connection).serveScript},

	"MULTI":   {serve: (*connection).serveMulti, isTransactionControl: true, joinsPipeline: true},
	"EXEC":    {serve: (*connection).serveExec, isTransactionControl: true, joinsPipeline: true},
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

	"SEQKV.CREATECONSUMER": {minArguments: 1, maxArguments: unlimited, serveNative: serveCreateConsumer},
	"SEQKV.DELETECONSUMER": {minArguments: 1, maxArguments: 3, serveNative: serveDeleteConsumer},
	"SEQKV.CONSUME":        {minArguments: 2, maxArguments: unlimited, serveNative: serveConsume},

	"SEQKV.HISTORY":  {maxArguments: unlimited, serveNative: serveHistory},
	"SEQKV.SCANASOF": {minArguments: 2, maxArguments: unlimited, serveNative: serveScanAsOf},

	"SEQKV.CREATESNAPSHOT":  {serveNative: serveCreateSnapshot},
	"SEQKV.RELEASESNAPSHOT": {minArguments: 1, maxArguments: 1, serveNative: serveReleaseSnapshot},
})

func addOperationSpecs(specs map[string]*commandSpec) map[string]*commandSpec {
	for name, spec := range rediscommand.Specs {
		specs[name] = &commandSpec{minArguments: spec.MinArguments, maxArguments: spec.MaxArguments, parse: spec.Parse}
	}
	return specs
}

// findCommand returns the spec of a command, if it has one, and the reason why it cannot run.
func findCommand(arguments [][]byte, limitErr error) (*commandSpec, error) {
	if len(arguments) == 0 {
		return nil, limitErr
	}
	var name keyword
	spec := commandSpecs[string(name.ConvertToUpper(arguments[0]))]
	switch count := len(arguments) - 1; {
	case limitErr != nil:
		return spec, limitErr
	case spec == nil:
		return nil, redisError(fmt.Sprintf("ERR unknown command %.64q; seqkv supports a subset of Redis", arguments[0]))
	case count < spec.minArguments || count > spec.maxArguments:
		return spec, rediscommand.NewArgumentCountError(string(arguments[0]))
	}
	return spec, nil
}

// dispatch executes parsed, or adds it to the pipeline or to the open transaction.
func (c *connection) dispatch(parsed *command) {
	var name keyword
	if len(parsed.arguments) > 1 && string(name.ConvertToUpper(parsed.arguments[0])) == asyncCommandName {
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
	if err == nil && spec.joinsPipeline {
		if err = spec.serve(c, nil); err != nil {
			c.executePipeline()
			c.replies.writeRedisError(err)
		}
		return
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
