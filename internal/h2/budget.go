package h2

import (
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"github.com/seqkv/seqkv/internal/budget"
)

// maxUnadmittedStreams limits the streams of a Server that are neither authenticated nor finished. At the limit
// the readers wait, so that a burst cannot start handlers faster than they are refused or evicted. It exceeds the
// calls that the budget of unauthenticated clients holds, so the wait is only for the CPU.
const maxUnadmittedStreams = 2 * budget.UnauthenticatedBytes / budget.CallBytes

var _ budget.Stream = (*stream)(nil)

// Abort implements budget.Stream. A handler that is writing to the socket can only be interrupted by closing it.
func (s *stream) Abort() {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isFlushing {
		c.closeLocked()
	}
	// The handler sends the reset when it returns.
	s.reset(http2.ErrCodeCancel)
}

// GetHeaderBytes implements budget.Stream.
func (s *stream) GetHeaderBytes() int { return s.headerBytes }

// SetConnectionBudget implements budget.Stream.
func (s *stream) SetConnectionBudget(selected *budget.Budget, isAuthenticated bool) {
	current := &s.connection.budget
	if !isAuthenticated {
		current.CompareAndSwap(nil, selected)
		return
	}
	if s.releaseSlot(); current.Load() != selected {
		current.Store(selected)
	}
}

// paceStream delays frame, which is nil if it is malformed, according to Limits.UnauthenticatedStreamRate.
func (c *connection) paceStream(frame http2.Frame) {
	if headers, ok := frame.(*http2.MetaHeadersFrame); ok && headers != nil && !c.isAuthenticated {
		header := http.Header{}
		for _, field := range headers.RegularFields() {
			header.Add(field.Name, field.Value)
		}
		c.isAuthenticated = c.hasValidToken(header)
	}
	// Only this goroutine changes lastStreamID.
	if c.isAuthenticated || c.lastStreamID == 0 {
		return
	}
	if delay := c.pacer.Reserve().Delay(); delay > 0 {
		c.startStreams()
		select {
		case <-time.After(delay):
		case <-c.closed:
		}
	}
}

// acquireSlot takes one of maxUnadmittedStreams for the next stream of c.
func (c *connection) acquireSlot() {
	select {
	case c.slots <- struct{}{}:
	default:
		c.startStreams()
		c.slots <- struct{}{}
	}
}

// releaseSlot is called by the handler of s, or instead of it.
func (s *stream) releaseSlot() {
	if s.hasSlot {
		s.hasSlot = false
		<-s.connection.slots
	}
}

// chargeBuffers counts the unsent output and the unread request bodies of c against its budget.
func (c *connection) chargeBuffers() {
	byteCount := 0
	if !c.isClosed {
		byteCount = c.pending.Len() + c.flushingBytes + c.limits.ReceiveWindowBytes - c.receiveWindow - c.unreturnedBytes
	}
	c.backlog.Set(c.budget.Load(), byteCount)
}
