package client

import (
	"sync/atomic"
	"time"
)

const (
	// Each move multiplies the link timeout by four, until backoffDuration passes without a move.
	doublingsPerMove = 2
	maxDoublings     = 6
	backoffDuration  = 2 * time.Second
)

// timeoutBackoff lengthens the link timeout after the client has left a link that was open but late, and
// may have had a large frame in progress. Without the backoff that frame would be sent again on the next
// link, with the same effect, forever. Only maintainPrimary calls its methods.
type timeoutBackoff struct {
	doublingCount atomic.Int32
	lastMove      time.Time
}

func (b *timeoutBackoff) recordMove() {
	b.lastMove = time.Now()
	b.doublingCount.Store(min(b.doublingCount.Load()+doublingsPerMove, maxDoublings))
}

func (b *timeoutBackoff) expire() {
	if time.Since(b.lastMove) > backoffDuration {
		b.doublingCount.Store(0)
	}
}
