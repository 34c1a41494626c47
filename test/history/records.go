package history

import (
	"math"
	"reflect"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// record is everything that clients did with one transaction ID.
type record struct {
	id      string
	commits []*Operation
	// outcome is the first outcome reported, at firstReported.
	outcome       *Outcome
	firstReported time.Duration
	// firstQueried is the earliest start of a call that may abort the ID.
	firstQueried time.Duration
	// transaction is the content that was decided, and firstSent the earliest start of a request
	// with that content that was not refused.
	transaction *Transaction
	firstSent   time.Duration
}

// collectRecords groups sorted, which ascends in End, by transaction ID.
func (c *checker) collectRecords(sorted []*Operation) {
	c.records = make(map[string]*record)
	for _, operation := range sorted {
		if operation.ID == "" {
			continue
		}
		r := c.records[operation.ID]
		if r == nil {
			r = &record{id: operation.ID, firstReported: never, firstQueried: never, firstSent: never}
			c.records[operation.ID] = r
		}
		if operation.Method == MethodCommit {
			r.commits = append(r.commits, operation)
		}
		if operation.IsManaged || (operation.Method == MethodGetOutcome && operation.Error != ErrorRefused) {
			r.firstQueried = min(r.firstQueried, operation.Start)
		}
		switch {
		case operation.Outcome == nil:
		case operation.Outcome.ID != r.id:
			c.reportViolation(RuleFinalOutcome, "outcome belongs to another ID: %v", operation)
		case r.outcome == nil:
			r.outcome, r.firstReported = operation.Outcome, operation.End
			c.report.StatusCounts[r.outcome.Status]++
		case !reflect.DeepEqual(r.outcome, operation.Outcome):
			c.reportViolation(RuleFinalOutcome, "outcome %v at %d became %v: %v", r.outcome, r.firstReported,
				operation.Outcome, operation)
		}
	}
}

// checkRecord sets r.transaction and r.firstSent, and checks what needs no model.
func (c *checker) checkRecord(r *record) {
	if r.outcome == nil {
		if len(r.commits) > 0 {
			c.reportViolation(RuleResolved, "no outcome was recorded for %v", r.commits[0])
		}
		return
	}
	// An abort made by a query matches any content.
	matchesAnyContent := r.outcome.Status == Aborted && r.firstQueried <= r.firstReported
	r.transaction = selectContent(r.commits)
	for _, commit := range r.commits {
		isSame := reflect.DeepEqual(commit.Transaction, r.transaction)
		switch {
		case commit.Error == ErrorReused && (isSame || r.transaction == nil):
			c.reportViolation(RuleContent, "already_exists for an ID without other decided content: %v", commit)
		case commit.Outcome != nil && !isSame && !matchesAnyContent:
			c.reportViolation(RuleContent, "outcome for content other than %v: %v", r.transaction, commit)
		case commit.Error == ErrorNoEffect && r.outcome.Status == Committed:
			c.reportViolation(RuleNoEffect, "%v was discarded by RunTransaction: %v", r.outcome, commit)
		}
		if isSame && commit.Error != ErrorRefused {
			r.firstSent = min(r.firstSent, commit.Start)
		}
	}
	switch {
	case matchesAnyContent:
	case r.firstSent > r.firstReported:
		c.reportViolation(RuleNoEffect, "%v was reported at %d, when each request for it was refused or not yet sent",
			r.outcome, r.firstReported)
		r.firstSent = 0 // Reported once, not again as a breach of real-time order.
	case r.outcome.Status == Aborted && c.hasDeadlines && len(r.transaction.ReadRanges) > 0:
		// While expiry is behind, the sequencer may be unable to check a range.
	case r.outcome.Status == Aborted && r.firstReported-r.firstSent < minQueueWait &&
		!c.hasClockStep(r.firstSent, r.firstReported):
		c.reportViolation(RuleJustified, "%v was reported %v after it was sent, without a query", r.outcome,
			r.firstReported-r.firstSent)
	}
}

func (c *checker) hasClockStep(start, end time.Duration) bool {
	return slices.ContainsFunc(c.options.ClockSteps, func(step Interval) bool {
		return step.Start <= end && start <= step.End
	})
}

// selectContent returns the content that got an outcome, or else content that was never answered
// already_exists.
func selectContent(commits []*Operation) *Transaction {
	for _, commit := range commits {
		if commit.Outcome != nil {
			return commit.Transaction
		}
	}
	for _, commit := range commits {
		if !slices.ContainsFunc(commits, func(other *Operation) bool {
			return other.Error == ErrorReused && reflect.DeepEqual(other.Transaction, commit.Transaction)
		}) {
			return commit.Transaction
		}
	}
	return nil
}

// checkUndecided checks a lookup that found no outcome.
func (c *checker) checkUndecided(lookup *Operation) {
	r := c.records[lookup.ID]
	if r.outcome == nil {
		return
	}
	isVisible := r.outcome.Status == Committed && r.outcome.Version <= c.getLowerBound(lookup.Start)
	if isVisible || r.firstReported < lookup.Start {
		c.reportViolation(RuleFinalOutcome, "lookup found nothing after %v was decided: %v", r.outcome, lookup)
	}
}
