package history

import "time"

// maxCommitClockError allows for the clock estimates of two sequencers on a loaded machine.
const maxCommitClockError = 2 * time.Second

// checkCommitTimes requires one offset from the clients' clock that puts each commit time between the first request
// and the first report of its transaction. The expiry rules trust commit times, so they pass if that clock stops.
// A restart of all stores may change the offset.
func (c *checker) checkCommitTimes() {
	if !c.options.IsFaultFree {
		return
	}
	getMinOffset := func(commit *record) time.Duration {
		return time.Duration(commit.outcome.CommitTime)*time.Microsecond - commit.firstReported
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
