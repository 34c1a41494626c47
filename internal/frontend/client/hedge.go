package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// hedgeCheckInterval separates two comparisons of the input rates, and a failed hedge from the next.
	hedgeCheckInterval = 250 * time.Millisecond
	// minHedgeSpeedup is the factor by which a hedge must be faster than its attempt. A slower one may only be
	// taking bandwidth from it.
	minHedgeSpeedup = 2
	// maxSlowHedges limits the hedges per hedgeRoundInterval that end for being too slow.
	maxSlowHedges      = 2
	hedgeRoundInterval = 3 * time.Second
	// slowHedgePause is how long no call sends a hedge to an endpoint after one was too slow.
	slowHedgePause = hedgeRoundInterval - 3*hedgeCheckInterval
)

// hedgeLink carries only hedges, so that closing it stops their responses and fails no attempt.
type hedgeLink struct {
	Link
	activity frontend.Activity
	// ctx ends with closeLink or with the client.
	ctx       context.Context
	closeLink context.CancelFunc
	// slowTime is nil unless the link was closed for being too slow.
	slowTime atomic.Pointer[time.Time]
}

// hedgeLinks has the last hedgeLink of each endpoint index.
type hedgeLinks struct {
	mutex   sync.Mutex
	byIndex map[int64]*hedgeLink
}

// getHedgeLink returns nil during slowHedgePause.
func (c *Client) getHedgeLink(index int64) *hedgeLink {
	c.hedgeLinks.mutex.Lock()
	defer c.hedgeLinks.mutex.Unlock()
	link := c.hedgeLinks.byIndex[index]
	if link != nil && link.slowTime.Load() != nil && time.Since(*link.slowTime.Load()) < slowHedgePause {
		return nil
	}
	if link == nil || link.ctx.Err() != nil {
		link = &hedgeLink{Link: c.config.NewLink(c.addresses[index], c.config)}
		link.ctx, link.closeLink = context.WithCancel(c.ctx)
		context.AfterFunc(link.ctx, link.Close)
		c.hedgeLinks.byIndex[index] = link
	}
	return link
}

// hedger repeats a request at the other endpoints while the response to one attempt is slow to arrive. See
// journal/bugs/slow-endpoint-failover.md.
type hedger[Response any, ResponsePointer messagePointer[Response]] struct {
	client       *Client
	method       frontend.Method
	request      convert.Message
	attemptIndex int64

	startOnce sync.Once
	// cancel is nil unless the hedger has started.
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// response is that of the hedge that has succeeded.
	response atomic.Pointer[Response]
}

// PollHedge implements frontend.Hedger.
func (h *hedger[Response, ResponsePointer]) PollHedge() (hasResponse bool) {
	h.startOnce.Do(func() {
		var ctx context.Context
		ctx, h.cancel = context.WithCancel(h.client.ctx)
		h.tasks.Go(func() { h.runRounds(ctx) })
	})
	return h.response.Load() != nil
}

// stopHedges returns once nothing refers to the request.
func (h *hedger[Response, ResponsePointer]) stopHedges() (hasStarted bool) {
	h.startOnce.Do(func() {})
	if h.cancel != nil {
		h.cancel()
		h.tasks.Wait()
	}
	return h.cancel != nil
}

func (h *hedger[Response, ResponsePointer]) runRounds(ctx context.Context) {
	otherCount := int64(len(h.client.links)) - 1
	slowCount, roundStartTime := int64(0), time.Now()
	for count := int64(0); ctx.Err() == nil && h.response.Load() == nil; count++ {
		if !h.runHedge(ctx, (h.attemptIndex+1+count%otherCount)%(otherCount+1)) {
			wakeup.Sleep(ctx, hedgeCheckInterval)
		} else if slowCount++; slowCount == min(otherCount, maxSlowHedges) {
			wakeup.Sleep(ctx, max(hedgeRoundInterval-time.Since(roundStartTime), hedgeCheckInterval))
			slowCount, roundStartTime = 0, time.Now()
		}
	}
}

func (h *hedger[Response, ResponsePointer]) runHedge(ctx context.Context, index int64) (isTooSlow bool) {
	link, response, result := h.client.getHedgeLink(index), new(Response), make(chan error, 1)
	if link == nil {
		return true
	}
	h.tasks.Go(func() {
		deadline := link.activity.NewDeadline(2*firstAttemptTimeout, callTimeout)
		result <- link.Call(link.ctx, deadline, h.method, h.request, ResponsePointer(response))
	})
	// The rates are compared from the first check that finds input.
	var hedgeStartBytes, attemptStartBytes int64
	for lastBytes, ticks := link.activity.GetPartialInputBytes(), time.Tick(hedgeCheckInterval); ; {
		select {
		case err := <-result:
			if err == nil {
				h.client.replaceEndpoint(h.attemptIndex, index)
				h.response.Store(response)
				link.activity.RecordAnswer()
			}
			return false
		case <-ctx.Done():
			link.closeLink()
			return false
		case <-ticks:
		}
		hedgeBytes := link.activity.GetPartialInputBytes()
		attemptBytes := h.client.activities[h.attemptIndex].GetPartialInputBytes()
		switch {
		case hedgeBytes == lastBytes:
		case hedgeStartBytes == 0:
			hedgeStartBytes, attemptStartBytes = hedgeBytes, attemptBytes
		case hedgeBytes-hedgeStartBytes <= minHedgeSpeedup*(attemptBytes-attemptStartBytes):
			link.slowTime.Store(new(time.Now()))
			link.closeLink()
			return true
		}
		lastBytes = hedgeBytes
	}
}
