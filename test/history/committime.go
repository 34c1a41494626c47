package history

import "time"

// maxCommitClockError allows for the clock estimates of two sequencers on a loaded machine.
const maxCommitClockError = 2 * time.Second

// checkClock requires one offset from the clients' clock that puts getTime of each commit between the first request
// and the first report of its transaction. The expiry rules trust the expiry clock, so they pass if that stops.
// A restart of all stores may change the offset.
func (c *checker) checkClock(getTime func(*record) int64) {
	if !c.options.IsFaultFree {
		return
	}
	getMinOffset := func(commit *record) time.Duration {
		return time.Duration(getTime(commit))*time.Microsecond - commit.firstReported
	}
	getMaxOffset := func(commit *record) time.Duration {
		return getMinOffset(commit) + commit.firstReported - commit.firstSent
	}
	var mostAhead, mostBehind *record
	for _, commit := range c.commits {
		if commit.id == "" {
			continue
		}
		if mostAhead == nil || getMinOffset(commit) > getMinOffset(mostAhead) {
			mostAhead = commit
		}
		if mostBehind == nil || getMaxOffset(commit) < getMaxOffset(mostBehind) {
			mostBehind = commit
		}
		if difference := getMinOffset(mostAhead) - getMaxOffset(mostBehind); difference > maxCommitClockError {
			c.reportViolation(RuleCommitTime, "between %v and %v, commit time and elapsed time differ by at least %v",
				mostAhead.outcome, mostBehind.outcome, difference)
			return
		}
	}
}
