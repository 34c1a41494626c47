package resolver

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/script"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxBatchScriptBytes is the size of results and writes after which a batch defers its other scripts.
const maxBatchScriptBytes = 2 << 20

// ScriptCounts describes the scripts of a batch.
type ScriptCounts struct {
	// ByStatus has the number of executions per script.Status.
	ByStatus  [script.StatusInterrupted + 1]int
	StepCount int
}

// scriptState is the part of a Resolver that runs scripts.
type scriptState struct {
	runtime script.Runtime
	share   scriptShare
	values  valueCache
	// awaitedKeys has an element per hashKey. None lasts beyond awaitedKeysDeadline.
	awaitedKeys         map[uint64]awaitedKey
	awaitedKeysDeadline time.Duration

	// The other fields belong to the entry that is being decided. scriptWrites is the input of store.AppendScriptResult.
	scriptValues  []script.Value
	scriptOutcome txn.ScriptOutcome
	scriptWrites  []byte
	hashes        []uint64
	summaries     []byte
	scriptDecoder txn.Decoder
}

// batchScripts is the part of a Batch that concerns its scripts.
type batchScripts struct {
	// ScriptCounts is set by Resolve.
	ScriptCounts ScriptCounts
	hasScripts   bool
	scriptValues scriptValues
	// mutations holds those of the transactions whose scripts have run.
	mutations []txn.Mutation
	// scriptBytes is the size of their results and writes.
	scriptBytes int
}

// reset returns the zero value with the memory of s.
func (s *batchScripts) reset() batchScripts {
	clear(s.mutations)
	return batchScripts{mutations: s.mutations[:0]}
}

func (b *Batch) addScriptOperands(it *item) {
	it.firstScriptOperand, b.hasScripts = len(b.operands), true
	for _, key := range it.transaction.Script.Keys {
		b.addOperand(it, operand{key: key, hash: hashKey(key), isScriptKey: true, isCacheable: true})
	}
}

// runScript runs the script of it, if it has one, and returns its writes. Unless canCommit, it has set r.outcome.
func (r *Resolver) runScript(b *Batch, it *item) (writes []txn.Mutation, canCommit bool) {
	if r.overwritesAwaitedKey(it) {
		r.deferScript(b, it, nil)
		return nil, false
	}
	s := it.transaction.Script
	if s == nil {
		return nil, true
	}
	if b.scriptBytes >= maxBatchScriptBytes {
		r.deferScript(b, it, nil)
		return nil, false
	}
	if !r.loadScriptValues(b, it) {
		r.awaitKeys(b, it)
		r.deferScript(b, it, nil)
		return nil, false
	}
	r.releaseAwaitedKeys(b, it)
	result := r.runtime.Run(script.Call{
		Script: s, Values: r.scriptValues, Version: r.window.version + 1, CommitTime: store.GetCommitTime(r.write),
		ExpiryClock: r.write.Time, StepLimit: r.share.getStepLimit(r.now, !it.isNew), CompilesInBackground: true,
	})
	r.share.charge(r.now, result.StepCount)
	b.ScriptCounts.ByStatus[result.Status]++
	b.ScriptCounts.StepCount += result.StepCount
	if result.Status == script.StatusInterrupted {
		if result.StepCount > script.MaxSteps {
			r.share.compilingID = it.transaction.ID
		}
		r.deferScript(b, it, result)
		return nil, false
	}
	r.scriptOutcome = txn.ScriptOutcome{Keys: s.Keys, Result: result.Output}
	b.scriptBytes += len(result.Output)
	if result.Status == script.StatusReturned {
		r.addScriptWrites(b, it, result.Writes)
		return result.Writes, true
	}
	failure := txn.Failure{Reason: txn.FailureScriptError}
	if result.Status == script.StatusRejected {
		failure.Reason = txn.FailureScriptRejected
	}
	r.outcome.Status, r.outcome.Failures = txn.StatusConditionFailed, append(r.outcome.Failures, failure)
	r.outcome.Script = &r.scriptOutcome
	return nil, false
}

// commitScript follows the commit of it, for which runScript has returned writes.
func (r *Resolver) commitScript(b *Batch, it *item, writes []txn.Mutation) {
	r.outcome.Script, r.scriptWrites = &r.scriptOutcome, txn.AppendScriptWrites(r.scriptWrites, writes)
	b.scriptBytes += len(r.scriptWrites)
	r.cacheScriptWrites(it, writes)
}

// overloadOutcome makes a node report an abort as txn.ErrOverloaded, which no library retries. The abort is stored,
// because another copy of the entry could otherwise commit.
var overloadOutcome = txn.ScriptOutcome{Result: []byte("costly scripts have used their share of the sequencer")}

// deferScript asks for a resend of it, after a wait for the share if there is an interrupted execution. It aborts it
// instead if the queue refuses it or txn.MaxQueueWait has passed since its first enqueue.
func (r *Resolver) deferScript(b *Batch, it *item, interrupted *script.Result) {
	r.outcome.Status = txn.StatusDeferred
	switch {
	case isOverdue(r.rememberFirstEnqueue(it), r.clusterTime):
		r.outcome.Status = txn.StatusAborted
	case interrupted != nil && !r.share.addWaiting(it, interrupted.NeedsCompilation, r.now):
		r.outcome.Status, r.outcome.Script = txn.StatusAborted, &overloadOutcome
	case interrupted == nil:
		b.Verdicts = append(b.Verdicts,
			store.Verdict{Origin: it.entry.Origin(), Record: txn.NewDeferredRecord(it.transaction.ID)})
	}
}

// addScriptWrites appends writes, in summary form, to the mutations of it, so that the window, the deadlines and the
// reservations treat them like any others. Their values are valid until the next script.
func (r *Resolver) addScriptWrites(b *Batch, it *item, writes []txn.Mutation) {
	t, first := &it.transaction, len(b.mutations)
	b.mutations, r.hashes = append(b.mutations, t.Mutations...), append(r.hashes[:0], it.hashes...)
	r.summaries = slices.Grow(r.summaries[:0], len(writes)*maxSummaryBytes)
	for _, write := range writes {
		start := len(r.summaries)
		r.summaries = txn.AppendValueSummary(r.summaries, write.Value)
		write.Value, it.hasExpiry = r.summaries[start:], it.hasExpiry || write.HasExpiry()
		b.mutations, r.hashes = append(b.mutations, write), append(r.hashes, hashKey(write.Key))
	}
	t.Mutations, it.hashes, it.prefixRules = b.mutations[first:], r.hashes, nil
	it.attempt.ReadHashes, it.attempt.MutationHashes = it.getHashes()
}

// cacheScriptWrites remembers the long values among writes, which addScriptWrites has just added to it.
func (r *Resolver) cacheScriptWrites(it *item, writes []txn.Mutation) {
	first := len(it.transaction.Mutations) - len(writes)
	mutations, hashes := it.transaction.Mutations[first:], it.attempt.MutationHashes[first:]
	for index := range writes {
		if summary := mutations[index].Value; len(summary) == maxSummaryBytes {
			r.values.add(hashes[index], cachedValue{digest(summary), string(writes[index].Value)}, r.limits.CacheBytes)
		}
	}
}

// replayScript adds the writes of a script that another sequencer has run to it.
func (r *Resolver) replayScript(b *Batch, it *item, encodedWrites []byte) error {
	r.scriptDecoder.Reset()
	writes, err := r.scriptDecoder.DecodeScriptWrites(encodedWrites)
	if err == nil && len(writes) > 0 {
		r.addScriptWrites(b, it, writes)
		r.cacheScriptWrites(it, writes)
	}
	return err
}
