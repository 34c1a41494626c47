package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/lease"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/changefeed"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxSessionTasks limits the requests of one connection that run in their own goroutines.
const maxSessionTasks = 256

// session is one client connection.
type session struct {
	server *Server
	conn   *wire.Conn
	// lookups has the outcome reads of clients. Each can take megabytes from the backend, and none passes admission.
	reads, lookups readQueue
	readGate       *lane.Gate
	tasks          sync.WaitGroup
	taskSlots      chan struct{}
	candidate      *pb.Candidate // Guarded by server.mutex.
	// origin is zero until the connection has subscribed to the relay.
	origin uint64
	// queueReport is the last one that the node was sent.
	queueReport *queueReport
	// watches is nil until the connection has sent a watch.
	watches *changefeed.Subscriber
	// purge is nil until the connection has requested one.
	purge *purgeRun

	// grouper is that of the goroutine that receives the frames.
	grouper *readGrouper

	// decoder and transaction validate entries on the receiving goroutine.
	decoder     txn.Decoder
	transaction txn.Transaction
	// enqueueCount belongs to that goroutine too.
	enqueueCount uint64

	enqueues enqueueTracker

	// isArchiver says that the connection has requested the change feed.
	isArchiver atomic.Bool
	// isDraining says that Server.MoveNodes has told the node to leave.
	isDraining atomic.Bool

	slotMutex sync.Mutex
	// slot is the lease slot as this connection last wrote it.
	slot *pb.Slot
}

func (s *Server) serveConnection(conn *wire.Conn) {
	session := &session{
		server: s, conn: conn, readGate: lane.NewGate(), taskSlots: make(chan struct{}, maxSessionTasks),
		grouper: &readGrouper{server: s},
	}
	conn.SetGate(s.requestGate)
	session.reads.initialize(session)
	session.lookups.initialize(session)
	s.addSession(session)
	for {
		frame, err := conn.Receive()
		if err != nil {
			break
		}
		session.receiveFrame(frame)
		// The connections of a sequencer do not register, and keep their own goroutines.
		if frame.Type == store.TypeRegister && session.joinLoop() {
			break
		}
		if !conn.HasBufferedInput() {
			session.grouper.dispatch()
		}
	}
	session.grouper.dispatch()
	s.removeSession(session)
	s.erasures.removeSession(session)
	if s.verdicts.Remove(conn) {
		s.observeHolderDisconnect()
	}
	if session.watches != nil {
		session.watches.Close()
	}
	session.tasks.Wait()
	// A closed connection is the fastest sign of a crashed sequencer. The update has no effect if
	// the node has renewed through another connection since.
	if session.slot != nil && !s.isDraining.Load() {
		s.vacateSlot(context.Background(), lease.NewVacateUpdate(session.slot), "connection closed")
	}
}

func (s *session) receiveFrame(frame wire.Frame) {
	s.writeQueueReport()
	err := s.handleFrame(frame)
	if err != nil {
		s.conn.Reply(frame, nil, err)
	}
	if err != nil || frame.Type != store.TypeEnqueue {
		frame.Release()
	}
}

func (s *session) handleFrame(frame wire.Frame) error {
	switch frame.Type {
	case store.TypeRead:
		return s.handleRead(frame)
	case store.TypeEnqueue:
		return s.handleEnqueue(frame)
	case store.TypeCheckEnqueue:
		return s.handleCheckEnqueue(frame)
	case store.TypeHeartbeat:
		return s.startCall(frame, s.answerHeartbeat)
	case store.TypeRegister:
		candidate := &pb.Candidate{}
		if err := s.conn.Parse(frame, candidate); err != nil {
			return err
		}
		s.server.addSubscriber(s, candidate)
		s.subscribeToRelay()
		return nil
	case store.TypeSnapshot:
		request := &pb.SnapshotRequest{}
		if err := s.conn.Parse(frame, request); err != nil {
			return err
		}
		return s.startCall(frame, func(ctx context.Context) (wire.Message, error) {
			return s.server.manageSnapshot(ctx, request)
		})
	case store.TypeTop:
		request := &seqkvv1.GetTopRequest{}
		if err := s.conn.Parse(frame, request); err != nil {
			return err
		}
		return s.startCall(frame, func(ctx context.Context) (wire.Message, error) {
			return s.server.fetchTop(ctx, request), nil
		})
	default:
		if s.server.store == nil {
			return txn.ErrUnavailable.Withf("%q is a relay, and frames of type %d need a store", s.server.endpoint.Name,
				frame.Type)
		}
		return s.handleStoreFrame(frame)
	}
}

func (s *session) subscribeToRelay() {
	if s.origin == 0 {
		s.origin = s.server.verdicts.Subscribe(s.conn)
	}
}

// handleEnqueue validates the entry in full, because every replica and every future sequencer
// would stop at an entry that it cannot decode.
func (s *session) handleEnqueue(frame wire.Frame) error {
	s.decoder.Reset()
	if err := s.decoder.Decode(frame.Body, &s.transaction); err != nil {
		return s.conn.ReportMalformed(frame, err)
	}
	if err := s.transaction.Validate(); err != nil {
		return err
	} else if err := s.server.checkTakesCommits(); err != nil {
		return err
	}
	s.subscribeToRelay()
	txn.Entry(frame.Body).SetOrigin(s.origin)
	entry := frame.Body
	frame.Body = nil
	s.server.activity.ObserveCommit(&s.transaction, len(entry))
	var startTime time.Time
	if s.enqueueCount%enqueueTimingInterval == 0 {
		startTime = time.Now()
	}
	s.enqueueCount++
	// The sequencer refuses only an entry with a read version.
	isTracked, resendCount := s.transaction.HasReadVersion, s.server.getResendCount()
	if isTracked {
		s.enqueues.add(frame.RequestID)
	}
	s.server.backend.Enqueue(entry, func(err error) {
		frame.Release()
		if isTracked {
			s.enqueues.complete(frame.RequestID, s.server.getResendCount() != resendCount)
		}
		if err != nil {
			s.conn.Reply(frame, nil, err)
		} else if !startTime.IsZero() {
			enqueueSeconds.Observe(time.Since(startTime).Seconds())
		}
	})
	return nil
}

func (s *session) answerHeartbeat(ctx context.Context) (wire.Message, error) {
	if err := s.server.CheckServing(); err != nil {
		return nil, err
	}
	if s.isDraining.Load() {
		return nil, s.server.newShutdownError()
	}
	if err := s.server.passBarrier(ctx); err != nil {
		return nil, err
	}
	if s.server.backend.Now() == 0 {
		return nil, txn.ErrUnavailable.Withf("%q has no cluster time yet", s.server.endpoint.Name)
	}
	view := s.server.stampView()
	view.IsAvoided = s.server.isAvoided.Load() || s.server.isMovingNodes.Load()
	return view, nil
}

func (s *session) startTask(task func()) error {
	select {
	case s.taskSlots <- struct{}{}:
	default:
		return txn.ErrUnavailable.Withf("connection has %d requests in progress", maxSessionTasks)
	}
	s.tasks.Go(func() {
		defer func() { <-s.taskSlots }()
		task()
	})
	return nil
}

// startCall answers request with the result of call, which runs in its own goroutine.
func (s *session) startCall(request wire.Frame, call func(context.Context) (wire.Message, error)) error {
	return s.startTask(func() {
		ctx, cancel := context.WithTimeout(s.conn.Context(), timing.LinkTimeout)
		defer cancel()
		reply, err := call(ctx)
		s.conn.Reply(request, reply, err)
	})
}
