package resp

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/rediscommand"
	lua "github.com/seqkv/seqkv/internal/script"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxCachedSources limits the scripts that EVALSHA finds, to 16 MiB.
	maxCachedSources = 1024
	// maxEvalSourceBytes leaves room for lua.WrapForRedis.
	maxEvalSourceBytes = txn.MaxScriptSourceBytes - 64
)

const errNoScript redisError = "NOSCRIPT No matching script. Please use EVAL."

// sourceCache has the scripts that a node has been sent, by their SHA-1 in hexadecimal. Each has passed lua.CheckSyntax.
type sourceCache struct {
	mutex   sync.Mutex
	sources map[string]string
}

func (c *sourceCache) find(digest string) (source string, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	source, isFound = c.sources[strings.ToLower(digest)]
	return source, isFound
}

// add evicts a random script if c is full.
func (c *sourceCache) add(digest, source string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sources == nil {
		c.sources = map[string]string{}
	}
	for evicted := range c.sources {
		if len(c.sources) < maxCachedSources {
			break
		}
		delete(c.sources, evicted)
	}
	c.sources[digest] = source
}

func (c *sourceCache) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sources = nil
}

// loadScript checks and caches the script in argument.
func (c *connection) loadScript(argument []byte) (digest, source string, err error) {
	if _, err := c.session.Authorize(frontend.MethodCommit); err != nil {
		return "", "", err
	}
	if len(argument) > maxEvalSourceBytes {
		return "", "", txn.ErrInvalidArgument.Withf("script has %d bytes, limit is %d", len(argument), maxEvalSourceBytes)
	}
	sum := sha1.Sum(argument)
	digest = hex.EncodeToString(sum[:])
	source, isFound := c.server.sources.find(digest)
	if !isFound {
		source = strings.TrimPrefix(string(argument), "\ufeff")
		if err := lua.CheckSyntax(source); err != nil {
			return "", "", redisError("ERR Error compiling script: " + err.Error())
		}
		c.server.sources.add(digest, source)
	}
	return digest, source, nil
}

// serveScript serves SCRIPT LOAD, SCRIPT EXISTS and SCRIPT FLUSH.
func (c *connection) serveScript(arguments [][]byte) error {
	var name keyword
	switch subcommand := string(name.ConvertToUpper(arguments[0])); {
	case subcommand == "LOAD" && len(arguments) == 2:
		digest, _, err := c.loadScript(arguments[1])
		if err == nil {
			c.replies.writeString(digest)
		}
		return err
	case subcommand == "EXISTS" && len(arguments) > 1:
		c.replies.writeArrayHeader(len(arguments) - 1)
		for _, digest := range arguments[1:] {
			if _, isFound := c.server.sources.find(string(digest)); isFound {
				c.replies.writeInteger(1)
			} else {
				c.replies.writeInteger(0)
			}
		}
	case subcommand == "FLUSH" && len(arguments) <= 2:
		if _, err := c.session.Authorize(frontend.MethodCommit); err != nil {
			return err
		}
		c.server.sources.clear()
		c.replies.writeStatus("OK")
	default:
		return redisError(fmt.Sprintf("ERR unknown subcommand or wrong number of arguments for %.64q; "+
			"SCRIPT has LOAD, EXISTS and FLUSH", arguments[0]))
	}
	return nil
}

// serveEval serves "EVAL source count key... argument...".
func (c *connection) serveEval(arguments [][]byte) error {
	_, source, err := c.loadScript(arguments[0])
	if err != nil {
		return err
	}
	return c.evaluateScript(source, arguments[1:])
}

// serveEvalByDigest serves EVALSHA.
func (c *connection) serveEvalByDigest(arguments [][]byte) error {
	source, isFound := c.server.sources.find(string(arguments[0]))
	if !isFound {
		return errNoScript
	}
	return c.evaluateScript(source, arguments[1:])
}

// evaluateScript commits source with arguments, the first of which counts the keys. It repeats an aborted attempt.
func (c *connection) evaluateScript(source string, arguments [][]byte) error {
	keyCount, isValid := rediscommand.ParseInteger(arguments[0])
	switch {
	case !isValid:
		return rediscommand.ErrNotInteger
	case keyCount < 0:
		return redisError("ERR Number of keys can't be negative")
	case keyCount >= int64(len(arguments)):
		return redisError("ERR Number of keys can't be greater than number of args")
	}
	if err := c.resolveEarlierCommit(); err != nil {
		return err
	}
	protocolVersion := 2
	if c.replies.isRESP3 {
		protocolVersion = 3
	}
	wrapped := &txn.Script{
		Source: lua.WrapForRedis(source, protocolVersion), Keys: arguments[1 : 1+keyCount], Arguments: arguments[1+keyCount:],
	}
	for startTime := time.Now(); time.Since(startTime) <= retryTimeout; {
		outcome, err := c.commitAndResolve(&txn.Transaction{Script: wrapped})
		if err != nil {
			return err
		}
		if outcome.Status != txn.StatusAborted {
			return c.replies.writeScriptOutcome(outcome)
		}
	}
	return errConflict
}

// errorCodePattern matches a message that starts with its own error code.
var errorCodePattern = regexp.MustCompile(`^[A-Z]+ `)

func (e *encoder) writeScriptOutcome(outcome *txn.Outcome) error {
	switch {
	case outcome.Status == txn.StatusCommitted:
		e.data = append(e.data, outcome.Script.Result...)
		return nil
	case outcome.Script == nil:
		return redisError(fmt.Sprint("ERR ", outcome.Status, " ", outcome.Failures))
	case outcome.Failures[0].Reason == txn.FailureScriptRejected:
		return redisError("REJECTED " + string(outcome.Script.Result))
	case errorCodePattern.Match(outcome.Script.Result):
		return redisError(outcome.Script.Result)
	}
	return redisError("ERR " + string(outcome.Script.Result))
}
