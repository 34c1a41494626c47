package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckCommitTimes(t *testing.T) {
	newTimedCommit := func(id string, version uint64, commitTime, start, end time.Duration) Operation {
		outcome := newWinner(id, version)
		outcome.CommitTime = (time.Hour + commitTime).Microseconds()
		return setInterval(newCommit(newPut("a", id), outcome), start, end)
	}
	for name, test := range map[string]struct {
		expected   []Rule
		commitTime time.Duration
	}{
		"at the request": {nil, 10 * time.Second},
		"at the report":  {nil, 14 * time.Second},
		"stopped clock":  {[]Rule{RuleCommitTime}, 0},
		"forward step":   {[]Rule{RuleCommitTime}, time.Minute},
	} {
		operations := []Operation{
			newTimedCommit("1", 1, 0, 0, time.Millisecond),
			newTimedCommit("2", 2, test.commitTime, 10*time.Second, 14*time.Second),
		}
		report := Check(operations, Options{IsFaultFree: true})
		require.Equal(t, test.expected, slices.Collect(maps.Keys(report.ViolationCounts)), "%s: %s", name, report)
		require.Empty(t, Check(operations, Options{}).Violations, name)
	}
}
