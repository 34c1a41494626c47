package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/frontend"
	"github.com/seqkv/seqkv/internal/frontend/convert"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// callTimeout limits a call with all its attempts. It lies between the node's own timeout and
	// the 5 s that the API promises, so that the caller gets the node's explanation.
	callTimeout = 4970 * time.Millisecond
	// minAttemptTimeout is the least time for which another attempt is started.
	minAttemptTimeout = 100 * time.Millisecond
	// firstAttemptTimeout is how long an endpoint that answers no call delays one when there is another.
	// It doubles after every timeout, so that a slow, large request can still finish. While a request cannot be
	// sent, and in Dial, it doubles once per round instead, so that the call reaches the last endpoint.
	firstAttemptTimeout = 500 * time.Millisecond
	// snapshotAttemptTimeout replaces it for CreateSnapshot. Each resend can create another snapshot, which counts
	// toward the limit until it expires.
	snapshotAttemptTimeout = 3 * time.Second
	// livenessTimeout is the silence after which a call of the archive, which can take its whole timeout, leaves a node.
	livenessTimeout = 3 * firstAttemptTimeout
	// dialRetryTimeout is how long Dial retries endpoints that all fail at once.
	dialRetryTimeout = time.Second
	// maxRetryDelay limits the pause after every endpoint has failed.
	maxRetryDelay = 50 * time.Millisecond
	// probeInterval separates the probes of the first endpoint while calls go to another one.
	probeInterval = 2 * time.Second
)

// selectEndpoint returns the index of the endpoint that a call tries first. If that is not 0, it also
// starts a probe when one is due. Clients that stayed where a failure had sent them would all end up on
// one node. See journal/network-api.md.
func (c *Client) selectEndpoint() int64 {
	index := c.preferredIndex.Load()
	if index != 0 {
		now, probeTime := int64(time.Since(c.startTime)), c.nextProbeTime.Load()
		if now >= probeTime && c.nextProbeTime.CompareAndSwap(probeTime, now+int64(probeInterval)) {
			go c.probeFirstEndpoint()
		}
	}
	return index
}

// probeFirstEndpoint prefers the first endpoint again if it serves.
func (c *Client) probeFirstEndpoint() {
	if c.probeEndpoint(0, firstAttemptTimeout) == nil {
		c.preferredIndex.Store(0)
	}
}

// probeEndpoint sends a read of no keys, which needs the node's admission and a store.
func (c *Client) probeEndpoint(index int64, maxTimeout time.Duration) error {
	deadline := c.activities[index].NewDeadline(firstAttemptTimeout, maxTimeout)
	return c.links[index].Call(c.ctx, deadline, frontend.MethodRead, &seqkvv1.ReadRequest{}, &seqkvv1.ReadResponse{})
}

// leaveEndpointIfFailed starts a probe after a call whose context has ended, which says nothing about its endpoint.
// Without it, callers whose contexts always end before firstAttemptTimeout would stay on a silent endpoint.
func (c *Client) leaveEndpointIfFailed(index int64) {
	if len(c.links) == 1 || c.isCheckingEndpoint.Swap(true) {
		return
	}
	go func() {
		defer c.isCheckingEndpoint.Store(false)
		if err := c.probeEndpoint(index, callTimeout); err != nil && c.isEndpointFailure(txn.AsError(err)) {
			c.leaveEndpoint(index)
		}
	}()
}

// cancelIfSilent probes the endpoint with index until ctx ends, and calls cancel if a probe times out. A probe needs no
// store, like the calls of the archive.
func (c *Client) cancelIfSilent(ctx context.Context, index int64, cancel context.CancelFunc) {
	for wakeup.Sleep(ctx, firstAttemptTimeout) {
		err := c.links[index].Call(ctx, c.activities[index].NewDeadline(livenessTimeout, callTimeout), frontend.MethodNewTransactionID,
			&seqkvv1.NewTransactionIDRequest{}, &seqkvv1.NewTransactionIDResponse{})
		if errors.Is(err, txn.ErrDeadlineExceeded) {
			cancel()
		}
	}
}

