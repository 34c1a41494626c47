package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/frontend/frames"
)

// upgradeRetryInterval is how long a link uses only gRPC after its peer has refused the upgrade. The
// peer may be an older node, which will be replaced, or a proxy.
const upgradeRetryInterval = 30 * time.Second

// upgradingLink is the default Link. It uses the protocol of package frames, and gRPC for large requests
// and for peers that do not accept that protocol.
type upgradingLink struct {
	address  string
	config   Config
	fallback Link
	// ctx ends on Close.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// attempt is the last attempt to connect. It is replaced under mutex.
	attempt atomic.Pointer[upgradeAttempt]
}

type upgradeAttempt struct {
	// followsRefusal says that calls use gRPC instead of waiting for this attempt.
	followsRefusal bool
	// floor is that of the responses to the calls that have used this attempt, or gRPC in its place.
	floor versionFloor
	// The fields after done are set before it is closed.
	done    chan struct{}
	client  *frames.Client
	err     error
	endTime time.Time
}

func (a *upgradeAttempt) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

func (a *upgradeAttempt) isRefused() bool { return errors.Is(a.err, frames.ErrNotUpgraded) }

// isCurrent reports whether a is in progress, has an open connection, or was refused recently.
func (a *upgradeAttempt) isCurrent() bool {
	switch {
	case a == nil:
		return false
	case !a.isDone():
		return true
	case a.client != nil:
		return a.client.Context().Err() == nil
	default:
		return a.isRefused() && time.Since(a.endTime) < upgradeRetryInterval
	}
}

func newUpgradingLink(address string, config Config) Link {
	l := &upgradingLink{address: address, config: config, fallback: NewGRPCLink(address, config)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

func (l *upgradingLink) Close() {
	l.cancel()
	l.fallback.Close()
}

func (l *upgradingLink) Call(
	ctx context.Context, deadline frontend.Deadline, method frontend.Method, request, response convert.Message,
) error {
	if request.SizeVT() > frames.MaxRequestBytes {
		return l.callAboveFloor(ctx, l.fallback, &versionFloor{}, deadline, method, request, response)
	}
	attempt := l.getAttempt()
	if !attempt.isDone() && !attempt.followsRefusal {
		if _, err := frontend.Wait(ctx, deadline, time.NewTimer(callTimeout), attempt.done); err != nil {
			return &ConnectError{err}
		}
	}
	switch {
	case !attempt.isDone() || attempt.isRefused():
		return l.callAboveFloor(ctx, l.fallback, &attempt.floor, deadline, method, request, response)
	case attempt.client != nil:
		return l.callAboveFloor(ctx, attempt.client, &attempt.floor, deadline, method, request, response)
	default:
		return &ConnectError{attempt.err}
	}
}

// getAttempt returns the current attempt, which it starts if there is none.
func (l *upgradingLink) getAttempt() *upgradeAttempt {
	if attempt := l.attempt.Load(); attempt.isCurrent() {
		return attempt
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.attempt.Load()
	if previous.isCurrent() {
		return previous
	}
	attempt := &upgradeAttempt{done: make(chan struct{}), followsRefusal: previous != nil && previous.isRefused()}
	l.attempt.Store(attempt)
	go func() {
		defer close(attempt.done)
		attempt.client, attempt.err = l.connect()
		attempt.endTime = time.Now()
	}()
	return attempt
}

func (l *upgradingLink) connect() (*frames.Client, error) {
	ctx, cancel := context.WithTimeout(l.ctx, callTimeout)
	defer cancel()
	// A peer that speaks only HTTP/2 then completes the TLS handshake, and refuses the upgrade.
	conn, err := l.config.dial(ctx, l.address, nil)
	if err != nil {
		return nil, err
	}
	client, err := frames.Upgrade(ctx, conn, l.address, l.config.Token)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(l.ctx, client.Close)
	context.AfterFunc(client.Context(), func() { stop() })
	return client, nil
}
