package bundled

import (
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// Calls to one peer share a frame if they follow each other within a round trip, and within
	// maxForwardInterval. Below minForwardInterval, a timer would cost more than the packets.
	minForwardInterval = 500 * time.Microsecond
	maxForwardInterval = 2 * time.Millisecond
	// maxSharedKeys is the largest call that shares a frame. The peer serves a frame in order, so a
	// larger one would delay the others.
	maxSharedKeys = 256
)

// forwardQueue is the calls that wait for the next frame to one peer.
type forwardQueue struct {
	mutex    sync.Mutex
	calls    []*partCall
	lastSend time.Time
}

// canShareFrame reports whether call is a small point read of a snapshot that is committed.
func (call *partCall) canShareFrame() bool {
	keyCount := 0
	for _, request := range call.requests {
		if keyCount += len(request.Keys); request.Scan != nil || request.Version == nil {
			return false
		}
	}
	return keyCount <= maxSharedKeys
}

// forwardCall sends call to p, at once or with the next frame, and later to call.returned.
func (p *peer) forwardCall(call *partCall) {
	forwardedReads.Add(float64(len(call.parts)))
	interval := min(time.Duration(p.roundTrip.Load()), maxForwardInterval)
	if interval < minForwardInterval || !call.canShareFrame() {
		p.sendCalls([]*partCall{call})
		return
	}
	queue := &p.forwards
	queue.mutex.Lock()
	queue.calls = append(queue.calls, call)
	isFirst, delay := len(queue.calls) == 1, interval-time.Since(queue.lastSend)
	queue.mutex.Unlock()
	if isFirst && delay > 0 {
		time.AfterFunc(delay, p.sendQueuedCalls)
	} else if isFirst {
		p.sendQueuedCalls()
	}
}

func (p *peer) sendQueuedCalls() {
	queue := &p.forwards
	queue.mutex.Lock()
	calls := queue.calls
	queue.calls, queue.lastSend = nil, time.Now()
	queue.mutex.Unlock()
	p.sendCalls(calls)
}

// sendCalls sends calls in one frame.
func (p *peer) sendCalls(calls []*partCall) {
	caller := p.getLink(linkRead)
	if caller == nil {
		returnCalls(calls, nil, errNoCopyAnswered)
		return
	}
	var requests []*pb.ReadRequest
	for _, call := range calls {
		requests = append(requests, call.requests...)
	}
	start := time.Now()
	caller.Start(wire.Frame{Type: typeRead}, &clusterpb.ShardReads{Requests: requests}, func(frame wire.Frame, err error) {
		var reply clusterpb.ShardResults
		if err == nil {
			err = caller.Parse(frame, &reply)
		}
		if err == nil && len(reply.Results) != len(requests) {
			err = caller.ReportMalformed(frame, txn.ErrMalformed.Withf("%d results for %d requests", len(reply.Results), len(requests)))
		}
		// Only the link's receiving goroutine gets here without an error.
		if latency := time.Since(start); err == nil {
			forwardDuration.Observe(latency.Seconds())
			p.readLatency.Add((int64(min(latency, busyHedgeDelay)) - p.readLatency.Load()) / 64)
		}
		returnCalls(calls, reply.Results, err)
	})
	caller.Flush()
}

// returnCalls gives each of calls err, or else its share of results.
func returnCalls(calls []*partCall, results []*pb.ReadResult, err error) {
	for _, call := range calls {
		if call.err = err; err == nil {
			call.results, results = results[:len(call.requests)], results[len(call.requests):]
		}
		call.returned <- call
	}
}