// isEndpointFailure reports whether another endpoint may succeed after failure.
func (c *Client) isEndpointFailure(failure *txn.Error) bool {
	return failure.Code == txn.CodeUnavailable || failure.Code == txn.CodeDeadlineExceeded ||
		failure.Code == txn.CodeCanceled || (len(c.links) > 1 && errors.Is(failure, txn.ErrStandby))
}

// leaveEndpoint prefers the endpoint after the one with index, unless another call has already moved on.
func (c *Client) leaveEndpoint(index int64) { c.replaceEndpoint(index, (index+1)%int64(len(c.links))) }

func (c *Client) replaceEndpoint(index, nextIndex int64) {
	if index == 0 {
		c.nextProbeTime.Store(int64(time.Since(c.startTime) + probeInterval))
	}
	c.preferredIndex.CompareAndSwap(index, nextIndex)
}

type messagePointer[Message any] interface {
	*Message
	convert.Message
}

// call runs method once it is admitted. It takes txn.RefusalDelay to report an overload.
func call[Response any, ResponsePointer messagePointer[Response]](
	ctx context.Context, c *Client, method frontend.Method, request convert.Message,
) (response *Response, err error) {
	startTime := time.Now()
	err = c.admission.runAdmitted(ctx, request, func() error {
		response, err = callEndpoints[Response, ResponsePointer](ctx, c, method, request, startTime)
		return err
	})
	if errors.Is(err, txn.ErrOverloaded) && method != frontend.MethodGetOutcome {
		// A refusal by the client's own window has already taken that long, and needs no timer.
		if delay := txn.RefusalDelay - time.Since(startTime); delay > 0 {
			wakeup.Wait(ctx, nil, delay)
		}
	}
	return response, err
}

// runAttempt calls the endpoint with index. isHedged says that other endpoints may have received request too.
func runAttempt[Response any, ResponsePointer messagePointer[Response]](
	ctx context.Context, c *Client, index int64, deadline frontend.Deadline, method frontend.Method,
	request convert.Message,
) (response *Response, isHedged bool, err error) {
	var hedges *hedger[Response, ResponsePointer]
	if len(c.links) > 1 {
		hedges = &hedger[Response, ResponsePointer]{client: c, method: method, request: request, attemptIndex: index}
		deadline.Hedger = hedges
		if method == frontend.MethodHistory || method == frontend.MethodScanAsOf {
			attemptContext, cancel := context.WithCancel(ctx)
			defer cancel()
			go c.cancelIfSilent(attemptContext, index, cancel)
			ctx = attemptContext
		}
	}
	response = new(Response)
	if err = c.links[index].Call(ctx, deadline, method, request, ResponsePointer(response)); err == nil {
		c.activities[index].RecordAnswer()
	}
	isHedged = hedges != nil && hedges.stopHedges()
	if err != nil && isHedged && hedges.response.Load() != nil {
		return hedges.response.Load(), true, nil
	}
	return response, isHedged, err
}

