package seqkv

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/txn"
)

type (
	// Script is Lua Source that the sequencer runs over the declared Keys, with Arguments. See docs/scripts.md.
	Script = txn.Script
	// ScriptOutcome has the Result of a script, or its error message, and the Keys that it declared.
	ScriptOutcome = txn.ScriptOutcome
)

// Reasons of the only Failure of a transaction whose script did not return.
const (
	FailureScriptRejected = txn.FailureScriptRejected
	FailureScriptError    = txn.FailureScriptError
)

// An [OutcomeError] with one of these reasons matches it in addition to ErrConditionFailed.
var (
	// ErrScriptRejected means that the script called seqkv.reject.
	ErrScriptRejected = errors.New("script rejected the transaction")
	// ErrScriptFailed means that the script raised an error or exceeded a limit.
	ErrScriptFailed = errors.New("script failed")
)

// Is matches ErrScriptRejected and ErrScriptFailed.
func (e *OutcomeError) Is(target error) bool {
	failures := e.Outcome.Failures
	return len(failures) == 1 && ((target == ErrScriptRejected && failures[0].Reason == FailureScriptRejected) ||
		(target == ErrScriptFailed && failures[0].Reason == FailureScriptError))
}

// SetScript makes the sequencer run script at the commit, if the reads, conditions and adds of the transaction pass.
// The script sees the latest values of its keys and never conflicts. The mutations of the transaction must not write
// those keys, and its reads do not see the writes of the script. The result is in Outcome.Script.
func (tx *Txn) SetScript(script Script) {
	tx.mustBeginCall()
	defer tx.endCall()
	if tx.request.Script != nil && tx.err == nil {
		tx.err = ErrInvalidArgument.Withf("transaction has a script already")
	}
	tx.request.Script = copyScript(&script, tx.copyBytes)
}

func copyScript(script *Script, copyBytes func([]byte) []byte) *Script {
	if script == nil {
		return nil
	}
	elements := append(append(make([][]byte, 0, len(script.Keys)+len(script.Arguments)), script.Keys...),
		script.Arguments...)
	for index, element := range elements {
		elements[index] = copyBytes(element)
	}
	keyCount := len(script.Keys)
	return &Script{Source: script.Source, Keys: elements[:keyCount:keyCount], Arguments: elements[keyCount:]}
}

// RunScript is [DB.RunTransaction] for a transaction that has only script.
func (db *DB) RunScript(ctx context.Context, script Script, options ...TransactionOption) (*Outcome, error) {
	return db.RunTransaction(ctx, func(tx *Txn) error {
		tx.SetScript(script)
		return nil
	}, options...)
}
