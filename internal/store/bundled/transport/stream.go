package transport

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// RelayServiceName is the part of the service that a relay outside a store may use, from protocol version 6.
const RelayServiceName = "relay"

// Dial connects to the cluster service at address within timeout, or to its part for relays if endpoint is one.
func Dial(ctx context.Context, endpoint *wire.Endpoint, address string, timeout time.Duration) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if endpoint.IsRelay {
		return endpoint.Dial(ctx, address, RelayServiceName)
	}
	return endpoint.Dial(ctx, address, ServiceName)
}

// ReceiveReply skips the keepalives on conn, which has one call, and parses its reply into response unless that is nil. It
// fails if the peer is silent for timeout.
func ReceiveReply(conn *wire.Conn, response wire.Unmarshaler, timeout time.Duration) error {
	for {
		reply, err := conn.ReceiveWithin(timeout)
		if err = cmp.Or(err, reply.GetError()); err != nil {
			return err
		} else if reply.Type == wire.TypeReply && response != nil {
			return conn.Parse(reply, response)
		} else if reply.Type == wire.TypeReply {
			return nil
		}
	}
}

// Stream is a dedicated connection on which a peer answers one request with many frames.
type Stream struct {
	conn *wire.Conn
	stop func() bool
}

// OpenStream connects to address within timeout and sends request. The stream closes when ctx ends.
func OpenStream(
	ctx context.Context,
	endpoint *wire.Endpoint,
	address string,
	timeout time.Duration,
	frameType wire.Type,
	request wire.Message,
) (*Stream, error) {
	conn, err := Dial(ctx, endpoint, address, timeout)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		// The caller's own deadline has not passed, so it may try again.
		return nil, txn.ErrUnavailable.Withf("no connection to %s within %s: %v", address, timeout, err)
	} else if err != nil {
		return nil, err
	}
	conn.Send(wire.Frame{Type: frameType}, request)
	return &Stream{conn: conn, stop: context.AfterFunc(ctx, conn.Close)}, nil
}

// Receive parses the next frame into message. It fails if the peer is silent for timeout.
func (s *Stream) Receive(message wire.Unmarshaler, timeout time.Duration) error {
	frame, err := s.conn.ReceiveWithin(timeout)
	if err != nil {
		return txn.ErrUnavailable.Withf("stream from %q failed: %v", s.conn.Peer.Name, err)
	}
	if err := frame.GetError(); err != nil {
		return err
	}
	return s.conn.Parse(frame, message)
}

func (s *Stream) Close() {
	s.stop()
	s.conn.Close()
}
