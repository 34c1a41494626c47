package history

import "slices"

// checkLoser verifies that the outcome of r, if it is a conflict, a failed condition or a
// duplicate, is correct on the state at some version that was current during its request.
func (c *checker) checkLoser(r *record) {
	if r.outcome == nil || r.transaction == nil || r.outcome.Status == Committed || r.outcome.Status == Aborted {
		return
	}
	if c.report.ViolationCounts[RuleGapFree] > 0 {
		return // The states after a gap are unknown.
	}
	lower, upper := c.getLowerBound(r.firstSent), c.getUpperBound(r.firstReported)
	for _, version := range c.listCandidateVersions(r, lower, upper) {
		if c.isJustifiedAt(r, version) {
			return
		}
	}
	c.reportViolation(RuleJustified, "%v is wrong at every version from %d to %d; the failures at the first are %v: %v",
		r.outcome, lower, upper, c.model.evaluate(r.transaction, lower).failures, r.transaction)
}

// listCandidateVersions returns lower and the versions up to upper at which the result of
// isJustifiedAt can become true.
func (c *checker) listCandidateVersions(r *record, lower, upper uint64) []uint64 {
	transaction := r.transaction
	versions := []uint64{lower, r.outcome.Conflict.Version}
	if transaction.ReadVersion != nil {
		versions = append(versions, *transaction.ReadVersion, *transaction.ReadVersion+1)
	}
	keys := []string{transaction.IdempotencyKey}
	for _, condition := range transaction.Conditions {
		keys = append(keys, condition.Key)
	}
	for _, mutation := range transaction.Mutations {
		if mutation.Kind == Add {
			keys = append(keys, mutation.Key)
		}
	}
	for _, key := range keys {
		_, later := c.model.splitCells(key, lower)
		for index := 0; index < len(later) && later[index].version <= upper; index++ {
			versions = append(versions, later[index].version)
		}
	}
	return slices.DeleteFunc(versions, func(version uint64) bool { return version < lower || version > upper })
}

// isJustifiedAt reports whether running the transaction of r just after version gives its outcome.
func (c *checker) isJustifiedAt(r *record, version uint64) bool {
	transaction, outcome := r.transaction, r.outcome
	if c.isDuplicateAt(transaction, version) {
		return outcome.Status == Duplicate &&
			outcome.Version == c.model.getItem(transaction.IdempotencyKey, version).Version
	}
	switch outcome.Status {
	case Conflicted:
		return transaction.ReadVersion != nil && c.isConflictAt(r, version)
	case ConditionFailed:
		return len(outcome.Failures) > 0 &&
			slices.Equal(outcome.Failures, c.model.evaluate(transaction, version).failures)
	}
	return false
}

func (c *checker) isConflictAt(r *record, version uint64) bool {
	transaction, conflict := r.transaction, r.outcome.Conflict
	readVersion := *transaction.ReadVersion
	var overwritten Range
	switch {
	case conflict.Reason == ConflictFutureVersion:
		return readVersion > version
	case conflict.Reason == ConflictTooOld:
		return readVersion < version && c.canBeExpired(readVersion, r.firstReported)
	case conflict.Reason == ConflictKey && slices.Contains(transaction.ReadKeys, conflict.Key):
		overwritten = Range{conflict.Key, conflict.Key + "\x00"}
	case conflict.Reason == ConflictRange && slices.Contains(transaction.ReadRanges, conflict.Range):
		overwritten = conflict.Range
	default:
		return false
	}
	winner := c.findCommit(conflict.Version)
	return winner != nil && readVersion < conflict.Version && conflict.Version <= version &&
		writesInto(winner.transaction, overwritten) &&
		(conflict.WinnerID == "" || conflict.WinnerID == winner.id)
}

// writesInto reports whether transaction writes a key of keyRange, present or not.
func writesInto(transaction *Transaction, keyRange Range) bool {
	if transaction.IdempotencyKey != "" && keyRange.contains(transaction.IdempotencyKey) {
		return true
	}
	return slices.ContainsFunc(transaction.Mutations, func(mutation Mutation) bool {
		if mutation.Kind != DeleteRange {
			return keyRange.contains(mutation.Key)
		}
		first := max(mutation.Key, keyRange.Start)
		return first < mutation.End && keyRange.contains(first)
	})
}