// callEndpoints runs method on the preferred endpoint and moves to the next one after a failure of the node
// or the transport. Every method is safe to repeat, because a commit has one outcome per ID.
func callEndpoints[Response any, ResponsePointer messagePointer[Response]](
	ctx context.Context, c *Client, method frontend.Method, request convert.Message, startTime time.Time,
) (*Response, error) {
	attemptTimeout, requestBytes := firstAttemptTimeout, int64(request.SizeVT())
	defer c.uploads.recordCall(requestBytes, startTime)
	if len(c.links) == 1 || c.uploads.isSlow(requestBytes) {
		attemptTimeout = callTimeout
	} else if method == frontend.MethodCreateSnapshot {
		attemptTimeout = snapshotAttemptTimeout
	} else if method == frontend.MethodConsume || method == frontend.MethodCreateConsumer {
		attemptTimeout = watchTimeout
	} else if method == frontend.MethodHistory || method == frontend.MethodScanAsOf {
		attemptTimeout = callTimeout
	}
	endpointCount := int64(len(c.links))
	firstIndex := c.selectEndpoint()
	mayBeEnqueued, hasTimedOut, isDial := false, false, method == frontend.MethodNewTransactionID
	// A proxy without a node can also answer that it has no such method, so every endpoint must say so.
	mayLackSnapshots := method == frontend.MethodCreateSnapshot
	// lastFailure is that of the previous attempt, with its endpoint.
	var lastFailure *txn.Error
	for attempt := int64(0); ; attempt++ {
		if c.isClosed.Load() {
			return nil, txn.ErrCanceled.Withf("client is closed")
		}
		index := (firstIndex + attempt) % endpointCount
		attemptStart := time.Since(startTime)
		if lastFailure != nil && attemptStart >= callTimeout-minAttemptTimeout {
			return nil, lastFailure
		}
		// A short attempt can time out on a healthy endpoint.
		isShortAttempt := callTimeout-attemptStart < firstAttemptTimeout
		deadline := c.activities[index].NewDeadline(attemptTimeout, callTimeout-attemptStart)
		response, isHedged, err := runAttempt[Response, ResponsePointer](ctx, c, index, deadline, method, request)
		if err == nil {
			return response, nil
		}
		mayBeEnqueued = mayBeEnqueued || isHedged
		elapsed := time.Since(startTime)
		_, isConnectError := errors.AsType[*ConnectError](err)
		isLastOfRound := (attempt+1)%endpointCount == 0
		hasTimedOut = hasTimedOut || elapsed-attemptStart >= attemptTimeout
		isDialOver := isDial && !hasTimedOut && elapsed >= dialRetryTimeout
		if hasTimedOut && (isLastOfRound || !isConnectError && !isDial) {
			attemptTimeout, hasTimedOut = min(2*attemptTimeout, callTimeout), false
		}

		mayLackSnapshots = mayLackSnapshots && errors.Is(err, errUnknownMethod)
		if mayLackSnapshots && isLastOfRound {
			return nil, txn.ErrIncompatible.Withf("no endpoint serves CreateSnapshot")
		}
		failure := txn.AsError(err)
		isRefusal, triesNext := convert.IsRefusal(failure), c.isEndpointFailure(failure)
		if method == frontend.MethodCommit && mayBeEnqueued && isRefusal && failure.Code != txn.CodeAlreadyExists {
			// The refusal says nothing about the earlier attempt.
			failure = txn.ErrUnavailable.Withf("resend to %s was refused: %s", c.addresses[index], failure.Message)
		}
		if !triesNext {
			return nil, failure
		}
		mayBeEnqueued = mayBeEnqueued || (!isConnectError && !isRefusal)
		if ctx.Err() != nil {
			c.leaveEndpointIfFailed(index)
		} else if !isShortAttempt {
			c.leaveEndpoint(index)
		}

		// The timeout of a short attempt does not replace lastFailure, unless that would deny that a commit was enqueued.
		if lastFailure == nil || !isShortAttempt || failure.Code != txn.CodeDeadlineExceeded || ctx.Err() != nil ||
			method == frontend.MethodCommit && mayBeEnqueued && convert.IsRefusal(lastFailure) {
			lastFailure = failure.Withf("endpoint %s: %w", c.addresses[index], failure.WithID(txn.ID{}))
		}
		_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
		if elapsed >= callTimeout-minAttemptTimeout || isLastOfRound && (isCertificateError || isDialOver) {
			return nil, lastFailure
		}
		if isLastOfRound {
			select {
			case <-time.After(rand.N(maxRetryDelay)):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			cause := txn.AsError(ctx.Err())
			return nil, cause.Withf("%w; endpoint %s: %s", ctx.Err(), c.addresses[index], failure.Message)
		}
	}
}
