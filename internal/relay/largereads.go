package relay

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// A request does not show the size of its result. So a node first reads with the limit of the small
// lane, and then again without it. Such a read waits for a slot of each larger size class in turn. The
// reads of the commit path have no limit and are served at once.

// writeResult buffers the reply to request.
func (s *session) writeResult(requestID uint64, request *pb.ReadRequest, result *pb.ReadResult) {
	byteCount := result.SizeVT()
	if store.ExceedsMaxBytes(request, result, byteCount) {
		result = store.NewFailedResult(store.ErrLargeResult)
	}
	s.server.activity.ObserveRead(request, result, byteCount)
	s.conn.Write(wire.Frame{Type: wire.TypeReply, RequestID: requestID}, result)
}

func (s *session) serveLargeRead(reply wire.Frame, request *pb.ReadRequest) {
	defer func(startTime time.Time) { largeReadSeconds.Observe(time.Since(startTime).Seconds()) }(time.Now())
	deadline, cancel := context.WithTimeout(context.Background(), timing.RequestTimeout)
	defer cancel()
	for _, maxBytes := range []uint32{lane.MaxMediumBytes, txn.MaxReadBytes} {
		request.MaxBytes = maxBytes
		isAnswered, err := s.attemptLargeRead(deadline, reply, request)
		if err != nil {
			s.conn.Reply(reply, nil, err)
		}
		if isAnswered || err != nil {
			return
		}
	}
}

// attemptLargeRead sends the result of request unless that exceeds its limit. deadline limits the wait.
func (s *session) attemptLargeRead(deadline context.Context, reply wire.Frame, request *pb.ReadRequest) (bool, error) {
	// The connection's own gate limits what a paused node holds, and its share of the server's queue.
	releaseSession, err := s.readGate.Acquire(deadline, int(request.MaxBytes))
	if err != nil {
		return false, err
	}
	defer releaseSession()
	release, err := s.server.readGate.Acquire(deadline, int(request.MaxBytes))
	if err != nil {
		return false, err
	}
	defer release()
	result := s.server.read(s.conn.Context(), []*pb.ReadRequest{request})[0]
	byteCount := result.SizeVT()
	if store.ExceedsMaxBytes(request, result, byteCount) {
		return false, nil
	}
	s.server.activity.ObserveRead(request, result, byteCount)
	sending, finishSending := context.WithCancel(context.Background())
	defer finishSending()
	go s.conn.WatchStall(sending, release)
	s.conn.SendLarge(reply, result)
	return true, nil
}
