package relay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// handleStoreFrame serves the frames that only the relay in a store process takes.
func (s *session) handleStoreFrame(frame wire.Frame) error {
	backend := s.server.store
	switch frame.Type {
	case store.TypeAnnounce, store.TypePublish, store.TypeForward, store.TypeHold, store.TypeCommitted:
		return s.server.handleSequencerFrame(s.conn, frame)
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
		if batch.Replicated != nil {
			if err := s.conn.AuthorizeAction("standby promote"); err != nil {
				return err
			}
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
	case store.TypeDrain:
		return startRequestStream(s, frame, &pb.DrainRequest{}, backend.Drain)
	case store.TypeFollow:
		return startRequestStream(s, frame, &pb.FollowRequest{}, backend.Follow)
	case store.TypeChanges:
		return s.handleChanges(frame)
	case store.TypeStripe:
		return s.handleStripe(frame)
	case store.TypeWatch, store.TypeWatchCredit, store.TypeWatchCancel:
		return s.handleWatch(frame)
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
		if err := cmp.Or(s.conn.AuthorizeAction("backup"), s.server.checkTakesCommits()); err != nil {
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

// authorizeUpdate treats every kind of update as administrative, except those of the lease and of previous values.
func (s *session) authorizeUpdate(update *pb.Update) error {
	switch update.Kind {
	case pb.Update_KIND_CLAIM_STANDBY, pb.Update_KIND_ACQUIRE, pb.Update_KIND_RENEW, pb.Update_KIND_VACATE,
		pb.Update_KIND_RECORD:
		return nil
	case pb.Update_KIND_FINALIZE:
		return s.conn.AuthorizeAction("upgrade finalize", "cluster_version", update.ClusterVersion)
	case pb.Update_KIND_ADVANCE_CLOCK:
		return s.conn.AuthorizeAction("clock advance")
	case pb.Update_KIND_ARCHIVE_PROGRESS:
		return s.conn.AuthorizeRoutineAction("archive progress")
	case pb.Update_KIND_BEGIN_RESTORE:
		return s.conn.AuthorizeAction("restore")
	case pb.Update_KIND_REPLICATION:
		action := update.Replication.GetAction()
		if action == pb.ReplicationUpdate_ACTION_READ || action == pb.ReplicationUpdate_ACTION_REPORT {
			return s.conn.AuthorizeRoutineAction(action.String())
		}
		return s.conn.AuthorizeAction(action.String(), "peer_cluster_id", update.Replication.GetPeer().GetClusterId())
	default:
		return s.conn.AuthorizeAction(update.Kind.String())
	}
}

func (s *session) applyUpdate(ctx context.Context, update *pb.Update) *pb.UpdateResult {
	if update.Kind == pb.Update_KIND_FINALIZE && update.ClusterVersion > wire.MaxVersion {
		return &pb.UpdateResult{Error: wire.EncodeError(txn.ErrIncompatible.Withf(
			"cluster version %d is above protocol version %d of store %q", update.ClusterVersion, wire.MaxVersion,
			s.server.endpoint.Name))}
	}
	// A replica of protocol version 6 would apply it differently. The log of such a replica can have these updates at
	// cluster version 6, so store.ApplyUpdate does not refuse them.
	if state := s.server.view.Load().GetState(); state != nil && state.ClusterVersion < wire.ClusterVersion7 &&
		update.Kind == pb.Update_KIND_REPLICATION && update.Replication.GetAction() != pb.ReplicationUpdate_ACTION_READ {
		return &pb.UpdateResult{Error: wire.EncodeError(txn.ErrIncompatible.Withf(
			"a standby requires cluster version %d, but the cluster has version %d; run 'seqkv upgrade finalize'",
			wire.ClusterVersion7, state.ClusterVersion))}
	}
	// The update outlives its connection so that the slot it writes is known and can be vacated.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timing.AttemptTimeout)
	defer cancel()
	state, err := s.server.store.Update(ctx, update)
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
	s.server.streamCount.Add(1)
	defer s.server.streamCount.Add(-1)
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
