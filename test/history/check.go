package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

// Rule names the guarantee that a Violation breaks.
type Rule string

// Rules.
const (
	// RuleFinalOutcome: every report of an ID's outcome is equal in every field.
	RuleFinalOutcome Rule = "final-outcome"
	// RuleResolved: every ID that was sent has an outcome by the end of the history.
	RuleResolved Rule = "resolved"
	// RuleNoEffect: a refused or discarded request is not executed.
	RuleNoEffect Rule = "no-effect"
	// RuleContent: an ID belongs to one content, and only other content is answered already_exists.
	RuleContent Rule = "content"
	// RuleGapFree: the committed versions are 1, 2, 3 and so on, each used once.
	RuleGapFree Rule = "gap-free"
	// RuleSerializable: each commit is valid on the state that the previous version left.
	RuleSerializable Rule = "serializable"
	// RuleRealTime: a transaction sent after a version was reported gets a higher version.
	RuleRealTime Rule = "real-time"
	// RuleFreshRead: a read without a version sees every version reported before it began.
	RuleFreshRead Rule = "fresh-read"
	// RuleSnapshot: a read returns exactly the state at its read version.
	RuleSnapshot Rule = "snapshot"
	// RuleJustified: the details of a losing outcome were true while its request was in progress.
	RuleJustified Rule = "justified"
	// RuleEarlyExpiry: a key expires only after its deadline, in cluster time and in elapsed time.
	RuleEarlyExpiry Rule = "early-expiry"
	// RuleExpiredKey: no transaction commits on a key whose deadline is at or before its commit time.
	RuleExpiredKey Rule = "expired-key"
	// RuleCommitTime: without faults, commit times and the expiry clock advance like the clients' clock.
	RuleCommitTime Rule = "commit-time"
	// RuleValidRequest: a valid request gets only the errors that the API allows for it.
	RuleValidRequest Rule = "valid-request"
	// RuleFeed: a watch delivers each commit in its range exactly once, whole and in version order.
	RuleFeed Rule = "feed"
	// RuleBoundedCall: every call returns within Options.MaxCallDuration.
	RuleBoundedCall Rule = "bounded-call"
)

const (
	// maxViolationsPerRule limits the messages that a Report keeps.
	maxViolationsPerRule = 5
	maxFormattedBytes    = 1500
	// minQueueWait is the documented 4 s after which a queued transaction is aborted, less the
	// disagreement that the cluster clocks of two processes may have.
	minQueueWait = 3500 * time.Millisecond
	// minSnapshotAge is the documented 5 s of snapshots and of the conflict window, less the same.
	minSnapshotAge = 4500 * time.Millisecond
)

// Options describes the conditions under which a history was recorded.
type Options struct {
	// MaxCallDuration, if not zero, limits every call other than RunTransaction.
	MaxCallDuration time.Duration
	// IsFaultFree requires snapshots and the conflict window to last their documented time. A
	// restarted store or a cold sequencer may have less. It also enables RuleCommitTime.
	IsFaultFree bool
	// HasOtherWriters means that unrecorded clients commit to other keys, such as those of a
	// benchmark. Versions may then be missing from the history, but still must not repeat.
	HasOtherWriters bool
	// ClockSteps has the intervals in which every store restarted with a wall clock that may be ahead
	// of cluster time. Cluster time, by which the queue wait is measured, restarts from that clock.
	ClockSteps []Interval
	// Pauses has, by node, the intervals in which it was stopped. They do not count as call duration.
	Pauses map[string][]Interval
	// VersionJump is that of a forced recovery that could have lost commits, but must not have.
	VersionJump VersionJump
}

// VersionJump is the only gap that a history may have: the commit with version To+1 follows that with version From.
type VersionJump struct{ From, To uint64 }

// Interval is a period on the clock of the operations.
type Interval struct{ Start, End time.Duration }

// Violation is one breach of a Rule.
type Violation struct {
	Rule    Rule
	Message string
}

// Report is the result of Check.
type Report struct {
	// Violations has the first few violations of each rule, and ViolationCounts counts all.
	Violations      []Violation
	ViolationCounts map[Rule]int
	OperationCount  int
	ExpiredKeyCount int
	// FeedEventCount counts the transactions of watches that were compared with their commits.
	FeedEventCount int
	// StatusCounts counts transaction IDs by outcome, and ErrorCounts failed calls by kind.
	StatusCounts map[Status]int
	ErrorCounts  map[ErrorKind]int
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d operations, outcomes %v, errors %v, violations %v", r.OperationCount, r.StatusCounts,
		r.ErrorCounts, r.ViolationCounts)
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "\n%s: %s", violation.Rule, violation.Message)
	}
	return text.String()
}

// observation says that a call which ended at end proved that version was committed.
type observation struct {
	end     time.Duration
	version uint64
}

