package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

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
	// firstAttemptTimeout is how long a silent endpoint delays a call when there is another one.
	// It doubles after every timeout, so that a slow, large request can still finish.
	firstAttemptTimeout = 500 * time.Millisecond
	// dialRetryTimeout is how long Dial retries endpoints that all fail at once.
	dialRetryTimeout = time.Second
	// maxRetryDelay limits the pause after every endpoint has failed.
	maxRetryDelay = 50 * time.Millisecond
)

// call runs method on the preferred endpoint and moves to the next one after a failure of the node
// or the transport. Every method is safe to repeat, because a commit has one outcome per ID.
func call[Response any, ResponsePointer interface {
	*Response
	convert.Message
}](ctx context.Context, c *Client, method frontend.Method, request convert.Message) (*Response, error) {
	startTime := time.Now()
	attemptTimeout := firstAttemptTimeout
	if len(c.links) == 1 {
		attemptTimeout = callTimeout
	}
	endpointCount := int64(len(c.links))
	firstIndex := c.preferredIndex.Load()
	mayBeEnqueued := false
	for attempt := int64(0); ; attempt++ {
		if c.isClosed.Load() {
			return nil, txn.ErrCanceled.Withf("client is closed")
		}
		index := (firstIndex + attempt) % endpointCount
		response, attemptStart := new(Response), time.Since(startTime)
		err := c.links[index].Call(
			ctx,
			min(attemptTimeout, callTimeout-attemptStart),
			method,
			request,
			ResponsePointer(response),
		)
		if err == nil {
			return response, nil
		}
		elapsed := time.Since(startTime)
		if elapsed-attemptStart >= attemptTimeout {
			attemptTimeout = min(2*attemptTimeout, callTimeout)
		}

		failure := txn.AsError(err)
		if method == frontend.MethodCommit && mayBeEnqueued && convert.IsRefusal(failure) &&
			failure.Code != txn.CodeAlreadyExists {
			// The refusal says nothing about the earlier attempt.
			return nil, txn.ErrUnavailable.Withf("resend to %s was refused: %s", c.addresses[index], failure.Message)
		}
		if errors.Is(failure, txn.ErrOverloaded) && method != frontend.MethodGetOutcome {
			wakeup.Wait(ctx, nil, txn.RefusalDelay-elapsed)
		}
		if failure.Code != txn.CodeUnavailable && failure.Code != txn.CodeDeadlineExceeded &&
			failure.Code != txn.CodeCanceled {
			return nil, failure
		}
		_, isConnectError := errors.AsType[*ConnectError](err)
		mayBeEnqueued = mayBeEnqueued || !isConnectError
		c.preferredIndex.CompareAndSwap(index, (index+1)%endpointCount)

		isLastOfRound := (attempt+1)%endpointCount == 0
		_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
		isDialOver := method == frontend.MethodNewTransactionID && elapsed >= dialRetryTimeout
		if elapsed >= callTimeout-minAttemptTimeout || isLastOfRound && (isCertificateError || isDialOver) {
			return nil, failure.Withf("endpoint %s: %w", c.addresses[index], failure.WithID(txn.ID{}))
		}
		if isLastOfRound {
			select {
			case <-time.After(rand.N(maxRetryDelay)):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return nil, txn.AsError(
				ctx.Err(),
			).Withf(
				"%w; endpoint %s: %s",
				ctx.Err(),
				c.addresses[index],
				failure.Message,
			)
		}
	}
}
