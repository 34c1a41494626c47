package history

import (
	"go/build"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newCommit(transaction Transaction, outcome Outcome) Operation {
	return Operation{Method: MethodCommit, ID: outcome.ID, Transaction: &transaction, Outcome: &outcome}
}

func newFailedCommit(id string, transaction Transaction, kind ErrorKind) Operation {
	return Operation{Method: MethodCommit, ID: id, Transaction: &transaction, Error: kind}
}

func newQuery(outcome Outcome) Operation {
	return Operation{Method: MethodGetOutcome, ID: outcome.ID, Outcome: &outcome}
}

func newRead(version uint64, item Item) Operation {
	return Operation{
		Method: MethodRead, Keys: []string{item.Key}, Snapshot: &Snapshot{Version: version, Items: []Item{item}},
	}
}

func newScan(request Scan, page Snapshot) Operation {
	return Operation{Method: MethodScan, Scan: &request, Snapshot: &page}
}

func newPut(key, value string) Transaction {
	return Transaction{Mutations: []Mutation{{Kind: Put, Key: key, Value: value}}}
}

func newWinner(id string, version uint64) Outcome {
	return Outcome{ID: id, Status: Committed, Version: version}
}

func setInterval(operation Operation, start, end time.Duration) Operation {
	operation.Start, operation.End = start, end
	return operation
}

// TestCheck appends each case to a history in which version 1 puts a=5 with the idempotency key
// "once" and version 2 puts b=x. Operation i without its own interval runs from 10i to 10i+5.
func TestCheck(t *testing.T) {
	first := Transaction{IdempotencyKey: "once", Mutations: newPut("a", "5").Mutations}
	prefix := []Operation{newCommit(first, newWinner("1", 1)), newCommit(newPut("b", "x"), newWinner("2", 2))}
	itemA, itemB := Item{"a", "5", 1, true, 0}, Item{"b", "x", 2, true, 0}
	letters := Range{"a", "c"}
	readsB := Transaction{ReadVersion: new(uint64(1)), ReadKeys: []string{"b"}}
	readsA := Transaction{ReadVersion: new(uint64(1)), ReadKeys: []string{"a"}}
	scansLetters := Transaction{ReadVersion: new(uint64(1)), ReadRanges: []Range{letters}}
	subtracts := func(amount int64) Transaction {
		return Transaction{Mutations: []Mutation{{Kind: Add, Key: "a", Delta: -amount, Min: new(int64(0))}}}
	}
	lostTo := func(conflict Conflict) Outcome { return Outcome{ID: "3", Status: Conflicted, Conflict: conflict} }
	failedWith := func(failure Failure) Outcome {
		return Outcome{ID: "3", Status: ConditionFailed, Failures: []Failure{failure}}
	}
	added := func(number int64) Outcome {
		return Outcome{ID: "3", Status: Committed, Version: 3, AddResults: []AddResult{{0, number}}}
	}
	requiresAbsentB := Transaction{Conditions: []Condition{{Kind: RequireAbsent, Key: "b"}}}
	deletesLetters := newCommit(Transaction{Mutations: []Mutation{{Kind: DeleteRange, Key: "a", End: "c"}}},
		newWinner("3", 3))
	aborted, third, put := Outcome{ID: "3", Status: Aborted}, newWinner("3", 3), newPut("c", "")

	for name, test := range map[string]struct {
		expected   Rule
		operations []Operation
	}{
		"fresh read": {
			"", []Operation{newRead(2, itemB), newRead(2, Item{Key: "once", Value: "1", Version: 1, Exists: true})},
		},
		"read concurrent with put":  {"", []Operation{setInterval(newRead(1, Item{Key: "b"}), 12, 30)}},
		"stale read":                {RuleFreshRead, []Operation{newRead(1, Item{Key: "b"})}},
		"lost write":                {RuleSnapshot, []Operation{newRead(2, Item{Key: "b"})}},
		"wrong key version":         {RuleSnapshot, []Operation{newRead(2, Item{"b", "x", 1, true, 0})}},
		"empty value is not absent": {RuleSnapshot, []Operation{newCommit(put, third), newRead(3, Item{Key: "c"})}},
		"read from the future":      {RuleRealTime, []Operation{setInterval(newRead(2, itemB), 6, 7)}},
		"unknown version":           {RuleGapFree, []Operation{newRead(3, itemB)}},
		"range delete":              {"", []Operation{deletesLetters, newRead(3, Item{Key: "b"})}},
		"range delete not applied":  {RuleSnapshot, []Operation{deletesLetters, newRead(3, itemB)}},

		"scan pages": {"", []Operation{
			newScan(Scan{letters, 1, false}, Snapshot{2, []Item{itemA}, true, "a\x00", Range{"a", "a\x00"}}),
			newScan(Scan{letters, 1, true}, Snapshot{2, []Item{itemB}, true, "b", Range{"b", "c"}}),
			newScan(Scan{letters, 9, true}, Snapshot{2, []Item{itemB, itemA}, false, "", letters}),
		}},
		"scan omits a row": {
			RuleSnapshot, []Operation{newScan(Scan{letters, 9, false}, Snapshot{2, []Item{itemA}, false, "", letters})},
		},
		"scan covers too little": {
			RuleSnapshot,
			[]Operation{newScan(Scan{letters, 9, false}, Snapshot{2, []Item{itemA}, false, "", Range{"a", "b"}})},
		},
		"scan exceeds its limit": {
			RuleSnapshot,
			[]Operation{newScan(Scan{letters, 1, false}, Snapshot{2, []Item{itemA, itemB}, false, "", letters})},
		},

		"version gap":       {RuleGapFree, []Operation{newCommit(put, newWinner("3", 4))}},
		"repeated version":  {RuleGapFree, []Operation{newCommit(put, newWinner("3", 2))}},
		"versions reversed": {RuleRealTime, []Operation{newCommit(put, newWinner("4", 4)), newCommit(put, third)}},

		"unaffected read":  {"", []Operation{newCommit(readsA, third)}},
		"missed conflict":  {RuleSerializable, []Operation{newCommit(readsB, third)}},
		"missed phantom":   {RuleSerializable, []Operation{newCommit(scansLetters, third)}},
		"missed condition": {RuleSerializable, []Operation{newCommit(requiresAbsentB, third)}},
		"missed duplicate": {RuleSerializable, []Operation{newCommit(first, third)}},
		"future read version": {
			RuleSerializable, []Operation{newCommit(Transaction{ReadVersion: new(uint64(9))}, third)},
		},
		"add": {
			"", []Operation{newCommit(subtracts(5), added(0)), newRead(3, Item{"a", "0", 3, true, 0})},
		},
		"wrong add result":     {RuleSerializable, []Operation{newCommit(subtracts(5), added(1))}},
		"add passes its bound": {RuleSerializable, []Operation{newCommit(subtracts(6), added(-1))}},

		"key conflict": {
			"", []Operation{newCommit(readsB, lostTo(Conflict{Reason: ConflictKey, Key: "b", Version: 2}))},
		},
		"range conflict": {
			"", []Operation{
				newCommit(scansLetters, lostTo(Conflict{Reason: ConflictRange, Range: letters, Version: 2})),
			},
		},
		"conflict without write": {
			RuleJustified, []Operation{newCommit(readsA, lostTo(Conflict{Reason: ConflictKey, Key: "a", Version: 2}))},
		},
		"conflict on unread key": {
			RuleJustified, []Operation{newCommit(readsA, lostTo(Conflict{Reason: ConflictKey, Key: "b", Version: 2}))},
		},
		"young read is too old": {
			RuleJustified, []Operation{newCommit(readsA, lostTo(Conflict{Reason: ConflictTooOld}))},
		},
		"old read is too old": {
			"", []Operation{
				setInterval(newCommit(readsA, lostTo(Conflict{Reason: ConflictTooOld})), 6*time.Second, 7*time.Second),
			},
		},
		"failed condition": {
			"", []Operation{newCommit(requiresAbsentB, failedWith(Failure{KeyExists, 0, "b", 2, 0}))},
		},
		"failed add": {
			"", []Operation{newCommit(subtracts(6), failedWith(Failure{BelowMin, 0, "a", 1, 5}))},
		},
		"add failed without need": {
			RuleJustified, []Operation{newCommit(subtracts(5), failedWith(Failure{BelowMin, 0, "a", 1, 5}))},
		},
		"failure on stale state": {RuleJustified, []Operation{
			newCommit(Transaction{Conditions: []Condition{{Kind: RequireExists, Key: "b"}}},
				failedWith(Failure{KeyAbsent, 0, "b", 0, 0})),
		}},
		"duplicate": {"", []Operation{newCommit(first, Outcome{ID: "3", Status: Duplicate, Version: 1})}},
		"wrong duplicate version": {
			RuleJustified, []Operation{newCommit(first, Outcome{ID: "3", Status: Duplicate, Version: 2})},
		},

		"unknown then committed": {"", []Operation{newFailedCommit("3", put, ErrorUnknown), newQuery(third)}},
		"unknown forever":        {RuleResolved, []Operation{newFailedCommit("3", put, ErrorUnknown)}},
		"refused then aborted":   {"", []Operation{newFailedCommit("3", put, ErrorRefused), newQuery(aborted)}},
		"refused but committed":  {RuleNoEffect, []Operation{newFailedCommit("3", put, ErrorRefused), newQuery(third)}},
		"refused resend": {
			"", []Operation{
				newFailedCommit("3", put, ErrorUnknown), newFailedCommit("3", put, ErrorRefused), newQuery(third),
			},
		},
		"retried but committed": {
			RuleNoEffect, []Operation{newFailedCommit("3", put, ErrorNoEffect), newQuery(third)},
		},
		"query before commit": {"", []Operation{newQuery(aborted), newCommit(put, aborted)}},
		"commit then abort":   {RuleFinalOutcome, []Operation{newCommit(put, third), newQuery(aborted)}},
		"abort without cause": {RuleJustified, []Operation{newCommit(put, aborted)}},
		"aborted but visible": {
			RuleSnapshot,
			[]Operation{newQuery(aborted), newCommit(put, aborted), newRead(2, Item{"c", "", 2, true, 0})},
		},
		"commit time changes": {
			RuleFinalOutcome, []Operation{newQuery(Outcome{ID: "2", Status: Committed, Version: 2, CommitTime: 1})},
		},
		"lookup misses outcome": {RuleFinalOutcome, []Operation{{Method: MethodLookupOutcome, ID: "2"}}},

		"reused ID":            {"", []Operation{newFailedCommit("2", put, ErrorReused)}},
		"reused ID accepted":   {RuleContent, []Operation{newCommit(put, newWinner("2", 2))}},
		"resend seen as reuse": {RuleContent, []Operation{newFailedCommit("1", first, ErrorReused)}},
		"unexpected error":     {RuleValidRequest, []Operation{{Method: MethodRead, Error: ErrorUnexpected}}},
		"snapshot expired soon": {
			RuleValidRequest, []Operation{{Method: MethodRead, AtVersion: new(uint64(1)), Error: ErrorSnapshotExpired}},
		},
		"slow call": {RuleBoundedCall, []Operation{setInterval(newRead(2, itemB), 20, time.Minute)}},
	} {
		t.Run(name, func(t *testing.T) {
			operations := slices.Concat(prefix, test.operations)
			for index, operation := range operations {
				if operation.End == 0 {
					operations[index] = setInterval(operation, time.Duration(10*index), time.Duration(10*index+5))
				}
			}
			report := Check(operations, Options{MaxCallDuration: 5 * time.Second, IsFaultFree: true})
			if test.expected == "" {
				require.Empty(t, report.Violations)
			} else {
				require.Equal(t, []Rule{test.expected}, slices.Collect(maps.Keys(report.ViolationCounts)),
					report.String())
			}
		})
	}
}

func TestOtherWritersExplainOnlyGaps(t *testing.T) {
	first := setInterval(newCommit(newPut("a", "1"), newWinner("1", 10)), 0, 5)
	for expected, operation := range map[Rule]Operation{
		"":            newRead(99, Item{"a", "1", 10, true, 0}),
		RuleSnapshot:  newRead(99, Item{Key: "a"}),
		RuleFreshRead: newRead(9, Item{Key: "a"}),
		RuleGapFree:   newCommit(newPut("b", ""), newWinner("2", 10)),
		RuleRealTime:  newCommit(newPut("b", ""), newWinner("2", 7)),
	} {
		report := Check([]Operation{first, setInterval(operation, 10, 15)}, Options{HasOtherWriters: true})
		require.Equal(t, expected, append(report.Violations, Violation{})[0].Rule, report.String())
	}
}

func TestVersionJumpJustifiesOnlyItsOwnGap(t *testing.T) {
	operations := []Operation{
		setInterval(newCommit(newPut("a", ""), newWinner("1", 1)), 0, 5),
		setInterval(newCommit(newPut("b", ""), newWinner("2", 101)), 10, 15),
	}
	for jump, expectedCount := range map[VersionJump]int{{1, 100}: 0, {2, 100}: 1, {1, 99}: 1, {}: 1} {
		require.Equal(t, expectedCount, Check(operations, Options{VersionJump: jump}).ViolationCounts[RuleGapFree], jump)
	}
}

func TestClockStepJustifiesOnlyConcurrentAborts(t *testing.T) {
	operations := []Operation{setInterval(newCommit(newPut("a", ""), Outcome{ID: "1", Status: Aborted}), 10, 20)}
	require.Empty(t, Check(operations, Options{ClockSteps: []Interval{{15, 30}}}).Violations)
	require.Equal(t, 1,
		Check(operations, Options{ClockSteps: []Interval{{0, 5}, {25, 30}}}).ViolationCounts[RuleJustified])
}

func TestEvaluateAdd(t *testing.T) {
	for _, test := range []struct {
		value    string
		mutation Mutation
		expected int64
		reason   FailureReason
	}{
		{"7", Mutation{Delta: 3, Max: new(int64(10))}, 10, ""},
		{"7", Mutation{Delta: 4, Max: new(int64(10))}, 7, AboveMax},
		{"7", Mutation{Delta: 4, Max: new(int64(10)), Clamp: true}, 10, ""},
		{"7", Mutation{Delta: -9, Min: new(int64(0)), Clamp: true}, 0, ""},
		{"7", Mutation{Delta: math.MaxInt64}, 7, Overflow},
		{"", Mutation{Delta: 1}, 0, NotInteger},
		{"9223372036854775808", Mutation{Delta: -1}, 0, NotInteger},
	} {
		actual, reason := evaluateAdd(test.mutation, cell{value: test.value, exists: true})
		require.Equal(t, test.reason, reason, "%+v", test)
		require.Equal(t, test.expected, actual.Int64(), "%+v", test)
	}
}

func TestImportsOnlyStandardLibrary(t *testing.T) {
	description, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	for _, path := range description.Imports {
		require.False(t, strings.Contains(path, "."), "import %q", path)
	}
}

func TestPauseOfItsNodeDoesNotCountAsCallDuration(t *testing.T) {
	call := Operation{Method: MethodRead, Node: "node-1", Error: ErrorUnknown, Start: time.Second, End: 9 * time.Second}
	countViolations := func(node string, pause Interval) int {
		options := Options{MaxCallDuration: 5 * time.Second, Pauses: map[string][]Interval{node: {pause}}}
		return Check([]Operation{call}, options).ViolationCounts[RuleBoundedCall]
	}
	require.Equal(t, 0, countViolations("node-1", Interval{2 * time.Second, 5 * time.Second}))
	require.Equal(t, 1, countViolations("node-1", Interval{7 * time.Second, time.Minute}))
	require.Equal(t, 1, countViolations("node-2", Interval{0, time.Minute}))
}
