package relay

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func (s *session) handleChanges(frame wire.Frame) error {
	request := &pb.FollowRequest{}
	if err := s.conn.Parse(frame, request); err != nil {
		return err
	}
	if err := s.conn.AuthorizeAction("archive", "after_sequence", request.AfterSequence); err != nil {
		return err
	}
	s.isArchiver.Store(true)
	return startStream(s, frame, func(ctx context.Context, emit func(*pb.ChangeBatch) error) error {
		return store.StreamChangeBatches(ctx, s.server.store, request.AfterSequence, emit)
	})
}

// handleStripe serves one of the connections of a standby cluster.
func (s *session) handleStripe(frame wire.Frame) error {
	request := &pb.StripeRequest{}
	if err := s.conn.Parse(frame, request); err != nil {
		return err
	}
	stripe := store.Stripe{Index: uint64(request.Index), Count: uint64(request.Count)}
	history, isSupported := s.server.store.(store.StripedHistory)
	if err := s.conn.AuthorizeAction("standby feed", "after_sequence", request.AfterSequence, "stripe", stripe.Index); err != nil {
		return err
	} else if !isSupported || stripe.Index >= stripe.Count {
		return txn.ErrInvalidArgument.Withf("stripe is %d of %d, expected a lower index and the bundled store", stripe.Index, stripe.Count)
	}
	return startStream(s, frame, func(ctx context.Context, _ func(*pb.ChangeBatch) error) error {
		return store.StreamChangeBatches(ctx, stripe.Select(history), request.AfterSequence, func(batch *pb.ChangeBatch) error {
			s.conn.SendCompressed(wire.Frame{Type: wire.TypeReply, RequestID: frame.RequestID}, batch)
			return s.conn.WaitWritable(ctx)
		})
	})
}

// handleWatch serves the frames of watches. The first one starts the keepalives of the connection.
func (s *session) handleWatch(frame wire.Frame) error {
	if s.watches == nil {
		s.watches = s.server.hub.NewSubscriber(s.conn)
		s.tasks.Go(func() { s.sendKeepalives(s.conn.Context(), s.watches.TakeHasSent) })
	}
	return s.watches.HandleFrame(frame)
}
