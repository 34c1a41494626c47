package lane

import (
	"sync/atomic"
	"time"
)

const (
	// maxQueueDelay is what the windows that share the links of one process add to its round trip.
	maxQueueDelay = 8 * targetQueueDelay
	// activityDuration spans an average of round trips.
	activityDuration = time.Second
)

// Activity is what the windows of one process know of each other. The zero value is ready to use.
type Activity struct {
	// lastFull is when a fragment last waited for its window.
	lastFull    atomic.Pointer[time.Time]
	senderCount atomic.Int64
}

// AddSenders counts the connections that are sending a large frame.
func (a *Activity) AddSenders(delta int64) { a.senderCount.Add(delta) }

// MarkFull records that the messages of this process fill their path.
func (a *Activity) MarkFull() { a.lastFull.Store(new(time.Now())) }

// getQueueShare returns the delay that one window may add. The connections of a process share its link,
// so together they add at most twice targetQueueDelay.
func (a *Activity) getQueueShare() time.Duration {
	return 2 * targetQueueDelay / time.Duration(max(a.senderCount.Load(), 2))
}

// GetQueueDelay returns the part of the process's recent round trips that its own large messages can
// explain. That part is no sign of a slow machine: it would follow a role to any other.
func (a *Activity) GetQueueDelay() time.Duration {
	if last := a.lastFull.Load(); last != nil && time.Since(*last) < activityDuration {
		return maxQueueDelay
	}
	return 0
}
