package relay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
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

	// loop is nil unless it receives the frames. sharedCost is the cost of the reads in its groups.
	loop       *receiveLoop
	sharedCost atomic.Int64
	// missCount is the number of reads in serveMiss.
	missCount atomic.Int32

	// decoder and transaction validate entries on the receiving goroutine.
	decoder     txn.Decoder
	transaction txn.Transaction
	// enqueueCount belongs to that goroutine too.
	enqueueCount uint64

	// isArchiver says that the connection has requested the change feed.
	isArchiver atomic.Bool

	slotMutex sync.Mutex
	// slot is the lease slot as this connection last wrote it.
	slot *pb.Slot
}

func (s *Server) serveConnection(conn *wire.Conn) {
	session := &session{
		server: s, conn: conn, readGate: lane.NewGate(), taskSlots: make(chan struct{}, maxSessionTasks),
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
	}
	s.removeSession(session)
	s.erasures.removeSession(session)
	if s.verdicts.Remove(conn) {
		s.observeHolderDisconnect()
	}
	if session.watches != nil {
		session.watches.Close()
	}
	session.reads.close()
	session.lookups.close()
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
	if !s.conn.HasBufferedInput() || s.loop != nil {
		s.reads.dispatch()
		s.lookups.dispatch()
	}
}

// joinLoop serves the connection in a receive loop until it closes. It returns false at once if
// that is not possible.
func (s *session) joinLoop() bool {
	s.reads.dispatch()
	s.lookups.dispatch()
	loops := s.server.loops
	if len(loops) == 0 {
		return false
	}
	s.loop = loops[s.server.joinCount.Add(1)%uint64(len(loops))]
	if s.loop.poller.Receive(s.conn, s.receiveFrame) != nil {
		s.loop = nil
	}
	return s.loop != nil
}

func (s *session) handleFrame(frame wire.Frame) error {
	backend := s.server.backend
	switch frame.Type {
	case store.TypeRead:
		return s.handleRead(frame)
	case store.TypeEnqueue:
		return s.handleEnqueue(frame)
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
	case store.TypeAnnounce:
		announcement := &pb.Announcement{}
		if err := s.conn.Parse(frame, announcement); err != nil {
			return err
		}
		relayID := s.server.verdicts.HandleAnnouncement(s.conn, announcement)
		s.conn.Reply(frame, &pb.RelayReport{
			RelayId: relayID, Versions: s.server.countNodeVersions(), HotKeys: s.server.activity.GetHotKeys(),
		}, nil)
		return nil
	case store.TypePublish:
		s.server.activity.ObserveVerdicts(s.server.verdicts.HandleVerdicts(s.conn, frame))
		return nil
	case store.TypeUpdate:
		update := &pb.Update{}
		if err := s.conn.Parse(frame, update); err != nil {
			return err
		}
		if err := s.authorizeUpdate(update); err != nil {
			s.conn.Reply(frame, &pb.UpdateResult{Error: wire.EncodeError(err)}, nil)
			return nil
		}
		return s.startCall(frame, func(ctx context.Context) (wire.Message, error) {
			return s.applyUpdate(ctx, update), nil
		})
	case store.TypeCommit:
		batch := &pb.Batch{}
		if err := s.conn.Parse(frame, batch); err != nil {
			return err
		}
		request := wire.Frame{RequestID: frame.RequestID}
		backend.Commit(batch, func(err error) { s.conn.Reply(request, nil, err) })
		return nil
	case store.TypeStatus:
		return s.startCall(frame, func(ctx context.Context) (wire.Message, error) {
			status := s.server.getStatus(ctx)
			status.Sequencer = s.server.verdicts.GetSequencerStatus()
			status.Warnings = append(status.Warnings, s.server.queueReport.Load().getWarnings()...)
			return status, nil
		})
	case store.TypeTop:
		request := &seqkvv1.GetTopRequest{}
		if err := s.conn.Parse(frame, request); err != nil {
			return err
		}
		return s.startCall(frame, func(context.Context) (wire.Message, error) {
			report := s.server.activity.NewReport(request.Prefix)
			report.Stages = slices.Concat(report.Stages, s.server.verdicts.GetSequencerStatus().GetStages())
			return report, nil
		})
	case store.TypeDrain:
		return startRequestStream(s, frame, &pb.DrainRequest{}, backend.Drain)
	case store.TypeFollow:
		return startRequestStream(s, frame, &pb.FollowRequest{}, backend.Follow)
	case store.TypeChanges:
		return s.handleChanges(frame)
	case store.TypeWatch, store.TypeWatchCredit, store.TypeWatchCancel:
		return s.handleWatch(frame)
	case store.TypeSnapshot:
		request := &pb.SnapshotRequest{}
		if err := s.conn.Parse(frame, request); err != nil {
			return err
		}
		return s.startCall(frame, func(ctx context.Context) (wire.Message, error) {
			return backend.ManageSnapshot(ctx, request)
		})
	case store.TypePages:
		request := &pb.PageRequest{}
		if err := s.conn.Parse(frame, request); err != nil {
			return err
		}
		if err := cmp.Or(s.conn.AuthorizeAction("archive base"), validatePageRequest(request)); err != nil {
			return err
		}
		return startStream(s, frame, func(ctx context.Context, emit func(*pb.Dump) error) error {
			return backend.ReadPages(ctx, request, emit)
		})
	case store.TypePurge:
		return s.handlePurge(frame)
	case store.TypeLockErasure:
		return s.handleErasureLock(frame)
	case store.TypeArchiverProgress:
		return s.handleArchiverProgress(frame)
	case store.TypeBackup:
		if err := s.conn.AuthorizeAction("backup"); err != nil {
			return err
		}
		return startStream(s, frame, backend.Backup)
	default:
		return s.conn.ReportMalformed(frame, errors.New("unknown frame type"))
	}
}

