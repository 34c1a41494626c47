package wire

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/txn"
)

// Caller multiplexes requests on a dialed connection and matches replies by request ID.
type Caller struct {
	*Conn
	start       time.Time
	lastReceive atomic.Int64 // Nanoseconds since start.

	callMutex     sync.Mutex
	lastRequestID uint64
	calls         map[uint64]func(Frame, error) // Nil once the connection has closed.
}

// NewCaller starts the receive loop of conn. onPush, which may be nil, gets each frame without a
// request ID on the receiving goroutine.
func NewCaller(conn *Conn, onPush func(Frame)) *Caller {
	c := &Caller{Conn: conn, start: time.Now(), calls: make(map[uint64]func(Frame, error))}
	conn.onFrame = func() { c.lastReceive.Store(int64(time.Since(c.start))) }
	go c.receiveFrames(onPush)
	return c
}

// GetIdleTime returns the time since the last frame arrived.
func (c *Caller) GetIdleTime() time.Duration {
	return time.Since(c.start) - time.Duration(c.lastReceive.Load())
}

func (c *Caller) receiveFrames(onPush func(Frame)) {
	for {
		frame, err := c.Receive()
		if err != nil {
			c.failCalls()
			return
		}
		if frame.RequestID != 0 {
			if done := c.Forget(frame.RequestID); done != nil {
				done(frame, frame.GetError())
			}
		} else if onPush != nil {
			onPush(frame)
		}
	}
}

func (c *Caller) newClosedError() error {
	return txn.ErrUnavailable.Withf("connection to %q closed: %v", c.Peer.Name, context.Cause(c.ctx))
}

func (c *Caller) failCalls() {
	c.callMutex.Lock()
	calls := c.calls
	c.calls = nil
	c.callMutex.Unlock()
	for _, done := range calls {
		done(Frame{}, c.newClosedError())
	}
}

// Start buffers a request and returns its ID; the caller then calls Flush. done must not block.
// It is called once, never on the calling goroutine, with the reply or an error, unless Forget
// removes it first.
func (c *Caller) Start(frame Frame, message Message, done func(Frame, error)) uint64 {
	frame.RequestID = c.ExpectReply(done)
	if frame.RequestID != 0 {
		c.Write(frame, message)
	}
	return frame.RequestID
}

// ExpectReply returns an ID for a reply, or 0 if the connection has closed. done is as in Start.
func (c *Caller) ExpectReply(done func(Frame, error)) uint64 {
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	if c.calls == nil {
		go done(Frame{}, c.newClosedError())
		return 0
	}
	c.lastRequestID++
	c.calls[c.lastRequestID] = done
	return c.lastRequestID
}

// Forget removes a pending request and returns its callback, or nil if it is not pending.
func (c *Caller) Forget(requestID uint64) func(Frame, error) {
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	done := c.calls[requestID]
	delete(c.calls, requestID)
	return done
}

// Unmarshaler is a protobuf message with generated unmarshalling code that aliases its input.
type Unmarshaler interface {
	UnmarshalVTUnsafe([]byte) error
}

// Parse unmarshals the body of frame into message. A failure is reported with ReportMalformed.
func (c *Conn) Parse(frame Frame, message Unmarshaler) error {
	if err := message.UnmarshalVTUnsafe(frame.Body); err != nil {
		return c.ReportMalformed(frame, err)
	}
	return nil
}

// Call sends a request and waits for its reply. request and response may be nil.
func (c *Caller) Call(ctx context.Context, frameType Type, request Message, response Unmarshaler) error {
	var reply Frame
	result := make(chan error, 1)
	requestID := c.Start(Frame{Type: frameType}, request, func(frame Frame, err error) {
		reply = frame
		result <- err
	})
	c.Flush()
	select {
	case err := <-result:
		if err != nil || response == nil {
			return err
		}
		return c.Parse(reply, response)
	case <-ctx.Done():
		c.Forget(requestID)
		return txn.AsError(ctx.Err())
	}
}
