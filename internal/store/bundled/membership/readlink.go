package membership

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// readLinkIdleTimeout is the time without work after which a link that was opened on demand is closed.
	readLinkIdleTimeout = time.Minute
	// roundTripSampleCount is the number of pings that measure the round trip of a new link.
	roundTripSampleCount = 3
)

// readLink is LinkRead of a peer whose reports are forwarded. It has no traffic of its own while it is idle. Once work
// uses it, it must show an answer within timing.StallTimeout, or the peer is not live for this process.
type readLink struct {
	caller atomic.Pointer[wire.Caller]
	// signal wakes runReadLink. It is nil in a Peer without a tracker.
	signal chan struct{}
	// isUsed says that the link was requested since its last check.
	isUsed atomic.Bool
	// isPossible says that a digest has the peer as live, so that it may be dialed, and isPlanned that the link is kept
	// open without work.
	isPossible, isPlanned atomic.Bool
	// hasFailed says that the link is silent or cannot be dialed.
	hasFailed atomic.Bool
}

// use returns the connection. If there is none, it returns nil and requests one.
func (l *readLink) use() *wire.Caller {
	if !l.isUsed.Load() && !l.isUsed.Swap(true) {
		wakeup.Notify(l.signal)
	}
	return l.caller.Load()
}

// AwaitReadLink is GetLink for LinkRead, but waits up to timing.ResponseTimeout for a link that it has requested.
func (p *Peer) AwaitReadLink(ctx context.Context) *wire.Caller {
	for start := time.Now(); ; {
		if link := p.GetLink(LinkRead); link != nil || p == nil || !p.readLink.isPossible.Load() ||
			time.Since(start) > timing.ResponseTimeout || !wakeup.Sleep(ctx, timing.PollInterval) {
			return link
		}
	}
}

func (l *readLink) setPlan(isPossible, isPlanned bool) {
	wasPossible, wasPlanned := l.isPossible.Swap(isPossible), l.isPlanned.Swap(isPlanned)
	if isPossible != wasPossible || isPlanned != wasPlanned {
		wakeup.Notify(l.signal)
	}
}

// runReadLink keeps p.readLink open while it is needed, until ctx ends.
func (t *Tracker) runReadLink(ctx context.Context, p *Peer) {
	l := &p.readLink
	var redialer wire.Redialer
	redialer.Run(ctx, func() bool {
		for !l.isPossible.Load() || (!l.isPlanned.Load() && !l.isUsed.Load() && !l.hasFailed.Load()) {
			t.setReadLinkFailure(l, false)
			select {
			case <-l.signal:
			case <-ctx.Done():
				return false
			}
		}
		err, delay := t.connectReadLink(ctx, p), timing.MinRetryDelay
		if err != nil && !t.setReadLinkFailure(l, true) {
			delay = timing.MaxRetryDelay
		}
		redialer.MinDelay, redialer.MaxDelay = delay, delay
		return err == nil
	})
}

// setReadLinkFailure reports whether hasFailed is news.
func (t *Tracker) setReadLinkFailure(l *readLink, hasFailed bool) bool {
	if l.hasFailed.Swap(hasFailed) == hasFailed {
		return false
	}
	t.forwardedChangeCount.Add(1)
	t.config.OnChange()
	return true
}

// connectReadLink returns nil once the link is not needed any more, and otherwise its failure.
func (t *Tracker) connectReadLink(ctx context.Context, p *Peer) error {
	conn, err := t.dialPeer(ctx, p)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	l, caller := &p.readLink, wire.NewCaller(conn, nil)
	roundTrip, err := measureRoundTrip(caller)
	if err != nil {
		return err
	}
	p.SetRoundTrip(roundTrip)
	l.caller.Store(caller)
	defer l.caller.Store(nil)
	t.setReadLinkFailure(l, false)
	// The link outlasts isPossible, which also ends while this process hears no log replica.
	for lastUse := time.Now(); l.isPlanned.Load() || time.Since(lastUse) < readLinkIdleTimeout; {
		if l.isUsed.Swap(false) {
			t.awaitAnswer(l, caller)
			lastUse = time.Now()
		} else {
			wakeup.Wait(conn.Context(), l.signal, readLinkIdleTimeout)
		}
		if err := context.Cause(conn.Context()); err != nil {
			return err
		}
	}
	return nil
}

func measureRoundTrip(caller *wire.Caller) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(caller.Context(), timing.LinkTimeout)
	defer cancel()
	shortest := timing.LinkTimeout
	for range roundTripSampleCount {
		start := time.Now()
		if err := caller.Call(ctx, wire.TypePing, nil, nil); err != nil {
			return 0, err
		}
		shortest = min(shortest, time.Since(start))
	}
	return shortest, nil
}

// awaitAnswer returns once anything has arrived on caller, which it pings if the work has no reply. It closes a caller
// that stays silent. It counts ticks, so that a pause of this process is not taken for silence.
func (t *Tracker) awaitAnswer(l *readLink, caller *wire.Caller) {
	start := time.Now()
	for silence := time.Duration(0); wakeup.SleepUntilTick(caller.Context(), timing.HeartbeatInterval); {
		if caller.GetIdleTime() < time.Since(start) || caller.HasLargeInputSince(start) {
			t.setReadLinkFailure(l, false)
			return
		}
		if silence == timing.HeartbeatInterval {
			caller.Start(wire.Frame{Type: wire.TypePing}, nil, func(wire.Frame, error) {})
			caller.Flush()
		}
		if silence += timing.HeartbeatInterval; silence > timing.LinkTimeout {
			caller.Close()
		} else if silence > timing.StallTimeout+timing.HeartbeatInterval {
			t.setReadLinkFailure(l, true)
		}
	}
}
