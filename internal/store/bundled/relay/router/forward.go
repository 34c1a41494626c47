package router

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxSharedKeys is the largest call that shares a frame. The peer serves a frame in order, so a
	// larger one would delay the others.
	maxSharedKeys = 256
	// keysPerScan is the weight of a scan whose result is small.
	keysPerScan = 16
	// maxSlackInterval limits the interval between frames whose reads wait for the log in any case.
	maxSlackInterval = 8 * time.Millisecond
)

// forwarder sends the calls for one peer.
type forwarder struct {
	peer *membership.Peer
	// readLatency is the time that the peer takes for a read.
	readLatency movingAverage
	// appliedSequence is the batch of the peer's last answer to an early part.
	appliedSequence atomic.Uint64
	link            linkChecker

	mutex sync.Mutex
	// calls wait for the next frame.
	calls []*partCall
	pacer flow.Pacer
}

func newForwarder(peer *membership.Peer) *forwarder {
	return &forwarder{peer: peer, pacer: flow.Pacer{InFlightCount: barrier.PacedFrameCount}}
}

func (f *forwarder) getLatency() time.Duration { return f.readLatency.get() }

// canShareFrame reports whether call is small, and waits for no batch that may be uncommitted.
func (call *partCall) canShareFrame() bool {
	keyCount := 0
	for _, part := range call.parts {
		request := part.request
		if keyCount += len(request.Keys); request.Scan != nil {
			keyCount += keysPerScan
		}
		if (request.Scan != nil && (!part.isEarly || !store.CanDeferMiss(request))) || len(request.OutcomeIds) > 0 ||
			(request.Version == nil && !part.isEarly) || request.MaxBytes > lane.MaxSmallBytes {
			return false
		}
	}
	return keyCount <= maxSharedKeys
}

// forwardCall sends call to the peer, at once or with the next frame, and later to call.returned. logLatency is the
// expected wait of its read for the log, or zero. Part of what that exceeds the peer's latency serves to share frames.
func (f *forwarder) forwardCall(call *partCall, minInterval, logLatency time.Duration) {
	forwardedReads.Add(float64(len(call.parts)))
	maxInterval := f.peer.GetCoalescingInterval()
	if maxInterval == 0 || !call.canShareFrame() {
		f.sendCalls([]*partCall{call}, false)
		return
	}
	call.isPaced = true
	f.mutex.Lock()
	f.calls = append(f.calls, call)
	slackInterval := min((logLatency-f.getLatency())*2/3, maxSlackInterval)
	f.pacer.MinInterval, f.pacer.MaxInterval = max(minInterval, slackInterval), max(maxInterval, slackInterval)
	isFirst, delay := len(f.calls) == 1, f.pacer.RequestSend(time.Now())
	f.mutex.Unlock()
	if isFirst && delay > 0 {
		time.AfterFunc(delay, f.sendQueuedCalls)
	} else if isFirst {
		f.sendQueuedCalls()
	}
}

func (f *forwarder) sendQueuedCalls() {
	f.mutex.Lock()
	calls := f.calls
	f.calls = nil
	f.pacer.ObserveSend(time.Now())
	f.mutex.Unlock()
	// The peer answers a frame as a whole, and the wait for a batch can take a round of its stream.
	var waitingCalls []*partCall
	appliedSequence := f.appliedSequence.Load()
	calls = slices.DeleteFunc(calls, func(call *partCall) bool {
		mayWait := call.needsBatchAfter(appliedSequence)
		if mayWait {
			waitingCalls = append(waitingCalls, call)
		}
		return mayWait
	})
	if len(calls) > 0 {
		f.sendCalls(calls, true)
	}
	if len(waitingCalls) > 0 {
		f.sendCalls(waitingCalls, false)
	}
}

