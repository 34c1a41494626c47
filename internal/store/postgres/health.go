package postgres

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

var (
	errReplaying = txn.ErrUnavailable.Withf("gateway is replaying the log")
	errNoAppend  = txn.ErrUnavailable.Withf("no append is confirmed yet")
)

// lastError holds the result of the last attempt of a repeated operation. The zero value holds nil.
type lastError struct{ pointer atomic.Pointer[error] }

func (e *lastError) set(err error) { e.pointer.Store(&err) }

func (e *lastError) get() error {
	if pointer := e.pointer.Load(); pointer != nil {
		return *pointer
	}
	return nil
}

// describe returns the error, if any, as the failure of operation.
func (e *lastError) describe(operation string) error {
	if err := e.get(); err != nil {
		return txn.ErrUnavailable.Withf("%s failed: %v", operation, err)
	}
	return nil
}

// CheckReady implements store.Backend. It fails while any kind of write fails.
func (g *Gateway) CheckReady() error {
	return cmp.Or(g.checkWriting(), g.heartbeatError.describe("heartbeat"), g.checkRegistered(), g.checkFlushProgress())
}

// IsAvoided reports whether nodes should prefer another gateway. A failure of the flush is no
// reason, because it affects all of them.
func (g *Gateway) IsAvoided() bool {
	return g.checkActive() != nil || g.appendError.get() != nil || g.checkRegistered() != nil
}

func (g *Gateway) checkRegistered() error {
	known := g.membership.Load()
	if known.checkpoint.owner == "" || !slices.Contains(known.addresses, g.config.Address) {
		return txn.ErrUnavailable.Withf("gateway has not registered itself yet")
	}
	return nil
}

// checkWriting returns nil if the gateway is active, and its last append and flush succeeded.
func (g *Gateway) checkWriting() error {
	return cmp.Or(g.checkActive(), g.appendError.describe("append"), g.flushError.describe("flush"))
}

// checkFlushProgress fails if the owner of the checkpoint, which may be another gateway, has stalled
// or is so far behind that commits are refused.
func (g *Gateway) checkFlushProgress() error {
	known, current, timing := g.membership.Load(), g.replica.Load(), g.config.timing
	if known.checkpoint.state == nil {
		return nil
	}
	sequence := known.checkpoint.state.Sequence
	if time.Since(known.checkpointTime) > timing.stallTimeout &&
		current.overlay.getFlushable(sequence, timing.flushDelay+timing.stallTimeout) != nil {
		return txn.ErrUnavailable.Withf("no batch after %d has been flushed to PostgreSQL's tables for more than %s",
			sequence, timing.stallTimeout)
	}
	if retained := current.getRetainedBytes(); retained > g.getRetentionLimit() {
		return g.newRetentionError(retained)
	}
	return nil
}

// checkActive returns nil if the gateway can serve and is not shutting down.
func (g *Gateway) checkActive() error {
	if g.isShuttingDown.Load() {
		return txn.ErrUnavailable.Withf("gateway is shutting down")
	}
	return g.checkServing()
}

func (g *Gateway) checkServing() error {
	switch roundError := g.roundError.get(); {
	case g.ctx.Err() != nil:
		return g.getStopError()
	case roundError != nil:
		return roundError
	case !g.replica.Load().isCurrent.Load():
		return errReplaying
	}
	return nil
}
