package client

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// busySendInterval is the time between two requests below which a node counts as busy.
const busySendInterval = 100 * time.Microsecond

// ErrClosed is returned by calls on a closed client.
var ErrClosed = txn.ErrUnavailable.Withf("node is closed")

// Request is a request that was sent on one link.
type Request struct {
	client *Client
	link   *link
	id     uint64
}

// Forget discards the reply. It returns false if the callback has been or is being called.
func (r Request) Forget() bool { return r.link != nil && r.link.Forget(r.id) != nil }

// ReportLate has the link of r verified if it is silent. If that fails, r ends with an error.
func (r Request) ReportLate() {
	if r.link.GetIdleTime() >= r.client.GetLinkTimeout() {
		r.client.requestCheck()
	}
}

// GetLinkTimeout returns the time after which a healthy store process would have answered a read.
func (c *Client) GetLinkTimeout() time.Duration {
	return c.readLatency.GetTimeout(timing.StallTimeout)
}

func (c *Client) send(frame wire.Frame, message wire.Message, isLarge bool, done func(wire.Frame, error)) Request {
	primary := c.primary.Load()
	request := Request{client: c, link: primary}
	if isLarge {
		request.id = primary.StartLarge(frame, message, done)
	} else {
		request.id = primary.Start(frame, message, done)
	}
	// In a busy node, other goroutines are probably about to send too. One of them lets the others run first,
	// and then flushes for all. An idle node sends at once.
	if now := int64(time.Since(c.start)); now-c.lastSend.Swap(now) < int64(busySendInterval) {
		if primary.hasFlusher.Swap(true) {
			return request
		}
		runtime.Gosched()
		primary.hasFlusher.Store(false)
	}
	primary.Flush()
	return request
}

// Enqueue sends entry once. done is called only if that fails, and must not block. The caller
// calls Forget when it has the verdict.
func (c *Client) Enqueue(entry txn.Entry, done func(wire.Frame, error)) Request {
	return c.send(wire.Frame{Type: store.TypeEnqueue, Body: entry}, nil, len(entry) > lane.MaxSmallBytes, done)
}

// CheckEnqueuedOnce returns an error unless the relay of r confirms that it has appended the entry at most once. r is
// a result of Enqueue for an entry with a read version. It returns nil for a relay below protocol version 7, which cannot tell.
func (r Request) CheckEnqueuedOnce(ctx context.Context) error {
	if r.link.Version < wire.ClusterVersion7 {
		return nil
	}
	result := make(chan error, 1)
	frame := wire.Frame{Type: store.TypeCheckEnqueue, Body: binary.AppendUvarint(nil, r.id)}
	requestID := r.link.Start(frame, nil, func(_ wire.Frame, err error) { result <- err })
	r.link.Flush()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		r.link.Forget(requestID)
		return ctx.Err()
	}
}

// RequestRetry returns a channel that is closed when the failed request r should be sent again:
// at once if the primary link has changed, and otherwise after the next successful verification.
func (c *Client) RequestRetry(r Request) <-chan struct{} {
	verified := *c.verified.Load()
	if c.primary.Load() != r.link {
		verified = make(chan struct{})
		close(verified)
	} else {
		c.requestCheck()
	}
	return verified
}

// GetCheckDelay returns the time until a request of the given age reports itself late again.
// Doubling the age bounds the wake-ups that a stall causes.
func GetCheckDelay(age time.Duration) time.Duration {
	return min(age, timing.StallTimeout, timing.CallTimeout-age)
}

// NewTimeoutError returns the error of a call that has used up timing.CallTimeout or whose ctx ended.
func (c *Client) NewTimeoutError(ctx context.Context, lastErr error) *txn.Error {
	switch connectionErr := c.CheckConnected(); {
	case ctx.Err() != nil:
		return txn.AsError(ctx.Err())
	case c.ctx.Err() != nil:
		return ErrClosed
	case connectionErr != nil:
		lastErr = connectionErr
	case lastErr == nil:
		return txn.ErrDeadlineExceeded.Withf("no answer within %s", timing.CallTimeout)
	}
	return txn.ErrUnavailable.Withf("no answer within %s: %v", timing.CallTimeout, lastErr)
}

// IsClosed reports whether Close was called.
func (c *Client) IsClosed() bool { return c.ctx.Err() != nil }

type reply struct {
	frame       wire.Frame
	err         error
	receiveTime time.Time
}

// pendingCall is the reusable state of one call.
type pendingCall struct {
	replies chan reply
	timer   *time.Timer
	deliver func(wire.Frame, error)
}

func newPendingCall() any {
	call := &pendingCall{replies: make(chan reply, 1), timer: time.NewTimer(timing.CallTimeout)}
	call.deliver = func(frame wire.Frame, err error) { call.replies <- reply{frame, err, time.Now()} }
	return call
}