func validatePageRequest(request *pb.PageRequest) error {
	if len(request.End) > 0 && bytes.Compare(request.Start, request.End) >= 0 {
		return txn.ErrInvalidArgument.Withf("page request has start %.64q, which is not below its end", request.Start)
	}
	return txn.Range{Start: request.Start, End: request.End}.Validate()
}

// authorizeUpdate treats every kind of update as administrative, except those of the lease.
func (s *session) authorizeUpdate(update *pb.Update) error {
	switch update.Kind {
	case pb.Update_KIND_CLAIM_STANDBY, pb.Update_KIND_ACQUIRE, pb.Update_KIND_RENEW, pb.Update_KIND_VACATE:
		return nil
	case pb.Update_KIND_FINALIZE:
		return s.conn.AuthorizeAction("upgrade finalize", "cluster_version", update.ClusterVersion)
	case pb.Update_KIND_ADVANCE_CLOCK:
		return s.conn.AuthorizeAction("clock advance")
	case pb.Update_KIND_BEGIN_RESTORE:
		return s.conn.AuthorizeAction("restore")
	default:
		return s.conn.AuthorizeAction(update.Kind.String())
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
	s.server.backend.Enqueue(entry, func(err error) {
		frame.Release()
		if err != nil {
			s.conn.Reply(frame, nil, err)
		} else if !startTime.IsZero() {
			enqueueSeconds.Observe(time.Since(startTime).Seconds())
		}
	})
	return nil
}

func (s *session) answerHeartbeat(ctx context.Context) (wire.Message, error) {
	if err := s.server.checkServing(); err != nil {
		return nil, err
	}
	if err := s.server.passBarrier(ctx); err != nil {
		return nil, err
	}
	if s.server.backend.Now() == 0 {
		return nil, txn.ErrUnavailable.Withf("store %q has no cluster time yet", s.server.endpoint.Name)
	}
	view := s.server.stampView()
	view.IsAvoided = s.server.isAvoided.Load()
	return view, nil
}

func (s *session) applyUpdate(ctx context.Context, update *pb.Update) *pb.UpdateResult {
	if update.Kind == pb.Update_KIND_FINALIZE && update.ClusterVersion > wire.MaxVersion {
		return &pb.UpdateResult{Error: wire.EncodeError(txn.ErrIncompatible.Withf(
			"cluster version %d is above protocol version %d of store %q", update.ClusterVersion, wire.MaxVersion,
			s.server.endpoint.Name))}
	}
	// The update outlives its connection so that the slot it writes is known and can be vacated.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.AttemptTimeout)
	defer cancel()
	state, err := s.server.backend.Update(ctx, update)
	if err == nil {
		s.slotMutex.Lock()
		for _, slot := range []*pb.Slot{state.Holder, state.Standby} {
			if slot.GetRenewal() == state.UpdateCount && slot.GetRenewal() > s.slot.GetRenewal() {
				s.slot = slot
			}
		}
		s.slotMutex.Unlock()
	}
	return &pb.UpdateResult{State: state, Error: wire.EncodeError(err)}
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

func startRequestStream[R wire.Unmarshaler, M wire.Message](
	s *session,
	frame wire.Frame,
	request R,
	run func(context.Context, R, func(M) error) error,
) error {
	if err := s.conn.Parse(frame, request); err != nil {
		return err
	}
	return startStream(s, frame, func(ctx context.Context, emit func(M) error) error { return run(ctx, request, emit) })
}

// startStream answers request with each message that run emits, and then with its error.
func startStream[M wire.Message](s *session, request wire.Frame, run func(context.Context, func(M) error) error) error {
	return s.startTask(func() {
		ctx, cancel := context.WithCancel(s.conn.Context())
		defer cancel()
		s.tasks.Go(func() { s.sendKeepalives(ctx, func() bool { return false }) })
		err := run(ctx, func(message M) error {
			s.conn.Reply(request, message, nil)
			return s.conn.WaitWritable(ctx)
		})
		if err != nil {
			s.conn.Reply(request, nil, err)
		}
	})
}

// sendKeepalives skips an interval in which other frames were sent, as hasSent reports.
func (s *session) sendKeepalives(ctx context.Context, hasSent func() bool) {
	ticker := time.NewTicker(timing.HeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			// A process that is cut off from the log gets no new entries. Its silence makes the
			// client resume the stream on another process.
			if !hasSent() && !s.server.hasBarrierFailed.Load() {
				s.conn.Send(wire.Frame{Type: store.TypeKeepalive}, nil)
			}
		}
	}
}
