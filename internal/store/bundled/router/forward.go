package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxSharedKeys is the largest call that shares a frame. The peer serves a frame in order, so a
// larger one would delay the others.
const maxSharedKeys = 256

// forwarder sends the calls for one peer.
type forwarder struct {
	peer *membership.Peer
	// readLatency is the moving average of the time that the peer takes for a read, in nanoseconds.
	readLatency atomic.Int64

	mutex sync.Mutex
	// calls wait for the next frame.
	calls    []*partCall
	lastSend time.Time
}

func (f *forwarder) getLatency() time.Duration { return time.Duration(f.readLatency.Load()) }

// canShareFrame reports whether call is a small point read of a snapshot that is committed.
func (call *partCall) canShareFrame() bool {
	keyCount := 0
	for _, part := range call.parts {
		request := part.request
		keyCount += len(request.Keys)
		if request.Scan != nil || (request.Version == nil && !part.isSpeculative) ||
			request.MaxBytes > lane.MaxSmallBytes {
			return false
		}
	}
	return keyCount <= maxSharedKeys
}

// forwardCall sends call to the peer, at once or with the next frame, and later to call.returned.
func (f *forwarder) forwardCall(call *partCall) {
	forwardedReads.Add(float64(len(call.parts)))
	interval := f.peer.GetCoalescingInterval()
	if interval == 0 || !call.canShareFrame() {
		f.sendCalls([]*partCall{call})
		return
	}
	f.mutex.Lock()
	f.calls = append(f.calls, call)
	isFirst, delay := len(f.calls) == 1, interval-time.Since(f.lastSend)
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
	f.calls, f.lastSend = nil, time.Now()
	f.mutex.Unlock()
	f.sendCalls(calls)
}

// sendCalls sends calls in one frame.
func (f *forwarder) sendCalls(calls []*partCall) {
	caller := f.peer.GetLink(membership.LinkRead)
	if caller == nil {
		returnCalls(calls, nil, errNoCopyAnswered)
		return
	}
	var requests []*pb.ReadRequest
	for _, call := range calls {
		requests = append(requests, call.requests...)
	}
	start := time.Now()
	caller.Start(
		wire.Frame{Type: transport.TypeRead},
		&clusterpb.ShardReads{Requests: requests},
		func(frame wire.Frame, err error) {
			var reply clusterpb.ShardResults
			if err == nil {
				err = caller.Parse(frame, &reply)
			}
			if err == nil && len(reply.Results) != len(requests) {
				err = caller.ReportMalformed(
					frame,
					txn.ErrMalformed.Withf("%d results for %d requests", len(reply.Results), len(requests)),
				)
			}
			// Only the link's receiving goroutine gets here without an error.
			if latency := time.Since(start); err == nil {
				forwardDuration.Observe(latency.Seconds())
				f.readLatency.Add((int64(min(latency, busyHedgeDelay)) - f.readLatency.Load()) / 64)
			}
			returnCalls(calls, reply.Results, err)
		},
	)
	caller.Flush()
}

// returnCalls gives each of calls err, or else its share of results.
func returnCalls(calls []*partCall, results []*pb.ReadResult, err error) {
	for _, call := range calls {
		call.err = err
		if err == nil {
			call.results, results = results[:len(call.requests)], results[len(call.requests):]
		}
		call.returned <- call
	}
}
