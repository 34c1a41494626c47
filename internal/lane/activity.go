package lane

import (
	"sync/atomic"
	"time"
)

// Activity is what the windows of one process know of each other. The zero value is ready to use.
type Activity struct{ senderCount atomic.Int64 }

// AddSenders counts the connections that are sending a large frame.
func (a *Activity) AddSenders(delta int64) { a.senderCount.Add(delta) }

// getQueueShare returns the delay that one window may add. The connections of a process share its link,
// so together they add at most twice targetQueueDelay.
func (a *Activity) getQueueShare() time.Duration {
	return 2 * targetQueueDelay / time.Duration(max(a.senderCount.Load(), 2))
}
