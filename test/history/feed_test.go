package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFeedViolationsAreFound(t *testing.T) {
	var commits []Operation
	events := []Event{{}}
	for index, key := range []string{"a/1", "b/1", "a/2"} {
		version, id, start := uint64(index+1), "id-"+key, time.Duration(2*index)
		commits = append(commits, Operation{
			Method: MethodCommit, ID: id, Start: start, End: start + 1,
			Transaction: &Transaction{Mutations: []Mutation{{Kind: Put, Key: key, Value: "v"}}},
			Outcome:     &Outcome{ID: id, Status: Committed, Version: version},
		})
		events = append(events, Event{Version: version})
		if key != "b/1" {
			events[version].ID, events[version].Changes = id, []Change{{Kind: Put, Key: key, Value: "v"}}
		}
	}
	wrongValue := Event{Version: 1, ID: "id-a/1", Changes: []Change{{Kind: Put, Key: "a/1", Value: "w"}}}
	outside := Event{Version: 2, ID: "id-b/1", Changes: []Change{{Kind: Put, Key: "b/1", Value: "v"}}}
	for name, received := range map[string][]Event{
		"valid":                  events,
		"skip":                   {events[0], events[3]},
		"skip before a mark":     {events[0], events[2]},
		"repeat":                 {events[0], events[1], events[1]},
		"wrong order":            {events[0], events[1], events[3], events[2]},
		"wrong value":            {events[0], wrongValue},
		"key outside the range":  {events[0], events[1], outside},
		"start at a later event": events[2:],
	} {
		report := Check(append(slices.Clip(commits), Operation{
			Method: MethodWatch, End: time.Second, AtVersion: new(uint64),
			Feed: &Feed{Range: Range{"a/", "a0"}, Events: received},
		}), Options{})
		if name == "valid" {
			require.Empty(t, report.Violations)
			require.Equal(t, 2, report.FeedEventCount)
		} else {
			require.Positive(t, report.ViolationCounts[RuleFeed], name)
		}
	}
}
