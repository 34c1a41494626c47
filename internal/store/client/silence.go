package client

import (
	"slices"
	"time"
)

// A path that drops large packets passes the heartbeat of a new connection, and stalls it at the first large frame. A
// search that forgot this would alternate between two such stores.

// recordHeartbeat remembers whether the last heartbeat on the primary link to address went unanswered.
func (c *Client) recordHeartbeat(address string, isUnanswered bool) {
	if isUnanswered {
		c.silentPrimaries.byAddress.Store(address, time.Now())
	} else {
		c.silentPrimaries.byAddress.Delete(address)
	}
}

// moveFailedToEnd moves the addresses that have failed within avoidDuration behind the others, with the latest failure
// last. It returns addresses, which it modifies.
func (f *failureTimes) moveFailedToEnd(addresses []string) []string {
	recentTimes := make(map[string]time.Time)
	for _, address := range addresses {
		if failureTime := f.getTime(address); time.Since(failureTime) <= f.avoidDuration {
			recentTimes[address] = failureTime
		}
	}
	slices.SortStableFunc(addresses, func(left, right string) int { return recentTimes[left].Compare(recentTimes[right]) })
	return addresses
}