func isRetryable(err error) bool {
	return errors.Is(err, txn.ErrUnavailable) || errors.Is(err, txn.ErrDeadlineExceeded) ||
		errors.Is(err, txn.ErrCanceled) || errors.Is(err, store.ErrReadExpired)
}

// Read sends request on the primary link, and again after failures, for at most timing.CallTimeout.
func (c *Client) Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResult, error) {
	if c.config.AcceptsLag {
		request.AcceptsLag = true
	}
	call := c.pendingCalls.Get().(*pendingCall)
	call.timer.Reset(c.GetLinkTimeout())
	start := time.Now()
	frame, isLarge := wire.Frame{Type: store.TypeRead}, request.SizeVT() > lane.MaxSmallBytes
	sent := c.send(frame, request, isLarge, call.deliver)
	var retry <-chan struct{}
	var lastErr error
	isExpensive := isLarge || request.MaxBytes > lane.MaxSmallBytes
	// countingLink, if not nil, has this read in its restartedReadCount.
	var countingLink *link
	releaseLink := func() {
		if countingLink != nil {
			countingLink.restartedReadCount.Add(-1)
			countingLink = nil
		}
	}
	defer releaseLink()
	for {
		select {
		case answer := <-call.replies:
			releaseLink()
			c.config.Wakeups.ObserveWakeup(answer.receiveTime)
			result, err := parseReadResult(sent.link, answer)
			if !isRetryable(err) {
				// Only here is it certain that no callback is pending, so other exits drop the call.
				call.timer.Stop()
				c.pendingCalls.Put(call)
				// The wait in the large lane says nothing about the link.
				if lastErr == nil && !isExpensive {
					c.readLatency.Observe(time.Since(start))
				}
				if err == nil {
					c.config.Endpoint.Confirmed.ObserveVersion(result.Version)
				}
				return result, err
			}
			lastErr, retry = err, c.RequestRetry(sent)
		case <-retry:
			previousLink := sent.link
			retry, sent = nil, c.send(frame, request, isLarge, call.deliver)
			if isExpensive && sent.link != previousLink {
				countingLink = sent.link
				countingLink.restartedReadCount.Add(1)
			}
		case <-call.timer.C:
			age := time.Since(start)
			if age >= timing.CallTimeout || c.IsClosed() {
				sent.Forget()
				return nil, c.NewTimeoutError(ctx, lastErr)
			}
			sent.ReportLate()
			call.timer.Reset(GetCheckDelay(age))
		case <-ctx.Done():
			sent.Forget()
			return nil, c.NewTimeoutError(ctx, lastErr)
		}
	}
}

func parseReadResult(l *link, answer reply) (*pb.ReadResult, error) {
	if answer.err != nil {
		return nil, answer.err
	}
	result := &pb.ReadResult{}
	if err := l.Parse(answer.frame, result); err != nil {
		return nil, err
	}
	return result, wire.DecodeError(result.Error)
}

// WaitForBatch returns the sequence number of the last batch once that is at least sequence. It
// makes one attempt.
func (c *Client) WaitForBatch(ctx context.Context, sequence uint64) (uint64, error) {
	result := &pb.ReadResult{}
	if err := c.primary.Load().Call(ctx, store.TypeRead, &pb.ReadRequest{MinSequence: &sequence}, result); err != nil {
		return 0, err
	}
	return result.Sequence, wire.DecodeError(result.Error)
}

// GetStatus returns the status from any store process that answers, even one without a quorum.
// It does not need Start.
func (c *Client) GetStatus(ctx context.Context) (*pb.StoreStatus, error) {
	var err error
	addresses := c.listAddresses()
	if c.primary.Load() != nil {
		addresses = append([]string{c.getPrimaryStore()}, addresses...)
	}
	for _, address := range addresses {
		var status *pb.StoreStatus
		if status, err = c.getStatusAt(ctx, address); err == nil {
			return status, nil
		}
	}
	return nil, txn.AsError(err)
}

func (c *Client) getStatusAt(ctx context.Context, address string) (*pb.StoreStatus, error) {
	dialContext, cancel := context.WithTimeout(ctx, timing.StallTimeout)
	defer cancel()
	// Unlike dialMember, this accepts an empty store, whose status says what it is waiting for.
	conn, err := c.config.Endpoint.Dial(dialContext, address, store.Service)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel = context.WithTimeout(ctx, timing.CallTimeout/2)
	defer cancel()
	status := &pb.StoreStatus{}
	return status, wire.NewCaller(conn, nil).Call(ctx, store.TypeStatus, nil, status)
}
