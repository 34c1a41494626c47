package history

import (
	"slices"
	"sort"
	"strconv"
)

// Feed is what one watch received.
type Feed struct {
	Range Range
	// Events are in the order of arrival. The first is the progress mark at which the watch starts.
	Events []Event
}

// Event is a transaction, or without Changes a progress mark.
type Event struct {
	Version    uint64
	ID         string   `json:",omitempty"`
	CommitTime int64    `json:",omitempty"`
	Changes    []Change `json:",omitempty"`
}

// Change is a Put, a Delete or a DeleteRange.
type Change struct {
	Kind       MutationKind
	Key        string
	Value, End string `json:",omitempty"`
	ExpireTime int64  `json:",omitempty"`
}

// getLastVersion returns the highest version in f, which may be nil.
func (f *Feed) getLastVersion() (version uint64) {
	if f != nil {
		for index := range f.Events {
			version = max(version, f.Events[index].Version)
		}
	}
	return version
}

// checkFeed compares the events of a watch with the commits from its first version through its last.
func (c *checker) checkFeed(operation *Operation) {
	feed := operation.Feed
	if len(feed.Events) == 0 {
		return
	}
	position := feed.Events[0].Version
	switch after := operation.AtVersion; {
	case len(feed.Events[0].Changes) > 0, after != nil && *after != position:
		c.reportViolation(RuleFeed, "watch does not start with a progress mark at its version: %v", operation)
	case after == nil && position < c.getLowerBound(operation.Start):
		c.reportViolation(RuleFreshRead, "watch starts before version %d: %v",
			c.getLowerBound(operation.Start), operation)
	}
	commits := c.commits[sort.Search(len(c.commits), func(index int) bool {
		return c.commits[index].outcome.Version > position
	}):]
	for _, event := range feed.Events[1:] {
		isMark := len(event.Changes) == 0
		if event.Version < position || (event.Version == position && !isMark) {
			c.reportViolation(RuleFeed, "watch of %q on %s repeated version %d after version %d",
				feed.Range, operation.Node, event.Version, position)
			return
		}
		position = event.Version
		var matching *record
		for ; len(commits) > 0 && commits[0].outcome.Version <= position; commits = commits[1:] {
			if !isMark && commits[0].outcome.Version == position {
				matching = commits[0]
			} else if len(c.listChanges(commits[0], feed.Range)) > 0 {
				c.reportViolation(RuleFeed, "watch of %q on %s skipped %v",
					feed.Range, operation.Node, commits[0].outcome)
			}
		}
		if matching != nil {
			c.checkEvent(event, matching, feed.Range)
		}
	}
}

func (c *checker) checkEvent(event Event, commit *record, keyRange Range) {
	c.report.FeedEventCount++
	expected := c.listChanges(commit, keyRange)
	actual := slices.Clone(event.Changes)
	for index, change := range actual {
		// The model has only the deadline that a transaction leaves.
		isOverwritten := slices.ContainsFunc(actual[index+1:], func(later Change) bool {
			return later.Key == change.Key ||
				later.Kind == DeleteRange && (Range{later.Key, later.End}).contains(change.Key)
		})
		if index < len(expected) && isOverwritten {
			expected[index].ExpireTime = change.ExpireTime
		}
	}
	if event.ID != commit.id || event.CommitTime != commit.outcome.CommitTime || !slices.Equal(actual, expected) {
		c.reportViolation(RuleFeed, "watch of %q received %v for %v, expected %v",
			keyRange, &event, commit.outcome, expected)
	}
}

// listChanges returns the changes of commit within keyRange.
func (c *checker) listChanges(commit *record, keyRange Range) (changes []Change) {
	addPut := func(key, value string) {
		if keyRange.contains(key) {
			expireTime := c.model.getItem(key, commit.outcome.Version).ExpireTime
			changes = append(changes, Change{Kind: Put, Key: key, Value: value, ExpireTime: expireTime})
		}
	}
	for index, mutation := range commit.transaction.Mutations {
		switch mutation.Kind {
		case Put:
			addPut(mutation.Key, mutation.Value)
		case Add:
			for _, result := range commit.outcome.AddResults {
				if result.Index == index {
					addPut(mutation.Key, strconv.FormatInt(result.Number, 10))
				}
			}
		case Delete:
			if keyRange.contains(mutation.Key) {
				changes = append(changes, Change{Kind: Delete, Key: mutation.Key})
			}
		case DeleteRange:
			start, end := max(mutation.Key, keyRange.Start), mutation.End
			if keyRange.End != "" {
				end = min(end, keyRange.End)
			}
			if start < end {
				changes = append(changes, Change{Kind: DeleteRange, Key: start, End: end})
			}
		}
	}
	if key := commit.transaction.IdempotencyKey; key != "" {
		addPut(key, commit.id)
	}
	return changes
}
