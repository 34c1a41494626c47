package wire

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// A read buffer grows from minReadBufferBytes to readBufferBytes once a read fills it. Most links of a replica of the
	// commit log carry only reports.
	minReadBufferBytes = 4 << 10
	readBufferBytes    = 32 << 10
	// maxRetainedBufferBytes is the largest write buffer that a connection keeps for reuse.
	maxRetainedBufferBytes = 1 << 20
)

var (
	malformedFrames = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_malformed_frames_total", Help: "Frames whose body could not be parsed.",
	}, []string{"service"})
	malformedFrameLog = rate.Sometimes{Interval: timing.LogInterval}
)

// Conn is an established link. One goroutine at a time may call Receive. The other methods are
// safe for concurrent use, and only WaitWritable and SendLarge block on the peer.
type Conn struct {
	// Peer is the handshake of the other side.
	Peer *pb.Hello
	// Version is the highest protocol version that both sides speak.
	Version uint8

	// dialedAddress is empty on an accepted connection.
	dialedAddress string

	service string
	socket  *socket
	stream  net.Conn // socket, or TLS over it.
	reader  frameReader
	ctx     context.Context
	cancel  context.CancelCauseFunc
	large   largeLane
	// onFrame, if not nil, is called by Receive for each frame that it reads.
	onFrame func()

	mutex      sync.Mutex
	pending    []byte
	spare      []byte
	isFlushing bool
	// flushTimer is nil until the first call of SendWithin.
	flushTimer *time.Timer
}

// Context ends when the connection closes. Its cause is the first error.
func (c *Conn) Context() context.Context { return c.ctx }

// Close closes the connection without sending buffered frames.
func (c *Conn) Close() { c.closeWithError(net.ErrClosed) }

func (c *Conn) closeWithError(err error) {
	c.cancel(err)
	_ = c.socket.Close()
}

// RemoteAddr returns the address of the peer.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// SetReadDeadline makes Receive fail, and close the connection, at deadline.
func (c *Conn) SetReadDeadline(deadline time.Time) { _ = c.socket.SetReadDeadline(deadline) }

// Receive returns the next frame of the service, and handles those of the link on the way. An error
// closes the connection.
func (c *Conn) Receive() (Frame, error) {
	for {
		frame, err := c.reader.readFrame(MaxFrameBytes)
		if err == errWouldBlock { //nolint:errorlint // TLS and bufio return it unwrapped.
			return frame, err
		}
		isComplete := false
		if err == nil {
			frame, isComplete, err = c.unwrapFrame(frame)
		}
		if err != nil {
			c.closeWithError(err)
			return frame, context.Cause(c.ctx)
		}
		if isComplete {
			return frame, nil
		}
	}
}

// ReceiveWithin is Receive, but fails once no byte has arrived for timeout. A large frame may take longer.
func (c *Conn) ReceiveWithin(timeout time.Duration) (Frame, error) {
	c.reader.onPartialRead = func(int) { c.SetReadDeadline(time.Now().Add(timeout)) }
	c.reader.onPartialRead(0)
	return c.Receive()
}

// unwrapFrame returns the frame of the service that outer is, contains or completes, if any.
func (c *Conn) unwrapFrame(outer Frame) (frame Frame, isComplete bool, err error) {
	if c.onFrame != nil {
		c.onFrame()
	}
	switch outer.Type {
	case TypePing:
		c.Reply(outer, nil, nil)
	case TypeCompressed:
		frame, err = decompressFrame(outer.Body)
		return frame, true, err
	case TypeFragment:
		c.Send(Frame{Type: TypeAcknowledgement}, nil)
		frame, isComplete, err = c.large.receiveFragment(outer.Body)
		c.reader.recordLargeProgress(!isComplete)
		return frame, isComplete, err
	case TypeAcknowledgement:
		err = c.large.receiveAcknowledgement()
	case TypeReserve:
		go c.serveReservation(outer, c.large.gate)
	default:
		return outer, true, nil
	}
	return frame, false, err
}

