package resolver

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// execute runs the transaction of it, whose ID has no outcome, against the last version. It leaves
// the result in r.outcome and changes the window only if the transaction commits.
func (r *Resolver) execute(b *Batch, it *item, clusterTime int64) {
	outcome, t := &r.outcome, &it.transaction
	if it.isAborted || isOverdue(it.enqueueTime, clusterTime) {
		outcome.Status = txn.StatusAborted
		return
	}
	operandIndex := it.firstOperand
	if len(t.IdempotencyKey) > 0 {
		if !r.checkIdempotencyKey(b, operandIndex) {
			return
		}
		operandIndex++
	}
	readHashes, _ := it.getHashes()
	r.window.searchSteps = max(r.window.searchSteps, r.limits.SearchSteps/r.limits.BatchEntries)
	if r.window.findConflict(t, readHashes, outcome.Conflict) {
		outcome.Status = txn.StatusConflict
		if conflict := outcome.Conflict; conflict.Version != 0 {
			conflict.WinnerID = *r.window.getWinnerID(conflict.Version)
		}
		return
	}
	if it.hasUncheckedRange && r.isExpiryBehind {
		outcome.Status = txn.StatusAborted
		return
	}
	outcome.Failures, outcome.AddResults, r.addExpiries = outcome.Failures[:0], outcome.AddResults[:0], nil
	for index := range t.Conditions {
		condition, current := &t.Conditions[index], r.getCurrentValue(b, operandIndex+index)
		if reason := evaluateCondition(condition, &current); reason != txn.FailureNone {
			outcome.Failures = append(outcome.Failures,
				txn.Failure{Reason: reason, Index: index, Key: condition.Key, Version: current.version})
		}
	}
	if it.hasOperands {
		r.evaluateAdds(b, it, operandIndex+len(t.Conditions))
	}
	if len(outcome.Failures) > 0 {
		outcome.Status = txn.StatusConditionFailed
		return
	}
	scriptWrites, canCommit := r.runScript(b, it)
	if !canCommit || r.refuseReservedWrite(t) {
		return
	}
	if r.reservations.IsDeferralOverdue(r.reservation, r.attempt, r.now) {
		outcome.Status = txn.StatusAborted
		return
	}
	if r.deferAttempt() {
		outcome.Status = txn.StatusDeferred
		return
	}
	outcome.Status = txn.StatusCommitted
	r.write.AddExpiries = append(r.write.AddExpiries, r.addExpiries...)
	if len(r.recordedKeys) > 0 {
		r.recordWrites(it)
	}
	r.window.commit(it, outcome.AddResults, r.write, &r.addExpiries)
	if t.Script != nil {
		r.commitScript(b, it, scriptWrites)
	}
	if it.hasExpiry {
		r.trackDeadlines(t)
	}
}

func evaluateCondition(condition *txn.Condition, current *value) txn.FailureReason {
	switch kind := condition.Kind; {
	case kind == txn.ConditionVersion && current.version != condition.Version:
		return txn.FailureVersionMismatch
	case kind == txn.ConditionAbsent && current.exists():
		return txn.FailureKeyExists
	case (kind == txn.ConditionExists || kind == txn.ConditionValue) && !current.exists():
		return txn.FailureKeyAbsent
	case kind == txn.ConditionValue && !bytes.Equal(current.getSummary(), condition.Value):
		return txn.FailureValueMismatch
	}
	return txn.FailureNone
}

// evaluateAdds appends the result or the failure of each add of it to r.outcome. A dependent add sees the
// earlier mutations of it, which go to r.scratch so that a loser leaves no trace in the window.
func (r *Resolver) evaluateAdds(b *Batch, it *item, operandIndex int) {
	t, hashes := &it.transaction, it.attempt.MutationHashes
	end := len(t.Mutations)
	for end > 0 && t.Mutations[end-1].Kind != txn.MutationAdd {
		end--
	}
	if end == 0 {
		return
	}
	scratch, outcome := &r.scratch, &r.outcome
	scratch.truncate(scratch.end)
	var buffer [maxSummaryBytes]byte
	for index := range t.Mutations[:end] {
		mutation := &t.Mutations[index]
		summary, expireTime := mutation.Value, store.GetExpireTime(r.write, mutation.TTL, mutation.ExpireTime)
		if mutation.Kind == txn.MutationAdd {
			before := r.getCurrentValue(b, operandIndex)
			operandIndex++
			current := before
			if it.hasDependentAdd {
				current = scratch.overlay(hashes[index], mutation.Key, scratch.start, before)
			}
			number, reason := mutation.EvaluateAdd(current.getSummary(), current.exists())
			if reason != txn.FailureNone {
				outcome.Failures = append(outcome.Failures, txn.Failure{
					Reason: reason, Index: index, Key: mutation.Key, Version: before.version, Number: number,
				})
				continue
			}
			outcome.AddResults = append(outcome.AddResults, txn.AddResult{Index: index, Number: number})
			summary = strconv.AppendInt(buffer[:0], number, 10)
			if expireTime = cmp.Or(expireTime, current.expireTime); expireTime != 0 {
				addExpiry := &pb.AddExpiry{Version: r.window.version + 1, Index: uint32(index), ExpireTime: expireTime}
				r.addExpiries = append(r.addExpiries, addExpiry)
			}
		}
		if it.hasDependentAdd {
			scratch.appendMutation(mutation, hashes[index], summary, r.window.version+1, expireTime)
		}
	}
}
