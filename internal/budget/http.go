package budget

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// progressBytes is what a client must send or take within StallTimeout to be safe from eviction.
const progressBytes = 64 << 10

var errEvicted = errors.New("call was evicted while it waited for its client")

// Stream is the http.ResponseWriter of a connection that carries concurrent calls.
type Stream interface {
	// Abort resets the stream and interrupts its handler. It is safe for concurrent use.
	Abort()
	// GetHeaderBytes returns the memory of the request's headers.
	GetHeaderBytes() int
	// SetConnectionBudget makes the buffers of the connection count against budget. Once a call with
	// isAuthenticated has set one, the other calls do not change it.
	SetConnectionBudget(budget *Budget, isAuthenticated bool)
}

// HTTPCall is the response and the request body of an admitted call, which is evictable while either
// waits for the client.
type HTTPCall struct {
	http.ResponseWriter
	body   io.Reader
	charge *Charge
	abort  func()
	// isAlwaysEvictable is set for a call without a token.
	isAlwaysEvictable bool
	// untilProgressBytes is positive during a wait for the body.
	untilProgressBytes int
	hasWritten         bool
	hasEnded           atomic.Bool
}

// Begin initializes c for an authenticated call that holds charge. The caller calls End.
func (c *HTTPCall) Begin(writer http.ResponseWriter, request *http.Request, charge *Charge) {
	c.ResponseWriter, c.body, c.charge, c.abort = writer, request.Body, charge, c.interrupt
	if stream, ok := writer.(Stream); ok {
		stream.SetConnectionBudget(charge.budget, !c.isAlwaysEvictable)
		charge.Force(stream.GetHeaderBytes())
	}
}

// End releases the charge.
func (c *HTTPCall) End() {
	c.hasEnded.Store(true)
	c.charge.Release()
}

// ServeUnauthenticated passes a request to handler. It refuses none: the oldest calls are evicted instead, so
// that open streams cannot exclude a health check.
func (b *Budget) ServeUnauthenticated(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	charge, call := b.NewCharge(), &HTTPCall{isAlwaysEvictable: true}
	charge.GetReservation().Force(CallBytes)
	call.Begin(writer, request, &charge)
	defer call.End()
	charge.BeginWait(call.abort)
	handler.ServeHTTP(call, call.WrapRequest(request.Context(), request))
}

// WrapRequest returns a copy of request that has ctx and reads its body through c.
func (c *HTTPCall) WrapRequest(ctx context.Context, request *http.Request) *http.Request {
	request = request.WithContext(ctx)
	request.Body = io.NopCloser(c)
	return request
}

func (c *HTTPCall) interrupt() {
	if stream, ok := c.ResponseWriter.(Stream); ok {
		stream.Abort()
	} else if !c.hasEnded.Load() {
		controller := http.NewResponseController(c.ResponseWriter)
		_, _ = controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now())
	}
}

// abortEvicted interrupts c and returns errEvicted. The eviction does that on another goroutine, which may run only
// after the handler has returned and its incomplete response has been sent as a complete one.
func (c *HTTPCall) abortEvicted() error {
	c.interrupt()
	return errEvicted
}

func (c *HTTPCall) endWait() bool { return c.isAlwaysEvictable || c.charge.EndWait() }

// Read reads the request body. The wait lasts until its end.
func (c *HTTPCall) Read(buffer []byte) (int, error) {
	if c.untilProgressBytes <= 0 {
		if c.untilProgressBytes = progressBytes; !c.charge.BeginWait(c.abort) {
			return 0, c.abortEvicted()
		}
	}
	count, err := c.body.Read(buffer)
	c.untilProgressBytes -= count
	if err != nil && !c.endWait() {
		err = c.abortEvicted()
	}
	return count, err
}

// Write implements http.ResponseWriter.
func (c *HTTPCall) Write(data []byte) (writtenBytes int, err error) {
	defer c.endWait()
	c.hasWritten = true
	for part := range slices.Chunk(data, progressBytes) {
		if !c.charge.BeginWait(c.abort) {
			return writtenBytes, c.abortEvicted()
		}
		count, err := c.ResponseWriter.Write(part)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// Flush implements http.Flusher. Before the first Write it has no effect, so that a gRPC stream that fails without
// a message is Trailers-Only.
func (c *HTTPCall) Flush() {
	if c.hasWritten && c.charge.BeginWait(c.abort) {
		_ = http.NewResponseController(c.ResponseWriter).Flush()
		c.endWait()
	}
}

// Unwrap is called by http.ResponseController.
func (c *HTTPCall) Unwrap() http.ResponseWriter { return c.ResponseWriter }
