package server

import (
	"context"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// A request does not show the size of its result. So each read first runs with the limit of the small
// lane. If it exceeds that, it waits for a slot of the next size class and runs again.

// largeReadTimeout limits the wait for slots, and leaves the rest of a call's 5 s for the transfer.
const largeReadTimeout = 3 * time.Second

// limitToSmallLane leaves the reads of the commit path, which are for outcomes or summaries, unlimited.
func limitToSmallLane(request *pb.ReadRequest) {
	if request.MaxBytes = 0; !request.Summarize && len(request.OutcomeIds) == 0 {
		request.MaxBytes = lane.MaxSmallBytes
	}
}

// writeResult buffers result, or starts a task that repeats request if that has exceeded its limit. It
// returns the size of result.
func (s *session) writeResult(
	tasks *sync.WaitGroup,
	requestID uint64,
	request *pb.ReadRequest,
	result *pb.ReadResult,
) int64 {
	reply, byteCount := wire.Frame{Type: wire.TypeReply, RequestID: requestID}, result.SizeVT()
	if store.ExceedsMaxBytes(request, result, byteCount) {
		tasks.Go(func() { s.serveLargeRead(reply, request) })
	} else {
		s.conn.Write(reply, result)
	}
	return int64(byteCount)
}

func (s *session) serveLargeRead(reply wire.Frame, request *pb.ReadRequest) {
	deadline, cancel := context.WithTimeout(context.Background(), largeReadTimeout)
	defer cancel()
	for _, maxBytes := range []uint32{lane.MaxMediumBytes, txn.MaxReadBytes} {
		// A copy that has not answered may still be using the previous request.
		attempt := &pb.ReadRequest{Keys: request.Keys, Scan: request.Scan, Version: request.Version, MaxBytes: maxBytes}
		isAnswered, err := s.attemptLargeRead(deadline, reply, attempt)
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
	if store.ExceedsMaxBytes(request, result, result.SizeVT()) {
		return false, nil
	}
	sending, finishSending := context.WithCancel(context.Background())
	defer finishSending()
	go s.conn.WatchStall(sending, release)
	s.conn.SendLarge(reply, result)
	return true, nil
}
