// Package relay serves nodes. It passes their reads and entries to a backend, and the verdicts to them. In a store
// process it also serves the sequencer and the tools, and drives the lease arbiter.
package relay

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/lease"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/changefeed"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/verdict"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/internal/workerpool"
)

// Backend is the part of store.Backend that every relay needs.
type Backend interface {
	Now() int64
	ReadClock() clustertime.Reading
	Read(ctx context.Context, requests []*pb.ReadRequest) []*pb.ReadResult
	Enqueue(entry txn.Entry, done func(error))
	Watch(ctx context.Context, emit func(*pb.View))
	ManageSnapshot(ctx context.Context, request *pb.SnapshotRequest) (*pb.SnapshotResult, error)
	MeasureQueues() flow.Delays
	CheckReady() error
}

// Server is one relay: that of a store process, or that of a host.
type Server struct {
	endpoint *wire.Endpoint
	backend  Backend
	// store is backend in a store process. It and hub are nil on a host.
	store store.Backend
	start time.Time
	view  atomic.Pointer[pb.View]
	// isMovingNodes is set by MoveNodes, and isDraining by Drain.
	isMovingNodes, isDraining atomic.Bool
	// isAvoided says that isBackendAvoided has held for timing.ResponseTimeout, or since the start, or that the
	// process is cut off from the sequencer.
	isAvoided atomic.Bool
	// lastPreferred belongs to the goroutine of Run.
	lastPreferred time.Time
	// hasBarrierFailed says that the last freshness barrier of watchBarrier failed.
	hasBarrierFailed atomic.Bool
	// streamCount is the number of streams whose keepalives depend on hasBarrierFailed.
	streamCount atomic.Int32

	// requestGate admits large requests, and readGate reads with large results.
	requestGate, readGate *lane.Gate

	queueReport atomic.Pointer[queueReport]

	progress progressTracker
	erasures erasureState
	verdicts *verdict.Relay
	// verdictLoss is updated by the goroutine of Run.
	verdictLoss verdictLossDetector
	// sources has the verdict links of a host's relay, and hosts their other end in a store process. Each may be nil.
	sources   *verdict.LinkSet
	hosts     *verdict.Hosts
	activity  *activity.Recorder
	hub       *changefeed.Hub
	loops     []*receiveLoop
	joinCount atomic.Uint64

	// ctx ends with Run.
	ctx    context.Context
	cancel context.CancelFunc
	// readWorkers run groupCount values of *readGroup, which then go to idleGroups.
	readWorkers workerpool.Pool
	groupCount  atomic.Int32
	idleGroups  sync.Pool

	mutex    sync.Mutex
	arbiter  lease.Arbiter
	sessions map[*session]struct{}
	// subscribers has the sessions that registered, by their candidate.
	subscribers map[*pb.Candidate]*session
	// local is nil unless the process has a node of its own, which is registered as localCandidate.
	local          LocalNode
	localCandidate *pb.Candidate
}

// LocalNode is a candidate for the lease inside the store process. Its methods must not block.
type LocalNode interface {
	// ObserveView gets every view.
	ObserveView(*pb.View)
	// GetCandidate returns the same pointer until the candidate changes. isAvoided says that the
	// process is not ready.
	GetCandidate(isAvoided bool) *pb.Candidate
	AcceptOffer()
	GetPublisher() *verdict.Publisher
}

