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

// timeoutBackoff lengthens the link timeout after the client has left a link without lanes that was open
// but late. A heartbeat waits behind the large frames of such a link. Without the backoff they would be sent
// again on the next link, with the same effect, forever. Only maintainHome calls its methods. It is needed
// only while wire.MinVersion is 3.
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
