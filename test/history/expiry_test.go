package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckExpiry(t *testing.T) {
	const deadline = 10_000_001
	newTimedCommit := func(transaction Transaction, version uint64, commitTime int64) Operation {
		outcome := Outcome{ID: string(rune('0' + version)), Status: Committed, Version: version, CommitTime: commitTime}
		return setInterval(newCommit(transaction, outcome), time.Duration(2*version), time.Duration(2*version+1))
	}
	newExpiry := func(key string, commitTime int64, instant time.Duration) Operation {
		expiry := &Expiry{Version: 2, CommitTime: commitTime, Keys: []string{key}}
		return Operation{Method: MethodExpiry, Start: instant, End: instant, Expiry: expiry}
	}
	first := newTimedCommit(Transaction{Mutations: []Mutation{
		{Kind: Put, Key: "a", TTL: 10 * time.Second}, {Kind: Put, Key: "b"},
	}}, 1, 1)
	scansA := Transaction{ReadVersion: new(uint64(1)), ReadRanges: []Range{{"a", "b"}}}
	requiresA := Transaction{Conditions: []Condition{{Kind: RequireExists, Key: "a"}}}
	for name, test := range map[string]struct {
		expected  []Rule
		operation Operation
	}{
		"expiry at the deadline":     {nil, newExpiry("a", deadline, 10*time.Second)},
		"expiry before the deadline": {[]Rule{RuleEarlyExpiry}, newExpiry("a", deadline-1, 10*time.Second)},
		"expiry without a deadline":  {[]Rule{RuleEarlyExpiry}, newExpiry("b", deadline, 10*time.Second)},
		"expiry after a clock jump":  {[]Rule{RuleEarlyExpiry}, newExpiry("a", deadline, time.Second)},
		"scan before the deadline":   {nil, newTimedCommit(scansA, 2, deadline-1)},
		"scan at the deadline":       {[]Rule{RuleExpiredKey}, newTimedCommit(scansA, 2, deadline)},
		"condition at the deadline":  {[]Rule{RuleExpiredKey}, newTimedCommit(requiresA, 2, deadline)},
		"read without the deadline": {
			[]Rule{RuleSnapshot}, setInterval(newRead(1, Item{Key: "a", Version: 1, Exists: true}), 4, 5),
		},
	} {
		report := Check([]Operation{first, test.operation}, Options{})
		require.Equal(t, test.expected, slices.Collect(maps.Keys(report.ViolationCounts)), "%s: %s", name, report)

		// A lag from version 2 on changes no verdict if it is added to that commit time.
		const lag = 20_000_000
		if outcome := test.operation.Outcome; outcome != nil {
			outcome.CommitTime += lag
		} else if expiry := test.operation.Expiry; expiry != nil {
			expiry.CommitTime += lag
		}
		clockLag := Operation{
			Method: MethodClockLag, ClockLag: &ClockLag{PreviousVersion: 1, Version: 2, Microseconds: lag},
		}
		report = Check([]Operation{first, test.operation, clockLag}, Options{})
		require.Equal(t, test.expected, slices.Collect(maps.Keys(report.ViolationCounts)), "%s: %s", name, report)
	}
}
