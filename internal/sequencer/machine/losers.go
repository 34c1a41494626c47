package machine

import "time"

// The losers on a key with a long queue get no verdict yet, and the sync of a batch for them would delay the retry whose
// turn it is. So they wait for its batch, within these limits. See journal/contention.md.
const (
	maxLoserWait     = 5 * time.Millisecond
	maxWaitingLosers = 64
)

// shouldKeepLosers reports whether all entries in the queue, which has some, can wait for a later one.
func (m *Machine) shouldKeepLosers() bool {
	if m.queue.entryCount > maxWaitingLosers {
		return false
	}
	for _, p := range m.queue.partitions {
		for _, event := range p.segments {
			if !m.resolver.HasOnlyQueuedLosers(event.segment) {
				return false
			}
		}
	}
	return !m.hasReached(min(m.lastCut+maxLoserWait, m.resolver.GetRetryDeadline()))
}
