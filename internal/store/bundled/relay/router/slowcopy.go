package router

import (
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// slowLinkMargin is the round trip, beyond the shortest one to any peer, from which reads avoid a peer.
const slowLinkMargin = silentHedgeDelay

// linkChecker finds a slow link to one peer within two of its round trips. The penalty in the peer's reports takes
// seconds. A late reply starts a ping, which tells the link from the peer's disk, and no read is spent on finding out
// when the link has recovered.
type linkChecker struct {
	// maxRoundTrip is in nanoseconds.
	maxRoundTrip       atomic.Int64
	isChecking, isSlow atomic.Bool
}

// observeReply takes the time that peer has taken for a read.
func (c *linkChecker) observeReply(peer *membership.Peer, latency time.Duration) {
	if latency > time.Duration(c.maxRoundTrip.Load()) && c.isChecking.CompareAndSwap(false, true) {
		c.sendPing(peer)
	}
}

// sendPing repeats itself for as long as the link is slow.
func (c *linkChecker) sendPing(peer *membership.Peer) {
	finish := func(isSlow bool) {
		c.isSlow.Store(isSlow)
		time.AfterFunc(timing.HeartbeatInterval, func() {
			if isSlow {
				c.sendPing(peer)
			} else {
				c.isChecking.Store(false)
			}
		})
	}
	caller, start := peer.GetLink(membership.LinkRead), time.Now()
	if caller == nil {
		finish(false)
		return
	}
	caller.Start(wire.Frame{Type: wire.TypePing}, nil, func(_ wire.Frame, err error) {
		finish(err == nil && time.Since(start) > time.Duration(c.maxRoundTrip.Load()))
	})
	caller.Flush()
}