// New registers the store service on endpoint. The caller runs endpoint.Serve and Run. The relay is that of a store
// process if backend is a store.Backend.
func New(endpoint *wire.Endpoint, backend Backend) *Server {
	s := &Server{
		endpoint: endpoint, backend: backend, start: time.Now(), verdicts: verdict.NewRelay(),
		requestGate: lane.NewGate(), readGate: lane.NewGate(),
		sessions: make(map[*session]struct{}), subscribers: make(map[*pb.Candidate]*session),
	}
	if s.store, _ = backend.(store.Backend); s.store != nil {
		s.hub = changefeed.NewHub(s.store, func() *pb.State { return s.view.Load().GetState() })
	} else {
		s.sources = verdict.NewHostLinks(endpoint, s.serveSource)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.loops = newReceiveLoops(s)
	s.activity = activity.NewRecorder(activity.NewStageMeter(endpoint.Name, stageSeconds))
	s.isAvoided.Store(true)
	endpoint.HandleNodes(store.Service, s.serveConnection)
	return s
}

// SetLocalNode makes local a candidate for the lease, and the source of verdicts for the relays of hosts. Call it
// before Run.
func (s *Server) SetLocalNode(local LocalNode) {
	s.local, s.localCandidate = local, &pb.Candidate{}
	s.hosts = verdict.ServeHosts(local.GetPublisher(), s.verdicts)
}

// Run forwards views to nodes and times the lease until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer s.readWorkers.Close()
	defer s.cancel()
	tasks.Go(func() { s.backend.Watch(ctx, func(view *pb.View) { s.observeView(ctx, view) }) })
	if s.store != nil {
		tasks.Go(func() { s.watchBarrier(ctx) })
		tasks.Go(func() { s.raiseClusterVersion(ctx) })
		tasks.Go(func() { s.hub.Run(ctx) })
	} else {
		defer s.sources.Close()
	}
	if reporter, ok := s.backend.(store.CommitReporter); ok {
		tasks.Go(func() { reporter.ReportCommits(ctx, s.reportCommit) })
	}
	tasks.Go(func() { s.measureQueues(ctx) })
	tasks.Go(func() { s.activity.Run(ctx) })
	for _, loop := range s.loops {
		tasks.Go(func() { loop.poller.Run(ctx) })
	}
	for s.awaitTick(ctx, timing.TickInterval) {
		s.tickArbiter(ctx)
		now := time.Now()
		s.updateVerdictLoss(now)
		s.updateAvoidance(now)
		s.updateRoundInterval()
	}
}

// awaitTick waits for the next multiple of interval, or of timing.MaintenanceInterval in a store that takes no nodes.
// It returns false once ctx has ended.
func (s *Server) awaitTick(ctx context.Context, interval time.Duration) bool {
	if s.view.Load().GetIsStorageOnly() {
		interval = timing.MaintenanceInterval
	}
	return wakeup.SleepUntilTick(ctx, interval)
}

func (s *Server) updateAvoidance(now time.Time) {
	if !s.isBackendAvoided() {
		s.lastPreferred = now
	}
	// The delay covers an election, in which no process is ready. The nodes that leave the failed leader would
	// otherwise wait for a better process after it has ended.
	s.isAvoided.Store(now.Sub(s.lastPreferred) > timing.ResponseTimeout || s.verdictLoss.isCutOff.Load())
}

// isBackendAvoided reports whether nodes should prefer another process.
func (s *Server) isBackendAvoided() bool {
	if backend, ok := s.backend.(interface{ IsAvoided() bool }); ok {
		return backend.IsAvoided()
	}
	return s.backend.CheckReady() != nil
}

// watchBarrier maintains hasBarrierFailed until ctx ends. A ready store without streams runs no barriers.
func (s *Server) watchBarrier(ctx context.Context) {
	for s.awaitTick(ctx, timing.HeartbeatInterval) {
		if view := s.view.Load(); s.streamCount.Load() == 0 && (!s.isAvoided.Load() || view == nil || view.IsStorageOnly) {
			s.hasBarrierFailed.Store(view == nil)
			continue
		}
		attemptContext, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
		s.hasBarrierFailed.Store(s.passBarrier(attemptContext) != nil)
		cancel()
	}
}

// passBarrier returns nil if this process can serve a fresh read.
func (s *Server) passBarrier(ctx context.Context) error {
	return wire.DecodeError(s.backend.Read(ctx, []*pb.ReadRequest{{}})[0].Error)
}

func (s *Server) tickArbiter(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.verdicts.Tick(s.view.Load().GetState().GetHolder())
	if s.local != nil {
		if candidate := s.local.GetCandidate(s.isAvoided.Load()); candidate != s.localCandidate {
			s.arbiter.RemoveCandidate(s.localCandidate)
			s.arbiter.AddCandidate(candidate)
			s.localCandidate = candidate
		}
	}
	if s.view.Load().GetIsStorageOnly() {
		// Its state of the lease is too old.
		return
	}
	updates, offer := s.arbiter.Tick(time.Since(s.start))
	for _, update := range updates {
		// Only store processes time the lease.
		if s.store != nil {
			go s.vacateSlot(ctx, update, "expired")
		}
	}
	switch offer {
	case nil:
	case s.localCandidate:
		s.local.AcceptOffer()
	default:
		s.subscribers[offer].conn.Send(wire.Frame{Type: store.TypeOffer}, nil)
	}
}