type checker struct {
	options Options
	report  *Report
	records map[string]*record
	model   *model
	// commits is in version order. It ends, like the model, at lastVersion: before the first
	// missing or repeated version.
	commits     []*record
	lastVersion uint64
	// latestStarts[i] is the latest time at which any of commits[:i+1] was first sent.
	latestStarts []time.Duration
	// observations ascend in both end and version.
	observations []observation
	// expiries has one commit of deletes per MethodExpiry.
	expiries     []*record
	hasDeadlines bool
	// clockLags is in version order.
	clockLags []*ClockLag
}

// Check verifies operations, which must include every commit request that the cluster has ever
// received, unless Options.HasOtherWriters is set, and an outcome for each.
func Check(operations []Operation, options Options) *Report {
	c := &checker{options: options, report: &Report{
		OperationCount: len(operations), ViolationCounts: map[Rule]int{}, StatusCounts: map[Status]int{},
		ErrorCounts: map[ErrorKind]int{},
	}}
	sorted := make([]*Operation, len(operations))
	for index := range operations {
		sorted[index] = &operations[index]
	}
	slices.SortStableFunc(sorted, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })

	c.collectRecords(sorted)
	c.collectExpiries(sorted)
	ids := slices.Sorted(maps.Keys(c.records))
	for _, id := range ids {
		c.checkRecord(c.records[id])
	}
	c.orderCommits(ids)
	c.replayCommits()
	c.collectObservations(sorted)
	c.checkExpiries()
	c.checkClock(func(commit *record) int64 { return commit.outcome.CommitTime })
	c.checkClock(c.getExpiryClock)
	for _, operation := range sorted {
		c.checkOperation(operation)
	}
	for _, id := range ids {
		c.checkLoser(c.records[id])
	}
	return c.report
}

// reportViolation formats each pointer and slice in arguments as JSON.
func (c *checker) reportViolation(rule Rule, format string, arguments ...any) {
	c.report.ViolationCounts[rule]++
	if c.report.ViolationCounts[rule] > maxViolationsPerRule {
		return
	}
	for index, argument := range arguments {
		switch argument.(type) {
		case *Operation, *Outcome, *Transaction, Item, []Item, []Failure, []AddResult, *Event, []Change:
			encoded, _ := json.Marshal(argument) // These types have no value that JSON rejects.
			arguments[index] = string(encoded[:min(len(encoded), maxFormattedBytes)])
		}
	}
	c.report.Violations = append(c.report.Violations, Violation{Rule: rule, Message: fmt.Sprintf(format, arguments...)})
}

func (c *checker) orderCommits(ids []string) {
	commits := slices.Clone(c.expiries)
	for _, id := range ids {
		if record := c.records[id]; record.transaction != nil && record.outcome != nil &&
			record.outcome.Status == Committed {
			commits = append(commits, record)
		}
	}
	slices.SortStableFunc(commits, func(a, b *record) int { return cmp.Compare(a.outcome.Version, b.outcome.Version) })
	previous := &Outcome{}
	hasGap := false
	for _, commit := range commits {
		mayJump := c.options.HasOtherWriters ||
			c.options.VersionJump == VersionJump{From: previous.Version, To: commit.outcome.Version - 1}
		if step := commit.outcome.Version - previous.Version; step == 0 || (step > 1 && !mayJump) {
			c.reportViolation(RuleGapFree, "commit %v follows commit %v", commit.outcome, previous)
			hasGap = true
		}
		previous = commit.outcome
		if !hasGap {
			c.commits, c.lastVersion = append(c.commits, commit), commit.outcome.Version
		}
	}
	if c.options.HasOtherWriters && !hasGap {
		c.lastVersion = math.MaxUint64
	}
}

// findCommit returns the recorded commit with version, or nil.
func (c *checker) findCommit(version uint64) *record {
	index, found := slices.BinarySearchFunc(c.commits, version, func(commit *record, version uint64) int {
		return cmp.Compare(commit.outcome.Version, version)
	})
	if !found {
		return nil
	}
	return c.commits[index]
}

func (c *checker) replayCommits() {
	transactions := make([]*Transaction, len(c.commits))
	for index, commit := range c.commits {
		transactions[index] = commit.transaction
	}
	c.model = newModel(transactions)
	var latestStart time.Duration
	for _, commit := range c.commits {
		previous, transaction := commit.outcome.Version-1, commit.transaction
		latestStart = max(latestStart, commit.firstSent)
		c.latestStarts = append(c.latestStarts, latestStart)

		if c.isDuplicateAt(transaction, previous) {
			c.reportViolation(RuleSerializable, "%v committed although its idempotency key %q existed", commit.outcome,
				transaction.IdempotencyKey)
		}
		if transaction.ReadVersion != nil && *transaction.ReadVersion > previous {
			c.reportViolation(RuleSerializable, "%v committed with the future read version %d", commit.outcome,
				*transaction.ReadVersion)
		}
		if key, version, found := c.model.findOverwrite(transaction, previous); found {
			c.reportViolation(RuleSerializable, "%v committed although version %d wrote %q after its read: %v",
				commit.outcome, version, key, transaction)
		}
		c.checkUnexpired(commit)
		result := c.model.evaluate(transaction, previous)
		if len(result.failures) > 0 {
			c.reportViolation(RuleSerializable, "%v committed despite the failures %v: %v", commit.outcome,
				result.failures, transaction)
		} else if !slices.Equal(result.addResults, commit.outcome.AddResults) {
			c.reportViolation(RuleSerializable, "%v should have the add results %v: %v", commit.outcome,
				result.addResults, transaction)
		}
		if transaction.IdempotencyKey != "" {
			result.writes[transaction.IdempotencyKey] = cell{
				value: commit.id, exists: true, ttl: transaction.IdempotencyTTL,
			}
		}
		c.model.applyWrites(result.writes, previous+1, c.getExpiryClock(commit))
	}
}

