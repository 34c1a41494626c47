package history

import (
	"slices"
	"sort"
	"time"
)

// maxClockDisagreement is the difference that the cluster clocks of two processes may have.
const maxClockDisagreement = 500 * time.Millisecond

// Expiry is a version that deletes expired keys. The model decides whether it was allowed to.
type Expiry struct {
	Version    uint64
	CommitTime int64
	Keys       []string
}

// ClockLag is commit time minus the expiry clock from Version on. The versions between PreviousVersion and Version
// have no event.
type ClockLag struct {
	PreviousVersion, Version uint64
	Microseconds             int64
}

// HasDeadlines reports whether t, which may be nil, gives a key a deadline.
func (t *Transaction) HasDeadlines() bool {
	hasTTL := func(m Mutation) bool { return m.TTL != 0 }
	return t != nil && (t.IdempotencyTTL != 0 || slices.ContainsFunc(t.Mutations, hasTTL))
}

// GetHighestVersion returns the highest version whose commit operations prove.
func GetHighestVersion(operations []Operation) (version uint64) {
	for index := range operations {
		version = max(version, getObservedVersion(&operations[index]))
	}
	return version
}

func (c *checker) collectExpiries(operations []*Operation) {
	for _, operation := range operations {
		c.hasDeadlines = c.hasDeadlines || operation.Transaction.HasDeadlines()
		if operation.ClockLag != nil {
			c.clockLags = append(c.clockLags, operation.ClockLag)
		}
		expiry := operation.Expiry
		if expiry == nil {
			continue
		}
		deletes := &Transaction{}
		for _, key := range expiry.Keys {
			deletes.Mutations = append(deletes.Mutations, Mutation{Kind: Delete, Key: key})
		}
		outcome := &Outcome{Status: Committed, Version: expiry.Version, CommitTime: expiry.CommitTime}
		c.expiries = append(c.expiries, &record{transaction: deletes, outcome: outcome})
		c.report.ExpiredKeyCount += len(expiry.Keys)
	}
}

// getExpiryClock returns the time with which commit compares deadlines, and from which its TTLs count. A commit
// without an event has the larger lag of the two events around it.
func (c *checker) getExpiryClock(commit *record) int64 {
	version, lag := commit.outcome.Version, int64(0)
	next := sort.Search(len(c.clockLags), func(index int) bool { return c.clockLags[index].Version > version })
	if next > 0 {
		lag = c.clockLags[next-1].Microseconds
	}
	if next < len(c.clockLags) && c.clockLags[next].PreviousVersion < version {
		lag = max(lag, c.clockLags[next].Microseconds)
	}
	return commit.outcome.CommitTime - lag
}

// checkUnexpired checks the keys that commit reads or writes, except those of its range deletes.
func (c *checker) checkUnexpired(commit *record) {
	if !c.hasDeadlines || commit.id == "" {
		return
	}
	transaction := commit.transaction
	keys := append(slices.Clone(transaction.ReadKeys), transaction.IdempotencyKey)
	for _, keyRange := range transaction.ReadRanges {
		keys = append(keys, c.model.getKeys(keyRange)...)
	}
	for _, condition := range transaction.Conditions {
		keys = append(keys, condition.Key)
	}
	for _, mutation := range transaction.Mutations {
		if mutation.Kind != DeleteRange {
			keys = append(keys, mutation.Key)
		}
	}
	for _, key := range keys {
		item := c.model.getItem(key, commit.outcome.Version-1)
		if item.ExpireTime != 0 && item.ExpireTime <= c.getExpiryClock(commit) {
			c.reportViolation(RuleExpiredKey, "%v committed on %v: %v", commit.outcome, item, transaction)
		}
	}
}

func (c *checker) checkExpiries() {
	for _, expiry := range c.expiries {
		version := expiry.outcome.Version
		if !c.isReplayed(version) {
			continue
		}
		index := sort.Search(len(c.observations), func(index int) bool {
			return c.observations[index].version >= version
		})
		for _, mutation := range expiry.transaction.Mutations {
			item := c.model.getItem(mutation.Key, version-1)
			if item.ExpireTime == 0 || item.ExpireTime > c.getExpiryClock(expiry) {
				c.reportViolation(RuleEarlyExpiry, "%v expired %v", expiry.outcome, item)
			} else {
				c.checkElapsedTime(item, c.observations[index].end)
			}
		}
	}
}

// checkElapsedTime checks that item, whose expiry was observed at instant, had its TTL on the clients' clock.
func (c *checker) checkElapsedTime(item Item, instant time.Duration) {
	earlier, _ := c.model.splitCells(item.Key, item.Version)
	for earlier[len(earlier)-1].ttl == 0 {
		earlier = earlier[:len(earlier)-1] // An add keeps the deadline of an earlier put.
	}
	put := earlier[len(earlier)-1]
	sent := c.findCommit(put.version).firstSent
	if instant-sent < put.ttl-maxClockDisagreement {
		c.reportViolation(RuleEarlyExpiry, "%v had a TTL of %v, but expired within %v", item, put.ttl, instant-sent)
	}
}
