package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// MoveNodes tells one node after another to use another relay, timing.PollInterval apart and within
// timing.StallTimeout in all. Each is served until it has moved. If all dialed at once, their handshakes would delay
// the requests of their hosts and of the other relays.
func (s *Server) MoveNodes(ctx context.Context) {
	s.isMovingNodes.Store(true)
	s.mutex.Lock()
	nodes := slices.Collect(maps.Values(s.subscribers))
	s.mutex.Unlock()
	start, interval := time.Now(), min(timing.PollInterval, timing.StallTimeout/time.Duration(len(nodes)+1))
	for index, node := range nodes {
		node.isDraining.Store(true)
		node.conn.Send(wire.Frame{Type: store.TypeGoAway}, nil)
		wakeup.Sleep(ctx, time.Duration(index+1)*interval-time.Since(start))
	}
}

// Drain tells clients to move to other store processes and waits briefly until they have.
func (s *Server) Drain(ctx context.Context) {
	s.mutex.Lock()
	s.isDraining.Store(true)
	for session := range s.sessions {
		session.conn.Send(wire.Frame{Type: store.TypeGoAway}, nil)
	}
	s.mutex.Unlock()
	for deadline := time.Now().Add(timing.StallTimeout); ctx.Err() == nil &&
		time.Now().Before(deadline); time.Sleep(timing.PollInterval) {
		s.mutex.Lock()
		sessionCount := len(s.sessions)
		s.mutex.Unlock()
		if sessionCount == 0 {
			return
		}
	}
}

func (s *Server) newShutdownError() error {
	return txn.ErrUnavailable.Withf("%q is shutting down", s.endpoint.Name)
}
