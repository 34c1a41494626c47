// Package server serves a store.Backend to nodes, and drives the lease arbiter.
package server

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/lease"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// updateTimeout limits one attempt to apply a lease update.
	updateTimeout = time.Second
	// drainTimeout limits how long Drain waits for clients to disconnect.
	drainTimeout      = 500 * time.Millisecond
	drainPollInterval = 5 * time.Millisecond
)

// Server is the node-facing side of one store process.
type Server struct {
	endpoint   *wire.Endpoint
	backend    store.Backend
	start      time.Time
	view       atomic.Pointer[pb.View]
	isDraining atomic.Bool
	// isAvoided is the result of isBackendAvoided at the last tick.
	isAvoided atomic.Bool
	// isCutOff says that the last freshness barrier of watchBarrier failed.
	isCutOff atomic.Bool

	loops     []*receiveLoop
	joinCount atomic.Uint64

	mutex    sync.Mutex
	arbiter  lease.Arbiter
	sessions map[*session]struct{}
	// subscribers has the sessions that registered, by their candidate.
	subscribers map[*pb.Candidate]*session
}

// New registers the store service on endpoint. The caller runs endpoint.Serve and Run.
func New(endpoint *wire.Endpoint, backend store.Backend) *Server {
	s := &Server{
		endpoint: endpoint, backend: backend, start: time.Now(),
		sessions: make(map[*session]struct{}), subscribers: make(map[*pb.Candidate]*session),
	}
	s.loops = newReceiveLoops(s)
	endpoint.Handle(store.Service, s.serveConnection)
	return s
}

// Run forwards views to nodes and times the lease until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.backend.Watch(ctx, func(view *pb.View) { s.observeView(ctx, view) }) })
	tasks.Go(func() { s.watchBarrier(ctx) })
	for _, loop := range s.loops {
		tasks.Go(func() { loop.run(ctx) })
	}
	ticker := time.NewTicker(lease.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.tickArbiter(ctx)
			s.isAvoided.Store(s.isBackendAvoided())
		}
	}
}

// isBackendAvoided reports whether nodes should prefer another process.
func (s *Server) isBackendAvoided() bool {
	if backend, ok := s.backend.(interface{ IsAvoided() bool }); ok {
		return backend.IsAvoided()
	}
	return s.backend.CheckReady() != nil
}

// watchBarrier maintains isCutOff until ctx ends.
func (s *Server) watchBarrier(ctx context.Context) {
	for wakeup.Sleep(ctx, store.KeepaliveInterval) {
		attemptContext, cancel := context.WithTimeout(ctx, taskTimeout)
		s.isCutOff.Store(s.passBarrier(attemptContext) != nil)
		cancel()
	}
}

// passBarrier returns nil if this process can serve a fresh read.
func (s *Server) passBarrier(ctx context.Context) error {
	return wire.DecodeError(s.backend.Read(ctx, []*pb.ReadRequest{{}})[0].Error)
}

// Drain tells clients to move to other store processes and waits briefly until they have.
func (s *Server) Drain(ctx context.Context) {
	s.mutex.Lock()
	s.isDraining.Store(true)
	for session := range s.sessions {
		session.conn.Send(wire.Frame{Type: store.TypeGoAway}, nil)
	}
	s.mutex.Unlock()
	for deadline := time.Now().Add(drainTimeout); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(drainPollInterval) {
		s.mutex.Lock()
		sessionCount := len(s.sessions)
		s.mutex.Unlock()
		if sessionCount == 0 {
			return
		}
	}
}

func (s *Server) tickArbiter(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	updates, offer := s.arbiter.Tick(time.Since(s.start))
	for _, update := range updates {
		go s.vacateSlot(ctx, update, "expired")
	}
	if offer != nil {
		s.subscribers[offer].conn.Send(wire.Frame{Type: store.TypeOffer}, nil)
	}
}

func (s *Server) vacateSlot(ctx context.Context, update *pb.Update, cause string) {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	// After a failure the arbiter tries again, unless the slot has changed.
	if _, err := s.backend.Update(ctx, update); err == nil {
		slog.Info("vacated lease slot", "node", update.Candidate.GetName(), "cause", cause)
	}
}

func (s *Server) observeView(ctx context.Context, view *pb.View) {
	if view.State == nil {
		return
	}
	s.mutex.Lock()
	s.arbiter.Observe(time.Since(s.start), view)
	if previous := s.view.Swap(view); previous == nil || !store.IsEquivalentView(previous, view) {
		s.endpoint.SetClusterVersion(view.State.ClusterVersion)
		s.broadcastView()
	}
	s.mutex.Unlock()
	s.tickArbiter(ctx)
}

// broadcastView requires s.mutex.
func (s *Server) broadcastView() {
	view := s.stampView()
	subscribers := make([]*session, 0, len(s.subscribers))
	for candidate, subscriber := range s.subscribers {
		if store.IsOccupiedBy(view.State.Standby, candidate.Origin) || store.IsOccupiedBy(view.State.Holder, candidate.Origin) {
			// A takeover waits for these two, so they go first.
			subscribers = slices.Insert(subscribers, 0, subscriber)
		} else {
			subscribers = append(subscribers, subscriber)
		}
	}
	for _, subscriber := range subscribers {
		subscriber.conn.Send(wire.Frame{Type: store.TypeView}, view)
	}
	for session := range s.sessions {
		if uint32(session.conn.Version) < view.State.ClusterVersion {
			session.conn.Close()
		}
	}
}

// stampView returns the current view with the current time. It requires that a view exists.
func (s *Server) stampView() *pb.View {
	view := s.view.Load().CloneVT()
	view.Time = s.backend.Now()
	return view
}

// checkServing returns txn.ErrUnavailable unless clients should use this process.
func (s *Server) checkServing() error {
	if s.isDraining.Load() {
		return txn.ErrUnavailable.Withf("store %q is shutting down", s.endpoint.Name)
	}
	if s.view.Load() == nil {
		return txn.ErrUnavailable.Withf("store %q has not joined a cluster yet", s.endpoint.Name)
	}
	return nil
}

func (s *Server) addSession(session *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[session] = struct{}{}
	if s.isDraining.Load() {
		session.conn.Send(wire.Frame{Type: store.TypeGoAway}, nil)
	}
}

func (s *Server) removeSession(session *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, session)
	s.removeSubscriber(session)
}

// removeSubscriber requires s.mutex.
func (s *Server) removeSubscriber(session *session) {
	if session.candidate != nil {
		delete(s.subscribers, session.candidate)
		s.arbiter.RemoveCandidate(session.candidate)
	}
}

func (s *Server) addSubscriber(session *session, candidate *pb.Candidate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeSubscriber(session)
	session.candidate = candidate
	s.subscribers[candidate] = session
	s.arbiter.AddCandidate(candidate)
	if s.view.Load() != nil {
		session.conn.Send(wire.Frame{Type: store.TypeView}, s.stampView())
	}
}
