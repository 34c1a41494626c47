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

// Activity records when the windows of one process were last full. The zero value is ready to use.
type Activity struct{ lastFull atomic.Pointer[time.Time] }

// GetQueueDelay returns the part of the process's recent round trips that its own large messages can
// explain. That part is no sign of a slow machine: it would follow a role to any other.
func (a *Activity) GetQueueDelay() time.Duration {
	if last := a.lastFull.Load(); last != nil && time.Since(*last) < activityDuration {
		return maxQueueDelay
	}
	return 0
}