func (c *checker) isDuplicateAt(transaction *Transaction, version uint64) bool {
	return transaction.IdempotencyKey != "" && c.model.getItem(transaction.IdempotencyKey, version).Exists
}

// getObservedVersion returns the highest version whose commit the result of operation proves.
func getObservedVersion(operation *Operation) uint64 {
	if operation.Snapshot != nil {
		return operation.Snapshot.Version
	}
	if operation.Expiry != nil {
		return operation.Expiry.Version
	}
	outcome := operation.Outcome
	if outcome == nil {
		return operation.Feed.getLastVersion()
	}
	version := outcome.Version
	if outcome.Conflict.Reason == ConflictKey || outcome.Conflict.Reason == ConflictRange {
		version = max(version, outcome.Conflict.Version)
	}
	for _, failure := range outcome.Failures {
		version = max(version, failure.Version)
	}
	return version
}

func (c *checker) collectObservations(sorted []*Operation) {
	var highest uint64
	for _, operation := range sorted {
		if version := getObservedVersion(operation); version > highest {
			highest = version
			c.observations = append(c.observations, observation{end: operation.End, version: version})
		}
	}
}

// getLowerBound returns the highest version that was reported to any client before instant.
func (c *checker) getLowerBound(instant time.Duration) uint64 {
	index := sort.Search(len(c.observations), func(index int) bool { return c.observations[index].end >= instant })
	if index == 0 {
		return 0
	}
	return c.observations[index-1].version
}

// getUpperBound returns the highest version that can have been committed at instant.
func (c *checker) getUpperBound(instant time.Duration) uint64 {
	index := sort.Search(len(c.latestStarts), func(index int) bool { return c.latestStarts[index] > instant })
	if index == len(c.commits) {
		return c.lastVersion
	}
	return c.commits[index].outcome.Version - 1
}

// canBeExpired reports whether the snapshot at version may be gone at instant.
func (c *checker) canBeExpired(version uint64, instant time.Duration) bool {
	return !c.options.IsFaultFree || c.getUpperBound(instant-minSnapshotAge) > version
}

// isReplayed reports whether the model has the state at version. It does not after a gap.
func (c *checker) isReplayed(version uint64) bool { return version <= c.lastVersion }

func (c *checker) checkOperation(operation *Operation) {
	if operation.Error != "" {
		c.report.ErrorCounts[operation.Error]++
	}
	duration := operation.End - operation.Start
	for _, pause := range c.options.Pauses[operation.Node] {
		duration -= max(0, min(pause.End, operation.End)-max(pause.Start, operation.Start))
	}
	if limit := c.options.MaxCallDuration; limit > 0 && !operation.IsManaged && duration > limit {
		c.reportViolation(RuleBoundedCall, "call took %v, limit is %v: %v", duration, limit, operation)
	}
	isExpiredEarly := operation.Error == ErrorSnapshotExpired &&
		(operation.AtVersion == nil || !c.canBeExpired(*operation.AtVersion, operation.End))
	if operation.Error == ErrorUnexpected || isExpiredEarly {
		c.reportViolation(RuleValidRequest, "error %q: %v", operation.ErrorText, operation)
	}
	version := getObservedVersion(operation)
	if jump := c.options.VersionJump; jump.From < version && version < jump.To {
		c.reportViolation(RuleGapFree, "version %d was observed, but is within the jump %v: %v", version, jump, operation)
	}
	if !c.isReplayed(version) {
		if c.report.ViolationCounts[RuleGapFree] == 0 {
			c.reportViolation(RuleGapFree, "version %d was observed, but the last commit has version %d: %v", version,
				c.lastVersion, operation)
		}
		return
	}
	if bound := c.getUpperBound(operation.End); version > bound {
		late := c.findCommit(bound + 1)
		c.reportViolation(RuleRealTime, "%v was first sent at %d, after version %d was observed: %v", late.outcome,
			late.firstSent, version, operation)
	}
	switch {
	case operation.Feed != nil:
		c.checkFeed(operation)
	case operation.Snapshot != nil:
		c.checkSnapshot(operation)
	case operation.Method == MethodLookupOutcome && operation.Error == "" && operation.Outcome == nil:
		c.checkUndecided(operation)
	}
}
