package postgres

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A server forks for each connection in turn, even for one that its client has abandoned. If all sessions replaced
// their attempts after connectTimeout, a slow server would serve only abandoned ones. So an attempt outlives the
// call that started it, and the next call waits for the same one. See journal/history-checker.md.

// maxAttemptDuration limits an attempt whose TCP connection has been established.
const maxAttemptDuration = 10 * time.Second

// connectAttempt opens a connection in the background.
type connectAttempt struct {
	// target is set only by awaitConnection.
	target *primary
	cancel context.CancelFunc
	// done is closed when result, err and hasTimedOut are set.
	done        chan struct{}
	result      *session
	err         error
	hasTimedOut bool
}

func (d *database) startAttempt(ctx context.Context, hostIndex int, timeout time.Duration) *connectAttempt {
	ctx, cancel := context.WithCancel(ctx)
	a := &connectAttempt{cancel: cancel, done: make(chan struct{}), result: d.newSession()}
	go func() {
		defer close(a.done)
		defer cancel()
		startTime := time.Now()
		a.err = a.result.connect(ctx, hostIndex, timeout)
		a.hasTimedOut = a.err != nil && time.Since(startTime) >= timeout
	}()
	return a
}

// moveConnectionTo returns the error of the attempt, or else gives its connection to s. a.done must be closed.
func (a *connectAttempt) moveConnectionTo(s *session) error {
	if a.err == nil {
		s.connection, s.server, a.result.connection = a.result.connection, a.result.server, nil
	}
	return a.err
}

func (a *connectAttempt) hasFailed() bool {
	select {
	case <-a.done:
		return a.err != nil
	default:
		return false
	}
}

func (a *connectAttempt) discard() {
	a.cancel()
	<-a.done
	a.result.close()
}

// awaitConnection connects s to the host of target, and waits for at most connectTimeout.
func (s *session) awaitConnection(ctx context.Context, target *primary) error {
	if s.attempt == nil || s.attempt.target != target || s.attempt.hasFailed() {
		s.close()
		s.attempt = s.database.startAttempt(target.ctx, target.hostIndex, maxAttemptDuration)
		s.attempt.target = target
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	select {
	case <-s.attempt.done:
	case <-ctx.Done():
		host := s.database.hosts[target.hostIndex]
		return fmt.Errorf("host %s, port %d has not accepted a connection: %w", host.Host, host.Port, ctx.Err())
	}
	finished := s.attempt
	s.connection, s.server, s.attempt = finished.result.connection, finished.result.server, nil
	return finished.err
}

// limitDial ends each call of dial after connectTimeout, because the retransmissions of a SYN back off.
func limitDial(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		return dial(ctx, network, address)
	}
}
