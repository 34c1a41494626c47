package client

import (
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

// streamTimeout is the silence after which a stream that can resume moves to another process.
const streamTimeout = 5 * timing.HeartbeatInterval

var errLastMessage = errors.New("end of stream")

// receiveStream sends request on a new connection and passes each reply to handle until an error.
// A slow handle stops the reading, which is the flow control.
func (c *Client) receiveStream(ctx context.Context, address string, frameType wire.Type, request wire.Message,
	timeout time.Duration, handle func(*wire.Conn, wire.Frame) error,
) error {
	sendRequest := func(conn *wire.Conn) { conn.Send(wire.Frame{Type: frameType, RequestID: 1}, request) }
	return c.receiveFrames(ctx, address, timeout, sendRequest, func(conn *wire.Conn, frame wire.Frame) error {
		switch frame.Type {
		case wire.TypeReply:
			return handle(conn, frame)
		case wire.TypeError:
			return frame.GetError()
		default:
			return conn.ReportMalformed(frame, errors.New("unexpected frame"))
		}
	})
}

// receiveFrames passes a new connection to begin, and then each frame except keepalives to handle. It ends
// at an error, after timeout without a frame, and when the store process shuts down.
func (c *Client) receiveFrames(ctx context.Context, address string, timeout time.Duration,
	begin func(*wire.Conn), handle func(*wire.Conn, wire.Frame) error,
) error {
	dialContext, cancel := context.WithTimeout(ctx, timeout)
	conn, err := c.dialMember(dialContext, address)
	cancel()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	begin(conn)
	for err == nil {
		var frame wire.Frame
		if frame, err = conn.ReceiveWithin(timeout); err != nil {
			break
		}
		switch frame.Type {
		case store.TypeKeepalive:
		case store.TypeGoAway:
			err = txn.ErrUnavailable.Withf("store %q is shutting down", conn.Peer.Name)
		default:
			err = handle(conn, frame)
		}
	}
	return err
}

// followStream is receiveStream with reconnection, to the stores that r prefers. emit advances request.
func followStream[T any, M interface {
	*T
	wire.Unmarshaler
}](ctx context.Context, l *Log, r route, frameType wire.Type, request wire.Message, emit func(M) error) error {
	ctx, cancel := l.bindContext(ctx)
	defer cancel()
	var finalErr error
	r.client, r.failures = l.client, newFailureTimes(timing.ElectionGrace)
	r.run(ctx, func(ctx context.Context, address string) bool {
		err := l.client.receiveStream(ctx, address, frameType, request, r.scaleTimeout(
			streamTimeout), func(conn *wire.Conn, frame wire.Frame) error {
			message := M(new(T))
			if err := conn.Parse(frame, message); err != nil {
				return err
			}
			r.recordSuccess()
			finalErr = emit(message)
			return finalErr
		})
		if errors.Is(err, txn.ErrTruncated) || errors.Is(err, txn.ErrHistoryTruncated) ||
			errors.Is(err, txn.ErrPermissionDenied) {
			finalErr = err
		}
		return finalErr != nil
	})
	if finalErr == nil {
		return txn.AsError(ctx.Err())
	}
	return finalErr
}

// Drain implements store.Log.
func (l *Log) Drain(ctx context.Context, request *pb.DrainRequest, emit func(*pb.Chunk) error) error {
	request = request.CloneVT()
	return followStream(ctx, l, route{partition: request.Partition}, store.TypeDrain, request, func(chunk *pb.Chunk) error {
		request.Start, request.Guard = chunk.Start+uint64(len(chunk.Entries)), cmp.Or(chunk.Guard, request.Guard)
		return emit(chunk)
	})
}

// Follow implements store.Log.
func (l *Log) Follow(ctx context.Context, request *pb.FollowRequest, emit func(*pb.Batch) error) error {
	request = request.CloneVT()
	return followStream(ctx, l, route{}, store.TypeFollow, request, func(batch *pb.Batch) error {
		request.AfterSequence = batch.Sequence
		return emit(batch)
	})
}

// Backup emits the chunks of one snapshot. It does not resume after a failure.
func (c *Client) Backup(ctx context.Context, emit func(*pb.Dump) error) error {
	return c.receiveDumps(ctx, c.getPrimaryStore(), store.TypeBackup, nil, emit)
}

// receiveDumps emits the replies to request through the one that has Last set. An error of the connection is
// txn.ErrUnavailable, and an error of emit is unchanged.
func (c *Client) receiveDumps(
	ctx context.Context, address string, frameType wire.Type, request wire.Message, emit func(*pb.Dump) error,
) error {
	var emitErr error
	err := c.receiveStream(ctx, address, frameType, request, timing.TransferTimeout,
		func(conn *wire.Conn, frame wire.Frame) error {
			dump := &pb.Dump{}
			if err := conn.Parse(frame, dump); err != nil {
				return err
			}
			if emitErr = emit(dump); emitErr != nil || !dump.Last {
				return emitErr
			}
			return errLastMessage
		})
	if errors.Is(err, errLastMessage) {
		return nil
	}
	if _, isClassified := errors.AsType[*txn.Error](err); !isClassified && emitErr == nil && ctx.Err() == nil {
		return txn.ErrUnavailable.Withf("the connection to the store at %s failed: %w", address, err)
	}
	return errors.Join(ctx.Err(), err)
}