// needsBatchAfter reports whether a copy that has applied only the batch with sequence would make call wait.
func (call *partCall) needsBatchAfter(sequence uint64) bool {
	return slices.ContainsFunc(call.requests, func(request *pb.ReadRequest) bool { return request.GetMinSequence() > sequence })
}

// sendCalls sends calls in one frame. The peer answers the requests that need its disk in a second reply, for which
// only their calls wait.
func (f *forwarder) sendCalls(calls []*partCall, isPaced bool) {
	caller := f.peer.GetLink(membership.LinkRead)
	if caller == nil {
		failCalls(calls, errNoCopyAnswered)
		return
	}
	shared := &sharedFrame{caller: caller, calls: calls}
	reads := &clusterpb.ShardReads{}
	for _, call := range calls {
		reads.Requests = append(reads.Requests, call.requests...)
	}
	if len(reads.Requests) > 1 {
		reads.MissReplyId = caller.ExpectReply(shared.receiveMisses)
	}
	start, callStart, tail := time.Now(), calls[0].start, calls[0].tail
	caller.Start(wire.Frame{Type: transport.TypeRead}, reads, func(frame wire.Frame, err error) {
		results, err := shared.parseResults(frame, err, len(reads.Requests))
		// Only the link's receiving goroutine gets here without an error.
		if latency := time.Since(start); err == nil {
			forwardDuration.Observe(latency.Seconds())
			f.link.observeReply(f.peer, latency)
			if isPaced {
				f.mutex.Lock()
				f.pacer.ObserveRoundTrip(latency)
				f.mutex.Unlock()
				tail.observe(min(time.Since(callStart), timing.ResponseTimeout))
			}
			f.readLatency.observe(min(latency, timing.ResponseTimeout))
		}
		shared.receiveHits(results, err, reads.MissReplyId)
	})
	caller.Flush()
}

// sharedFrame is the calls that wait for the replies to one frame.
type sharedFrame struct {
	caller *wire.Caller
	// mutex orders the two callbacks, which a closing link calls in any order.
	mutex sync.Mutex
	calls []*partCall
	// misses points at the results of calls that the second reply has, in its order.
	misses []**pb.ReadResult
}

func (s *sharedFrame) parseResults(frame wire.Frame, err error, expectedCount int) ([]*pb.ReadResult, error) {
	var reply clusterpb.ShardResults
	if err == nil {
		err = s.caller.Parse(frame, &reply)
	}
	if err == nil && len(reply.Results) != expectedCount {
		err = s.caller.ReportMalformed(frame,
			txn.ErrMalformed.Withf("%d results for %d requests", len(reply.Results), expectedCount))
	}
	return reply.Results, err
}

// receiveHits returns the calls that the first reply completes.
func (s *sharedFrame) receiveHits(results []*pb.ReadResult, err error, missReplyID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		failCalls(s.calls, err)
		s.calls = nil
	}
	s.calls = slices.DeleteFunc(s.calls, func(call *partCall) bool {
		missCount := len(s.misses)
		call.results, results = results[:len(call.requests)], results[len(call.requests):]
		for index, result := range call.results {
			if store.IsCacheMiss(result) && !call.requests[index].IsMemoryOnly {
				s.misses = append(s.misses, &call.results[index])
			}
		}
		if len(s.misses) == missCount {
			call.returned <- call
		}
		return len(s.misses) == missCount
	})
	if len(s.calls) == 0 && missReplyID != 0 {
		s.caller.Forget(missReplyID)
	}
}

// receiveMisses returns the remaining calls.
func (s *sharedFrame) receiveMisses(frame wire.Frame, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if results, err := s.parseResults(frame, err, len(s.misses)); err != nil {
		failCalls(s.calls, err)
	} else {
		for index, result := range results {
			*s.misses[index] = result
		}
		for _, call := range s.calls {
			call.returned <- call
		}
	}
	s.calls = nil
}

func failCalls(calls []*partCall, err error) {
	for _, call := range calls {
		call.err = err
		call.returned <- call
	}
}