// HasBufferedInput reports whether the start of a further frame of the service has been read from the socket.
func (c *Conn) HasBufferedInput() bool {
	header, _ := c.reader.Peek(min(c.reader.Buffered(), headerBytes))
	return len(header) == headerBytes && Type(header[4]) >= FirstServiceType
}

// HasLargeInputSince reports whether a part of a large frame has arrived after instant. The peer is
// then alive, although other frames may be late.
func (c *Conn) HasLargeInputSince(instant time.Time) bool {
	progress := c.reader.largeProgress.Load()
	return progress != nil && progress.After(instant)
}

// IsReceivingLargeFrame reports whether a large frame is incomplete and has not stalled for timing.StallTimeout.
func (c *Conn) IsReceivingLargeFrame() bool {
	return c.reader.isLargePartial.Load() && c.HasLargeInputSince(time.Now().Add(-timing.StallTimeout))
}

// Write copies frame, and message if it is not nil, to the write buffer. Flush sends it.
func (c *Conn) Write(frame Frame, message Message) {
	frame.Version = c.Version
	c.mutex.Lock()
	c.pending = AppendFrame(c.pending, frame, message)
	c.mutex.Unlock()
}

// Flush sends the buffered frames in order. If another goroutine is flushing, that one sends
// them. A failure closes the connection.
func (c *Conn) Flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFlushing {
		return
	}
	c.isFlushing = true
	for len(c.pending) > 0 {
		data := c.pending
		c.pending, c.spare = c.spare[:0], nil
		c.mutex.Unlock()
		if _, err := c.stream.Write(data); err != nil {
			c.closeWithError(err)
		}
		c.mutex.Lock()
		if cap(data) <= maxRetainedBufferBytes {
			c.spare = data
		}
	}
	c.isFlushing = false
}

// Send is Write followed by Flush.
func (c *Conn) Send(frame Frame, message Message) {
	c.Write(frame, message)
	c.Flush()
}

// SendWithin is Write, and flushes after maxDelay unless another frame has caused that. The two then share a packet.
func (c *Conn) SendWithin(frame Frame, message Message, maxDelay time.Duration) {
	frame.Version = c.Version
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A frame that is buffered already has a flush ahead.
	if len(c.pending) == 0 && c.flushTimer == nil {
		c.flushTimer = time.AfterFunc(maxDelay, c.Flush)
	} else if len(c.pending) == 0 {
		c.flushTimer.Reset(maxDelay)
	}
	c.pending = AppendFrame(c.pending, frame, message)
}

// Reply answers request with err if that is not nil, and otherwise with message, which may be nil.
func (c *Conn) Reply(request Frame, message Message, err error) {
	if err != nil {
		c.Send(Frame{Type: TypeError, RequestID: request.RequestID, IDs: request.IDs}, EncodeError(err))
		return
	}
	c.Send(Frame{Type: TypeReply, RequestID: request.RequestID}, message)
}

// GetBacklogBytes returns the number of flushed bytes that the kernel has not accepted yet.
func (c *Conn) GetBacklogBytes() int { return c.socket.getBacklogBytes() }

// WaitWritable blocks while the send backlog is large. Streams call it for flow control.
func (c *Conn) WaitWritable(ctx context.Context) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	return c.socket.waitForBacklog(ctx, writableBacklogBytes)
}

// ReportMalformed counts a frame whose body could not be parsed, logs it with a rate limit, and
// returns the error with which to answer it.
func (c *Conn) ReportMalformed(frame Frame, cause error) error {
	malformedFrames.WithLabelValues(c.service).Inc()
	malformedFrameLog.Do(func() {
		slog.Warn("cannot parse frame", "service", c.service, "peer", c.Peer.Name, "type", frame.Type, "version",
			frame.Version, "error", cause)
	})
	return txn.ErrMalformed.Withf("cannot parse frame of type %d and version %d: %v", frame.Type, frame.Version, cause)
}