// observeHolderDisconnect is called when the holder's verdict link has closed. A holder inside a
// store process renews without a connection, so this is the fastest sign of its crash. Only the
// standby's process acts on it, because the other links also close when their own store fails.
func (s *Server) observeHolderDisconnect() {
	state := s.view.Load().GetState()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state.GetHolder() != nil && s.local != nil && store.IsOccupiedBy(state.Standby, s.localCandidate.Origin) {
		go s.vacateSlot(context.Background(), lease.NewVacateUpdate(state.Holder), "verdict link closed")
	}
}

func (s *Server) countNodeVersions() []*pb.SequencerStatus_Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connections := make([]*wire.Conn, 0, len(s.subscribers))
	for candidate, subscriber := range s.subscribers {
		if candidate.Origin != 0 {
			connections = append(connections, subscriber.conn)
		}
	}
	// A finalization would cut off an older archiver like an older node.
	for session := range s.sessions {
		if session.isArchiver.Load() && session.conn.Version < wire.MaxVersion {
			connections = append(connections, session.conn)
		}
	}
	return verdict.CountVersions(connections)
}

func (s *Server) vacateSlot(ctx context.Context, update *pb.Update, cause string) {
	ctx, cancel := context.WithTimeout(ctx, timing.AttemptTimeout)
	defer cancel()
	// After a failure the arbiter tries again, unless the slot has changed.
	if _, err := s.store.Update(ctx, update); err == nil {
		slog.Info("vacated lease slot", "node", update.Candidate.GetName(), "cause", cause)
	}
}

func (s *Server) observeView(ctx context.Context, view *pb.View) {
	if view.State == nil {
		return
	}
	batchSequence.Set(float64(view.State.Sequence))
	s.progress.observeState(view.State)
	s.mutex.Lock()
	s.arbiter.Observe(time.Since(s.start), view)
	if previous := s.view.Swap(view); previous == nil || !store.IsEquivalentView(previous, view) {
		s.endpoint.SetClusterVersion(view.State.ClusterVersion)
		s.broadcastView()
		if s.sources != nil {
			s.sources.SetAddresses(verdict.ListSources(view))
		}
	}
	if s.local != nil {
		s.local.ObserveView(view)
	}
	s.mutex.Unlock()
	s.tickArbiter(ctx)
}

// broadcastView requires s.mutex.
func (s *Server) broadcastView() {
	view := s.stampView()
	subscribers := make([]*session, 0, len(s.subscribers))
	for candidate, subscriber := range s.subscribers {
		if store.IsOccupiedBy(view.State.Standby, candidate.Origin) ||
			store.IsOccupiedBy(view.State.Holder, candidate.Origin) {
			// A takeover waits for these two, so they go first.
			subscribers = slices.Insert(subscribers, 0, subscriber)
		} else {
			subscribers = append(subscribers, subscriber)
		}
	}
	for _, subscriber := range subscribers {
		subscriber.conn.Send(wire.Frame{Type: store.TypeView}, view)
	}
}

// stampView returns the current view with the current time. It requires that a view exists.
func (s *Server) stampView() *pb.View {
	view := s.view.Load().CloneVT()
	reading := s.backend.ReadClock()
	view.Time, view.SteadyDuration = reading.Time, reading.Steady.Microseconds()
	if s.verdictLoss.isCutOff.Load() {
		setMaxPenalty(view, s.endpoint.Address)
	}
	return view
}

// CheckServing returns txn.ErrUnavailable unless clients should use this process.
func (s *Server) CheckServing() error {
	if s.isDraining.Load() {
		return s.newShutdownError()
	}
	// A store that is not ready may be the only choice. The nodes of a host always have the stores.
	if s.store == nil {
		if err := s.backend.CheckReady(); err != nil {
			return err
		}
		if s.verdictLoss.isCutOff.Load() {
			return txn.ErrUnavailable.Withf("relay %q gets no verdicts from the sequencer", s.endpoint.Name)
		}
	}
	if s.view.Load() == nil {
		return store.NewNotJoinedError(s.endpoint.Name)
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
